#include "turn_peer.h"

#include <fmt/format.h>

#include <thread>

#include "net/clocks.h"
#include "runtime/support/child_process.h"
#include "runtime/support/files.h"
#include "turn/request_handler.h"

namespace wovenline {
namespace {

// Above the media of scenario_text.py.
constexpr LayerRates kAdmittedRates{128, 2500};
// The trunks and their clock bounds are up by then.
constexpr Duration kMeshStartTime = 3s;

const MeshKeys& get_keys() {
  static const MeshKeys keys = [] {
    MeshKeys drawn{{{.id = 1}}};
    SystemEntropy().fill_bytes(drawn.keys[0].secret);
    return drawn;
  }();
  return keys;
}

TurnCredential make_credential(size_t caller_index, RelayId relay, RelayId peer_relay) {
  static const MeshTime expiry_time = read_wall_clock() + 1h;
  const Grant grant{mix_bits(caller_index / 2 + 1), static_cast<ParticipantIndex>(caller_index % 2), 0, kAdmittedRates,
                    expiry_time};
  PayloadTypeSet audio_types;
  audio_types.add_type(get_plain_payload_type(Layer::kAudio));
  const Ticket ticket{
      .sealed_grant = seal_grant(grant, get_keys().get_active_key()), .relays = {{relay}}, .peer_relays = {peer_relay}};
  return issue_turn_credential(ticket, audio_types, true, get_keys());
}

}  // namespace

std::vector<std::string> make_turn_relay_arguments(const Scenario& scenario, const AddressPlan& addresses,
                                                   RelayIndex relay, const std::filesystem::path& directory) {
  const auto format_contact = [&](RelayIndex index, std::string_view address_key) {
    return fmt::format("id = {}\nname = '{}'\nregion = '{}'\n{} = ['{}:{}']\n", index + 1, scenario.relays[index].name,
                       scenario.regions[scenario.relays[index].region].name, address_key,
                       addresses.get_advertised_ip(index).to_string(), kLabRelayPort);
  };
  std::string config =
      format_contact(relay, "advertise") +
      fmt::format("listen = ['{}:{}']\nworkers = {}\nkey_file = 'mesh.keys'\nwall_clock_offset_file = 'none'\n",
                  addresses.get_listen_ip(relay).to_string(), kLabRelayPort, scenario.relay_worker_count);
  for (RelayIndex seed = 0; seed < scenario.relays.size(); ++seed)
    config += "[[seeds]]\n" + format_contact(seed, "addresses");
  const std::filesystem::path config_file = directory / (scenario.relays[relay].name + ".toml");
  std::filesystem::remove(std::filesystem::path(config_file).replace_extension(".clock"));
  write_file_atomically(config_file, config);
  write_file_atomically(directory / "mesh.keys",
                        fmt::format("version = 1\nactive_key = 1\n[[keys]]\nid = 1\nsecret = '{:02x}'\n",
                                    fmt::join(get_keys().keys[0].secret, "")),
                        {.is_private = true});
  return {get_executable_path().parent_path() / "../../wovenline", "relay", "--config", config_file};
}

void connect_through_turn_relays(const AddressPlan& addresses, PlainCallers& callers) {
  std::this_thread::sleep_for(kMeshStartTime);
  const auto get_relay_id = [&](size_t index) -> RelayId {
    return addresses.find_node_by_advertised_ip(callers[index].relay_address.ip).value() + 1;
  };
  std::vector<StunMessage> responses(callers.size());
  const auto exchange_messages = [&](StunMethod method, StunError expected_error, const auto& build_request) {
    exchange_requests(callers, build_request, [&](size_t index, Bytes reply) {
      responses[index] = decode_stun(reply).value_or(StunMessage{});
      return responses[index].method == method && responses[index].error == expected_error;
    });
    return responses;
  };
  const StunMessage allocate{.method = StunMethod::kAllocate, .requested_transport = kUdpProtocolNumber};
  const auto challenges =
      exchange_messages(allocate.method, StunError::kUnauthenticated, [&](size_t) { return encode_stun(allocate); });
  const auto sign_request = [&](size_t index, StunMessage request) {
    const TurnCredential credential = make_credential(index, get_relay_id(index), get_relay_id(index ^ 1));
    const LongTermKey key = derive_long_term_key(credential.username, kTurnRealm, credential.password);
    request.username = credential.username;
    request.realm = kTurnRealm;
    request.nonce = challenges[index].nonce;
    return encode_stun(request, &key);
  };
  const auto allocations =
      exchange_messages(allocate.method, StunError::kNone, [&](size_t index) { return sign_request(index, allocate); });
  exchange_messages(StunMethod::kChannelBind, StunError::kNone, [&](size_t index) {
    return sign_request(index, {.method = StunMethod::kChannelBind,
                                .channel_number = kPlainChannelNumber,
                                .peer_addresses = {allocations[index ^ 1].relayed_address.value()}});
  });
  for (PlainCaller& caller : callers) caller.write_prefix = write_channel_header;
}

}  // namespace wovenline
