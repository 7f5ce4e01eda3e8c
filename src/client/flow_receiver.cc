#include "client/flow_receiver.h"

namespace wovenline {
namespace {

// More restarts of the peer within one deadline only cost the packets under way.
constexpr size_t kMaxEpochCount = 3;
// A deadline's worth at 10,000 packets a second. When the queue is full, its older half is dropped.
constexpr size_t kMaxQueuedPackets = 4096;
// Covers the time between the clock reading and the application's use of the packet.
constexpr Duration kHandoffMargin = 1ms;
// A late packet still shows that the peer is there; an older one may be a replay.
constexpr Duration kMaxArrivalAge = 1s;
// Exceeds the interval of the peer's reports.
constexpr Duration kCurrentEpochTimeout = 300ms;
// A queue can explain a send time up to this old. If the peer's clock is behind by as much, the peer notices that.
constexpr Duration kMaxQueuedAge = 16s;
// Outlasts the packets that were under way when this caller started.
constexpr Duration kMinMismatchDuration = kDeliveryDeadline;

// An instance numbers its epochs consecutively from a random one, and some may not have arrived.
bool are_epochs_of_one_instance(uint32_t first, uint32_t second) {
  return std::min(first - second, second - first) <= kMaxEpochCount;
}

}  // namespace

FlowReceiver::FlowReceiver(CallContext& context)
    : context_(context),
      cipher_(context.ticket.end_to_end_key, context.ticket.call_id, context.ticket.participant ^ 1),
      history_start_time_(context.now),
      monitor_(context.now) {}

std::optional<PacketArrival> FlowReceiver::open_packet(const Packet& packet, TimeScaleId scale,
                                                       TimeScaleId sealed_scale) {
  std::optional<PacketArrival> arrival = check_send_time(packet.header.send_time_ms, scale);
  if (!arrival) return std::nullopt;
  opened_payload_.resize(packet.body.size() - kSealTagSize);
  if (!cipher_.open_payload(packet.header, arrival->send_time, packet.body, opened_payload_, sealed_scale))
    return std::nullopt;
  if (sealed_scale == kUnprovenScale) arrival->time_scale = kUnprovenScale;
  return arrival;
}

std::optional<PacketArrival> FlowReceiver::check_send_time(uint16_t send_time_ms, TimeScaleId scale) const {
  const std::optional<TimeBounds> arrival_time = context_.clock.get_bounds(scale, context_.now);
  const std::optional<TimeBounds> history_start = context_.clock.get_bounds(scale, history_start_time_);
  if (!arrival_time || !history_start) {
    // Reports and clock offers are still read. Media is discarded at the handoff.
    const std::optional<TimeBounds> estimate = context_.clock.estimate_time(context_.now);
    if (!estimate) return std::nullopt;
    const MeshTime send_time = expand_send_time(send_time_ms, estimate->latest);
    if (!estimate->widen_by(kMaxEstimateError).contains(send_time)) return std::nullopt;
    return PacketArrival{kUnprovenScale, send_time, context_.now - std::max(estimate->latest - send_time, 0us)};
  }
  const MeshTime send_time = expand_send_time(send_time_ms, arrival_time->latest);
  // A send time after the latest arrival means that the two callers disagree on mesh time, so nothing is proven.
  if (send_time > arrival_time->latest || send_time <= history_start->latest ||
      send_time < arrival_time->earliest - kMaxArrivalAge) {
    return std::nullopt;
  }
  return PacketArrival{scale, send_time, context_.now - (arrival_time->latest - send_time)};
}

std::optional<PacketArrival> FlowReceiver::receive_packet(const Packet& packet) {
  if (packet.header.stream > Stream::kReport || packet.body.size() <= kSealTagSize) return std::nullopt;
  const CallClock::ScaleList scales = context_.clock.list_scales();
  std::optional<PacketArrival> arrival;
  for (const TimeScaleId scale : scales) {
    if (!arrival) arrival = open_packet(packet, scale, scale);
  }
  // A clock offer is sealed on kUnprovenScale but stamped like media, and that time can be far from the estimate.
  for (const TimeScaleId scale : scales) {
    if (!arrival && packet.header.stream == Stream::kReport && scale != kUnprovenScale)
      arrival = open_packet(packet, scale, kUnprovenScale);
  }
  if (!arrival) {
    record_unopened_packet(packet.header.send_time_ms);
    return std::nullopt;
  }
  arrival->is_clock_offer = packet.header.stream == Stream::kReport && is_clock_offer(opened_payload_);
  if (arrival->time_scale != kUnprovenScale) mismatch_time_ = kDistantPast;
  accept_opened_packet(packet.header, *arrival);
  return arrival;
}

void FlowReceiver::record_unopened_packet(uint16_t send_time_ms) {
  const Instant now = context_.now;
  const std::optional<TimeBounds> bounds = context_.clock.get_bounds(kMeshScale, now);
  if (!bounds) return;
  const Duration age = bounds->earliest - expand_send_time(send_time_ms, bounds->latest);
  if (age > kMaxArrivalAge && age < kMaxQueuedAge) return;
  if (now - std::exchange(mismatch_time_, now) > kMaxArrivalAge) mismatch_start_time_ = now;
  if (now - mismatch_start_time_ >= kMinMismatchDuration) context_.clock.discard_holdover(now);
}

void FlowReceiver::accept_opened_packet(const PacketHeader& header, PacketArrival& arrival) {
  Epoch& epoch = find_or_add_epoch(header.epoch);
  epoch.last_receive_time = context_.now;
  if (!epoch.filters[static_cast<size_t>(header.stream)].accept_packet(header.sequence, arrival.send_time)) {
    ++duplicate_packets_;
    return;
  }
  const bool is_current_epoch = update_current_epoch(epoch);
  if (is_current_epoch) context_.clock.record_peer_scale(arrival.time_scale);
  // Whatever is missing before this packet was sent no later, so its deadline is no later either.
  if (header.stream != Stream::kReport) {
    if (is_current_epoch)
      monitor_.record_sent(context_.now, arrival.local_send_time, get_stream_layer(header.stream), header.sequence);
    queue_opened_packet(header, arrival);
  } else if (const std::optional<ClockOffer> offer = decode_clock_offer(opened_payload_)) {
    if (is_current_epoch) context_.clock.receive_offer(context_.now, *offer);
  } else if (const std::optional<SendTotals> totals = decode_send_totals(opened_payload_)) {
    const Duration uptime = totals->uptime_ms * 1ms;
    // Both clocks drift, and the uptime is rounded down.
    const Duration max_error = 2 * get_max_drift(uptime) + 1ms;
    epoch.latest_start_time = std::min(epoch.latest_start_time, context_.now - uptime + max_error);
    if (arrival.time_scale != kUnprovenScale) epoch.earliest_start_time = arrival.local_send_time - uptime - max_error;
    epoch.earliest_start_time = std::min(epoch.earliest_start_time, epoch.latest_start_time);
    if (is_current_epoch) monitor_.record_totals(context_.now, arrival.local_send_time, *totals);
  } else if (is_current_epoch && (arrival.report = decode_message<PeerReport>(opened_payload_))) {
    monitor_.record_peer_uptime(arrival.local_send_time, arrival.report->uptime);
    for (Layer layer : kAllLayers) {
      monitor_.record_sent(context_.now, arrival.local_send_time, layer,
                           arrival.report->last_sequences[to_index(layer)]);
    }
    if (sum_video_rates(arrival.report->rates_kbit_s) == DataRate{})
      monitor_.record_video_stop(context_.now, arrival.local_send_time);
  }
}

FlowReceiver::Epoch& FlowReceiver::find_or_add_epoch(uint32_t id) {
  for (Epoch& epoch : epochs_) {
    if (epoch.id == id) return epoch;
  }
  if (epochs_.size() == kMaxEpochCount) {
    history_start_time_ = std::max(history_start_time_, epochs_.front().last_receive_time);
    epochs_.erase(epochs_.begin());
  }
  monitor_.start_epoch(context_.now, !epochs_.empty() && are_epochs_of_one_instance(id, epochs_.back().id));
  return epochs_.emplace_back(Epoch{.id = id, .first_receive_time = context_.now});
}

bool FlowReceiver::is_replaced(const Epoch& epoch) const {
  return std::ranges::any_of(epochs_, [&](const Epoch& other) {
    const Instant overlap_end_time = std::min(epoch.last_receive_time, other.last_receive_time);
    // Two epochs of one instance overlap only by reordering.
    return context_.now - overlap_end_time < kMaxArrivalAge &&
           overlap_end_time - std::max(epoch.first_receive_time, other.first_receive_time) > kMaxArrivalAge &&
           other.id != epoch.id && other.earliest_start_time > epoch.latest_start_time;
  });
}

std::optional<uint32_t> FlowReceiver::find_replaced_epoch() const {
  const auto epoch = std::ranges::find_if(epochs_, [this](const Epoch& entry) { return is_replaced(entry); });
  return epoch != epochs_.end() ? std::optional(epoch->id) : std::nullopt;
}

// Reordering can make the first packet of an epoch arrive after that of its successor.
bool FlowReceiver::update_current_epoch(Epoch& epoch) {
  if (&epoch == &epochs_.back()) return true;
  if (context_.now - epochs_.back().last_receive_time < kCurrentEpochTimeout && !is_replaced(epochs_.back()))
    return false;
  std::swap(epoch, epochs_.back());
  monitor_.start_epoch(context_.now, are_epochs_of_one_instance(epoch.id, epochs_.back().id));
  return true;
}

void FlowReceiver::queue_opened_packet(const PacketHeader& header, const PacketArrival& arrival) {
  if (queue_start_ == queue_end_) queue_start_ = queue_end_ = 0;
  if (queue_end_ == kMaxQueuedPackets) {
    queue_start_ = std::max(queue_start_, kMaxQueuedPackets / 2);
    std::rotate(queue_.begin(), queue_.begin() + queue_start_, queue_.end());
    queue_end_ -= std::exchange(queue_start_, 0);
  }
  if (queue_end_ == queue_.size()) queue_.emplace_back();
  QueuedPacket& queued = queue_[queue_end_++];
  queued.layer = get_stream_layer(header.stream);
  queued.sequence = header.sequence;
  queued.epoch = header.epoch;
  queued.time_scale = arrival.time_scale;
  queued.send_time = arrival.send_time;
  queued.route = header.route;
  queued.awaits_observer = false;
  std::swap(queued.payload, opened_payload_);
}

std::optional<ReceivedPacket> FlowReceiver::pop_packet() {
  while (queue_start_ < queue_end_) {
    QueuedPacket& queued = queue_[queue_start_++];
    const std::optional<TimeBounds> handoff_time = context_.clock.get_bounds(queued.time_scale, context_.now);
    if (handoff_time && queued.send_time <= handoff_time->latest &&
        handoff_time->latest + kHandoffMargin - queued.send_time <= kDeliveryDeadline) {
      monitor_.record_delivered(context_.now, queued.layer, queued.sequence, queued.epoch == epochs_.back().id);
      const Instant send_time = context_.now - (handoff_time->latest - queued.send_time);
      return ReceivedPacket{queued.layer,    queued.payload, queued.route,
                            queued.sequence, send_time,      send_time + kDeliveryDeadline - kHandoffMargin};
    }
    ++late_packets_;
    queued.awaits_observer = true;
  }
  // The observer may take any time, so no packet is checked against context_.now after it.
  if (context_.config.observe_discarded_packet) report_discarded_packets();
  return std::nullopt;
}

void FlowReceiver::discard_popped_packet(Instant send_time) {
  QueuedPacket& queued = queue_.at(queue_start_ - 1);
  monitor_.revoke_delivery(queued.layer, queued.sequence, send_time);
  ++late_packets_;
  queued.awaits_observer = true;
}

void FlowReceiver::report_discarded_packets() {
  for (QueuedPacket& queued : std::span(queue_).first(queue_end_)) {
    if (std::exchange(queued.awaits_observer, false))
      context_.config.observe_discarded_packet(queued.layer, queued.payload);
  }
}

void FlowReceiver::fill_statistics(ClientStatistics& statistics) const {
  const ReceptionCounts counts = monitor_.get_counts(context_.now);
  statistics.expected_packets = widen_counts(counts.expected_packets);
  statistics.delivered_packets = widen_counts(counts.on_time_packets);
  statistics.longest_audio_gap = counts.longest_audio_gap_ms * 1ms;
  statistics.late_packets = late_packets_;
  statistics.duplicate_packets = duplicate_packets_;
}

}  // namespace wovenline
