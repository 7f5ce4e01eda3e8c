#include "lab/cluster/node_config.h"

#include "lab/addressing/http_endpoints.h"
#include "lab/network/network_state.h"

namespace wovenline {
namespace {

// As docs/control.md recommends. Timeouts that differ between nodes make repeated split votes rare.
constexpr Duration kMinElectionTimeout = 300ms;
constexpr int kElectionMeanRoundTrips = 5;
constexpr int kElectionLongestRoundTrips = 2;

std::string format_address(const IpAddress& ip, uint16_t port) { return SocketAddress{ip, port}.to_string(); }

Duration choose_election_timeout(const Scenario& scenario, uint32_t node_index) {
  const NetworkState network(scenario, {});
  const Endpoint node = Endpoint::for_control(scenario, node_index);
  Duration timeout = kMinElectionTimeout;
  Duration mean_round_trip_time{};
  for (uint32_t peer_index = 0; peer_index < scenario.control_node_count; ++peer_index) {
    if (peer_index == node_index) continue;
    const Endpoint peer = Endpoint::for_control(scenario, peer_index);
    const Duration round_trip_time =
        network.get_stream_delay(node, peer).value_or(0us) + network.get_stream_delay(peer, node).value_or(0us);
    mean_round_trip_time += round_trip_time / (scenario.control_node_count - 1);
    timeout = std::max(timeout, kElectionLongestRoundTrips * round_trip_time);
  }
  return std::max(timeout, kElectionMeanRoundTrips * mean_round_trip_time);
}

}  // namespace

RelayContact make_contact(const Scenario& scenario, const AddressPlan& addresses, RelayIndex relay,
                          bool bypasses_emulator) {
  return {to_relay_id(relay),
          scenario.relays[relay].name,
          scenario.regions[scenario.relays[relay].region].name,
          {{bypasses_emulator ? addresses.get_listen_ip(relay) : addresses.get_advertised_ip(relay), kLabRelayPort}}};
}

toml::table make_relay_config(const Scenario& scenario, const AddressPlan& addresses, RelayIndex relay,
                              bool bypasses_emulator) {
  const IpAddress listen_ip = addresses.get_listen_ip(relay);
  toml::array control_urls;
  for (uint32_t control = 0; control < scenario.control_node_count; ++control) {
    control_urls.push_back(
        format_http_url(addresses.get_advertised_ip(get_control_node_index(scenario, control)), kLabControlApiPort));
  }
  const RelayContact contact = make_contact(scenario, addresses, relay, bypasses_emulator);
  toml::table config = make_identity_table(contact);
  config.insert("listen", toml::array{format_address(listen_ip, kLabRelayPort)});
  config.insert("advertise", toml::array{contact.addresses[0].to_string()});
  // Loopback would hand the relay a caller's GSO message whole, which no access network does.
  if (bypasses_emulator) config.insert("use_gro", false);
  config.insert("admin_listen", format_address(listen_ip, kLabMetricsPort));
  config.insert("key_file", "../mesh.keys");
  config.insert("members_file", "../members.toml");
  config.insert("control_urls", std::move(control_urls));
  config.insert("control_bind_ip", listen_ip.to_string());
  config.insert("workers", scenario.relay_worker_count);
  config.insert("clock_state_file", "clock_state");
  config.insert("wall_clock_offset_file", "clock_offset");
  if (!scenario.tuning_text.empty()) config.insert("tuning", toml::parse(scenario.tuning_text));
  if (scenario.relay_capacity_calls) config.insert("capacity_callers", *scenario.relay_capacity_calls);
  return config;
}

toml::table make_control_config(const Scenario& scenario, const AddressPlan& addresses, LabNodeIndex node) {
  toml::array nodes;
  for (uint32_t control = 0; control < scenario.control_node_count; ++control) {
    const LabNodeIndex peer = get_control_node_index(scenario, control);
    nodes.push_back(
        toml::table{{"name", get_node_name(scenario, peer)},
                    {"url", format_http_url(addresses.get_advertised_ip(peer), kLabControlApiPort)},
                    {"etcd_peer_url", format_http_url(addresses.get_advertised_ip(peer), kLabEtcdPeerPort)}});
  }
  toml::array links;
  for (const ConfiguredLink& link : scenario.list_unmeasured_links()) {
    links.push_back(toml::table{{"between", toml::array{link.regions[0], link.regions[1]}},
                                {"delay_ms", to_milliseconds(*link.delay)}});
  }
  const IpAddress listen_ip = addresses.get_listen_ip(node);
  return toml::table{{"name", get_node_name(scenario, node)},
                     {"data_directory", "disk"},
                     {"mesh_key_file", "../mesh.keys"},
                     {"api_token_file", "../api.token"},
                     {"listen", format_address(listen_ip, kLabControlApiPort)},
                     {"admin_listen", format_address(listen_ip, kLabMetricsPort)},
                     {"bind_ip", listen_ip.to_string()},
                     {"etcd", toml::table{{"peer_listen", format_address(listen_ip, kLabEtcdPeerPort)},
                                          {"election_timeout_ms",
                                           choose_election_timeout(scenario, node - scenario.relays.size()) / 1ms}}},
                     {"nodes", std::move(nodes)},
                     {"links", std::move(links)}};
}

}  // namespace wovenline
