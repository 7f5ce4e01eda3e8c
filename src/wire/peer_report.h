#pragma once

#include <algorithm>
#include <bit>
#include <functional>

#include "wire/message_codec.h"
#include "wire/route.h"
#include "wire/video_limit.h"

namespace wovenline {

// How well a caller hears its peer, from best to worst.
enum class Reception : uint8_t { kGood, kDegraded, kUnreachable };

// What a sender's PacketHeader::is_key_frame rests on. With kNone, a receiver takes each frame to be independent.
enum class KeyFrameSource : uint8_t { kNone, kFrameSize, kApplication };

inline constexpr Duration kReportInterval = 250ms;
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

  // Whether about a third of the packets in expected_mask is missing, and one of the newest five. At 15% loss on each
  // of four hops, fewer are under repair at one time.
  bool is_lossy(uint32_t expected_mask = UINT32_MAX) const {
    const uint32_t mask = missing_mask & expected_mask;
    return 4 * std::popcount(mask) >= std::popcount(expected_mask) + 8 && (mask & 0b11111) != 0;
  }

  int get_age(uint16_t sequence) const { return static_cast<int16_t>(newest_sequence - sequence); }
  auto tie_fields() { return std::tuple(field<1>(newest_sequence), field<2>(missing_mask)); }
};

// What has arrived on time from one ingress relay through one egress relay.
struct PairReceipt {
  RelayId ingress = kNoRelay;
  RelayId egress = kNoRelay;
  // A packet that did not take this pair is missing too.
  AudioWindow window;
  // Of the newest packet, as the deadline check counts it.
  Duration delay{};

  auto tie_fields() {
    return std::tuple(field<1>(ingress), field<2>(egress), field<3>(window), field<4, AsMilliseconds>(delay));
  }
};

using ReceiptList = InlineVector<PairReceipt, 5>;

// A time in which a caller's application offered no audio, counted back from the report.
struct AudioPause {
  uint32_t start_age_ms = 0;
  uint32_t end_age_ms = 0;

  auto tie_fields() { return std::tuple(field<1>(start_age_ms), field<2>(end_age_ms)); }
};

using AudioPauseList = InlineVector<AudioPause, 2>;

// What a caller knows of its own link, which may explain late and lost audio in both directions.
enum class AccessState : uint8_t {
  kClear,
  // It has recently stalled, or there is a queue somewhere on the way to a remote relay.
  kUncertain,
  kCongested,
};

// What one caller tells the other, sealed end to end, four times a second and after each change.
struct PeerReport {
  AttachmentList relays;
  ReceiptList receipts;
  // The peer's relays to which this caller sends its media, and duplicates over a valid pair.
  AttachmentList egresses;
  // See RelayNotice::allows_bypass. A trunk that is narrow in one direction loses the other's acknowledgements.
  bool is_route_narrow = false;
  // A relay of this caller that has just stopped echoing its probes, or kNoRelay.
  RelayId black_hole = kNoRelay;
  Reception reception = Reception::kGood;
  // The peer's packets have stopped, so it should try its standby too.
  bool peer_silent = false;
  bool closed = false;
  // The peer's packets arrive, but after their deadline.
  bool path_too_slow = false;
  // They probably arrive in time, but the clocks cannot prove it.
  bool clock_uncertain = false;
  // This caller's relay has no CPU for the call, so the peer should send no audio either.
  bool call_shed = false;
  AccessState access_state = AccessState::kClear;
  RateLimit downlink_video_limit = kNoRateLimit;
  RateLimit downlink_audio_limit = kNoRateLimit;
  // Of the layers that this caller has to send, whether or not they are carried.
  LayerRates rates_kbit_s{};
  // This caller's video encoder has been observed to follow a reduced target.
  bool follows_target = false;
  // Less the caller's ClockSavings::receive.
  Duration access_round_trip_time{};
  // How many packets the application has offered in each layer, sent or not. The low bits are the last sequence number.
  std::array<uint32_t, kLayerCount> sent_counts{};
  KeyFrameSource key_frame_source = KeyFrameSource::kNone;
  // Bit to_index(layer) is set for each video layer that the peer is not to send.
  uint8_t declined_layer_mask = 0;
  // This caller has heard more than one instance of the peer.
  bool knows_other_instance = false;
  // This instance has taken over from a running one, so no packet was lost between them.
  bool is_handover = false;
  // The sender is the relay of a TURN client, so sent_counts lacks the RTP packets that were lost on that client's
  // link.
  bool has_uncounted_rtp = false;
  // With closed: the time from the close to this report.
  Duration close_age{};
  // With closed: the whole round trip of the access link, if that exceeds access_round_trip_time. Over TLS it is raised
  // by the further time that an opening takes.
  Duration close_round_trip_time{};
  // Each request increments its layer's counter.
  std::array<uint8_t, kLayerCount> key_frame_counters{};
  // The time since this caller's process joined the call, in kUptimeUnit, rounded up. It saturates at UINT8_MAX.
  uint8_t uptime = UINT8_MAX;
  // Set while the peer's audio has stopped arriving, or much of it is missing.
  std::optional<AudioWindow> audio_loss;
  // With closed, or just after an outage: the newest pauses of at least 5 s, oldest first. The peer has no other
  // evidence of them.
  AudioPauseList audio_pauses;
  // The next three are set only for a change in an outage, which the peer has missed. This is the time since the first
  // short pause of the audio, as with DTX.
  std::optional<uint32_t> first_pause_age_ms;
  // The time since has_video last became false, and true.
  std::optional<uint32_t> video_stop_age_ms;
  std::optional<uint32_t> video_start_age_ms;

  // Whether a video layer is enabled. Once video has been offered, a layer that the application never used is ignored.
  bool has_video() const {
    const bool has_offered = std::any_of(sent_counts.begin() + 1, sent_counts.end(), std::identity());
    for (size_t index = 1; index < kLayerCount; ++index) {
      if (rates_kbit_s[index] != 0 && (sent_counts[index] != 0 || !has_offered)) return true;
    }
    return false;
  }

  auto tie_fields() {
    return std::tuple(
        field<1>(relays), field<2>(receipts), field<3>(reception), field<4>(peer_silent), field<5>(closed),
        field<6>(path_too_slow), field<7>(call_shed), field<8>(access_state), field<9>(key_frame_source),
        field<10>(egresses), field<11>(downlink_video_limit), field<12>(rates_kbit_s),
        field<13, AsMilliseconds>(access_round_trip_time), field<14>(sent_counts), field<15>(key_frame_counters),
        field<16>(uptime), field<25, AsMilliseconds>(close_age), field<26>(declined_layer_mask),
        field<30>(clock_uncertain), field<27>(knows_other_instance), field<17>(audio_loss), field<18>(black_hole),
        field<19>(is_route_narrow), field<24>(downlink_audio_limit), field<20>(follows_target), field<31>(is_handover),
        field<21>(audio_pauses), field<22, AsMilliseconds>(close_round_trip_time), field<23>(has_uncounted_rtp),
        field<32>(first_pause_age_ms), field<33>(video_stop_age_ms), field<34>(video_start_age_ms));
  }
};

}  // namespace wovenline
