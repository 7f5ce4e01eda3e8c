// One routing message, given to a router that knows a small mesh; paths are then computed from the result.
#include <deque>

#include "fuzz/targets/fuzz_target.h"
#include "routing/path_selector.h"
#include "routing/router.h"

namespace wovenline {
namespace {

// A ring, so that most destinations take several hops.
constexpr RelayId kRelayCount = 5;
constexpr Instant kStartTime{1h};
constexpr Duration kTickInterval = 100ms;
constexpr int kTickCount = 15;

struct RoutedMessage {
  RelayId source = kNoRelay;
  RelayId destination = kNoRelay;
  ByteVector bytes;
};

struct MessageCollector final : RouterOutput {
  void send_routing_message(RelayId neighbour, Bytes message) override {
    messages.push_back({source, neighbour, copy_bytes(message)});
  }
  void request_neighbour(const RelayContact& /*contact*/) override {}
  void release_neighbour(RelayId /*neighbour*/) override {}

  RelayId source = kNoRelay;
  std::vector<RoutedMessage> messages;
};

void connect_ring_neighbours(Router& router, RelayId relay) {
  for (int step : {1, kRelayCount - 1}) {
    const auto neighbour = static_cast<RelayId>((relay - 1 + step) % kRelayCount + 1);
    router.add_members(kStartTime, std::vector{make_fuzz_contact(neighbour)});
    router.notify_trunk_established(kStartTime, neighbour);
    router.update_link(kStartTime, {.neighbour = neighbour, .usable = true, .delay = 10ms, .round_trip_time = 20ms});
  }
}

// The messages that the routers of the ring exchange as they start, and as one of them drains.
std::vector<RoutedMessage> record_exchange() {
  std::deque<Router> routers;
  for (RelayId relay = 1; relay <= kRelayCount; ++relay) {
    connect_ring_neighbours(routers.emplace_back(RouterConfig{make_fuzz_contact(relay)}, kStartTime, relay), relay);
  }
  MessageCollector collector;
  size_t delivered_count = 0;
  for (int tick = 0; tick < 4 * kTickCount; ++tick) {
    const Instant now = kStartTime + tick * kTickInterval;
    if (tick == 3 * kTickCount) routers[2].set_draining(now, true);
    for (collector.source = 1; collector.source <= kRelayCount; ++collector.source) {
      routers[collector.source - 1].poll(now, collector);
    }
    for (; delivered_count < collector.messages.size(); ++delivered_count) {
      const RoutedMessage& message = collector.messages[delivered_count];
      routers[message.destination - 1].receive_message(now, message.source, message.bytes);
    }
  }
  return collector.messages;
}

const std::vector<RoutedMessage>& get_exchange() {
  static const std::vector<RoutedMessage> messages = record_exchange();
  return messages;
}

void check_route(const Route& route, RelayId destination) {
  require_invariant(!route.empty() && route.front() == 1 && route.back() == destination, "a route joins its ends");
  for (RelayId relay : route) {
    require_invariant(std::count(route.begin(), route.end(), relay) == 1, "a route repeats no relay");
  }
}

bool run_routing_message(Bytes input) {
  Router router({make_fuzz_contact(1)}, kStartTime, 1);
  connect_ring_neighbours(router, 1);
  // The input comes both before the genuine adverts, as the first word on an origin, and after them, as a change.
  router.receive_message(kStartTime, 2, input);
  for (const RoutedMessage& message : get_exchange()) {
    if (message.destination == 1) router.receive_message(kStartTime, message.source, message.bytes);
  }
  const bool accepted = router.receive_message(kStartTime, 2, input);

  MessageCollector collector;
  Instant now = kStartTime;
  for (int tick = 0; tick < kTickCount; ++tick) router.poll(now += kTickInterval, collector);
  PathSelector selector({}, 1, 1);
  selector.set_topology(router.get_topology());
  for (RelayId destination = 2; destination <= kRelayCount + 1; ++destination) {
    if (const PathChoice* choice = selector.select_path(now, destination, 1, make_priority(Layer::kAudio, 0), 120)) {
      check_route(choice->route, destination);
    }
    if (const auto detour = selector.find_detour(now, {1}, destination, 2)) check_route(detour->route, destination);
  }
  router.get_topology()->list_attachment_candidates("r3", 1, 4);
  return accepted;
}

std::vector<ByteVector> list_exchanged_messages() {
  std::vector<ByteVector> inputs;
  for (const RoutedMessage& message : get_exchange()) inputs.push_back(message.bytes);
  return inputs;
}

}  // namespace

FuzzTarget get_routing_target() { return {"routing_message", run_routing_message, list_exchanged_messages, 2000}; }

}  // namespace wovenline
