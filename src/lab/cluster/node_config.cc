#include "lab/cluster/node_config.h"

#include "lab/addressing/http_endpoints.h"
#include "lab/network/network_state.h"

namespace wovenline {
namespace {

// The lowest value that docs/control.md allows, and the round trips that it asks for.
constexpr Duration kMinElectionTimeout = 300ms;
constexpr int kElectionTimeoutRoundTrips = 5;

std::string format_address(const IpAddress& ip, uint16_t port) { return SocketAddress{ip, port}.to_string(); }

Duration choose_election_timeout(const Scenario& scenario) {
  const NetworkState network(scenario, {});
  Duration timeout = kMinElectionTimeout;
  for (uint32_t first = 0; first < scenario.control_node_count; ++first) {
    for (uint32_t second = 0; second < scenario.control_node_count; ++second) {
      const auto delay =
          network.get_stream_delay(Endpoint::for_control(scenario, first), Endpoint::for_control(scenario, second));
      timeout = std::max(timeout, kElectionTimeoutRoundTrips * 2 * delay.value_or(0us));
    }
  }
  return timeout;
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
                     {"etcd", toml::table{{"client_listen", format_address(listen_ip, kLabEtcdClientPort)},
                                          {"peer_listen", format_address(listen_ip, kLabEtcdPeerPort)},
                                          {"election_timeout_ms", choose_election_timeout(scenario) / 1ms}}},
                     {"nodes", std::move(nodes)},
                     {"links", std::move(links)}};
}

}  // namespace wovenline
