#include <thread>

#include "delay_line.h"
#include "drivers.h"
#include "light_caller.h"
#include "relay/timer_tree.h"

namespace wovenline::rated_load {
namespace {

// The hub joins consecutive datagrams to one address, which those of different callers must rarely be.
constexpr size_t kSocketCount = 32;

class CallerThread {
 public:
  CallerThread(const LoadPlan& plan, Instant start_time, size_t thread_index)
      : context_{plan, start_time, Random(combine_hashes(plan.seed, thread_index))},
        delay_line_(plan.access_round_trip) {
    while (sockets_.size() < kSocketCount) {
      // Without GSO the hub receives single datagrams, as from a wire.
      const int fd = sockets_.emplace_back(UdpSocketOptions{.address = {plan.caller_ip}, .use_gso = false}).get_fd();
      set_socket_option(fd, SOL_SOCKET, SO_TIMESTAMP, 1);
      context_.poller.add_fd(fd, kFirstSocketToken + sockets_.size() - 1);
    }
    for (size_t index = thread_index; index < plan.light_calls.size(); index += plan.caller_thread_count) {
      LightCaller& first = add_caller(plan.light_calls[index]);
      LightCaller& second = add_caller(plan.light_calls[index]);
      first.set_peer(second);
      second.set_peer(first);
    }
  }

  void run_loop() {
    const Instant measurement_time = context_.start_time + context_.plan.warmup_time;
    const Instant end_time = measurement_time + context_.plan.measured_time + kDeliveryDeadline;
    for (Instant pass_time = read_monotonic_clock(); pass_time < end_time; pass_time = read_monotonic_clock()) {
      receive_datagrams();
      if (pass_time >= measurement_time && !callers_.empty())
        latenesses_.push_back(pass_time - previous_pass_time_ - kPassInterval);
      previous_pass_time_ = pass_time;
      while (timers_.get_next_timeout() <= pass_time) {
        const size_t index = timers_.pop_earliest_slot();
        context_.now = read_monotonic_clock();
        timers_.set_timeout(index, std::max(callers_[index].poll(), pass_time + 1us));
        // At once, so that a packet's offer time is when the kernel gets it.
        context_.send_batch.flush_datagrams();
      }
      std::this_thread::sleep_for(pass_time + kPassInterval - read_monotonic_clock());
    }
  }

  void add_results(FlowTotals& totals, Histogram& latenesses, uint64_t& drop_count) const {
    for (const LightCaller& caller : callers_) caller.add_to_totals(totals);
    for (const Duration lateness : latenesses_) latenesses.add_sample(lateness);
    for (const UdpSocket& socket : sockets_) drop_count += socket.get_receive_drop_count();
  }

 private:
  // Above every file descriptor, which is the token of a TLS stream.
  static constexpr uint64_t kFirstSocketToken = uint64_t{1} << 32;

  LightCaller& add_caller(const PlannedCall& call) {
    const size_t index = callers_.size();
    timers_.set_timeout(index, context_.start_time + from_seconds(call.start_s));
    return callers_.emplace_back(context_, call, index, sockets_[index % kSocketCount]);
  }

  void receive_datagrams() {
    std::span<const uint64_t> tokens;
    size_t event_count = 0;
    do {
      tokens = context_.poller.wait_for_events(0us);
      context_.now = read_monotonic_clock();
      for (const uint64_t token : tokens) {
        if (token >= kFirstSocketToken) {
          delay_line_.read_socket(sockets_[token - kFirstSocketToken]);
        } else {
          const size_t index = context_.stream_owners.at(token);
          callers_[index].read_stream(token);
          timers_.set_timeout(index, kDistantPast);
        }
      }
      event_count += tokens.size();
    } while (tokens.size() == Poller::kMaxEventCount && event_count < callers_.size());
    delay_line_.drain_datagrams(context_.now, [this](const NetworkPath&, MutableBytes datagram, Instant due_time) {
      ByteReader reader(datagram);
      const std::optional<DatagramHeader> header = read_datagram_header(reader);
      if (!header || header->connection_id >= callers_.size()) return;
      callers_[header->connection_id].receive_udp_datagram(datagram, due_time);
      timers_.set_timeout(header->connection_id, kDistantPast);
    });
  }

  CallerContext context_;
  DelayLine delay_line_;
  std::deque<UdpSocket> sockets_;
  std::deque<LightCaller> callers_;
  TimerTree timers_;
  Instant previous_pass_time_;
  std::vector<Duration> latenesses_;
};

}  // namespace

nlohmann::json play_light_calls(const LoadPlan& plan, Instant start_time) {
  std::vector<std::unique_ptr<CallerThread>> caller_threads(plan.caller_thread_count);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < plan.caller_thread_count; ++index) {
    threads.emplace_back([&, index] {
      caller_threads[index] = std::make_unique<CallerThread>(plan, start_time, index);
      caller_threads[index]->run_loop();
    });
  }
  threads.clear();
  FlowTotals totals;
  Histogram latenesses;
  uint64_t drop_count = 0;
  for (const auto& thread : caller_threads) thread->add_results(totals, latenesses, drop_count);
  nlohmann::json result = totals.to_json();
  result["lateness_p99_ms"] = latenesses.find_quantile_ms(0.99);
  result["receive_drops"] = drop_count;
  return result;
}

}  // namespace wovenline::rated_load
