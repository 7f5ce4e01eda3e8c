// What the lanes from one region to another exchange with their RegionPairController. Rates are in IP bytes.
#pragma once

#include <vector>

#include "common/inline_vector.h"
#include "wire/bottleneck_load.h"
#include "wire/message_fields.h"
#include "wire/priority.h"

namespace wovenline {

// Of a lane's reports while its region pair shows congestion, and of the controller's updates.
inline constexpr Duration kTrunkReportInterval = 25ms;
// Of the reports, and of unchanged allocations, at all other times.
inline constexpr Duration kSlowTrunkReportInterval = 400ms;
// A report or an allocation that is not renewed within this time no longer applies.
inline constexpr Duration kTrunkMessageLifetime = 1s;

// A bottleneck with this much queue delay is never idle.
inline constexpr Duration kMinSaturatedDelay = 40ms;

// A surge, as after a failover, is this multiple of the earlier audio plus that of four flows.
inline constexpr double kMinSurgeRatio = 2;
inline constexpr DataRate kMinSurgeRate = DataRate::from_kbit_s(300);

// The fate of consecutive datagrams of one lane.
struct DeliverySample {
  // From the sending of the last datagram to the report.
  Duration age{};
  uint32_t send_duration_us = 0;
  uint32_t arrival_duration_us = 0;
  uint32_t datagram_count = 0;
  uint32_t delivered_bytes = 0;
  uint32_t lost_bytes = 0;
  // The mean one-way delay above its minimum, without jitter.
  Duration queue_delay{};

  auto tie_fields() {
    return std::tuple(field<1, AsMilliseconds>(age), field<2>(send_duration_us), field<3>(arrival_duration_us),
                      field<4>(datagram_count), field<5>(delivered_bytes), field<6>(lost_bytes),
                      field<7, AsMilliseconds>(queue_delay));
  }

  // Both bounds are just below what makes a signal on an unlimited region pair.
  bool may_be_congested() const { return lost_bytes > delivered_bytes / 4 || queue_delay > 10ms; }
};

struct BinRate {
  // See get_priority_bin.
  uint8_t bin = 0;
  DataRate rate;

  auto tie_fields() { return std::tuple(field<1>(bin), field<2>(rate)); }
};

struct TrunkReport {
  InlineVector<DeliverySample, 2> samples;
  Duration round_trip_time{};
  // The lane's weight in the division of the send rate: the cost of its media, and the rate that drains its backlog.
  DataRate demand;
  // What the lane sends beyond its media and the retransmissions that the path's loss requires.
  DataRate overhead;
  // From the last allocation. A controller that replaces a failed one starts from it.
  DataRate known_capacity;
  // Shed media included. Empty if the previous rates still apply.
  std::vector<BinRate> offered_rates;
  // The lane's acknowledgements lag behind its round trip.
  bool is_overdue = false;
  // Of the newest acknowledgement, above round_trip_time.
  Duration round_trip_rise{};
  // What waits for the lane's pacer. Zero unless the allocation sheds audio.
  uint32_t backlog_bytes = 0;

  auto tie_fields() {
    return std::tuple(field<1>(samples), field<2, AsMilliseconds>(round_trip_time), field<3>(demand),
                      field<4>(overhead), field<5>(known_capacity), field<6>(offered_rates), field<7>(is_overdue),
                      field<8, AsMilliseconds>(round_trip_rise), field<9>(backlog_bytes));
  }

  bool may_be_congested() const { return is_overdue || (!samples.empty() && samples.back().may_be_congested()); }
};

// What the timing of acknowledgements shows about a region pair. Behind a long queue, that is known half a second
// before the first DeliverySample.
enum class AckDelayState : uint8_t {
  kNone,
  // The trunks to several relays are overdue at once: a cut or a queue, which the other trunks share.
  kOverdue,
  // Acknowledgements still arrive, but late: a queue or a longer path.
  kLate,
  // Their delay keeps rising: a queue.
  kGrowing,
};

struct TrunkAllocation {
  // For all lanes together, whose demands sum to total_demand. Zero means unpaced.
  DataRate send_rate;
  DataRate total_demand;
  // Before random loss. Zero until a bottleneck is confirmed.
  DataRate capacity;
  Priority priority_limit = kNoPriorityLimit;
  // The loss that sending less does not remove.
  uint8_t path_loss_percent = 0;
  // Padding fills send_rate.
  bool is_probing = false;
  // The bottleneck drops without queueing.
  bool is_policed = false;
  // A queue may overflow when it is too long for a retransmission, and there is room to protect audio in advance.
  bool expects_overflow = false;
  // False while redundant audio would keep a queue from draining.
  bool allows_redundancy = true;
  // The lanes report every kTrunkReportInterval.
  bool requests_reports = false;
  AckDelayState ack_delay = AckDelayState::kNone;
  BottleneckLoad load;
  // While the admitted audio exceeds the bottleneck, that from this priority on waits behind the audio of older calls.
  Priority deferred_audio_limit = kNoPriorityLimit;

  bool operator==(const TrunkAllocation&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(send_rate), field<2>(total_demand), field<3>(capacity), field<4>(priority_limit),
                      field<5>(path_loss_percent), field<6>(is_probing), field<7>(is_policed),
                      field<8>(expects_overflow), field<9>(allows_redundancy), field<10>(requests_reports),
                      field<11>(ack_delay), field<12>(load), field<13>(deferred_audio_limit));
  }

  bool is_paced() const { return send_rate > DataRate(); }
  bool has_capacity() const { return capacity > DataRate(); }
  bool defers_audio() const { return deferred_audio_limit < kNoPriorityLimit; }
  double get_path_loss() const { return path_loss_percent / 100.0; }
};

// The bytes that one byte of media takes with its retransmissions or parity, which needs a margin above the loss.
constexpr double get_repair_cost_factor(double path_loss) {
  const double loss = std::min(path_loss, 0.5);
  return 1 + 1.2 * loss / (1 - loss);
}

}  // namespace wovenline
