#include "routing/routing_message.h"

#include <algorithm>
#include <protozero/pbf_writer.hpp>

#include "wire/message_codec.h"

namespace wovenline {
namespace {

// The field numbers of the records. All but an advert are one varint.
enum RecordNumber : uint32_t { kVersionNotice = 1, kAdvertRequest, kDigestRequest, kPathRequest, kAdvertUpdate };
constexpr int kRelayIdBitCount = 16;
// A higher plane is not claimed.
constexpr Plane kMaxClaimedPlane = 254;

// The low two bits of a link's flags are its flap level.
constexpr uint8_t kUsableFlag = 4;
constexpr uint8_t kMediaFlag = 8;
constexpr uint8_t kLossFlag = 16;
constexpr uint8_t kLimitFlag = 32;

// One more advert of typical size still fits the same datagram.
constexpr size_t kFullMessageSize = 950;
constexpr size_t kMaxLinkSize = 6;
constexpr size_t kMaxUnknownFieldsSize = 384;
// The header's fields take under 64 bytes, and so does a contact without its names.
constexpr size_t kMaxAdvertSize = 128 + 2 * kMaxNameSize + kMaxUnknownFieldsSize + kMaxLinkSize * kMaxAdvertLinkCount;
static_assert(kFullMessageSize + kMaxAdvertSize <= kMaxRoutingMessageSize);

struct AdvertRecord {
  AdvertHeader header;
  UpdateKind kind = UpdateKind::kRoutine;
  // From the base version of a delta to header.version, or 0 in a full advert.
  uint8_t base_distance = 0;
  std::optional<RelayContact> contact;
  ByteVector links;

  bool is_well_formed() const {
    return header.origin != kNoRelay && header.version != kNoVersion && kind <= UpdateKind::kResponse &&
           header.unknown_fields.size() <= kMaxUnknownFieldsSize && header.cpu_level < kCpuLevelCount &&
           header.claimed_plane <= kMaxClaimedPlane &&
           (base_distance == 0 ? contact && contact->id == header.origin
                               : header.version - base_distance != kNoVersion);
  }
  auto tie_fields() {
    return std::tuple(field<1>(header.origin), field<2>(header.incarnation), field<3>(header.version),
                      field<4>(base_distance), field<5>(kind), field<6>(contact), field<7>(links),
                      field<8>(header.claimed_plane), field<9>(header.draining), field<10>(header.is_saturated),
                      field<11>(header.cpu_level), field<12>(header.lacks_precise_clock), field<13>(header.is_stopping),
                      UnknownFields{header.unknown_fields});
  }
};

void write_link(ByteWriter& writer, const LinkAdvert& link) {
  const bool has_limit = link.limit_code != kNoLimitCode;
  writer.write<RelayId>(link.neighbour);
  writer.write<uint8_t>(link.flap_level | (link.usable ? kUsableFlag : 0) | (link.carries_media ? kMediaFlag : 0) |
                        (link.loss_percent != 0 ? kLossFlag : 0) | (has_limit ? kLimitFlag : 0));
  writer.write<uint8_t>(link.delay_code);
  if (link.loss_percent != 0) writer.write<uint8_t>(link.loss_percent);
  if (has_limit) writer.write<uint8_t>(link.limit_code);
}

LinkAdvert read_link(ByteReader& reader) {
  LinkAdvert link{.neighbour = reader.read<RelayId>()};
  const auto flags = reader.read<uint8_t>();
  link.usable = (flags & kUsableFlag) != 0;
  link.carries_media = (flags & kMediaFlag) != 0;
  link.flap_level = flags & kMaxFlapLevel;
  link.delay_code = reader.read<uint8_t>();
  if ((flags & kLossFlag) != 0) link.loss_percent = reader.read<uint8_t>();
  if ((flags & kLimitFlag) != 0) link.limit_code = reader.read<uint8_t>();
  if (link.loss_percent > 100 || link.limit_code > kNoLimitCode) reader.invalidate();
  return link;
}

std::optional<AdvertUpdate> read_advert_update(protozero::data_view bytes) {
  std::optional<AdvertRecord> record = decode_message<AdvertRecord>(to_bytes({bytes.data(), bytes.size()}));
  if (!record) return std::nullopt;
  AdvertUpdate update{std::move(record->header), record->kind};
  if (record->base_distance == 0) {
    update.contact = std::make_shared<const RelayContact>(std::move(*record->contact));
  } else {
    update.base = update.header.version - record->base_distance;
  }
  RelayId previous = kNoRelay;
  for (ByteReader reader(record->links); reader.get_remaining_size() > 0;) {
    const RelayId neighbour = update.links.emplace_back(read_link(reader)).neighbour;
    if (!reader.is_valid() || neighbour <= previous || neighbour == update.header.origin ||
        update.links.size() > kMaxAdvertLinkCount) {
      return std::nullopt;
    }
    previous = neighbour;
  }
  return update;
}

// Appends the record at reader, unless its type is unknown. Returns false if it is malformed.
bool read_record(protozero::pbf_reader& reader, std::vector<RoutingRecord>& records) {
  const uint32_t number = reader.tag();
  if (number > kAdvertUpdate) {
    reader.skip();
    return true;
  }
  if (number == kAdvertUpdate) {
    if (reader.wire_type() != protozero::pbf_wire_type::length_delimited) return false;
    std::optional<AdvertUpdate> update = read_advert_update(reader.get_view());
    if (update) records.emplace_back(std::move(*update));
    return update.has_value();
  }
  if (reader.wire_type() != protozero::pbf_wire_type::varint) return false;
  const uint64_t value = reader.get_uint64();
  const auto relay = static_cast<RelayId>(value);
  const auto version = static_cast<Version>(value >> kRelayIdBitCount);
  if (number == kVersionNotice) records.emplace_back(VersionNotice{relay, version});
  if (number == kAdvertRequest) records.emplace_back(AdvertRequest{relay, version});
  if (number == kDigestRequest) records.emplace_back(DigestRequest{value});
  if (number == kPathRequest) records.emplace_back(PathRequest{relay});
  return true;
}

using NumberedValue = std::pair<RecordNumber, uint64_t>;

NumberedValue encode_record(const VersionNotice& notice) {
  return {kVersionNotice, uint64_t{notice.version} << kRelayIdBitCount | notice.origin};
}
NumberedValue encode_record(const AdvertRequest& request) {
  return {kAdvertRequest, uint64_t{request.base} << kRelayIdBitCount | request.origin};
}
NumberedValue encode_record(const DigestRequest& request) { return {kDigestRequest, request.digest}; }
NumberedValue encode_record(const PathRequest& request) { return {kPathRequest, request.destination}; }

}  // namespace

std::optional<std::vector<RoutingRecord>> parse_routing_message(Bytes message) {
  if (message.size() > kMaxRoutingMessageSize) return std::nullopt;
  std::vector<RoutingRecord> records;
  try {
    for (protozero::pbf_reader reader(to_text(message).data(), message.size()); reader.next();) {
      if (!read_record(reader, records)) return std::nullopt;
    }
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  return records;
}

bool RoutingMessageWriter::is_full() const { return buffer_.size() >= kFullMessageSize; }

void RoutingMessageWriter::write_advert(const Advert& advert, Version base, UpdateKind kind) {
  const AdvertHeader& header = advert.header;
  const bool is_delta = base != kNoVersion && !is_newer_version(advert.oldest_delta_base, base) &&
                        base != header.version && header.version - base <= UINT8_MAX;
  AdvertRecord record{header, kind, static_cast<uint8_t>(is_delta ? header.version - base : 0)};
  if (header.claimed_plane > kMaxClaimedPlane) record.header.claimed_plane.reset();
  if (!is_delta) record.contact = *advert.contact;
  record.links.resize(kMaxLinkSize * advert.links.size());
  ByteWriter link_writer(record.links);
  for (const VersionedLink& link : advert.links) {
    if (!is_delta || is_newer_version(link.changed_version, base)) write_link(link_writer, link.state);
  }
  record.links.resize(link_writer.get_size());
  std::array<uint8_t, kMaxAdvertSize> buffer;
  const std::string_view encoded = to_text(encode_message(record, buffer));
  protozero::pbf_writer(buffer_).add_bytes(kAdvertUpdate, encoded.data(), encoded.size());
}

void RoutingMessageWriter::write_record(const ShortRecord& record) {
  const auto [number, value] = std::visit([](const auto& alternative) { return encode_record(alternative); }, record);
  protozero::pbf_writer(buffer_).add_uint64(number, value);
}

}  // namespace wovenline
