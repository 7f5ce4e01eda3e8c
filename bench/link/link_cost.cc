// The CPU time per message and the memory of a Link, with real ciphers but no sockets. Prints JSON.
#include <malloc.h>

#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "lab/workload/media_source.h"
#include "link/link.h"
#include "link/pooled_buffer.h"
#include "link/ring_buffer.h"
#include "net/clocks.h"
#include "support/link_policies.h"

namespace wovenline {
namespace {

constexpr Duration kStep = 1ms;
constexpr Duration kWarmup = 1s;
constexpr size_t kMediaHeaderSize = 43;

struct Workload {
  const char* name;
  LinkKind kind;
  size_t call_count;
  Duration duration;
  double loss_fraction = 0;
  Duration delay = 30ms;
  Duration slack = 200ms;
  ParityMode parity_mode = LinkTuning().parity_mode;

  LinkConfig make_config() const { return {.kind = kind, .tuning = {.parity_mode = parity_mode}}; }
};

// One end of a link, and the datagrams on their way from it.
class LinkSide final : public DatagramSink, public MessageHandler {
 public:
  LinkSide(const Workload& workload, uint64_t seed)
      : link(workload.make_config(),
             {.path = {.remote = {IpAddress::from_ipv4(1)}}, .round_trip_time = 2 * workload.delay},
             make_link_policy(workload.make_config(), {}, seed), {}, seed),
        workload_(workload),
        random_(seed) {}

  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& /*path*/, size_t size) override {
    if (random_.draw_chance(workload_.loss_fraction)) return;
    PooledBuffer bytes(size);
    std::copy_n(buffer_.begin(), size, bytes.data());
    in_flight_.push_back({now + workload_.delay, std::move(bytes)});
  }
  void handle_message(Bytes /*message*/) override { ++received_count; }

  void deliver_datagrams(LinkSide& peer) {
    for (; !in_flight_.empty() && in_flight_.front().first <= now; in_flight_.pop_front()) {
      const PooledBuffer bytes = std::move(in_flight_.front().second);
      peer.link.receive_datagram(now, peer.link.get_path(), bytes.get_bytes(), peer);
    }
  }

  Link link;
  Instant now;
  uint64_t received_count = 0;

 private:
  Workload workload_;
  Random random_;
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
  RingBuffer<std::pair<Instant, PooledBuffer>> in_flight_;
};

// The frames of each step, for one direction.
std::vector<std::vector<MediaFrame>> plan_frames(const Workload& workload) {
  const MediaProfile profile{.video_kbit_s = {300, 500, 800}};
  std::vector<std::vector<MediaFrame>> steps((kWarmup + workload.duration) / kStep);
  for (size_t call = 0; call < workload.call_count; ++call) {
    MediaSource source(profile, call, {});
    for (size_t step = 0; (step = source.get_next_frame_time() / kStep) < steps.size();) {
      steps[step].push_back(source.pop_frame());
    }
  }
  return steps;
}

void send_frames(const std::vector<MediaFrame>& frames, Duration slack, LinkSide& side) {
  static const ByteVector kPayload(kMaxVideoPacketSize);
  for (const MediaFrame& frame : frames) {
    for (size_t index = 0; index < frame.packet_count; ++index) {
      side.link.send_message(side.now, Bytes(kPayload).first(kMediaHeaderSize),
                             Bytes(kPayload).first(frame.get_packet_size(index)),
                             {make_priority(frame.layer, 0), side.now + slack, 1});
    }
  }
}

// Sending, receiving and acknowledging, with one copy of each datagram in place of the network.
double measure_nanoseconds_per_message(const Workload& workload) {
  const std::vector<std::vector<MediaFrame>> steps = plan_frames(workload);
  std::array<LinkSide, 2> sides{LinkSide(workload, 1), LinkSide(workload, 2)};
  Duration start_time{};
  for (size_t step = 0; step < steps.size(); ++step) {
    if (step * kStep == kWarmup) {
      sides[0].received_count = sides[1].received_count = 0;
      start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    }
    for (size_t index = 0; index < sides.size(); ++index) {
      LinkSide& side = sides[index];
      side.now += kStep;
      side.deliver_datagrams(sides[1 - index]);
    }
    for (LinkSide& side : sides) {
      send_frames(steps[step], workload.slack, side);
      if (side.link.get_next_timeout() <= side.now) side.link.poll(side.now, side);
    }
  }
  return 1e9 * to_seconds(read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time) /
         static_cast<double>(sides[0].received_count + sides[1].received_count);
}

double measure_bytes_per_new_link() {
  constexpr size_t kLinkCount = 1000;
  std::deque<Link> links;
  const size_t start_bytes = mallinfo2().uordblks;
  for (size_t index = 0; index < kLinkCount; ++index)
    links.emplace_back(LinkConfig(), LinkSession(), make_link_policy({}, {}, index), Instant(), index);
  return static_cast<double>(mallinfo2().uordblks - start_bytes) / kLinkCount;
}

}  // namespace
}  // namespace wovenline

int main() try {
  using namespace wovenline;
  constexpr LinkKind kTrunk = LinkKind::kTrunk;
  const std::array<Workload, 7> workloads{
      {{"access", LinkKind::kAccess, 1, 1000s},
       {"trunk_100_calls", kTrunk, 100, 20s},
       {"trunk_1000_calls", kTrunk, 1000, 3s},
       {"trunk_100_calls_1_percent_loss", kTrunk, 100, 20s, 0.01},
       {"trunk_100_calls_15_percent_loss", kTrunk, 100, 20s, 0.15},
       {"block_parity_15_percent_loss", kTrunk, 100, 5s, 0.15, 120ms, 100ms, ParityMode::kBlock},
       {"sliding_parity_15_percent_loss", kTrunk, 100, 5s, 0.15, 120ms, 100ms, ParityMode::kSlidingWindow}}};
  nlohmann::ordered_json results{{"bytes_per_new_link", measure_bytes_per_new_link()}};
  for (const Workload& workload : workloads) {
    results["nanoseconds_per_message"][workload.name] = std::lround(measure_nanoseconds_per_message(workload));
  }
  std::cout << results.dump(2) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
