#include "link/congestion/audio_sample.h"

#include <cmath>

namespace wovenline {
namespace {

// Unless this multiple of what arrives is sent, the senders and not the path limit the delivery.
constexpr double kMinSendMargin = 1.08;
constexpr double kSignificantDeviations = 2;

}  // namespace

AudioSample::AudioSample(const AudioReport& report, Duration period)
    : duration(period),
      audio_bytes(DataRate::from_kbit_s(report.audio_kbit_s).get_bytes_in(period)),
      sent_bytes(DataRate::from_kbit_s(report.sent_kbit_s).get_bytes_in(period)),
      delivered_bytes(DataRate::from_kbit_s(report.delivered_kbit_s).get_bytes_in(period)),
      lost_bytes(DataRate::from_kbit_s(report.lost_kbit_s).get_bytes_in(period)),
      datagram_count(report.datagrams_per_second * to_seconds(period)),
      queue_delay(report.queue_delay),
      is_congested(report.is_congested) {}

AudioSample& AudioSample::operator+=(const AudioSample& later) {
  duration += later.duration;
  if (duration > 0us) queue_delay += (later.queue_delay - queue_delay) * later.duration.count() / duration.count();
  lost_bytes += later.lost_bytes;
  audio_bytes += later.audio_bytes;
  sent_bytes += later.sent_bytes;
  delivered_bytes += later.delivered_bytes;
  datagram_count += later.datagram_count;
  is_congested = later.is_congested;
  return *this;
}

void AudioSample::scale_by(double factor) {
  duration = from_seconds(to_seconds(duration) * factor);
  audio_bytes *= factor;
  sent_bytes *= factor;
  delivered_bytes *= factor;
  lost_bytes *= factor;
  datagram_count *= factor;
}

bool AudioSample::has_more_loss_than(double loss_fraction, double tolerance) const {
  const double deviation = std::sqrt(loss_fraction * (1 - loss_fraction) / std::max(datagram_count, 1.0));
  return get_loss_fraction() > loss_fraction + tolerance + kSignificantDeviations * deviation;
}

bool AudioSample::has_deficit() const {
  return delivered_bytes < audio_bytes * kAudioHeaderFactor && sent_bytes > delivered_bytes * kMinSendMargin;
}

}  // namespace wovenline
