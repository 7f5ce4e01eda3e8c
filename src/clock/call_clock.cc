#include "clock/call_clock.h"

namespace wovenline {
namespace {

// Four times the width of a trusted wall clock at the default setting. A narrower interval costs less than the offers.
constexpr Duration kMinWideInterval = 40ms;
// Holdover and offers continue for this long after a wide sample or a request, which outlasts several lost heartbeats.
constexpr Duration kWideSampleLifetime = 3s;
// A lost offer delays the start of audio by this long.
constexpr Duration kOfferInterval = 200ms;
// A peer that has restarted opens no packet on its former clock, so that clock is given up after five missing offers.
constexpr Duration kOfferTimeout = 1100ms;
// A change of scale starts a new epoch, so it must save more of the deadline than the bounds vary by.
constexpr Duration kMinStampGain = 20ms;
// Relays schedule a packet by its stamp, so an offered clock is replaced when it is this far from mesh time.
constexpr Duration kMaxOfferedClockError = 20ms;

}  // namespace

void CallClock::add_sample(const ClockSample& sample) {
  const Instant now = sample.reply_time;
  const bool is_wide = sample.relay_time.get_width() >= kMinWideInterval;
  if (is_wide) wide_sample_time_ = now;
  // Samples from before a relay's reboot remain the best ones for minutes.
  relay_scales_.add_sample(sample, now - wide_sample_time_ <= kWideSampleLifetime);
  // With a precise interval, this relay would have bounded mesh time to about one round trip.
  const std::optional<TimeBounds> bounds = get_bounds(now);
  if (is_wide && bounds && bounds->get_width() >= now - sample.request_time + kMinWideInterval) {
    wide_bounds_time_ = now;
  }
}

std::optional<SendStamp> CallClock::create_stamp(Instant now, Instant offer_time) {
  const std::optional<TimeBounds> bounds = get_bounds(offer_time);
  if (!bounds) return std::nullopt;
  const SendStamp mesh_stamp{relay_scales_.get_selected_scale(), bounds->earliest};
  if (peer_clock_ && now - peer_clock_->receive_time > kOfferTimeout) peer_clock_.reset();
  if (!peer_clock_) {
    uses_peer_clock_ = false;
    return mesh_stamp;
  }
  const SendStamp peer_stamp{peer_clock_->scale, peer_clock_->get_earliest_time(offer_time)};
  const Duration gain = peer_stamp.time + peer_clock_->mesh_lead - mesh_stamp.time;
  uses_peer_clock_ = peer_clock_->mesh_scale != mesh_stamp.scale || gain > (uses_peer_clock_ ? 0us : kMinStampGain);
  return uses_peer_clock_ ? peer_stamp : mesh_stamp;
}

CallClock::ScaleList CallClock::list_scales() const {
  ScaleList scales;
  const auto add_scale = [&](TimeScaleId scale) {
    if (!scales.contains(scale)) scales.push_back(scale);
  };
  relay_scales_.visit_scales(add_scale);
  for (const OfferedClock& clock : offered_clocks_) add_scale(clock.scale);
  add_scale(kUnnamedTimeScale);
  if (auto* entry = std::find(scales.begin(), scales.end(), peer_scale_); entry != scales.end()) {
    std::iter_swap(scales.begin(), entry);
  }
  return scales;
}

std::optional<TimeBounds> CallClock::get_bounds(TimeScaleId scale, Instant local_time) const {
  const OfferedClock* clock = find_offered_clock(scale);
  if (clock == nullptr) return relay_scales_.get_bounds(scale, local_time);
  const MeshTime time{local_time.time_since_epoch() + clock->offset};
  return TimeBounds{time, time};
}

void CallClock::record_peer_scale(Instant now, TimeScaleId scale) {
  peer_scale_ = scale;
  if (find_offered_clock(scale) == nullptr) relay_scales_.record_peer_scale(now, scale);
}

std::optional<ClockOffer> CallClock::create_offer(Instant now, Random& random) {
  if (now < next_offer_time_ || now - std::max(wide_bounds_time_, peer_request_time_) > kWideSampleLifetime) {
    return std::nullopt;
  }
  const std::optional<TimeBounds> bounds = get_bounds(now);
  if (!bounds) return std::nullopt;
  next_offer_time_ = now + kOfferInterval;
  const MeshTime origin{now.time_since_epoch()};
  const OffsetInterval mesh_offset{bounds->earliest - origin, bounds->latest - origin};
  if (offered_clocks_.empty()) {
    offered_clocks_ = {{to_time_scale_id(random()), mesh_offset.max}};
  } else if (!mesh_offset.widen_by(kMaxOfferedClockError).contains(offered_clocks_.front().offset)) {
    offered_clocks_ = {{to_time_scale_id(random()), mesh_offset.max}, offered_clocks_.front()};
  }
  return ClockOffer{.scale = offered_clocks_.front().scale,
                    .time = origin + offered_clocks_.front().offset,
                    .mesh_scale = relay_scales_.get_selected_scale(),
                    .latest_mesh_time = bounds->latest,
                    .requests_offer = now - wide_bounds_time_ <= kWideSampleLifetime};
}

void CallClock::receive_offer(Instant now, const ClockOffer& offer) {
  if (offer.scale == kUnnamedTimeScale) return;
  if (offer.requests_offer) peer_request_time_ = now;
  relay_scales_.record_peer_scale(now, offer.mesh_scale);
  // The offer with the least delay gives the best bound.
  if (!peer_clock_ || peer_clock_->scale != offer.scale || offer.time > peer_clock_->get_earliest_time(now)) {
    peer_clock_ = {offer.scale, offer.time.time_since_epoch() - now.time_since_epoch(), now};
  }
  peer_clock_->mesh_scale = offer.mesh_scale;
  peer_clock_->mesh_lead = offer.latest_mesh_time - offer.time;
  peer_clock_->receive_time = now;
}

MeshTime CallClock::PeerClock::get_earliest_time(Instant local_time) const {
  // Both clocks drift.
  return MeshTime{local_time.time_since_epoch() + min_offset - 2 * get_max_drift(local_time - min_offset_time)};
}

const CallClock::OfferedClock* CallClock::find_offered_clock(TimeScaleId scale) const {
  for (const OfferedClock& clock : offered_clocks_) {
    if (clock.scale == scale) return &clock;
  }
  return nullptr;
}

}  // namespace wovenline
