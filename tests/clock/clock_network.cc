#include "clock/clock_network.h"

#include "flow/outgoing_flow.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr Duration kTickInterval = 20ms;

RelayId to_relay_id(size_t host_index) { return host_index + 1; }

}  // namespace

void ClockNetworkTest::add_hosts(size_t count) {
  for (size_t index = 0; index < count; ++index)
    hosts.push_back({{random.draw_duration(1h, 100h), 200 * random.draw_fraction() - 100}});
}

void ClockNetworkTest::set_link(size_t first, size_t second, const TestDelays& delays) {
  lanes_[{first, second}].delays = delays;
  lanes_[{first, second}].remote.neighbour = to_relay_id(second);
  lanes_[{second, first}].delays = {delays.reverse, delays.forward, delays.jitter};
  lanes_[{second, first}].remote.neighbour = to_relay_id(first);
}

void ClockNetworkTest::add_regions(size_t region_count, const TestDelays& delays) {
  add_hosts(2 * region_count);
  for (size_t second = 1; second < hosts.size(); ++second) {
    for (size_t first = 0; first < second; ++first)
      set_link(first, second, first / 2 == second / 2 ? TestDelays{300us} : delays);
  }
}

ClockNetworkTest::Call& ClockNetworkTest::add_call(const std::vector<size_t>& route) {
  Call& call = calls_.emplace_back(Call{route});
  call.sender.clock = {random.draw_duration(1h, 100h), 100};
  call.receiver.clock = {random.draw_duration(1h, 100h), -100};
  return call;
}

void ClockNetworkTest::start_relay(size_t index, Bytes saved_state) {
  Host& host = hosts[index];
  host.clocks = std::make_unique<RelayClocks>(host.config, saved_state, random(), host.clock.read_time(now),
                                              MeshTime{kUtcOrigin + now + host.wall_error});
  host.start_time = now;
  observe_wall_clock(host);
  for (auto& [lane_index, lane] : lanes_) {
    if (lane_index.first == index || lane_index.second == index)
      lane = {lane.delays, {lane.remote.neighbour}, {}, lane.session_number + 1};
  }
}

void ClockNetworkTest::restart_relay(size_t index) { start_relay(index, hosts[index].clocks->save_state()); }

void ClockNetworkTest::reboot_host(size_t index) {
  hosts[index].clock.origin += random.draw_duration(0ms, 400ms) - 200ms;
  start_relay(index, {});
}

void ClockNetworkTest::freeze_host(size_t index, Duration duration) {
  frozen_host_ = index;
  resume_time_ = now + duration;
  run_for(duration);
  frozen_host_.reset();
  hosts[index].clock.origin -= duration;
  hosts[index].wall_error -= duration;
}

void ClockNetworkTest::stop_caller(Caller& caller, Duration duration, Duration counted_duration) const {
  caller.resume_time = now + duration;
  caller.clock.origin += counted_duration - duration;
  if (caller.utc_error) *caller.utc_error += counted_duration - duration;
}

void ClockNetworkTest::observe_wall_clock(Host& host) const {
  std::optional<Duration> error_bound = host.error_bound;
  if (error_bound && host.poll_interval > 0s) *error_bound += now % host.poll_interval / 1s * 500us;
  host.clocks->observe_wall_clock(host.clock.read_time(now), MeshTime{kUtcOrigin + now + host.wall_error}, error_bound);
}

void ClockNetworkTest::run_for(Duration duration) {
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (!hosts[index].clocks) start_relay(index, {});
  }
  for (const Duration end_time = now + duration; now < end_time && !HasFailure();) {
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (index != frozen_host_ && now % 240ms == 0s) observe_wall_clock(hosts[index]);
    }
    for (const auto& [index, lane] : lanes_) {
      Host& host = hosts[index.first];
      if (index.first != frozen_host_ && (now / kTickInterval + index.first) % 5 == 0)
        update_lane(index, host.clocks->poll_probe(host.clock.read_time(now), lane.remote));
    }
    for (Call& call : calls_) run_call(call);
    const Duration tick_end_time = now + kTickInterval;
    while (!tasks_.empty() && tasks_.begin()->first < tick_end_time) {
      auto node = tasks_.extract(tasks_.begin());
      now = node.key();
      if (frozen_host_ && node.mapped().first == frozen_host_) {
        node.key() = resume_time_;
        tasks_.insert(std::move(node));
      } else {
        node.mapped().second();
      }
    }
    now = tick_end_time;
  }
}

void ClockNetworkTest::schedule_task(Duration delay, Duration jitter, std::optional<size_t> host_index,
                                     std::function<void()> task) {
  tasks_.emplace(now + random.draw_duration(delay, delay + jitter), std::pair(host_index, std::move(task)));
}

void ClockNetworkTest::update_lane(LaneIndex index, const std::optional<ClockProbe>& probe) {
  Lane& lane = lanes_.at(index);
  lane.offset = hosts[index.first].clocks->get_offset(hosts[index.first].clock.read_time(now), lane.remote);
  if (!probe) return;
  schedule_task(lane.delays.forward, lane.delays.jitter, index.second,
                [this, index, session_number = lane.session_number, message = encode_message(*probe)] {
                  const LaneIndex reverse_index{index.second, index.first};
                  Lane& reverse_lane = lanes_.at(reverse_index);
                  if (reverse_lane.session_number != session_number) return;
                  Host& host = hosts[index.second];
                  update_lane(reverse_index, host.clocks->receive_probe(host.clock.read_time(now), reverse_lane.remote,
                                                                        decode_message<ClockProbe>(message).value()));
                });
}

void ClockNetworkTest::schedule_downlink_task(Caller& caller, size_t relay_index, const std::function<void()>& task) {
  schedule_task(caller.access.reverse, caller.access.jitter, std::nullopt,
                [this, &caller, relay_index, task, departure_time = now] {
                  run_caller_task(caller, [this, relay_index, task, departure_time] {
                    if (hosts[relay_index].start_time <= departure_time) task();
                  });
                });
}

void ClockNetworkTest::run_caller_task(Caller& caller, const std::function<void()>& task) {
  if (now >= caller.resume_time) return task();
  schedule_task(caller.resume_time - now, 0us, std::nullopt, [this, &caller, task] { run_caller_task(caller, task); });
}

Instant ClockNetworkTest::advance_caller_time(Caller& caller) const {
  const Instant local_time = caller.clock.read_time(now);
  caller.call_clock.record_inactivity(caller.last_run_time.value_or(local_time), local_time);
  caller.last_run_time = local_time;
  return local_time;
}

void ClockNetworkTest::run_call(Call& call) {
  if (call.route.empty()) return;
  send_heartbeats(call.sender, call.route.front(), 0ms);
  send_heartbeats(call.receiver, call.route.back(), 240ms);
  if (now < call.sender.resume_time || call.sender.call_clock.awaits_exchange) return;
  PacketHeader header;
  stamp_packet(Instant{}, advance_caller_time(call.sender), header);
  call.sent_packets.emplace_back(now, header);
  if (std::ssize(call.sent_packets) > kDeliveryDeadline / kTickInterval) call.sent_packets.pop_front();
  send_packet(call, header, now);
}

void ClockNetworkTest::replay_packets(Call& call) {
  if (now < call.sender.resume_time) return;
  for (const auto& [send_time, header] : call.sent_packets) send_packet(call, header, send_time);
}

void ClockNetworkTest::send_heartbeats(Caller& caller, size_t primary_index, Duration phase) {
  if (now < caller.resume_time) return;
  const Instant local_time = advance_caller_time(caller);
  caller.primary_index = primary_index;
  caller.access_clocks[primary_index].report_move(local_time, caller.call_clock);
  const bool has_resumed = local_time - caller.call_clock.resume_time < kTickInterval / 2;
  if (now % 500ms == phase || has_resumed) send_heartbeat(caller, primary_index);
  if (now % 1s != phase + 100ms) return;
  for (const size_t index : caller.standbys) {
    if (index != primary_index) send_heartbeat(caller, index);
  }
}

void ClockNetworkTest::send_heartbeat(Caller& caller, size_t relay_index) {
  const Instant request_time = caller.clock.read_time(now);
  if (caller.utc_error) {
    const MeshTime utc{kUtcOrigin + now + *caller.utc_error};
    caller.call_clock.add_application_sample(request_time, {utc - 1ms, utc + 1ms}, request_time);
  }
  schedule_task(caller.access.forward, caller.access.jitter, relay_index, [this, &caller, relay_index, request_time] {
    const Host& host = hosts[relay_index];
    const RelayClockReading reading = host.clocks->get_snapshot().create_caller_reading(host.clock.read_time(now));
    schedule_downlink_task(caller, relay_index, [this, &caller, relay_index, request_time, reading] {
      caller.access_clocks[relay_index].add_exchange(request_time, advance_caller_time(caller), reading,
                                                     caller.asserted_delay, caller.call_clock);
      caller.access_clocks[caller.primary_index].report_move(caller.clock.read_time(now), caller.call_clock);
    });
  });
}

const AccessClock* ClockNetworkTest::find_access_clock(Caller& caller, size_t relay_index) const {
  const AccessClock& clock = caller.access_clocks[relay_index];
  return clock.get_clock_id() == hosts[relay_index].clocks->get_snapshot().reading.clock_id ? &clock : nullptr;
}

void ClockNetworkTest::send_packet(Call& call, PacketHeader header, Duration send_time) {
  const Instant local_time = advance_caller_time(call.sender);
  CallClock& call_clock = call.sender.call_clock;
  if (const AccessClock* clock = find_access_clock(call.sender, call.route.front()))
    header.translation = clock->create_uplink_translation(local_time, Instant{}, header.send_time_ms, call_clock);
  if (!header.translation && call_clock.has_recent_jump(local_time)) return;
  call_clock.has_sent_packet |= header.translation.has_value();
  for (const size_t index : call.route) header.route.push_back(to_relay_id(index));
  schedule_task(call.sender.access.forward, call.sender.access.jitter, call.route.front(),
                [this, &call, header, send_time, departure_time = now] {
                  if (hosts[header.route.front() - 1].start_time <= departure_time)
                    forward_packet(call, 0, header, send_time);
                });
}

void ClockNetworkTest::forward_packet(Call& call, size_t hop_index, PacketHeader header, Duration send_time) {
  const size_t index = header.route[hop_index] - 1;
  if (hop_index > 0 && !lanes_.at({index, header.route[hop_index - 1] - 1})
                            .offset.translate_to_local(hosts[index].clock.read_time(now), header))
    return;
  PacketHeaderBuffer buffer;
  header = parse_packet(encode_packet_header(header, buffer)).value().header;
  if (hop_index + 1 == header.route.size()) {
    return schedule_downlink_task(call.receiver, index,
                                  [this, &call, header, send_time] { receive_packet(call, header, send_time); });
  }
  const size_t next_index = header.route[hop_index + 1] - 1;
  const Lane& lane = lanes_.at({index, next_index});
  schedule_task(lane.delays.forward, lane.delays.jitter, next_index,
                [this, &call, &lane, session_number = lane.session_number, hop_index, header, send_time] {
                  if (lane.session_number == session_number) forward_packet(call, hop_index + 1, header, send_time);
                });
}

void ClockNetworkTest::receive_packet(Call& call, PacketHeader header, Duration send_time) {
  const Instant local_time = advance_caller_time(call.receiver);
  CallClock& call_clock = call.receiver.call_clock;
  const AccessClock* clock = find_access_clock(call.receiver, header.route.back() - 1);
  if (!(clock != nullptr ? clock->get_offset(call_clock) : LinkOffset{}).translate_to_local(local_time, header)) return;
  call.translation = header.translation;
  const std::optional<Instant> proven_time = call.flow_clock.prove_send_time(
      local_time, header, header.send_time_ms * 1ms, call_clock.move_sum.max, call_clock.checked_time);
  call_clock.suspicion_time =
      std::max(call_clock.suspicion_time, call.flow_clock.get_arrival_gain().get_suspicion_time());
  call.cost.reset();
  if (!proven_time || call_clock.awaits_exchange) return;
  call.cost = local_time - *proven_time - (now - send_time);
  call.max_cost = std::max(call.max_cost, *call.cost);
  check_cost(call, send_time);
}

void ClockNetworkTest::check_cost(const Call& call, Duration /*send_time*/) {
  if (!checks_cost || HasFailure()) return;
  EXPECT_GE(to_milliseconds(call.cost.value_or(0us)), 0) << "at " << to_seconds(now) << " s";
}

Duration ClockNetworkTest::measure_cost(const std::vector<size_t>& route) {
  Call& call = add_call(route);
  run_for(2s);
  call.route.clear();
  return call.cost.value_or(1h);
}

Duration ClockNetworkTest::measure_worse_cost(size_t first, size_t second) {
  const Duration forward_cost = measure_cost({first, second});
  return std::max(forward_cost, measure_cost({second, first}));
}

}  // namespace wovenline
