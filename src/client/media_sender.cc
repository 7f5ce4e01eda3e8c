#include "client/media_sender.h"

#include <cmath>

#include "wire/video_limit.h"

namespace wovenline {
namespace {

// An overloaded relay loses reports too, which must not make the peer of a shed call send again.
constexpr Duration kPeerShedLifetime = 2s;

}  // namespace

SendResult MediaSender::send_frame(Instant offer_time, Layer layer, std::span<const Bytes> payloads) {
  for (const Bytes payload : payloads) {
    if (payload.empty() || payload.size() > kMaxPayloadSize) return SendResult::kInvalidSize;
  }
  statistics_.offered_packets[to_index(layer)] += payloads.size();
  if (context_.has_ended || !is_enabled(layer)) return SendResult::kDropped;
  if (layer == Layer::kAudio) audio_pauses_.record_offer(context_.now);
  // A backlog of expired frames must not use up the admitted rate of the current ones.
  if (context_.now - offer_time >= kDeliveryDeadline) return skip_frame(layer, payloads.size());
  size_t frame_size = 0;
  for (const Bytes payload : payloads) frame_size += payload.size();
  const LayerRates& rates_kbit_s = context_.ticket.rates_kbit_s;
  if (offer_policer_.admit_frame(context_.now, layer, payloads, rates_kbit_s) && fits_uplink(frame_size))
    allocator_.record_offered_bytes(layer, frame_size);
  // While the call connects or changes its relay, the sender keeps packets for their deadline.
  const bool is_offline = attachments_.is_offline() && status_.get_status() == CallStatus::kUnreachable;
  if (is_offline) return skip_frame(layer, payloads.size());
  // Audio that a trunk sheds is still sent, so that it resumes at once.
  if (layer == Layer::kAudio ? is_audio_stopped() : !is_active(layer) || !fits_uplink(frame_size)) {
    return skip_frame(layer, payloads.size());
  }
  if (layer != Layer::kAudio && !admit_video_frame(layer, payloads)) return skip_frame(layer, payloads.size());
  bool is_carried = true;
  for (const Bytes payload : payloads) {
    // Audio packets are decoded independently, so only the excess of a burst is dropped.
    if (layer == Layer::kAudio && !policer_.admit_frame(context_.now, layer, {&payload, 1}, rates_kbit_s)) {
      context_.excess_audio_time = context_.now;
      sender_.skip_packets(layer, 1);
      is_carried = false;
      continue;
    }
    has_sent_since_poll_ = true;
    if (layer == Layer::kAudio) last_audio_time_ = context_.now;
    const bool is_sent = sender_.send_payload(offer_time, to_stream(layer), payload);
    statistics_.sent_packets[to_index(layer)] += is_sent;
    is_carried = is_carried && is_sent;
  }
  return is_carried ? SendResult::kAccepted : SendResult::kDropped;
}

bool MediaSender::admit_video_frame(Layer layer, std::span<const Bytes> payloads) {
  const LayerRates& rates_kbit_s = context_.ticket.rates_kbit_s;
  poll_first_notice();
  if (!has_received_notice_ && !Policer::charge_ingress_reserve(context_.now, reserve_buckets_[to_index(layer)], layer,
                                                                payloads, rates_kbit_s)) {
    refused_layer_mask_ |= 1U << to_index(layer);
    return false;
  }
  return policer_.admit_frame(context_.now, layer, payloads, rates_kbit_s);
}

void MediaSender::poll_first_notice() {
  if (has_received_notice_) return;
  const RelayConnection* primary = attachments_.get_primary();
  has_received_notice_ = primary != nullptr && primary->get_state().sequence > 0;
  if (has_received_notice_) events_.key_frame_mask |= refused_layer_mask_;
}

SendResult MediaSender::skip_frame(Layer layer, size_t packet_count) {
  sender_.skip_packets(layer, packet_count);
  return SendResult::kDropped;
}

void MediaSender::adopt_policer_state(const PredecessorState& state) {
  for (const Layer layer : std::span(kAllLayers).subspan(1)) {
    const LayerRates& rates_kbit_s = context_.ticket.rates_kbit_s;
    const auto count_used_bytes = [&] {
      return state.used_bytes[to_index(layer)] + sender_.count_pending_bytes(layer);
    };
    const Duration refill_time = Policer::get_refill_time(layer, count_used_bytes(), rates_kbit_s);
    if (refill_time > 0us && !sender_.hold_pending(layer, context_.now + refill_time))
      events_.key_frame_mask |= 1U << to_index(layer);
    policer_.raise_used_bytes(context_.now, layer, count_used_bytes(), rates_kbit_s);
  }
}

// The receiver would find the gap only a deadline and a round trip later.
void MediaSender::detect_video_expiry() {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return;
  const uint8_t expiry_counter = primary->get_link()->get_video_expiry_counter();
  if (std::exchange(video_expiry_counter_, expiry_counter) != expiry_counter && is_active(Layer::kVideo0))
    events_.key_frame_mask |= 1U << to_index(Layer::kVideo0);
}

void MediaSender::update_target() {
  poll_first_notice();
  detect_video_expiry();
  const SendTarget new_target = compute_target();
  if (new_target == target_) return;
  // A video layer that resumes cannot be decoded without a key frame.
  events_.key_frame_mask |= new_target.active_layer_mask & ~target_.active_layer_mask & ~1U;
  target_ = new_target;
  events_.has_target_event = true;
}

SendTarget MediaSender::compute_target() {
  const LayerRates rates_kbit_s = get_enabled_rates();
  VideoLimits limits{get_primary_service(attachments_).route_layer_count,
                     decode_rate_limit(peer_.get_report().downlink_video_limit)};
  const DataRate admitted_audio_rate = DataRate::from_kbit_s(rates_kbit_s[0]);
  DataRate audio_rate = std::min(
      decode_rate_limit(peer_.get_report().downlink_audio_limit).value_or(admitted_audio_rate), admitted_audio_rate);
  if (const RelayConnection* primary = attachments_.get_primary()) {
    primary->get_policy().set_audio_demand(admitted_audio_rate);
    audio_rate = std::min(audio_rate, primary->get_policy().get_audio_payload_rate().value_or(audio_rate));
    primary->get_policy().set_video_demand(sum_video_rates(rates_kbit_s));
    primary->get_policy().set_adaptive_encoder(has_adaptive_encoder());
    const std::optional<DataRate> uplink_rate = primary->get_policy().get_video_payload_rate();
    context_.heartbeat.uplink_layer_count = count_fitting_layers(rates_kbit_s, uplink_rate);
    if (uplink_rate) limits.rate = std::min(limits.rate.value_or(*uplink_rate), *uplink_rate);
    limits.layer_count = std::min(limits.layer_count, count_carried_layers(primary->get_link()->get_priority_limit()));
  }
  if (context_.is_video_suspended) limits.rate = DataRate();
  SendTarget target = allocator_.update_target(context_.now, rates_kbit_s, limits);
  target.audio_rate_kbit_s = std::lround(audio_rate.to_kbit_s());
  return target;
}

bool MediaSender::is_enabled(Layer layer) const {
  const bool is_declined =
      layer != Layer::kAudio && (peer_.get_report().declined_layer_mask >> to_index(layer) & 1) != 0;
  return !is_declined && !paused_[to_index(layer)] && context_.ticket.rates_kbit_s[to_index(layer)] != 0;
}

bool MediaSender::is_active(Layer layer) const { return (target_.active_layer_mask >> to_index(layer) & 1) != 0; }

bool MediaSender::is_audio_stopped() const {
  return get_primary_service(attachments_).is_call_shed() ||
         (peer_.get_report().call_shed && peer_.get_silence_duration() < kPeerShedLifetime);
}

bool MediaSender::fits_uplink(size_t frame_size) const {
  const RelayConnection* primary = attachments_.get_primary();
  const std::optional<DataRate> capacity = primary != nullptr ? primary->get_policy().get_capacity() : std::nullopt;
  return !capacity || static_cast<double>(frame_size) <= capacity->get_bytes_in(kDeliveryDeadline);
}

LayerRates MediaSender::get_enabled_rates() const {
  LayerRates rates_kbit_s = context_.ticket.rates_kbit_s;
  for (size_t index = 0; index < kLayerCount; ++index) rates_kbit_s[index] *= is_enabled(kAllLayers[index]) ? 1 : 0;
  return rates_kbit_s;
}

}  // namespace wovenline
