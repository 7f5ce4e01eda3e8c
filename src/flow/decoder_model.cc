#include "flow/decoder_model.h"

#include <numeric>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kMinFreezeDuration = 500ms;
// A requested key frame is rarely sent sooner than this, so it repairs a gap in that time too.
constexpr Duration kRequestDelay = 100ms;
// A round trip of the longest call, and some frames.
constexpr Duration kRequestTimeout = 1s;
// For an encoder that has ignored a request. If its key frames are not recognized, this is their interval.
constexpr Duration kRequestRepeatInterval = 3s;
// One report can fall between the frames that two layers have of one picture.
constexpr int kOutdatingReportCount = 2;

}  // namespace

void DecoderModel::record_delivery(Instant send_time, Layer layer, PacketIndex index, FrameFlags flags) {
  LayerState& state = layers_[to_index(layer)];
  const DeliveredPacket packet{index, send_time, flags};
  activity_time_ = std::max(activity_time_, send_time);
  if (!std::exchange(has_delivery_, true)) count_undelivered_video();
  if (!state.next_index && flags.starts_key_frame) {
    state.next_index = index;
    std::erase_if(state.waiting_packets, [&](const DeliveredPacket& other) { return other.index < index; });
  }
  if (index == state.next_index) {
    decode_packet(to_index(layer), packet);
    decode_waiting_packets(to_index(layer));
  } else if (index > state.next_index) {
    state.waiting_packets.insert(std::ranges::upper_bound(state.waiting_packets, index, {}, &DeliveredPacket::index),
                                 packet);
  }
}

void DecoderModel::revoke_delivery(Instant send_time, Layer layer, PacketIndex index) {
  LayerState& state = layers_[to_index(layer)];
  const auto is_revoked = [&](const DeliveredPacket& packet) { return packet.index == index; };
  if (std::erase_if(state.waiting_packets, is_revoked) > 0 || !state.next_index) return;
  if (send_time >= state.request_time || state.is_decodable) state.next_request_time = send_time;
  skip_gap(state, *state.next_index, send_time);
}

void DecoderModel::decode_packet(size_t layer_index, const DeliveredPacket& packet) {
  LayerState& state = layers_[layer_index];
  state.next_index = packet.index + 1;
  state.is_decodable |= packet.flags.starts_key_frame || key_frame_source_ == KeyFrameSource::kNone;
  if (packet.flags.starts_key_frame && packet.send_time >= state.request_time) {
    state.request_time = kDistantPast;
    state.next_request_time = kNever;
  }
  if (!state.is_decodable && state.request_time != kDistantPast &&
      packet.send_time - state.request_time > kRequestRepeatInterval)
    state.next_request_time = packet.send_time;
  if (!packet.flags.ends_frame || !state.is_decodable) return;
  const LayerState& shown = layers_[shown_layer_index_];
  const bool replaces_broken_layer = &shown != &state && (!shown.is_continuous || !shown.waiting_packets.empty() ||
                                                          shown.next_index <= shown.reported_index);
  if (!std::exchange(state.is_continuous, true) || replaces_broken_layer || is_picture_outdated())
    finish_freeze(packet.send_time);
  for (LayerState& layer : layers_) layer.unshown_report_count = 0;
  const bool is_newest =
      std::exchange(awaits_first_frame_, false) || picture_time_ == kNever || packet.send_time >= picture_time_;
  if (is_newest) picture_time_ = packet.send_time;
  if (is_newest || !shown.is_continuous) shown_layer_index_ = layer_index;
}

void DecoderModel::decode_waiting_packets(size_t layer_index) {
  LayerState& state = layers_[layer_index];
  auto packet = state.waiting_packets.begin();
  for (; packet != state.waiting_packets.end() && packet->index == state.next_index; ++packet)
    decode_packet(layer_index, *packet);
  state.waiting_packets.erase(state.waiting_packets.begin(), packet);
}

void DecoderModel::skip_gap(LayerState& state, PacketIndex next_index, Instant send_time) {
  if (!state.next_index) start_picture(send_time);
  state.next_index = next_index;
  state.is_decodable = state.is_continuous = false;
  has_estimated_loss_ |= key_frame_source_ != KeyFrameSource::kApplication;
}

void DecoderModel::expire_layer_gaps(Instant now, size_t layer_index) {
  const auto starts_key_frame = [](const DeliveredPacket& packet) { return packet.flags.starts_key_frame; };
  LayerState& state = layers_[layer_index];
  // A missing packet was sent no later than the one that follows it.
  while (!state.waiting_packets.empty() && now - state.waiting_packets.front().send_time > kDeliveryDeadline) {
    const DeliveredPacket& next = state.waiting_packets.front();
    // Without marks, a receiver that has just joined relies on the key frame that its first report causes.
    if (!state.next_index && key_frame_source_ == KeyFrameSource::kNone && !has_predecessor_ &&
        next.index <= state.contact_index.value_or(next.index) + 1) {
      state.next_index = next.index;
    } else {
      if (next.send_time >= state.request_time && std::ranges::none_of(state.waiting_packets, starts_key_frame))
        state.next_request_time =
            next.send_time < state.request_time + kRequestDelay ? state.request_time + kRequestTimeout : now;
      skip_gap(state, next.index, next.send_time);
    }
    decode_waiting_packets(layer_index);
  }
  if (state.is_idle && state.reported_index && state.next_index <= state.reported_index &&
      state.waiting_packets.empty() && now - state.report_time > kDeliveryDeadline) {
    // A sender may answer each request with a frame that a shed layer drops.
    state.next_request_time = std::max(now, state.request_time + kRequestTimeout);
    skip_gap(state, *state.reported_index + 1, state.report_time);
  }
}

unsigned DecoderModel::expire_gaps(Instant now) {
  unsigned layer_mask = 0;
  for (size_t layer_index = 1; layer_index < kLayerCount; ++layer_index) {
    expire_layer_gaps(now, layer_index);
    if (now >= layers_[layer_index].next_request_time) layer_mask |= 1U << layer_index;
  }
  return layer_mask;
}

void DecoderModel::record_sender_report(Instant send_time, const PeerReport& report,
                                        const ReceptionCounters& counters) {
  key_frame_source_ = report.key_frame_source;
  first_report_time_ = std::min(first_report_time_, send_time);
  const bool was_outdated = is_picture_outdated();
  const LayerState& shown = layers_[shown_layer_index_];
  const std::optional<PacketIndex> shown_index = counters.get_highest_index(kAllLayers[shown_layer_index_]);
  const bool is_shown_complete = shown.is_continuous && shown.next_index > shown_index;
  const bool has_shown_stopped = is_shown_complete && shown.reported_index == shown_index;
  bool has_unshown_packets = false;
  for (size_t layer_index = 1; layer_index < kLayerCount; ++layer_index) {
    LayerState& state = layers_[layer_index];
    const PacketIndex index = counters.get_highest_index(kAllLayers[layer_index]).value_or(0);
    if (send_time - first_report_time_ < kRequestTimeout && (report.peer_silent || !state.contact_index))
      state.contact_index = index;
    if (report.sent_counts[layer_index] == 0) continue;
    const bool has_advanced = std::exchange(state.reported_index, index) != index;
    // A reordered report is older than the packet of index.
    if (has_advanced) state.report_time = std::max(send_time, activity_time_);
    const bool is_enabled = report.rates_kbit_s[layer_index] != 0;
    state.is_idle = !has_advanced && is_enabled;
    if (!is_enabled) state.unshown_report_count = 0;
    if (!is_enabled || !has_advanced || !has_shown_stopped || (state.is_continuous && state.next_index > index))
      continue;
    has_unshown_packets = true;
    state.unshown_report_count = std::min(state.unshown_report_count + 1, kOutdatingReportCount);
  }
  if (send_time < activity_time_) return;
  const uint32_t packet_count = std::accumulate(report.sent_counts.begin() + 1, report.sent_counts.end(), 0U);
  const bool has_offered = std::exchange(reported_packet_count_, packet_count) != packet_count;
  const bool has_video = report.has_video();
  if (has_offered || has_video) activity_time_ = send_time;
  if (report.video_stop_age_ms) {
    const Instant stop_time = send_time - *report.video_stop_age_ms * 1ms;
    if (picture_time_ <= stop_time) stop_video(stop_time);
  }
  if (has_offered && has_video && packet_count > 0) {
    offer_time_ = std::min(offer_time_, send_time - report.video_start_age_ms.value_or(0) * 1ms);
    if (has_delivery_) count_undelivered_video();
  }
  if (is_shown_complete && !has_unshown_packets && !is_picture_outdated()) {
    if (was_outdated) finish_freeze(send_time);
    picture_time_ = std::max(picture_time_, send_time);
  }
  // A new instance of the sender may have no frame yet, and after a handover its predecessor carries the video.
  if (!has_video || packet_count == 0) stop_video(send_time);
}

void DecoderModel::record_key_frame_request(Instant now, Layer layer) {
  layers_[to_index(layer)].request_time = now;
  layers_[to_index(layer)].next_request_time = kNever;
}

void DecoderModel::count_undelivered_video() {
  if (offer_time_ != kNever) start_picture(std::exchange(offer_time_, kNever));
}

void DecoderModel::stop_video(Instant end_time) {
  count_undelivered_video();
  finish_freeze(std::min(end_time, activity_time_));
  picture_time_ = kNever;
}

bool DecoderModel::is_picture_outdated() const {
  return std::ranges::count(layers_, kOutdatingReportCount, &LayerState::unshown_report_count) > 0;
}

void DecoderModel::start_picture(Instant send_time) {
  if (picture_time_ != kNever) return;
  picture_time_ = std::max(send_time, std::min(first_report_time_, send_time) + kRequestTimeout);
  awaits_first_frame_ = true;
}

void DecoderModel::record_outage_before_contact(Instant start_time, Instant end_time) {
  const Instant picture_time = std::exchange(picture_time_, start_time);
  // A key frame may have overtaken the report that reveals the outage.
  if (layers_[shown_layer_index_].is_continuous) {
    finish_freeze(end_time);
    picture_time_ = picture_time;
  }
  has_estimated_loss_ = true;
}

Duration DecoderModel::get_freeze_duration(Instant time) const {
  return picture_time_ != kNever && time - picture_time_ > kMinFreezeDuration ? time - picture_time_ : 0us;
}

void DecoderModel::finish_freeze(Instant time) {
  const Duration duration = get_freeze_duration(time);
  freeze_count_ += duration > 0us;
  freeze_duration_ += duration;
}

void DecoderModel::add_freeze_counts(Instant end_time, bool is_in_outage, ReceptionCounts& counts) const {
  const Duration open_duration = get_freeze_duration(is_in_outage ? end_time : std::min(end_time, activity_time_));
  counts.video_freeze_count += freeze_count_ + (open_duration > 0us);
  counts.video_freeze_ms += (freeze_duration_ + open_duration) / 1ms;
  counts.are_freezes_estimated |= has_estimated_loss_ || (is_in_outage && open_duration > 0us);
}

}  // namespace wovenline
