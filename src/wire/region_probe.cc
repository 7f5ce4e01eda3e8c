#include "wire/region_probe.h"

#include "common/input_error.h"
#include "wire/datagram_header.h"
#include "wire/message_codec.h"
#include "wire/opaque_text.h"
#include "wire/relay_contact.h"

namespace wovenline {
namespace {

constexpr std::string_view kProbeListPrefix = "wvr3.";
// The last two datagram types, which leaves the others to DatagramType.
constexpr uint8_t kProbeFirstByte = kWireVersion << 4 | 14;
constexpr uint8_t kReplyFirstByte = kWireVersion << 4 | 15;
constexpr size_t kReplySize = 1 + sizeof(uint64_t);
// Keeps a relay from answering a stray datagram of another protocol.
constexpr std::string_view kProbeSuffix = "region";

}  // namespace

bool ProbedRegion::is_well_formed() const { return name.size() <= kMaxNameSize && !relays.empty(); }

std::string encode_probe_list(const ProbeList& list) {
  return std::string(kProbeListPrefix) + encode_opaque_text(encode_message(list));
}

ProbeList decode_probe_list(std::string_view text) {
  text = trim_whitespace(text);
  if (!text.starts_with(kProbeListPrefix)) {
    throw InputError("probe_list does not start with \"" + std::string(kProbeListPrefix) +
                     "\": it is not from GET /v1/regions, or has an unsupported version");
  }
  auto list = decode_message<ProbeList>(decode_opaque_text(text.substr(kProbeListPrefix.size()), "probe_list"));
  if (!list) throw InputError("probe_list has a malformed field");
  return std::move(*list);
}

ByteVector make_region_probe(uint64_t token) {
  ByteVector datagram(kReplySize + kProbeSuffix.size());
  ByteWriter writer(datagram);
  writer.write<uint8_t>(kProbeFirstByte);
  writer.write<uint64_t>(token);
  writer.write_bytes(to_bytes(kProbeSuffix));
  return datagram;
}

std::optional<ByteVector> make_region_probe_reply(Bytes datagram) {
  if (datagram.size() < kReplySize || datagram[0] != kProbeFirstByte ||
      to_text(datagram.subspan(kReplySize)) != kProbeSuffix)
    return std::nullopt;
  ByteVector reply(datagram.begin(), datagram.begin() + kReplySize);
  reply[0] = kReplyFirstByte;
  return reply;
}

std::optional<uint64_t> parse_region_probe_reply(Bytes datagram) {
  if (datagram.size() != kReplySize || datagram[0] != kReplyFirstByte) return std::nullopt;
  return ByteReader(datagram.subspan(1)).read<uint64_t>();
}

}  // namespace wovenline
