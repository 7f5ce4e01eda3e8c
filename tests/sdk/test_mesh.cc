#include "sdk/test_mesh.h"

#include <fmt/format.h>

#include "net/socket_calls.h"
#include "net/udp_socket.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

std::string format_addresses(const std::vector<std::string>& ips, uint16_t port) {
  std::string text;
  for (const std::string& ip : ips) text += fmt::format("'{}',", make_address(ip, port).to_string());
  return "[" + text + "]";
}

// Returns nullopt if the port is in use for UDP or TCP.
std::optional<FileDescriptor> reserve_port(uint16_t port) try {
  const SocketAddress address = make_address("0.0.0.0", port);
  const UdpSocket udp_probe({.address = address});
  return open_tcp_listener(address);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::address_in_use) throw;
  return std::nullopt;
}

// Tests that run at once get different blocks of 50 ports, because each holds its block's first port until it exits.
uint16_t reserve_port_block() {
  static std::optional<FileDescriptor> reservation;
  for (int block_index = getpid();; ++block_index) {
    const uint16_t port = 20'000 + block_index % 240 * 50;
    reservation = reserve_port(port);
    if (reservation) return port;
  }
}

}  // namespace

uint16_t find_free_port() {
  static uint16_t last_port = reserve_port_block();
  while (!reserve_port(++last_port)) continue;
  return last_port;
}

SocketAddress make_address(std::string_view ip, uint16_t port) { return {IpAddress::parse_text(ip).value(), port}; }

bool has_ipv6_loopback() {
  try {
    return UdpSocket({.address = make_address("::1", 0)}).get_fd() >= 0;
  } catch (const std::system_error&) {
    return false;
  }
}

TestMesh::TestMesh(const std::vector<TestRelayOptions>& relay_options) {
  replace_keys({{generate_mesh_key(1, entropy_)}});
  for (size_t index = 0; index < relay_options.size(); ++index) write_config(index, relay_options[index]);
  for (TestRelay& relay : relays_) {
    relay.process.emplace(
        ChildProcessOptions{{WOVENLINE_BINARY, "relay", "--config", relay.config_file}, relay.log_file});
  }
  for (size_t index = 0; index < relays_.size(); ++index) {
    const auto is_ready = [&] {
      if (!fetch_admin_page(index, "/readyz").has_status(200)) return false;
      const nlohmann::json links = fetch_status(index)["links"];
      return relays_.size() == 1 ||
             std::any_of(links.begin(), links.end(), [](const auto& link) { return link["usable"] == true; });
    };
    if (!wait_until(is_ready)) throw std::runtime_error("a relay is not ready: " + read_file(relays_[index].log_file));
  }
}

void TestMesh::write_config(size_t index, const TestRelayOptions& options) {
  const uint16_t port = find_free_port();
  const std::string admin_address = make_address("127.0.0.1", find_free_port()).to_string();
  const std::vector<std::string>& advertised_ips =
      options.advertised_ips.empty() ? options.listen_ips : options.advertised_ips;
  TestRelay& relay = relays_.emplace_back();
  relay.contact = {static_cast<RelayId>(index + 1), fmt::format("relay-{}", index), fmt::format("region-{}", index)};
  for (const std::string& ip : advertised_ips) relay.contact.addresses.push_back(make_address(ip, port));
  relay.admin_url = "http://" + admin_address;
  relay.log_file = directory_.get_path() / (relay.contact.name + ".log");

  const std::string identity =
      fmt::format("id = {}\nname = '{}'\nregion = '{}'\n", relay.contact.id, relay.contact.name, relay.contact.region);
  relay.config_file =
      directory_.write_file(relay.contact.name + ".toml",
                            fmt::format("{}listen = {}\nadvertise = {}\nadmin_listen = '{}'\nkey_file = "
                                        "'mesh.keys'\nmembers_file = 'members.toml'\n{}\n",
                                        identity, format_addresses(options.listen_ips, port),
                                        format_addresses(advertised_ips, port), admin_address, options.extra_config));
  std::ofstream(directory_.get_path() / "members.toml", std::ios::app)
      << "[[relays]]\n"
      << identity << "addresses = " << format_addresses(advertised_ips, port) << '\n';
}

void TestMesh::replace_keys(const MeshKeys& keys) {
  keys_ = keys;
  save_key_file(directory_.get_path() / "mesh.keys", keys);
}

std::array<Ticket, 2> TestMesh::make_tickets(const std::array<std::vector<size_t>, 2>& relay_indexes) {
  std::array<Ticket, 2> tickets;
  const CallId call_id = entropy_.draw_integer();
  SecretKey end_to_end_key;
  entropy_.fill_bytes(end_to_end_key);
  for (ParticipantIndex participant = 0; participant < 2; ++participant) {
    Grant grant{.call_id = call_id,
                .participant = participant,
                .rates_kbit_s = {128, 2000, 2000, 0},
                .expiry_time = read_wall_clock() + 1h};
    entropy_.fill_bytes(grant.proof_key);
    Ticket& ticket = tickets[participant];
    ticket = {call_id,         participant,   grant.rates_kbit_s, seal_grant(grant, keys_.get_active_key()),
              grant.proof_key, end_to_end_key};
    for (const size_t index : relay_indexes[participant]) ticket.relays.push_back(relays_[index].contact);
    for (const size_t index : relay_indexes[1 - participant]) ticket.peer_relays.push_back(relays_[index].contact.id);
    ticket.region = ticket.relays.front().region;
  }
  return tickets;
}

HttpResult TestMesh::fetch_admin_page(size_t relay_index, const std::string& path) {
  return http_client_.fetch_response(relays_[relay_index].admin_url, {.target = path}, 10s);
}

nlohmann::json TestMesh::fetch_status(size_t relay_index) {
  return nlohmann::json::parse(fetch_admin_page(relay_index, "/status").response.value().body);
}

}  // namespace wovenline
