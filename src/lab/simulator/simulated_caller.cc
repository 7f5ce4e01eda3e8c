#include "lab/simulator/simulated_caller.h"

namespace wovenline {
namespace {

// The least time between timeouts, so that a client that asks for one in the past cannot stop virtual time.
constexpr Duration kMinTimeout = 50us;

}  // namespace

struct SimulatedCaller::Call {
  TestCaller application;
  Ticket ticket;
  std::optional<Client> client;
};

SimulatedCaller::SimulatedCaller(const CallPlan& plan, CallerIndex caller_index, const LinkTuning& link_tuning,
                                 CallerRecord& record)
    : SimulatedProcess(plan.get_caller(caller_index).clock, combine_hashes(~plan.seed, caller_index)),
      plan_(plan),
      caller_index_(caller_index),
      link_tuning_(link_tuning),
      record_(record) {}

SimulatedCaller::~SimulatedCaller() = default;

void SimulatedCaller::join_call(const Ticket& ticket) {
  // NOLINTNEXTLINE(modernize-make-unique): clang 14 cannot initialize an aggregate from parentheses.
  call_.reset(new Call{TestCaller(plan_, caller_index_, get_time(), &record_),
                       make_caller_ticket(plan_, caller_index_, ticket)});
  set_stopped(is_stopped_);
}

void SimulatedCaller::leave_call() {
  if (call_ && call_->client) call_->client->close_call(get_local_time(), *this);
  call_.reset();
  close_socket();
}

void SimulatedCaller::set_stopped(bool is_stopped) {
  is_stopped_ = is_stopped;
  if (!call_) return;
  call_->client.reset();
  if (!is_stopped) {
    const auto observe_discarded_packet = [this](Layer layer, Bytes payload) {
      call_->application.record_discard(get_time(), layer, payload);
    };
    const auto read_tcp_round_trip_time = [this](const SocketAddress& relay) {
      return tls_ ? tls_->get_min_round_trip_time(relay) : 0us;
    };
    ClientConfig config{.has_tls = plan_.get_profile(caller_index_).has_tls,
                        .link_tuning = link_tuning_,
                        .observe_discarded_packet = observe_discarded_packet,
                        .read_tcp_round_trip_time = read_tcp_round_trip_time};
    config.close_udp_port = [this](NetworkId id, uint8_t port_index) { ports_.close_port(id, port_index); };
    call_->client.emplace(config, call_->ticket, get_local_time(), entropy_);
    if (plan_.profiles[plan_.get_call(caller_index_).group_index].has_second_network)
      call_->client->set_network(1, {.is_metered = true});
  }
  set_timer(get_time());
}

void SimulatedCaller::set_second_network_up(bool is_up) {
  if (!call_ || !call_->client) return;
  is_up ? call_->client->set_network(1, {.is_metered = true}) : call_->client->remove_network(get_local_time(), 1);
  set_timer(get_time());
}

const Client* SimulatedCaller::get_client() const { return call_ && call_->client ? &*call_->client : nullptr; }

void SimulatedCaller::process_datagram(const NetworkPath& source, MutableBytes datagram, Duration /*socket_delay*/) {
  if (!call_ || !call_->client) return;
  call_->client->receive_datagram(get_local_time(), source, datagram);
  poll_client();
}

void SimulatedCaller::process_timer() {
  if (!call_) return;
  const Instant now = get_local_time();
  while (call_->application.get_next_frame_time().value_or(kEndOfTime) <= get_time()) {
    call_->application.send_next_frame(get_time(), [&](Layer layer, Bytes payload) {
      if (call_->client && !is_muted_) call_->client->send_packet(now, layer, payload);
    });
  }
  poll_client();
}

void SimulatedCaller::poll_client() {
  TestCaller& application = call_->application;
  Duration timer_time = application.get_next_frame_time().value_or(kEndOfTime);
  if (call_->client) {
    Client& client = *call_->client;
    const Instant now = get_local_time();
    Instant timeout = client.poll(now, *this);
    while (const std::optional<ReceivedPacket> packet = client.pop_packet(now)) {
      application.record_delivery(get_time(), packet->layer, packet->payload,
                                  {packet->route.begin(), packet->route.end()});
    }
    while (const std::optional<ClientEvent> event = client.pop_event()) {
      application.handle_event(get_time(), *event, client.get_status(), client.get_status_reason(),
                               client.get_send_target());
    }
    while (const std::optional<Layer> layer = application.pop_key_frame_request()) {
      client.request_key_frame(now, *layer);
      timeout = now;
    }
    timer_time = std::min(timer_time, std::max(to_true_time(timeout), get_time() + kMinTimeout));
  }
  set_timer(timer_time);
}

}  // namespace wovenline
