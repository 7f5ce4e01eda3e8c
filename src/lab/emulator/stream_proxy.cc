#include "lab/emulator/stream_proxy.h"

#include <future>
#include <list>
#include <map>
#include <thread>

#include "lab/emulator/process_tree.h"
#include "lab/emulator/socket_owner.h"
#include "lab/emulator/stream_connection.h"
#include "net/clocks.h"
// After stream_connection.h, which prepares the inclusion of Boost.Asio.
#include <boost/asio/io_context.hpp>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/thread_pool.hpp>

namespace wovenline {
namespace {

namespace asio = boost::asio;
using Socket = StreamConnection::Socket;
using ErrorCode = boost::system::error_code;

// The pause after a failed accept, as when out of file descriptors.
constexpr Duration kAcceptRetryInterval = 10ms;

// Starts a stream tunnel: where the receiving emulator connects to, and from which of its addresses.
struct TunnelPreamble {
  LabNodeIndex node_index = 0;
  uint32_t port = 0;
  uint32_t source_ipv4 = 0;
};

StreamConnection::Address to_asio_address(const SocketAddress& address) {
  return {asio::ip::make_address(address.ip.to_string()), address.port};
}

std::optional<SocketAddress> get_remote_address(const Socket& socket) {
  ErrorCode error;
  const StreamConnection::Address address = socket.remote_endpoint(error);
  const std::optional<IpAddress> ip = IpAddress::parse_text(address.address().to_string());
  if (error || !ip) return std::nullopt;
  return SocketAddress{*ip, address.port()};
}

}  // namespace

class StreamProxy::Implementation {
 public:
  explicit Implementation(EmulatorContext& context) : context_(context), network_(context.model) {
    const std::vector<uint16_t> control_ports{kLabControlApiPort, kLabEtcdPeerPort};
    for (LabNodeIndex node = 0; node < get_node_count(context.scenario); ++node) {
      const bool is_relay = node < context.scenario.relays.size();
      for (const uint16_t port : is_relay ? context.config.relay_tcp_ports : control_ports) {
        add_listener({context.config.addresses.get_advertised_ip(node), port},
                     [this, node, port](Socket client) { identify_client(std::move(client), node, port); });
        if (is_relay) listeners_.back().acceptor.set_option(Socket::receive_buffer_size(kCallerReceiveBufferSize));
      }
    }
    if (const MachineLayout& machines = context.config.machines; machines.is_distributed()) {
      add_listener(machines.get_address(machines.get_local_index(), MachinePort::kStreamTunnel),
                   [this](Socket tunnel) { read_preamble(std::move(tunnel)); });
    }
    thread_ = std::thread([this] { io_context_.run(); });
  }

  ~Implementation() {
    io_context_.stop();
    thread_.join();
  }

  void set_node_process(LabNodeIndex node_index, pid_t pid) {
    asio::post(lookup_thread_, [this, node_index, pid] {
      node_processes_[node_index] = pid;
      scan_time_ = kDistantPast;
    });
  }

  WireCounters copy_wire_counters() {
    return asio::post(io_context_, std::packaged_task<WireCounters()>([this] { return network_.get_counters(); }))
        .get();
  }

 private:
  struct Listener {
    asio::ip::tcp::acceptor acceptor;
    asio::steady_timer retry_timer;
    std::function<void(Socket)> handle_connection;
  };

  void add_listener(const SocketAddress& address, std::function<void(Socket)> handle_connection) {
    try {
      listeners_.push_back(
          {{io_context_, to_asio_address(address)}, asio::steady_timer(io_context_), std::move(handle_connection)});
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error("cannot listen on TCP " + address.to_string() + ": " + error.what());
    }
    accept_connection(listeners_.back());
  }

  void accept_connection(Listener& listener) {
    listener.acceptor.async_accept([this, &listener](const ErrorCode& error, Socket socket) {
      if (!error) listener.handle_connection(std::move(socket));
      listener.retry_timer.expires_after(error ? kAcceptRetryInterval : 0us);
      listener.retry_timer.async_wait([this, &listener](const ErrorCode&) { accept_connection(listener); });
    });
  }

  void identify_client(Socket client, LabNodeIndex node, uint16_t port) {
    const std::optional<SocketAddress> address = get_remote_address(client);
    if (!address) return;
    if (address->ip == context_.config.addresses.get_service_ip())
      return forward_client(std::move(client), Endpoint{}, node, port);
    if (const std::optional<Endpoint> source = context_.identify_source(address->ip)) {
      return forward_client(std::move(client), *source, node, port,
                            source->is_caller() ? &context_.get_access_link(address->ip, *source) : nullptr);
    }
    if (const Endpoint destination = context_.get_node_endpoint(node);
        destination.is_relay() && port == kLabRelayPort) {
      const Endpoint caller = Endpoint::for_caller(destination.region, kNoGroup, destination.region);
      return forward_client(std::move(client), caller, node, port, &context_.get_access_link(address->ip, caller));
    }
    // Reading /proc takes milliseconds, which must not delay other connections.
    asio::post(lookup_thread_, [this, client = std::move(client), address = *address, node, port,
                                accept_time = read_monotonic_clock()]() mutable {
      const std::optional<Endpoint> source =
          find_owner(address, {context_.config.addresses.get_advertised_ip(node), port}, accept_time);
      asio::post(io_context_, [this, client = std::move(client), source, node, port]() mutable {
        if (source) forward_client(std::move(client), *source, node, port);
      });
    });
  }

  // One scan serves all connections that were accepted before it, so no rate of connections builds a backlog.
  void scan_node_sockets() {
    scan_time_ = read_monotonic_clock();
    socket_nodes_.clear();
    for (const auto& [node, root_pid] : node_processes_) {
      for (const pid_t pid : list_process_tree(root_pid)) {
        for (const ino_t inode : list_socket_inodes(pid)) socket_nodes_.emplace(inode, node);
      }
    }
  }

  // Returns nullopt if the client has closed its socket.
  std::optional<Endpoint> find_owner(const SocketAddress& client, const SocketAddress& listener, Instant accept_time) {
    const std::optional<ino_t> inode = find_tcp_socket_inode(client, listener);
    if (!inode) return std::nullopt;
    if (scan_time_ <= accept_time) scan_node_sockets();
    if (const auto owner = socket_nodes_.find(*inode); owner != socket_nodes_.end())
      return context_.get_node_endpoint(owner->second);
    // A socket that was closed during the search may have been a node's.
    return find_tcp_socket_inode(client, listener) ? std::optional(Endpoint{}) : std::nullopt;
  }

  IpAddress choose_public_ip(const Endpoint& source) {
    const AddressPlan& addresses = context_.config.addresses;
    if (source.is_relay()) return addresses.get_advertised_ip(source.index);
    if (source.kind != Endpoint::Kind::kControl) return addresses.get_translated_ip(translation_count_++);
    return addresses.get_advertised_ip(get_control_node_index(context_.scenario, source.index));
  }

  Duration get_scenario_time() const { return context_.clock.get_reading().to_scenario_time(read_monotonic_clock()); }

  uint32_t get_generation(const Endpoint& source) const {
    return context_.get_rebind_schedule()->get_generation(source, get_scenario_time());
  }

  StreamConditions get_conditions(const Endpoint& source, const Endpoint& destination, uint32_t generation) {
    const bool is_reset = source.is_caller() && get_generation(source) != generation;
    const bool has_caller_path = source.is_caller() && destination.is_relay();
    if (source.kind == Endpoint::Kind::kBackend || has_caller_path) return {{{0us, 0us}}, is_reset};
    const NetworkState& state = network_.get_state(get_scenario_time());
    const std::optional<Duration> forward = state.get_stream_delay(source, destination);
    const std::optional<Duration> reverse = state.get_stream_delay(destination, source);
    if (!forward || !reverse) return {std::nullopt, is_reset};
    return {{{*forward, *reverse}}, is_reset};
  }

  void forward_client(Socket client, const Endpoint& source, LabNodeIndex node, uint16_t port,
                      AccessLink* access_link = nullptr) {
    const TunnelPreamble preamble{node, port, choose_public_ip(source).to_ipv4()};
    StreamConnection::Route route = make_local_route(preamble);
    route.get_conditions = [this, source, node, generation = get_generation(source)] {
      return get_conditions(source, context_.get_node_endpoint(node), generation);
    };
    if (access_link != nullptr && context_.get_node_endpoint(node).is_relay()) {
      route.caller_path = std::make_unique<CallerTcpPath>(network_, *access_link, context_.get_node_endpoint(node),
                                                          combine_hashes(context_.scenario.seed, translation_count_));
      route.get_scenario_time = [this] { return get_scenario_time(); };
    }
    if (const MachineLayout& machines = context_.config.machines; !machines.is_local_node(node)) {
      const auto* preamble_bytes = reinterpret_cast<const uint8_t*>(&preamble);
      route.preamble.assign(preamble_bytes, preamble_bytes + sizeof preamble);
      route.source = to_asio_address({machines.get_address(machines.get_local_index(), MachinePort::kStreamTunnel).ip});
      route.destination =
          to_asio_address(machines.get_address(machines.get_node_machine(node), MachinePort::kStreamTunnel));
    }
    std::make_shared<StreamConnection>(std::move(client), std::move(route))->start_forwarding();
  }

  // The route has no delay.
  StreamConnection::Route make_local_route(const TunnelPreamble& preamble) const {
    const IpAddress listen_ip = context_.config.addresses.get_listen_ip(preamble.node_index);
    return {.source = to_asio_address({IpAddress::from_ipv4(preamble.source_ipv4)}),
            .destination = to_asio_address({listen_ip, static_cast<uint16_t>(preamble.port)}),
            .get_conditions = [] {
              return StreamConditions{.delays = {{0us, 0us}}};
            }};
  }

  // The sending emulator applies the conditions of both directions.
  void read_preamble(Socket socket) {
    const std::optional<SocketAddress> address = get_remote_address(socket);
    if (!address || !context_.config.machines.find_machine(address->ip)) return;
    const auto tunnel = std::make_shared<std::pair<Socket, TunnelPreamble>>(std::move(socket), TunnelPreamble{});
    const auto forward_tunnel = [this, tunnel](const ErrorCode& error, size_t) {
      if (error || tunnel->second.node_index >= get_node_count(context_.scenario)) return;
      std::make_shared<StreamConnection>(std::move(tunnel->first), make_local_route(tunnel->second))
          ->start_forwarding();
    };
    asio::async_read(tunnel->first, asio::buffer(&tunnel->second, sizeof tunnel->second), forward_tunnel);
  }

  EmulatorContext& context_;
  NetworkShard network_;
  asio::io_context io_context_{1};
  std::list<Listener> listeners_;
  uint64_t translation_count_ = 0;
  // Used on lookup_thread_ only.
  std::map<LabNodeIndex, pid_t> node_processes_;
  std::map<ino_t, LabNodeIndex> socket_nodes_;
  Instant scan_time_ = kDistantPast;
  asio::thread_pool lookup_thread_{1};
  std::thread thread_;
};

StreamProxy::StreamProxy(EmulatorContext& context) : implementation_(std::make_unique<Implementation>(context)) {}

StreamProxy::~StreamProxy() = default;

WireCounters StreamProxy::copy_wire_counters() { return implementation_->copy_wire_counters(); }

void StreamProxy::set_node_process(LabNodeIndex node_index, pid_t pid) {
  implementation_->set_node_process(node_index, pid);
}

}  // namespace wovenline
