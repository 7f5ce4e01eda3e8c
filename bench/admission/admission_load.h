// Offers admissions and releases at fixed rates, spread evenly over all control nodes.
#pragma once

#include <atomic>

#include "call_population.h"
#include "control_support/control_cluster.h"

namespace wovenline {

inline constexpr size_t kBenchRegionCount = 40;

std::string get_region_name(size_t index);
// As long as a UUID.
std::string get_call_name(uint64_t number);
uint64_t parse_call_number(const std::string& call_name);

struct LoadPhase {
  Duration duration{};
  double admissions_per_second = 0;
  double releases_per_second = 0;
};

// Times count from the start of the phase. A request starts when it is due, however late it is sent.
struct RequestTiming {
  Duration start_time{};
  Duration end_time{};
};

struct PhaseResult {
  std::vector<RequestTiming> admissions;
  std::vector<RequestTiming> releases;
  size_t retry_count = 0;
  // Decisions other than an admission or a release, such as 429.
  size_t failure_count = 0;
};

class AdmissionLoad {
 public:
  // The references outlive the load.
  AdmissionLoad(ControlCluster& cluster, CallPopulation& population);

  // Returns once every request is decided. One without a decision is sent again, to the next node.
  PhaseResult run_phase(const LoadPhase& phase);

 private:
  struct PendingRequest {
    bool is_admission = false;
    uint64_t number = 0;
    Instant due_time;
    size_t attempt_count = 0;
    Instant retry_time;
  };

  void send_request(const PendingRequest& request);
  void finish_request(PendingRequest request, const HttpResult& result);

  ControlCluster& cluster_;
  CallPopulation& population_;
  std::vector<std::string> urls_;
  uint64_t next_number_ = 0;
  std::atomic<size_t> undecided_count_ = 0;

  std::mutex mutex_;
  Instant start_time_;
  PhaseResult result_;
  std::deque<PendingRequest> retries_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
};

}  // namespace wovenline
