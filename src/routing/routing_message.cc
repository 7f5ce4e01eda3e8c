#include "routing/routing_message.h"

#include <algorithm>

#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kAdvertUpdate = std::variant_size_v<ShortRecord>;

constexpr uint8_t kKindMask = 3;
constexpr uint8_t kDrainingFlag = 4;
constexpr uint8_t kSaturatedFlag = 8;
constexpr int kCpuLevelShift = 4;
constexpr uint8_t kImpreciseClockFlag = 64;
constexpr uint8_t kNoPlane = UINT8_MAX;

// The low two bits of a link's flags are its flap level.
constexpr uint8_t kUsableFlag = 4;
constexpr uint8_t kMediaFlag = 8;
constexpr uint8_t kLossFlag = 16;
constexpr uint8_t kLimitFlag = 32;

// One more advert of typical size still fits the same datagram.
constexpr size_t kFullMessageSize = 950;
constexpr size_t kMaxAdvertSize = 14 + (5 + 2 * kMaxNameSize + 38) + 6 * kMaxAdvertLinkCount;
static_assert(kFullMessageSize + kMaxAdvertSize <= kMaxRoutingMessageSize);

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

AdvertUpdate read_advert_update(ByteReader& reader) {
  reader.read<uint8_t>();
  AdvertUpdate update{.header = {reader.read<RelayId>(), reader.read<uint16_t>(), reader.read<Version>()}};
  AdvertHeader& header = update.header;
  const auto base_distance = reader.read<uint8_t>();
  const auto flags = reader.read<uint8_t>();
  update.kind = static_cast<UpdateKind>(flags & kKindMask);
  header.draining = (flags & kDrainingFlag) != 0;
  header.is_saturated = (flags & kSaturatedFlag) != 0;
  header.lacks_precise_clock = (flags & kImpreciseClockFlag) != 0;
  header.cpu_level = (flags >> kCpuLevelShift) % kCpuLevelCount;
  if (const auto plane = reader.read<uint8_t>(); plane != kNoPlane) header.claimed_plane = plane;
  if (base_distance == 0) {
    update.contact = std::make_shared<const RelayContact>(read_contact(reader));
    if (update.contact->id != header.origin) reader.invalidate();
  } else {
    update.base = header.version - base_distance;
    if (update.base == kNoVersion) reader.invalidate();
  }
  const size_t link_count = reader.read<uint16_t>();
  if (header.origin == kNoRelay || header.version == kNoVersion || update.kind > UpdateKind::kResponse ||
      link_count > kMaxAdvertLinkCount) {
    reader.invalidate();
    return update;
  }
  update.links.reserve(link_count);
  RelayId previous = kNoRelay;
  while (update.links.size() < link_count && reader.is_valid()) {
    const RelayId neighbour = update.links.emplace_back(read_link(reader)).neighbour;
    if (neighbour <= previous || neighbour == header.origin) reader.invalidate();
    previous = neighbour;
  }
  return update;
}

}  // namespace

std::optional<std::vector<RoutingRecord>> parse_routing_message(Bytes message) {
  ByteReader reader(message);
  if (message.size() > kMaxRoutingMessageSize || reader.read<uint8_t>() != kFormatVersion) return std::nullopt;
  std::vector<RoutingRecord> records;
  while (reader.get_remaining_size() > 0) {
    if (ByteReader(reader).read<uint8_t>() == kAdvertUpdate) {
      records.emplace_back(read_advert_update(reader));
    } else {
      codec::read_value(reader, records.emplace_back().emplace<ShortRecord>());
    }
  }
  if (!reader.is_complete()) return std::nullopt;
  return records;
}

RoutingMessageWriter::RoutingMessageWriter() { writer_.write<uint8_t>(kFormatVersion); }

bool RoutingMessageWriter::is_full() const { return writer_.get_size() >= kFullMessageSize; }

void RoutingMessageWriter::write_advert(const Advert& advert, Version base, UpdateKind kind) {
  const AdvertHeader& header = advert.header;
  const bool is_delta = base != kNoVersion && !is_newer_version(advert.oldest_delta_base, base) &&
                        base != header.version && header.version - base <= UINT8_MAX;
  const auto is_included = [&](const VersionedLink& link) {
    return !is_delta || is_newer_version(link.changed_version, base);
  };
  writer_.write<uint8_t>(kAdvertUpdate);
  writer_.write<RelayId>(header.origin);
  writer_.write<uint16_t>(header.incarnation);
  writer_.write<Version>(header.version);
  writer_.write<uint8_t>(is_delta ? header.version - base : 0);
  writer_.write<uint8_t>(static_cast<uint8_t>(kind) | (header.draining ? kDrainingFlag : 0) |
                         (header.is_saturated ? kSaturatedFlag : 0) |
                         (header.lacks_precise_clock ? kImpreciseClockFlag : 0) | header.cpu_level << kCpuLevelShift);
  writer_.write<uint8_t>(std::min<Plane>(header.claimed_plane.value_or(kNoPlane), kNoPlane));
  if (!is_delta) write_contact(writer_, *advert.contact);
  writer_.write<uint16_t>(std::count_if(advert.links.begin(), advert.links.end(), is_included));
  for (const VersionedLink& link : advert.links) {
    if (is_included(link)) write_link(writer_, link.state);
  }
}

void RoutingMessageWriter::write_record(const ShortRecord& record) { codec::write_value(writer_, record); }

}  // namespace wovenline
