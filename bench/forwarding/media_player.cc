#include "media_player.h"

#include <future>
#include <queue>

#include "lab/workload/media_source.h"
#include "net/clocks.h"
#include "net/poller.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {
namespace {

// About a third of a core with three video layers.
constexpr size_t kCallersPerThread = 80;
constexpr Duration kPassInterval = 1ms;
// Each payload ends with its send time and layer, so that a receiver need not know the relay's prefix.
constexpr size_t kTrailerSize = 9;

class PlaybackThread {
 public:
  PlaybackThread(const CallPlan& plan, PlainCallers& callers, size_t first_index, Instant start_time, Instant end_time)
      : callers_(callers), first_index_(first_index), start_time_(start_time), end_time_(end_time) {
    for (size_t index = first_index; index < std::min(callers.size(), first_index + kCallersPerThread); ++index) {
      sources_.emplace_back(plan.profiles[plan.get_call(index).group_index], combine_hashes(plan.seed, index),
                            read_monotonic_clock().time_since_epoch());
      due_sources_.emplace(sources_.back().get_next_frame_time(), index);
      poller_.add_fd(callers[index].socket.get_fd(), index);
    }
  }

  PlaybackCounts play_media() {
    for (Instant now = read_monotonic_clock(); now < end_time_ + kDeliveryDeadline; now = read_monotonic_clock()) {
      while (Instant{due_sources_.top().first} <= std::min(now, end_time_)) send_next_frame(now);
      send_batch_.flush_datagrams();
      for (const uint64_t index : poller_.wait_for_events(0ms)) receive_packets(callers_[index]);
      std::this_thread::sleep_for(now + kPassInterval - read_monotonic_clock());
    }
    for (size_t index = 0; index < sources_.size(); ++index) {
      counts_.health.lost_packet_count += callers_[first_index_ + index].socket.get_receive_drop_count();
    }
    return counts_;
  }

 private:
  using DueSource = std::pair<Duration, size_t>;

  void send_next_frame(Instant now) {
    const auto [due_time, index] = due_sources_.top();
    due_sources_.pop();
    MediaSource& source = sources_[index - first_index_];
    const MediaFrame frame = source.pop_frame();
    due_sources_.emplace(source.get_next_frame_time(), index);
    PlainCaller& caller = callers_[index];
    send_batch_.select_socket(caller.socket);
    for (size_t packet_index = 0; packet_index < frame.packet_count; ++packet_index) {
      ByteWriter writer(send_batch_.begin_datagram());
      caller.write_prefix(writer, frame.get_packet_size(packet_index));
      ByteWriter(writer.reserve_bytes(frame.get_packet_size(packet_index) - kTrailerSize))
          .write_bytes(std::array<uint8_t, 2>{0x80, get_plain_payload_type(frame.layer)});
      writer.write<int64_t>(now.time_since_epoch().count());
      writer.write<uint8_t>(to_index(frame.layer));
      send_batch_.commit_datagram({caller.relay_address}, writer.get_size());
    }
    if (now < start_time_) return;
    counts_.offered[to_index(frame.layer)] += frame.packet_count;
    counts_.health.packet_count += frame.packet_count;
    counts_.health.record_lateness(now - Instant{due_time});
  }

  void receive_packets(const PlainCaller& caller) {
    const auto datagrams = receive_batch_.receive_datagrams(caller.socket);
    const Instant now = read_monotonic_clock();
    for (const ReceivedDatagram& datagram : datagrams) {
      if (datagram.payload.size() < kTrailerSize) continue;
      ByteReader reader(datagram.payload.last(kTrailerSize));
      const Instant send_time{Duration{reader.read<int64_t>()}};
      const size_t layer_index = reader.read<uint8_t>();
      if (send_time < start_time_ || send_time > now || now - send_time > kDeliveryDeadline ||
          layer_index >= kLayerCount)
        continue;
      ++counts_.on_time[layer_index];
      if (layer_index == to_index(Layer::kAudio)) counts_.audio_latency.add_value(now - send_time);
    }
  }

  PlainCallers& callers_;
  const size_t first_index_;
  const Instant start_time_;
  const Instant end_time_;
  std::vector<MediaSource> sources_;
  std::priority_queue<DueSource, std::vector<DueSource>, std::greater<>> due_sources_;
  Poller poller_;
  ReceiveBatch receive_batch_;
  SendBatch send_batch_;
  PlaybackCounts counts_;
};

}  // namespace

PlaybackCounts play_media(const CallPlan& plan, PlainCallers& callers, Instant start_time, Instant end_time) {
  std::vector<std::future<PlaybackCounts>> results;
  for (size_t first_index = 0; first_index < callers.size(); first_index += kCallersPerThread) {
    results.push_back(std::async(std::launch::async, [&, first_index] {
      return PlaybackThread(plan, callers, first_index, start_time, end_time).play_media();
    }));
  }
  PlaybackCounts total;
  for (std::future<PlaybackCounts>& result : results) {
    const PlaybackCounts counts = result.get();
    for (size_t index = 0; index < kLayerCount; ++index) {
      total.offered[index] += counts.offered[index];
      total.on_time[index] += counts.on_time[index];
    }
    total.audio_latency.merge_histogram(counts.audio_latency);
    total.health.merge_health(counts.health);
  }
  return total;
}

}  // namespace wovenline
