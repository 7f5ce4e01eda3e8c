// Tells a TURN client that is cut off from one that has only stopped sending, by probing it.
#pragma once

#include <algorithm>

#include "turn/stun_message.h"

namespace wovenline {

class ReachabilityMonitor {
 public:
  // An ICE agent answers a Binding request without a credential with error 400, and changes no state (RFC 5389,
  // section 10.1.2).
  static ByteVector make_probe() { return encode_stun({.transaction_id = kProbeId, .has_fingerprint = true}); }
  static bool is_probe_response(const StunMessage& message) {
    return message.is_response() && message.transaction_id == kProbeId;
  }

  // Any payload of the client.
  void record_payload(Instant now, bool is_media) {
    payload_time_ = now;
    if (is_media) media_time_ = now;
  }
  // The client has got a check of the peer, which it must answer.
  void record_check(Instant now) { check_time_ = std::min(check_time_, now); }
  // It has been sent media, for which libwebrtc usually sends feedback.
  void record_delivery(Instant now) { delivery_time_ = std::min(delivery_time_, now); }
  // Its RTCP has transport-wide feedback or a NACK, so it has received since its previous one.
  void record_feedback() { delivery_time_ = first_probe_time_ = kNever; }
  // It has answered a check or a probe.
  void record_response() {
    record_feedback();
    check_time_ = kNever;
    has_responded_ = true;
  }

  bool needs_probe(Instant now) const { return is_overdue(now, kProbeDelay, kProbeDelay); }
  // Returns whether a client that is heard or only listens, but sends no feedback, gets a probe now. The repetitions
  // are frequent, so that random loss cannot take all, and this relay is answered before its standby after an outage of
  // the downlink.
  bool poll_downlink_probe(Instant now) {
    if (!has_responded_ || delivery_time_ > now - kFeedbackTimeout ||
        (is_sending_media() && now - payload_time_ >= kProbeDelay))
      return false;
    if (first_probe_time_ != kNever) {
      const Duration duration = now - first_probe_time_;
      if (duration < kProbeDelay ||
          now - probe_time_ < (duration < kMaxFastProbeTime ? kFastProbeInterval : kProbeDelay))
        return false;
    }
    first_probe_time_ = std::min(first_probe_time_, now);
    probe_time_ = now;
    return true;
  }
  bool is_unreachable(Instant now) const {
    return is_overdue(now, kSilenceTimeout, kResponseTimeout) ||
           (first_probe_time_ != kNever && probe_time_ - first_probe_time_ >= kDownlinkTimeout);
  }
  bool awaits_response() const { return check_time_ != kNever || first_probe_time_ != kNever; }
  // When the client was last known to be reachable.
  Instant get_contact_time() const {
    return std::min({payload_time_, check_time_, first_probe_time_ != kNever ? delivery_time_ : kNever});
  }

 private:
  static constexpr TransactionId kProbeId{'r', 'e', 'a', 'c', 'h', 'a', 'b', 'i', 'l', 'i', 't', 'y'};
  // Above the longest audio frame, 120 ms.
  static constexpr Duration kProbeDelay = 150ms;
  static constexpr Duration kSilenceTimeout = 350ms;
  // For a client that is still heard. Its link must lose eight probes or their responses in a row.
  static constexpr Duration kResponseTimeout = 1s;
  // libwebrtc sends its feedback at least every 250 ms.
  static constexpr Duration kFeedbackTimeout = 280ms;
  // Below the interval of audio, whose packets cause the polls.
  static constexpr Duration kFastProbeInterval = 15ms;
  static constexpr Duration kMaxFastProbeTime = 3s;
  // Ten probes are unanswered by then.
  static constexpr Duration kDownlinkTimeout = 340ms;
  // A client that answers for this long without media is on hold, and its radio may sleep.
  static constexpr Duration kMaxMediaPause = 2s;

  // As of its last payload.
  bool is_sending_media() const { return media_time_ > payload_time_ - kMaxMediaPause; }
  bool is_overdue(Instant now, Duration silence_timeout, Duration response_timeout) const {
    // The pair is not connected yet.
    if (!has_responded_) return false;
    return (is_sending_media() && now - payload_time_ >= silence_timeout) ||
           (awaits_response() && now - check_time_ >= response_timeout);
  }

  bool has_responded_ = false;
  Instant payload_time_ = kNever;
  Instant media_time_ = kDistantPast;
  // Of the first unanswered check.
  Instant check_time_ = kNever;
  // Of the first media since the last feedback or response, and of the first and last probe that it has caused.
  Instant delivery_time_ = kNever;
  Instant first_probe_time_ = kNever;
  Instant probe_time_ = kDistantPast;
};

}  // namespace wovenline
