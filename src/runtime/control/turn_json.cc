#include "runtime/control/turn_json.h"

#include <fmt/format.h>

#include "common/input_error.h"
#include "wire/turn_credential.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Static types, and Opus and RED as Chromium and Firefox offer them. RtpStreamTable corrects the list for each client.
constexpr std::array kDefaultAudioTypes{0U, 8U, 9U, 13U, 63U, 109U, 110U, 111U};

json list_urls(const RelayContact& relay, std::string_view turn_tls_address) {
  json urls = json::array();
  for (const char* transport : {"udp", "tcp"}) {
    for (const SocketAddress& address : relay.addresses)
      urls.push_back(fmt::format("turn:{}?transport={}", address.to_string(), transport));
  }
  if (turn_tls_address.empty()) return urls;
  for (const SocketAddress& address : relay.addresses) {
    const std::string ip = address.ip.is_ipv4() ? address.ip.to_string() : '[' + address.ip.to_string() + ']';
    const std::string url =
        "turns:" + fmt::format(fmt::runtime(turn_tls_address), fmt::arg("name", relay.name), fmt::arg("ip", ip)) +
        "?transport=tcp";
    if (urls.back() != url) urls.push_back(url);
  }
  return urls;
}

}  // namespace

std::optional<std::optional<PayloadTypeSet>> read_transport(const json& participant, std::string_view field,
                                                            bool is_put) {
  const auto transport = participant.find("transport");
  const bool has_transport = transport != participant.end();
  if (has_transport && *transport != "sdk" && *transport != "turn")
    throw InputError(fmt::format(R"({}.transport must be "sdk" or "turn")", field));
  if (!has_transport || *transport == "sdk") {
    if (participant.contains("audio_payload_types"))
      throw InputError(fmt::format(R"({}.audio_payload_types needs "transport": "turn")", field));
    return has_transport ? std::make_optional<std::optional<PayloadTypeSet>>() : std::nullopt;
  }
  if (!is_put && !participant.contains("audio_payload_types")) return PayloadTypeSet();
  const json types = participant.value("audio_payload_types", json(kDefaultAudioTypes));
  const auto is_valid = [](const json& type) {
    return type.is_number_unsigned() && is_media_type(type.get<uint64_t>());
  };
  if (!types.is_array() || types.empty() || !std::all_of(types.begin(), types.end(), is_valid))
    throw InputError(
        fmt::format("{}.audio_payload_types must be a non-empty array of integers from 0 to 63 or 96 to 127", field));
  PayloadTypeSet audio_types;
  for (const json& type : types) audio_types.add_type(type.get<unsigned>());
  return audio_types;
}

json describe_ice_servers(const CallReply& reply, const Ticket& ticket, const MeshKeys& keys,
                          std::string_view turn_tls_address) {
  const CallRecord& record = reply.record;
  const TurnCredential credential =
      issue_turn_credential(ticket, record.participants[ticket.participant].turn_audio_types.value(),
                            record.participants[ticket.participant ^ 1].turn_audio_types.has_value(), keys,
                            reply.turn_relays[ticket.participant]);
  json servers = json::array();
  for (size_t index = 0; index < std::min(ticket.relays.size(), kMaxTurnRelayCount); ++index) {
    servers.push_back({{"urls", list_urls(ticket.relays[index], turn_tls_address)},
                       {"username", credential.username},
                       {"credential", credential.password}});
  }
  return servers;
}

}  // namespace wovenline
