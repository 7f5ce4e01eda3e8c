#include "admission_load.h"

#include <fmt/format.h>

#include "net/clocks.h"

namespace wovenline {
namespace {

// Each is one thread, and manages about 10,000 requests a second.
constexpr size_t kClientCount = 12;
// With three nodes, 4,320 connections in all.
constexpr size_t kConnectionsPerNode = 120;
// Further requests wait, with their latency counting, so that an outage does not accumulate timeouts in the client.
constexpr size_t kMaxUndecidedRequests = 4000;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kDrainTimeout = 60s;
constexpr std::string_view kCallNamePrefix = "00000000-0000-4000-8000-";

// Parsing the whole body would take CPU time from the nodes. A ticket needs no escapes.
std::string_view find_first_ticket(std::string_view body) {
  constexpr std::string_view kPrefix = R"("ticket":")";
  body.remove_prefix(body.find(kPrefix) + kPrefix.size());
  return body.substr(0, body.find('"'));
}

}  // namespace

std::string get_region_name(size_t index) { return fmt::format("region-{:02}", index); }
std::string get_call_name(uint64_t number) { return fmt::format("{}{:012}", kCallNamePrefix, number); }
uint64_t parse_call_number(const std::string& call_name) {
  return std::stoull(call_name.substr(kCallNamePrefix.size()));
}

AdmissionLoad::AdmissionLoad(ControlCluster& cluster, CallPopulation& population)
    : cluster_(cluster), population_(population) {
  while (urls_.size() < cluster.get_node_count()) urls_.push_back(cluster.get_url(urls_.size()));
  while (clients_.size() < kClientCount)
    clients_.push_back(
        std::make_unique<HttpClient>(HttpClientConfig{.max_connections_per_origin = kConnectionsPerNode}));
}

PhaseResult AdmissionLoad::run_phase(const LoadPhase& phase) {
  start_time_ = read_monotonic_clock();
  const std::array<double, 2> rates{phase.admissions_per_second, phase.releases_per_second};
  std::array<size_t, 2> sent_counts{};
  for (Instant progress_time = start_time_;; std::this_thread::sleep_for(500us)) {
    const Instant now = read_monotonic_clock();
    std::array<Instant, 2> due_times{};
    for (;;) {
      for (size_t kind = 0; kind < 2; ++kind) {
        const bool is_finished = sent_counts[kind] >= rates[kind] * to_seconds(phase.duration);
        due_times[kind] = is_finished ? kNever : start_time_ + from_seconds(sent_counts[kind] / rates[kind]);
      }
      const size_t kind = due_times[0] <= due_times[1] ? 0 : 1;
      if (due_times[kind] > now || undecided_count_ >= kMaxUndecidedRequests) break;
      ++sent_counts[kind];
      progress_time = now;
      if (const std::optional<uint64_t> number = kind == 0 ? next_number_++ : population_.take_oldest_call()) {
        ++undecided_count_;
        send_request({kind == 0, *number, due_times[kind]});
      }
    }
    const std::scoped_lock lock(mutex_);
    for (; !retries_.empty() && retries_.front().retry_time <= now; retries_.pop_front())
      send_request(retries_.front());
    if (undecided_count_ == 0 && std::min(due_times[0], due_times[1]) == kNever) return std::exchange(result_, {});
    if (now - progress_time > kDrainTimeout)
      throw std::runtime_error("requests get no decision\n" + cluster_.read_logs());
  }
}

void AdmissionLoad::send_request(const PendingRequest& request) {
  const uint64_t hash = mix_bits(request.number);
  HttpRequest message{request.is_admission ? "PUT" : "DELETE",
                      "/v1/calls/" + get_call_name(request.number),
                      {{"Authorization", fmt::format("Bearer {}", ControlCluster::kApiToken)}}};
  if (request.is_admission) {
    // Half of the calls stay in one region.
    const size_t from = hash % kBenchRegionCount;
    message.body = make_call_body(get_region_name(from),
                                  get_region_name(request.number % 2 == 0 ? from : (hash >> 16) % kBenchRegionCount));
  }
  const size_t node = ((hash >> 32) + request.attempt_count) % cluster_.get_node_count();
  clients_[(hash >> 48) % kClientCount]->send_request(
      urls_[node], std::move(message), kRequestTimeout,
      [this, request](const HttpResult& result) { finish_request(request, result); });
}

void AdmissionLoad::finish_request(PendingRequest request, const HttpResult& result) {
  const Instant now = read_monotonic_clock();
  const bool is_success = result.response && result.response->status < 300;
  if (is_success && request.is_admission)
    population_.record_admission(request.number, decode_ticket(find_first_ticket(result.response->body)));
  const std::scoped_lock lock(mutex_);
  if (!result.response || result.has_status(503)) {
    ++result_.retry_count;
    ++request.attempt_count;
    request.retry_time = now + kRetryDelay;
    return retries_.push_back(request);
  }
  if (is_success) {
    (request.is_admission ? result_.admissions : result_.releases)
        .push_back({request.due_time - start_time_, now - start_time_});
  } else {
    ++result_.failure_count;
  }
  --undecided_count_;
}

}  // namespace wovenline
