// Concurrent clients record PUT, GET and DELETE while nodes fail, and every call_id's history must be linearizable.
//
// WOVENLINE_HISTORY_SEED and WOVENLINE_HISTORY_ROUNDS select other and longer fault sequences.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>

#include "control_support/control_cluster.h"
#include "control_support/linearizability.h"
#include "net/clocks.h"

namespace wovenline {
namespace {

constexpr size_t kClientCount = 12;
// Few enough that clients often race on one call_id.
constexpr size_t kActiveNameCount = 4;
// A call_id is retired at either limit. Undecided operations make the search exponential.
constexpr size_t kMaxOperationsPerName = 24;
constexpr size_t kMaxUndecidedPerName = 4;

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : default_value;
}

class HistoryRecorder {
 public:
  HistoryRecorder(ControlCluster& cluster, uint64_t seed) : cluster_(cluster), histories_(kActiveNameCount) {
    std::iota(active_names_.begin(), active_names_.end(), 0);
    for (size_t client = 0; client < kClientCount; ++client) {
      clients_.emplace_back(
          [this, random = Random(combine_hashes(seed, client))](const std::stop_token& stop_token) mutable {
            while (!stop_token.stop_requested()) send_random_request(random);
          });
    }
  }

  // Stops the clients and ends every history with a GET, which shows whether an acknowledged call was lost.
  const std::vector<std::vector<RecordedOperation>>& finish_histories() {
    for (std::jthread& client : clients_) client.request_stop();
    clients_.clear();
    for (size_t name = 0; name < histories_.size(); ++name) {
      const RecordedOperation operation{.start_time = read_monotonic_clock()};
      histories_[name].push_back(complete_operation(operation, cluster_.send_until_decided("GET", get_target(name))));
    }
    return histories_;
  }

 private:
  static std::string get_target(size_t name) { return fmt::format("/v1/calls/call-{}", name); }

  static RecordedOperation complete_operation(RecordedOperation operation, const HttpResponse& response) {
    operation.end_time = read_monotonic_clock();
    operation.outcome = static_cast<CallOutcome>(response.status);
    operation.reply_hash = hash_bytes(to_bytes(response.body)) | 1;
    return operation;
  }

  void send_random_request(Random& random) {
    constexpr std::array<std::pair<CallMethod, const char*>, 5> kMethods{{{CallMethod::kPut, "PUT"},
                                                                          {CallMethod::kPut, "PUT"},
                                                                          {CallMethod::kGet, "GET"},
                                                                          {CallMethod::kGet, "GET"},
                                                                          {CallMethod::kDelete, "DELETE"}}};
    const auto& [method, method_name] = kMethods[random.draw_below(kMethods.size())];
    const size_t slot = random.draw_below(kActiveNameCount);
    std::unique_lock lock(mutex_);
    const size_t name = active_names_[slot];
    lock.unlock();

    RecordedOperation operation{method, static_cast<int>(random.draw_below(2)), read_monotonic_clock()};
    const std::string body = method == CallMethod::kPut ? make_call_body("a", "b", 300 + operation.body_number) : "";
    // Most timeouts are short; the others are longer than a pause, so their clients get the answer of a deposed leader.
    const Duration timeout = random.draw_chance(0.1) ? 5s : 200ms;
    const HttpResult result = cluster_.send_request(random.draw_below(cluster_.get_node_count()), method_name,
                                                    get_target(name), body, timeout);
    operation = complete_operation(operation, result.response.value_or(HttpResponse{.status = 503}));
    const auto is_undecided = [](const RecordedOperation& recorded) {
      return recorded.outcome == CallOutcome::kUnavailable;
    };
    if (result.may_have_been_sent && !(method == CallMethod::kGet && is_undecided(operation))) {
      lock.lock();
      std::vector<RecordedOperation>& history = histories_[name];
      history.push_back(operation);
      const size_t undecided_count = std::count_if(history.begin(), history.end(), is_undecided);
      if (active_names_[slot] == name &&
          (history.size() >= kMaxOperationsPerName || undecided_count >= kMaxUndecidedPerName)) {
        active_names_[slot] = histories_.size();
        histories_.emplace_back();
      }
      lock.unlock();
    }
    std::this_thread::sleep_for(is_undecided(operation) ? 30ms : 5ms);
  }

  ControlCluster& cluster_;
  std::mutex mutex_;
  std::array<size_t, kActiveNameCount> active_names_{};
  std::vector<std::vector<RecordedOperation>> histories_;
  std::vector<std::jthread> clients_;
};

// Each fault damages the disks of at most a minority, and the cluster is whole again before the next one.
class FaultInjector {
 public:
  FaultInjector(ControlCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed), damaged_disk_count_(seed) {}

  void inject_every_fault() {
    std::vector<void (FaultInjector::*)()> faults{
        &FaultInjector::crash_minority,      &FaultInjector::pause_minority,
        &FaultInjector::partition_minority,  &FaultInjector::roll_back_while_other_holder_is_down,
        &FaultInjector::crash_during_rejoin, &FaultInjector::crash_all};
    std::shuffle(faults.begin(), faults.end(), random_);
    for (const auto fault : faults) {
      // The leader comes first, so it is part of every minority.
      nodes_.resize(cluster_.get_node_count());
      std::iota(nodes_.begin(), nodes_.end(), 0);
      std::shuffle(nodes_.begin(), nodes_.end(), random_);
      std::iter_swap(nodes_.begin(), std::find(nodes_.begin(), nodes_.end(), cluster_.wait_for_leader()));
      minority_.assign(nodes_.begin(), nodes_.begin() + nodes_.size() / 2);
      admit_lasting_call();
      (this->*fault)();
      cluster_.wait_until_ready();
      sleep_randomly(200ms, 500ms);
    }
  }

  // No client touches these calls, so an undecided DELETE cannot explain the loss of one.
  void expect_lasting_calls_present() {
    for (const auto& [target, body] : lasting_calls_) EXPECT_EQ(cluster_.send_until_decided("GET", target).body, body);
  }

 private:
  void admit_lasting_call() {
    const std::string target = fmt::format("/v1/calls/lasting-{}", lasting_calls_.size());
    const HttpResponse response = cluster_.send_until_decided("PUT", target, make_call_body());
    EXPECT_LT(response.status, 300) << response.body;
    lasting_calls_[target] = response.body;
  }

  void sleep_randomly(Duration low, Duration high) { std::this_thread::sleep_for(random_.draw_duration(low, high)); }

  // The two kinds alternate, so that every seed has both.
  void damage_disk(size_t node) {
    damaged_disk_count_++ % 2 == 0 ? cluster_.erase_disk(node) : cluster_.restore_saved_disk(node);
  }

  void start_stopped_nodes() {
    for (size_t node : nodes_) {
      if (!cluster_.is_running(node)) cluster_.start_node(node);
    }
  }

  void crash_minority() {
    for (size_t node : minority_) cluster_.kill_node(node);
    for (size_t node : minority_) damage_disk(node);
    sleep_randomly(0ms, 1500ms);
    start_stopped_nodes();
  }

  void pause_minority() {
    for (size_t node : minority_) cluster_.signal_node(node, SIGSTOP);
    sleep_randomly(1s, 2s);
    for (size_t node : minority_) cluster_.signal_node(node, SIGCONT);
  }

  void partition_minority() {
    const Duration duration = random_.draw_duration(1s, 3s);
    cluster_.partition_nodes(minority_, duration);
    std::this_thread::sleep_for(duration);
  }

  // Writes reach a bare majority. All of it but one node returns with old disks, together with the nodes that missed
  // them.
  void roll_back_while_other_holder_is_down() {
    const size_t holder = nodes_[minority_.size()];
    for (size_t node : minority_) cluster_.save_disk(node);
    for (size_t index = minority_.size() + 1; index < nodes_.size(); ++index) cluster_.kill_node(nodes_[index]);
    sleep_randomly(1s, 1500ms);
    admit_lasting_call();
    cluster_.kill_node(holder);
    for (size_t node : minority_) cluster_.kill_node(node);
    for (size_t node : minority_) cluster_.restore_saved_disk(node);
    for (size_t node : nodes_) {
      if (node != holder) cluster_.start_node(node);
    }
    sleep_randomly(1500ms, 2s);
    cluster_.start_node(holder);
  }

  void crash_during_rejoin() {
    cluster_.kill_node(nodes_.back());
    cluster_.start_node(nodes_.back());
    sleep_randomly(100ms, 800ms);
    for (size_t node : minority_) cluster_.kill_node(node);
    start_stopped_nodes();
  }

  void crash_all() {
    for (size_t node : nodes_) cluster_.signal_node(node, SIGKILL);
    for (size_t node : nodes_) cluster_.kill_node(node);
    for (size_t node : minority_) damage_disk(node);
    start_stopped_nodes();
  }

  ControlCluster& cluster_;
  Random random_;
  size_t damaged_disk_count_;
  // The bodies of the replies, by target.
  std::map<std::string, std::string> lasting_calls_;
  std::vector<size_t> nodes_;
  std::vector<size_t> minority_;
};

class HistoryTest : public testing::TestWithParam<size_t> {};

TEST_P(HistoryTest, IsLinearizableUnderKillsPausesPartitionsAndDamagedDisks) {
  const uint64_t seed = read_setting("WOVENLINE_HISTORY_SEED", 1);
  ControlCluster cluster({.node_count = GetParam(), .use_emulator = true});
  cluster.bootstrap_nodes();
  for (size_t node = 0; node < cluster.get_node_count(); ++node) cluster.save_disk(node);
  HistoryRecorder recorder(cluster, seed);
  FaultInjector injector(cluster, seed);
  for (uint64_t round = read_setting("WOVENLINE_HISTORY_ROUNDS", 1); round > 0; --round) injector.inject_every_fault();
  injector.expect_lasting_calls_present();

  std::map<int, size_t> outcome_counts;
  for (const std::vector<RecordedOperation>& history : recorder.finish_histories()) {
    ASSERT_TRUE(is_linearizable(history)) << format_history(history) << cluster.read_logs();
    for (const RecordedOperation& operation : history) ++outcome_counts[static_cast<int>(operation.outcome)];
  }
  for (int status : {200, 201, 204, 404, 409, 503}) {
    EXPECT_GT(outcome_counts[status], 0) << "status " << status;
    fmt::print("status {}: {} operations\n", status, outcome_counts[status]);
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCount, HistoryTest, testing::Values(3, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace wovenline
