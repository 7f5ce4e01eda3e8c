#pragma once

#include "wire/message_codec.h"
#include "wire/route.h"
#include "wire/video_limit.h"

namespace wovenline {

// How well a caller hears its peer, from best to worst.
enum class Reception : uint8_t { kGood, kDegraded, kUnreachable };

inline constexpr Duration kUptimeUnit = 10ms;

// Which of the newest 32 audio packets have not arrived on time.
struct AudioWindow {
  static constexpr int kSize = 32;

  // The newest packet that is known to have been sent.
  uint16_t newest_sequence = 0;
  // Bit n stands for newest_sequence - n.
  uint32_t missing_mask = 0;

  // Counts the packets up to sequence as missing. Returns false if sequence is not newer than newest_sequence.
  bool advance_to(uint16_t sequence) {
    const int advance = -get_age(sequence);
    if (advance <= 0) return false;
    missing_mask = advance >= kSize ? UINT32_MAX : ~(~missing_mask << advance);
    newest_sequence = sequence;
    return true;
  }

  void mark_received(uint16_t sequence) {
    if (const int age = get_age(sequence); age >= 0 && age < kSize) missing_mask &= ~(1U << age);
  }

  // True for every packet after newest_sequence too.
  bool is_missing(uint16_t sequence) const {
    const int age = get_age(sequence);
    return age < 0 || (age < kSize && (missing_mask >> age & 1) != 0);
  }

  int get_age(uint16_t sequence) const { return static_cast<int16_t>(newest_sequence - sequence); }
  auto tie_fields() { return std::tie(newest_sequence, missing_mask); }
};

struct AudioLoss {
  AudioWindow window;
  // A relay of the reporting caller that has just stopped echoing its probes, or kNoRelay.
  RelayId black_hole = kNoRelay;

  auto tie_fields() { return std::tie(window, black_hole); }
};

// What one caller tells the other, sealed end to end, four times a second and after each change.
struct PeerReport {
  AttachmentList relays;
  // The peer's ingress relays whose packets arrived recently.
  AttachmentList delivering_ingress_relays;
  Reception reception = Reception::kGood;
  // The peer's packets have stopped, so it should try its standby too.
  bool peer_silent = false;
  bool closed = false;
  // The peer's packets arrive, but after their deadline.
  bool path_too_slow = false;
  // This caller's relay has no CPU for the call, so the peer should send no audio either.
  bool call_shed = false;
  // This caller's own link has recently had a queue, which explains late and lost audio in both directions.
  bool access_congested = false;
  // Asks for SendTotals.
  bool requests_totals = false;
  // This caller has just left a working primary, to which the peer should copy its audio.
  bool move_on_trial = false;
  RateLimit downlink_video_limit = kNoRateLimit;
  // Of the layers that this caller has to send, whether or not they are carried.
  LayerRates rates_kbit_s{};
  // Less the caller's ClockSavings::receive.
  Duration access_round_trip_time{};
  // The sequence number of the newest packet that the application offered in each layer, sent or not.
  std::array<uint16_t, kLayerCount> last_sequences{};
  // Each request increments its layer's counter.
  std::array<uint8_t, kLayerCount> key_frame_counters{};
  // The time since this caller's process joined the call, in kUptimeUnit, rounded up. It saturates at UINT8_MAX.
  uint8_t uptime = UINT8_MAX;
  // Set while the peer's audio has stopped arriving, or much of it is missing.
  std::optional<AudioLoss> audio_loss;

  auto tie_fields() {
    return std::tie(relays, delivering_ingress_relays, reception, peer_silent, closed, path_too_slow, call_shed,
                    access_congested, requests_totals, move_on_trial, downlink_video_limit, rates_kbit_s,
                    access_round_trip_time, last_sequences, key_frame_counters, uptime, audio_loss);
  }
};

}  // namespace wovenline
