#include "wire/load_report_codec.h"

#include "wire/datagram_header.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr std::string_view kReportLabel = "load report";
constexpr std::string_view kUpdateLabel = "control update";
constexpr std::string_view kAssignmentLabel = "assignment request";

// The wire version, the key ID, the message, and the MAC of all three.
template <typename Message>
ByteVector seal_message(std::string_view label, const Message& message, const MeshKeys& keys) {
  const MeshKey& key = keys.get_active_key();
  ByteVector sealed = encode_message(message);
  sealed.insert(sealed.begin(), {kWireVersion, key.id});
  const SecretKey mac = derive_key(key.secret, label, {sealed});
  sealed.insert(sealed.end(), mac.begin(), mac.end());
  return sealed;
}

std::optional<Bytes> open_content(std::string_view label, uint8_t expected_version, Bytes sealed,
                                  const MeshKeys& keys) {
  const Bytes authenticated = sealed.first(sealed.size() - std::min(sealed.size(), sizeof(SecretKey)));
  ByteReader reader(authenticated);
  const auto version = reader.read<uint8_t>();
  const MeshKey* key = keys.find_key(reader.read<KeyId>());
  if (!reader.is_valid() || version != expected_version || key == nullptr ||
      !compare_in_constant_time(derive_key(key->secret, label, {authenticated}), sealed.last(sizeof(SecretKey)))) {
    return std::nullopt;
  }
  return reader.read_remaining();
}

template <typename Message>
std::optional<Message> open_message(std::string_view label, Bytes sealed, const MeshKeys& keys) {
  const std::optional<Bytes> content = open_content(label, kWireVersion, sealed, keys);
  return content ? decode_message<Message>(*content) : std::nullopt;
}

}  // namespace

ByteVector seal_load_report(const LoadReport& report, const MeshKeys& keys) {
  return seal_message(kReportLabel, report, keys);
}

std::optional<LoadReport> open_load_report(Bytes sealed_report, const MeshKeys& keys) {
  return open_message<LoadReport>(kReportLabel, sealed_report, keys);
}

std::optional<RelayId> find_version_2_sender(Bytes sealed_report, const MeshKeys& keys) {
  ByteReader reader(open_content(kReportLabel, 2, sealed_report, keys).value_or(Bytes()));
  const RelayId sender = read_contact(reader).id;
  return reader.is_valid() ? std::optional(sender) : std::nullopt;
}

ByteVector seal_control_update(const ControlUpdate& update, const MeshKeys& keys) {
  return seal_message(kUpdateLabel, update, keys);
}

std::optional<ControlUpdate> open_control_update(Bytes sealed_update, const MeshKeys& keys) {
  return open_message<ControlUpdate>(kUpdateLabel, sealed_update, keys);
}

ByteVector seal_assignment_request(const AssignmentRequest& request, const MeshKeys& keys) {
  return seal_message(kAssignmentLabel, request, keys);
}

std::optional<AssignmentRequest> open_assignment_request(Bytes sealed_request, const MeshKeys& keys) {
  return open_message<AssignmentRequest>(kAssignmentLabel, sealed_request, keys);
}

}  // namespace wovenline
