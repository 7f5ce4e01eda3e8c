#include "audio_receiver.h"

#include <algorithm>
#include <utility>

#include "time_stretch.h"

namespace softphone {
namespace {

// As in WebRTC's NetEq, the target covers the slowest packet of 95% of the intervals of 500 ms.
constexpr Duration kPeakInterval = 500ms;
constexpr size_t kPeakPercentile = 95;
constexpr size_t kMaxPeakCount = 60;
// Two seconds, while the SDK delivers nothing older than 400 ms. At this count the oldest packet is discarded.
constexpr size_t kMaxPacketCount = 100;
constexpr int kPlayoutSampleCount = to_sample_count(kPlayoutInterval);

}  // namespace

AudioReceiver::AudioReceiver() : decoder_(opus_decoder_create(kSampleRate, 1, nullptr), opus_decoder_destroy) {
  if (!decoder_) throw std::bad_alloc();
}

void AudioReceiver::insert_packet(Duration now, MediaPacket packet) {
  const std::lock_guard lock(mutex_);
  if (clock_change_.detect_change(now - packet.header.capture_time)) {
    packets_.clear();
    transit_peaks_.clear();
    last_capture_time_.reset();
  }
  update_target_delay(now, now - packet.header.capture_time);
  if (packet.header.capture_time <= last_capture_time_) return;
  packets_.emplace(packet.header.capture_time, std::move(packet.payload));
  if (packets_.size() > kMaxPacketCount) packets_.erase(packets_.begin());
}

void AudioReceiver::update_target_delay(Duration now, Duration transit_time) {
  Duration& peak = transit_peaks_.try_emplace(now / kPeakInterval, transit_time).first->second;
  peak = std::max(peak, transit_time);
  if (transit_peaks_.size() > kMaxPeakCount) transit_peaks_.erase(transit_peaks_.begin());
  std::vector<Duration> peaks(transit_peaks_.size());
  std::ranges::transform(transit_peaks_, peaks.begin(), [](const auto& entry) { return entry.second; });
  std::ranges::sort(peaks);
  target_delay_ = peaks[peaks.size() * kPeakPercentile / 100] + kPlayoutInterval;
}

Samples AudioReceiver::read_samples(Duration now) {
  const std::lock_guard lock(mutex_);
  if (!last_capture_time_ && !is_first_packet_due(now)) return Samples(kPlayoutSampleCount);
  while (decoded_samples_.size() < kPlayoutSampleCount) {
    const Duration playout_time = now + to_duration(decoded_samples_.size());
    const Samples samples = is_first_packet_due(playout_time) ? decode_first_packet(playout_time) : conceal_audio();
    decoded_samples_.insert(decoded_samples_.end(), samples.begin(), samples.end());
  }
  statistics_.played_time += kPlayoutInterval;
  Samples samples(decoded_samples_.begin(), decoded_samples_.begin() + kPlayoutSampleCount);
  decoded_samples_.erase(decoded_samples_.begin(), decoded_samples_.begin() + kPlayoutSampleCount);
  return samples;
}

bool AudioReceiver::is_first_packet_due(Duration playout_time) const {
  if (packets_.empty()) return false;
  const Duration capture_time = packets_.begin()->first;
  const bool has_target_delay = playout_time - capture_time >= target_delay_;
  if (!last_capture_time_) return has_target_delay;
  const Duration missing_duration = capture_time - *last_capture_time_ - kAudioFrameDuration;
  return missing_duration <= 0us || (has_target_delay && concealed_since_last_packet_ >= missing_duration);
}

Samples AudioReceiver::decode_first_packet(Duration playout_time) {
  const auto packet = packets_.extract(packets_.begin());
  Samples samples(to_sample_count(kAudioFrameDuration));
  const int sample_count = opus_decode(decoder_.get(), packet.mapped().data(), static_cast<int>(packet.mapped().size()),
                                       samples.data(), static_cast<int>(samples.size()), 0);
  if (sample_count != std::ssize(samples)) return conceal_audio();
  last_capture_time_ = packet.key();
  concealed_since_last_packet_ = {};
  const Duration delay = playout_time - packet.key();
  ++statistics_.played_packet_count;
  statistics_.playout_delay_sum += delay;
  if (delay < target_delay_) repeat_pitch_period(samples);
  if (delay - kAudioFrameDuration > target_delay_) remove_pitch_period(samples);
  return samples;
}

Samples AudioReceiver::conceal_audio() {
  Samples samples(kPlayoutSampleCount);
  if (opus_decode(decoder_.get(), nullptr, 0, samples.data(), kPlayoutSampleCount, 0) < 0)
    std::ranges::fill(samples, 0);
  concealed_since_last_packet_ += kPlayoutInterval;
  statistics_.concealed_time += kPlayoutInterval;
  return samples;
}

std::optional<Duration> AudioReceiver::get_target_delay() const {
  const std::lock_guard lock(mutex_);
  return target_delay_;
}

AudioStatistics AudioReceiver::take_statistics() {
  const std::lock_guard lock(mutex_);
  return std::exchange(statistics_, {});
}

}  // namespace softphone
