#pragma once

#include <optional>

#include "link/link_feedback.h"
#include "link/rate/recent_minimum.h"
#include "link/ring_buffer.h"

namespace wovenline {

// The newest datagrams, all of which were delayed beyond the jitter.
struct QueuedSpan {
  // The rate that passed the bottleneck.
  DataRate throughput;
  DataRate send_rate;
  // The share of the bottleneck's time that these datagrams took, and twice its standard error. In a queue of their own
  // their sizes predict the gaps between their arrivals, and among other traffic their send times do.
  double own_share = 0;
  double own_share_error = 0;
  double loss_fraction = 0;
  // The delays exceed the transmission of the datagrams themselves, so the bottleneck was never idle.
  bool is_busy = false;
  // It is busy, and the delay has grown.
  bool is_growing = false;
};

// The recent deliveries of one link, and what their times say about the bottleneck. It decides nothing.
class DeliveryHistory {
 public:
  void add_deliveries(std::span<const DatagramDelivery> deliveries);
  // What the caller's other links sent through the same bottleneck counts in QueuedSpan::throughput.
  void record_external_bytes(Instant now, size_t size);
  // While set, a queue counts as standing sooner, at the price of false detections.
  void set_detects_fades(bool detects_fades) { detects_fades_ = detects_fades; }
  bool detects_fades() const { return detects_fades_; }

  bool empty() const { return deliveries_.empty(); }
  // These two need a delivery.
  const DatagramDelivery& get_newest() const { return deliveries_[deliveries_.get_end_index() - 1]; }
  // The highest rate that the bottleneck has certainly carried for about 80 ms, by the last add_deliveries.
  DataRate get_sustained_rate(double random_loss_fraction) const;

  // Of the newest delivery.
  Duration get_queue_delay() const { return empty() ? 0us : get_queue_delay(get_newest()); }
  // The least queue delay of the recent arrivals. Jitter, batching and stalls do not raise it, since some datagram of
  // each batch has not waited.
  Duration get_standing_delay() const { return standing_delay_; }
  // Whether datagrams have recently been lost beside so short a queue that it did not overflow. Unlike the random loss
  // that OverloadLimiter learns, it follows a thin link within a second or two.
  bool has_unqueued_loss() const;
  double get_unqueued_loss_fraction() const { return unqueued_loss_fraction_; }
  // About a quarter of the range of the random delay.
  Duration get_jitter() const { return jitter_; }
  // The rate at which datagrams that were sent together last arrived. Other traffic cannot come between those.
  std::optional<DataRate> get_link_rate() const { return link_rate_; }
  // nullopt unless a queue stands. The span holds only datagrams that were sent after min_send_time.
  std::optional<QueuedSpan> find_queued_span(Instant min_send_time, double random_loss_fraction) const;

 private:
  Duration get_queue_delay(const DatagramDelivery& delivery) const {
    return std::max(delivery.get_delay() - base_delay_.get_minimum(), 0us);
  }
  // The jitter of a radio link rises as its capacity fades, which must not hide the fade.
  Duration get_lasting_jitter() const { return std::min(jitter_, min_jitter_.get_minimum()); }
  Duration get_min_span_duration() const;
  void fit_own_share(uint64_t first_index, QueuedSpan& span) const;
  DataRate compute_sustained_rate(uint64_t last_index, double random_loss_fraction) const;
  void update_unqueued_loss(const DatagramDelivery& delivery);
  void update_jitter(const DatagramDelivery& delivery);
  void finish_burst();
  void update_standing_delay();
  double count_external_bytes(Instant start_time, Instant end_time) const;

  RingBuffer<DatagramDelivery> deliveries_;
  RingBuffer<std::pair<Instant, size_t>> external_sends_;
  RecentMinimum base_delay_;
  Duration standing_delay_{};
  // Of the datagram that had standing_delay_, which includes its transmission.
  uint16_t standing_size_ = 0;
  bool detects_fades_ = false;
  size_t new_delivery_count_ = 0;

  double unqueued_loss_fraction_ = 0;
  // Decays with each delivery.
  Duration peak_queue_delay_{};

  Duration jitter_{};
  RecentMinimum min_jitter_;
  int jitter_sample_count_ = 0;
  // The previous sample of the jitter, and by how much it changed the delay.
  DatagramDelivery jitter_sample_;
  Duration delay_change_{};

  // The first of the datagrams that were sent together with the newest.
  DatagramDelivery burst_start_;
  // Decayed sums over the bursts, without the first datagram of each.
  double burst_bytes_ = 0;
  double burst_duration_s_ = 0;
  std::optional<DataRate> link_rate_;
};

}  // namespace wovenline
