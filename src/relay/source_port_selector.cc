#include "relay/source_port_selector.h"

namespace wovenline {
namespace {

// Above the estimate's noise at the 15% that repair is designed for.
constexpr double kMinTrialLoss = 0.25;
// A path with kMinTrialLoss in one direction answers this many probes in one trial of a hundred.
constexpr uint8_t kRequiredReplyCount = 16;
// A probe is lost if its reply takes this much longer than the lane's round trip.
constexpr Duration kReplyMargin = 50ms;
constexpr ValidationTimeouts kTimeouts{
    .evidence_lifetime = 2s, .failure_timeout = 2s, .min_backoff = 4s, .max_backoff = 2min};

}  // namespace

SourcePortSelector::SourcePortSelector(uint8_t port_index)
    : port_index_(port_index),
      trial_port_index_(port_index),
      validators_{PathValidator(kTimeouts), PathValidator(kTimeouts), PathValidator(kTimeouts),
                  PathValidator(kTimeouts)} {}

std::optional<uint8_t> SourcePortSelector::poll_probe(Instant now, double loss_fraction, Duration round_trip_time) {
  const Duration interval = round_trip_time + kReplyMargin;
  if (PathValidator& trial = validators_[trial_port_index_]; probe_count_ > 0) {
    if (!trial.poll_probe(now, interval)) return std::nullopt;
    if (reply_count_ == probe_count_ && probe_count_++ < kRequiredReplyCount) return trial_port_index_;
    trial.record_failure(now);
    probe_count_ = reply_count_ = 0;
  }
  if (loss_fraction < kMinTrialLoss) return std::nullopt;
  for (uint8_t index = 0; index < kPortCount; ++index) {
    PathValidator& validator = validators_[index];
    validator.advance_time(now);
    if (index == port_index_ || now < validator.get_retry_time() || !validator.poll_probe(now, interval)) continue;
    probe_count_ = 1;
    return trial_port_index_ = index;
  }
  return std::nullopt;
}

bool SourcePortSelector::record_reply(Instant now, uint8_t port_index) {
  if (port_index != trial_port_index_ || reply_count_ == probe_count_) return false;
  validators_[port_index].record_delivery(now);
  return ++reply_count_ == kRequiredReplyCount;
}

}  // namespace wovenline
