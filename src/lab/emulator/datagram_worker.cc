#include "lab/emulator/datagram_worker.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "net/clocks.h"
#include "runtime/support/logging.h"
#include "wire/turn_framing.h"

namespace wovenline {
namespace {

// Shorter than the default slice of any other thread.
constexpr Duration kTimeSlice = 250us;
// After this long without input a worker blocks, so that an idle emulator uses no CPU. Zero makes it always block.
constexpr Duration kPollingDuration = 2ms;
constexpr Duration kMaxBlockingDuration = 20ms;
// The mapping timeout of a typical NAT.
constexpr Duration kChannelTimeout = 30s;
constexpr Duration kCleanupInterval = 1s;
// 400 ms of the most that one worker can carry, in 600 MiB.
constexpr size_t kQueueCapacity = 400'000;
// Bounds the time for which input can hold up deliveries.
constexpr Duration kMaxReceiveDuration = 1ms;
// A larger age of a timestamp means that the wall clock was stepped.
constexpr Duration kMaxTimestampAge = 10s;

// Since Linux 6.12, a thread that asks for a short time slice preempts others when it wakes. It needs no privilege,
// gains no CPU share, and older kernels ignore it.
void request_short_time_slice() {
  struct {
    uint32_t size = sizeof(*this);
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime_ns = std::chrono::nanoseconds(kTimeSlice).count();
    uint64_t deadline_ns = 0;
    uint64_t period_ns = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

DatagramWorker::DatagramWorker(size_t index, EmulatorContext& context, PortTable& ports, TunnelSet& tunnels,
                               CallerStreamSet& caller_streams, Poller& poller, Duration poll_interval)
    : index_(index),
      context_(context),
      local_machine_(context.config.machines.get_local_index()),
      ports_(ports),
      tunnels_(tunnels),
      caller_streams_(caller_streams),
      poller_(poller),
      poll_interval_(poll_interval),
      shard_(context.model),
      random_(combine_hashes(context.scenario.seed, uint64_t{local_machine_} << 32 | index)),
      queue_(read_monotonic_clock(), kQueueCapacity) {
  poller_.add_fd(stop_event_.get_fd(), stop_target_.to_token());
  thread_ = std::thread(&DatagramWorker::run_loop, this);
}

void DatagramWorker::stop_thread() {
  stop_event_.set_event();
  if (thread_.joinable()) thread_.join();
}

uint64_t DatagramWorker::count_send_drops() const {
  return send_batch_.get_counters().dropped_datagrams +
         (index_ == 0 ? tunnels_.get_overflow_count() + caller_streams_.get_overflow_count() : 0);
}

ToolHealth DatagramWorker::get_health() const {
  ToolHealth health = health_;
  health.lost_packet_count += std::max(count_send_drops(), warmup_send_drop_count_) - warmup_send_drop_count_;
  return health;
}

void DatagramWorker::start_measurement() {
  is_measuring_ = true;
  health_ = {};
  warmup_send_drop_count_ = count_send_drops();
  if (index_ == 0) ports_.reset_receive_drop_count();
}

void DatagramWorker::read_clocks() {
  now_ = read_monotonic_clock();
  wall_clock_offset_ = read_wall_clock().time_since_epoch() - now_.time_since_epoch();
  clock_ = context_.clock.get_reading();
  rebinds_ = context_.get_rebind_schedule();
}

void DatagramWorker::run_loop() {
  prctl(PR_SET_NAME, "emulator-udp");
  prctl(PR_SET_TIMERSLACK, 1000);
  request_short_time_slice();
  Instant polling_end_time = kDistantPast;
  Instant cleanup_time = kDistantPast;
  Instant report_time = index_ == 0 && context_.config.machines.is_distributed() ? kDistantPast : kNever;
  for (Duration timeout = 0us; !is_stopping_;) {
    std::span<const uint64_t> tokens = poller_.wait_for_events(timeout);
    read_clocks();
    if (!is_measuring_ && clock_.to_scenario_time(now_) >= 0us) start_measurement();
    const Instant pass_start_time = now_;
    if (!tokens.empty()) polling_end_time = now_ + kPollingDuration;
    for (const uint64_t token : tokens) handle_event(PollTarget::from_token(token));
    if (now_ >= report_time) {
      const ByteVector report = context_.shared_caps.update_rates(now_);
      if (local_machine_ != 0) send_rate_report(0, report);
      report_time = now_ + kRateReportInterval;
    }
    if (deliver_due_datagrams()) polling_end_time = now_ + kPollingDuration;
    if (now_ >= cleanup_time) {
      remove_idle_channels();
      cleanup_time = now_ + kCleanupInterval;
    }
    now_ = read_monotonic_clock();
    if (now_ < polling_end_time) {
      std::this_thread::sleep_for(pass_start_time + poll_interval_ - now_);
      timeout = 0us;
    } else {
      timeout = queue_.find_next_due_time(now_ + kMaxBlockingDuration) - now_;
    }
  }
}

void DatagramWorker::handle_event(PollTarget& target) {
  switch (target.kind) {
    case PollTarget::Kind::kRelaySocket: {
      const RelaySocket& relay = static_cast<RelaySocket&>(target);
      receive_datagrams(relay.socket, [&](const IpAddress&) { return &relay.peer; });
      break;
    }
    case PollTarget::Kind::kCallerSocket: {
      const CallerSocket& callers = static_cast<CallerSocket&>(target);
      receive_datagrams(callers.socket, [&](const IpAddress& ip) {
        const auto entry = callers.peers.find(ip.to_ipv4());
        return entry == callers.peers.end() ? nullptr : &entry->second;
      });
      break;
    }
    case PollTarget::Kind::kTunnel: {
      Tunnel& tunnel = static_cast<Tunnel&>(target);
      tunnel.stream.read_records<TunnelHeader>(
          [&](const TunnelHeader& header, Bytes payload) { receive_from_tunnel(tunnel.machine, header, payload); });
      if (tunnel.stream.has_failed()) poller_.remove_fd(tunnel.stream.get_fd());
      break;
    }
    case PollTarget::Kind::kCallerStreamListener:
      caller_streams_.accept_connection();
      break;
    case PollTarget::Kind::kCallerStream: {
      CallerStream& callers = static_cast<CallerStream&>(target);
      callers.stream.read_records<CallerStreamHeader>([&](const CallerStreamHeader& header, Bytes payload) {
        receive_from_caller_stream(callers.index, header, payload);
      });
      if (callers.stream.has_failed()) poller_.remove_fd(callers.stream.get_fd());
      break;
    }
    case PollTarget::Kind::kStopEvent:
      is_stopping_ = true;
      break;
  }
}

template <typename FindDestination>
void DatagramWorker::receive_datagrams(const UdpSocket& socket, FindDestination&& find_destination) {
  Instant read_time;
  do {
    const std::span<const ReceivedDatagram> datagrams = receive_batch_.receive_datagrams(socket);
    read_time = read_monotonic_clock();
    Channel* channel = nullptr;
    for (const ReceivedDatagram& datagram : datagrams) {
      const Peer* destination = find_destination(datagram.source.local);
      if (destination == nullptr) continue;
      Instant send_time{datagram.kernel_time.time_since_epoch() - wall_clock_offset_};
      if (send_time > read_time || send_time < read_time - kMaxTimestampAge) send_time = read_time;
      channel = start_transit(send_time, datagram.source.remote, *destination, datagram.payload, channel);
    }
  } while (receive_batch_.was_full() && read_time < now_ + kMaxReceiveDuration);
}

void DatagramWorker::receive_from_caller_stream(uint16_t stream_index, const CallerStreamHeader& header,
                                                Bytes payload) {
  const std::optional<size_t> relay = context_.config.addresses.find_node_by_advertised_ip(header.relay.ip);
  if (!relay || *relay >= context_.scenario.relays.size()) return;
  start_transit(header.send_time, CallerStreamSet::get_caller_address(stream_index, header),
                make_relay_peer(context_, *relay, header.relay.port), payload, nullptr);
}

DatagramWorker::Channel* DatagramWorker::start_transit(Instant send_time, const SocketAddress& source_address,
                                                       const Peer& destination, Bytes payload, Channel* channel) {
  std::optional<Endpoint> endpoint = context_.identify_source(source_address.ip);
  // A browser cannot choose its source address.
  if (!endpoint && destination.endpoint.is_relay() && (is_channel_data(payload) || is_stun(payload)))
    endpoint = Endpoint::for_caller(destination.endpoint.region, kNoGroup, destination.endpoint.region);
  if (!endpoint || endpoint->kind == Endpoint::Kind::kControl) {
    if (!std::exchange(has_logged_unknown_source_, true)) {
      log_warning("dropping datagrams from an address that is no relay's or caller's",
                  {{"source", source_address.to_string()}});
    }
    return nullptr;
  }
  Transit transit(clock_.to_scenario_time(send_time), payload.size() + source_address.ip.get_header_size());
  const Peer source{*endpoint, source_address, static_cast<uint16_t>(local_machine_),
                    rebinds_->get_generation(*endpoint, transit.send_time)};
  if (channel == nullptr || channel->source->peer != source || channel->destination->peer != destination) {
    channel = find_channel(source, destination);
  }
  ++health_.packet_count;
  if (channel == nullptr || payload.size() > kMaxDatagramSize) return channel;
  transit.flow_hash = channel->flow_hash;
  shard_.cross_host(transit, *endpoint, transit.send_time);
  if (endpoint->is_caller())
    shard_.cross_access_link(transit, *channel->source->access_link, LinkDirection::kForward, random_);
  cross_mesh(*channel, transit, payload);
  return channel;
}

void DatagramWorker::send_rate_report(MachineIndex machine, Bytes report) {
  while (!report.empty()) {
    const Bytes payload = report.first(std::min(report.size(), SharedCaps::kMaxReportSize));
    report = report.subspan(payload.size());
    const TunnelHeader header{.payload_size = static_cast<uint16_t>(payload.size()),
                              .kind = TunnelRecordKind::kOfferedRates};
    tunnels_.get_stream(machine).append_record(header, payload, now_);
  }
}

void DatagramWorker::receive_from_tunnel(MachineIndex machine, const TunnelHeader& header, Bytes payload) {
  if (header.kind == TunnelRecordKind::kOfferedRates) {
    const ByteVector reply = context_.shared_caps.receive_report(now_, machine, payload);
    if (local_machine_ == 0) send_rate_report(machine, reply);
    return;
  }
  const std::optional<Peer> source = header.source.to_peer(context_);
  const std::optional<Peer> destination = header.destination.to_peer(context_);
  Channel* channel = source && destination ? find_channel(*source, *destination) : nullptr;
  if (channel == nullptr) return;
  Transit transit = header.to_transit(clock_.to_scenario_time(now_), clock_.start_time);
  transit.flow_hash = channel->flow_hash;
  if (header.kind == TunnelRecordKind::kMeshLink) {
    shard_.cross_mesh_link(transit, source->endpoint, destination->endpoint, random_);
  }
  schedule_delivery(*channel, transit, payload);
}

DatagramWorker::Channel* DatagramWorker::find_channel(const Peer& source, const Peer& destination) {
  auto entry = channels_.find(std::pair(source, destination));
  if (entry == channels_.end()) {
    try {
      Channel channel{ports_.get_port(source, index_, destination.machine == local_machine_),
                      ports_.get_port(destination, index_, false), hash_five_tuple(source, destination)};
      entry = channels_.emplace(std::pair(source, destination), std::move(channel)).first;
    } catch (const std::system_error& error) {
      if (health_.lost_packet_count++ == 0) log_error("cannot open a public port", {{"error", error.what()}});
      return nullptr;
    }
  }
  entry->second.active_until = std::max(entry->second.active_until, now_);
  return &entry->second;
}

void DatagramWorker::cross_mesh(Channel& channel, Transit transit, Bytes payload) {
  const Endpoint& source = channel.source->peer.endpoint;
  const Endpoint& destination = channel.destination->peer.endpoint;
  const MachineLayout& machines = context_.config.machines;
  double cap_fraction = 1;
  if (machines.is_distributed() && transit.copy_count > 0) {
    const LinkConditions& conditions =
        shard_.get_state(transit.send_time).get_region_link(source.region, destination.region).conditions;
    const std::optional<DataRate> capacity = conditions.capacity;
    const bool is_divisible = !conditions.queue_packet_count && conditions.competing_flow_count == 0;
    if (capacity && *capacity >= kMinSharedCapacity && is_divisible) {
      const size_t link = source.region * context_.scenario.regions.size() + destination.region;
      cap_fraction = context_.shared_caps.offer_datagram(link, transit.ip_size, *capacity);
    } else if (capacity) {
      const MachineIndex machine = machines.get_cap_machine(context_.scenario, source.region, destination.region);
      if (machine != local_machine_)
        return send_to_machine(machine, TunnelRecordKind::kMeshLink, channel, transit, payload);
    }
  }
  shard_.cross_mesh_link(transit, source, destination, random_, cap_fraction);
  schedule_delivery(channel, transit, payload);
}

void DatagramWorker::schedule_delivery(Channel& channel, Transit transit, Bytes payload) {
  if (transit.copy_count == 0) return;
  const Peer& destination = channel.destination->peer;
  if (destination.machine != local_machine_) {
    return send_to_machine(destination.machine, TunnelRecordKind::kDelivery, channel, transit, payload);
  }
  if (destination.endpoint.is_caller()) {
    shard_.cross_access_link(transit, *channel.destination->access_link, LinkDirection::kReverse, random_);
    if (rebinds_->get_generation(destination.endpoint, transit.arrival_time) != destination.generation) return;
  }
  shard_.cross_host(transit, destination.endpoint, transit.send_time);
  NetworkShard::finish_transit(transit, channel.order);
  const Instant due_time = clock_.to_instant(transit.arrival_time);
  channel.active_until = std::max(channel.active_until, due_time);
  Random corruption_random(random_());
  for (size_t copy = 0; copy < transit.copy_count; ++copy) {
    DelayedDatagram* datagram = queue_.push_datagram(due_time);
    if (datagram == nullptr) {
      ++health_.lost_packet_count;
      return;
    }
    datagram->socket = &channel.source->get_socket(index_);
    datagram->path = {.remote = destination.address, .local = channel.source->ip};
    datagram->size = payload.size();
    std::copy(payload.begin(), payload.end(), datagram->payload.begin());
    if (Random same_bit = corruption_random; transit.corrupted) flip_random_bit(datagram->get_payload(), same_bit);
  }
}

void DatagramWorker::send_to_machine(MachineIndex machine, TunnelRecordKind kind, const Channel& channel,
                                     Transit transit, Bytes payload) {
  const Peer& destination = channel.destination->peer;
  Duration remaining_delay = clock_.to_instant(transit.arrival_time) - now_;
  if (destination.endpoint.is_caller()) {
    remaining_delay +=
        shard_.get_state(transit.send_time).get_access_conditions(destination.endpoint, LinkDirection::kReverse).delay;
  }
  // A cap must see datagrams promptly, or it takes a held batch for a burst.
  const Instant flush_time =
      kind == TunnelRecordKind::kMeshLink ? now_ : tunnels_.choose_flush_time(machine, now_, remaining_delay);
  const auto header =
      TunnelHeader::for_datagram(kind, channel.source->peer, destination, transit, clock_.start_time, payload.size());
  tunnels_.get_stream(machine).append_record(header, payload, flush_time);
}

// Returns whether a tunnel or a stream has a backlog.
bool DatagramWorker::deliver_due_datagrams() {
  bool has_backlog = tunnels_.flush_tunnels(now_);
  has_backlog |= caller_streams_.flush_streams();
  std::vector<DelayedDatagram*>& datagrams = queue_.pop_due_datagrams(read_monotonic_clock());
  if (datagrams.empty()) return has_backlog;
  // This makes the datagrams of a channel adjacent, for GSO, and keeps their order.
  std::stable_sort(datagrams.begin(), datagrams.end(), [](const DelayedDatagram* first, const DelayedDatagram* second) {
    return std::pair(first->socket->get_fd(), first->path.remote.ip.to_ipv4()) <
           std::pair(second->socket->get_fd(), second->path.remote.ip.to_ipv4());
  });
  for (DelayedDatagram* datagram : datagrams) {
    if (caller_streams_.send_datagram(datagram->socket->get_local_address(), datagram->path.remote,
                                      datagram->get_payload())) {
      continue;
    }
    send_batch_.select_socket(*datagram->socket);
    send_batch_.send_datagram(datagram->path, datagram->get_payload());
  }
  send_batch_.flush_datagrams();
  has_backlog |= caller_streams_.flush_streams();

  const Instant sent_time = read_monotonic_clock();
  for (const DelayedDatagram* datagram : datagrams) health_.record_lateness(sent_time - datagram->due_time);
  return has_backlog;
}

// It follows deliver_due_datagrams, so no queued datagram refers to the socket of a removed channel.
void DatagramWorker::remove_idle_channels() {
  absl::erase_if(channels_, [&](const auto& entry) { return entry.second.active_until + kChannelTimeout < now_; });
  ports_.close_unused_ports(index_);
}

}  // namespace wovenline
