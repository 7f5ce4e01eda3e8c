#include "lab/load/admission_driver.h"

#include <nlohmann/json.hpp>

#include "lab/addressing/http_endpoints.h"
#include "runtime/http/server_proof.h"

namespace wovenline {
namespace {

constexpr std::array<const char*, 3> kMethodNames{"PUT", "GET", "DELETE"};

// A commit between far regions takes up to three round trips of 300 ms. The timeout grows by this much with each pass
// over the control nodes, up to kMaxTimeoutFactor times it.
constexpr Duration kRequestTimeout = 1s;
constexpr int64_t kMaxTimeoutFactor = 4;
// Short beside an election, which takes 300 ms or more.
constexpr Duration kRetryDelay = 50ms;
// How long after the end of the run requests are still retried: enough for a cold start of the control nodes.
constexpr Duration kFinalRetryPeriod = 15s;
// The connections of all machines to one control node. Its emulator needs two file descriptors for each.
constexpr size_t kTotalConnectionCount = 1024;

}  // namespace

AdmissionDriver::AdmissionDriver(const LoadContext& context, std::function<void(AdmittedCall)> start_call)
    : context_(context),
      start_call_(std::move(start_call)),
      connection_count_(
          std::min(kTotalConnectionCount / context.config.share_count, HttpClientConfig{}.max_connections_per_origin)),
      sent_counts_(context.config.control_urls.size()),
      is_failing_(context.config.control_urls.size()),
      client_({.bind_ip = context.config.backend_ip,
               .create_challenge = make_api_challenge_factory(context.config.api_token)}) {
  const LoadConfig& config = context.config;
  if (config.share_index == config.share_count) return;
  for (size_t index = config.share_index; index < context.plan.calls.size(); index += config.share_count) {
    scheduled_requests_.emplace(context.plan.calls[index].request_time, Request{Method::kPut, index});
  }
}

void AdmissionDriver::process_requests(Duration timeout) {
  while (!scheduled_requests_.empty()) {
    const auto first = scheduled_requests_.begin();
    const Duration delay = first->first - context_.read_time();
    if (delay > 0s) {
      timeout = std::min(timeout, delay);
      break;
    }
    queue_request(first->second);
    scheduled_requests_.erase(first);
  }
  send_due_requests();

  std::vector<Reply> replies;
  {
    std::unique_lock lock(mutex_);
    reply_available_.wait_for(lock, timeout, [&] { return !replies_.empty(); });
    replies.swap(replies_);
  }
  for (const Reply& reply : replies) handle_reply(reply);
}

bool AdmissionDriver::has_open_requests() const {
  const bool has_sent_requests = *std::max_element(sent_counts_.begin(), sent_counts_.end()) > 0;
  return (!scheduled_requests_.empty() || !due_requests_.empty() || has_sent_requests) &&
         context_.read_time() < context_.plan.duration + kFinalRetryPeriod;
}

// The wait for a connection counts as admission latency.
void AdmissionDriver::queue_request(const Request& request) {
  if (request.method == Method::kPut && request.attempt_index == 0) {
    context_.record.calls[request.call_index] = {.outcome = AdmissionOutcome::kUndecided,
                                                 .request_time = context_.read_time()};
  }
  due_requests_.push_back(request);
  if (request.attempt_index == 0)
    due_requests_.back().url_index = request.call_index / context_.config.share_count % sent_counts_.size();
}

void AdmissionDriver::send_due_requests() {
  for (; !due_requests_.empty(); due_requests_.pop_front()) {
    Request& request = due_requests_.front();
    if (sent_counts_[request.url_index] == connection_count_) {
      const std::optional<size_t> url_index = find_spare_node();
      if (!url_index) return;
      request.url_index = *url_index;
    }
    ++sent_counts_[request.url_index];
    send_request(request);
  }
}

// A node that is down always has free connections, and would keep the requests that wait for a working one.
std::optional<size_t> AdmissionDriver::find_spare_node() const {
  std::optional<size_t> spare_index;
  for (size_t index = 0; index < sent_counts_.size(); ++index) {
    if (is_failing_[index] || sent_counts_[index] == connection_count_) continue;
    if (!spare_index || sent_counts_[index] < sent_counts_[*spare_index]) spare_index = index;
  }
  return spare_index;
}

void AdmissionDriver::send_request(const Request& request) {
  HttpRequest message{.method = kMethodNames[static_cast<size_t>(request.method)],
                      .target = "/v1/calls/" + format_call_id(request.call_index),
                      .headers = make_bearer_headers(context_.config.api_token)};
  if (request.method == Method::kPut) {
    message.headers.emplace_back("Content-Type", "application/json");
    message.body = format_admission_request(context_.plan, request.call_index);
  }
  const std::vector<std::string>& urls = context_.config.control_urls;
  const Duration timeout =
      kRequestTimeout * std::min<int64_t>(1 + request.attempt_index / urls.size(), kMaxTimeoutFactor);
  client_.send_request(urls[request.url_index], std::move(message), timeout, [this, request](HttpResult result) {
    const std::scoped_lock lock(mutex_);
    replies_.push_back({request, std::move(result), context_.read_time()});
    reply_available_.notify_one();
  });
}

void AdmissionDriver::handle_reply(const Reply& reply) {
  Request request = reply.request;
  --sent_counts_[request.url_index];
  const std::optional<HttpResponse>& response = reply.result.response;
  is_failing_[request.url_index] = !response || response->status >= 500;
  if (is_failing_[request.url_index]) {
    ++request.attempt_index;
    request.url_index = (request.url_index + 1) % sent_counts_.size();
    scheduled_requests_.emplace(reply.time + kRetryDelay, request);
  } else if (!apply_decision(reply)) {
    throw std::runtime_error(std::string(kMethodNames[static_cast<size_t>(request.method)]) + " of call " +
                             format_call_id(request.call_index) + " got status " + std::to_string(response->status) +
                             ": " + response->body);
  }
}

bool AdmissionDriver::apply_decision(const Reply& reply) {
  const size_t call_index = reply.request.call_index;
  const int status = reply.result.response->status;
  const Duration end_time = context_.get_end_time(call_index);
  AdmissionRecord& call = context_.record.calls[call_index];
  switch (reply.request.method) {
    case Method::kPut:
      call.decision_time = reply.time;
      if (status == 429) {
        call.outcome = AdmissionOutcome::kRefused;
        ++context_.progress.refused_calls;
      } else if (status == 200 || status == 201) {
        const nlohmann::json participants = nlohmann::json::parse(reply.result.response->body).at("participants");
        call.outcome = AdmissionOutcome::kAdmitted;
        ++context_.progress.admitted_calls;
        start_call_({call_index, {participants.at(0).at("ticket"), participants.at(1).at("ticket")}});
        scheduled_requests_.emplace(end_time, Request{Method::kGet, call_index});
      }
      return call.outcome != AdmissionOutcome::kUndecided;
    case Method::kGet:
      call.check = status == 200 ? AdmissionCheck::kFound : AdmissionCheck::kLost;
      if (end_time < context_.plan.duration)
        scheduled_requests_.emplace(end_time, Request{Method::kDelete, call_index});
      return status == 200 || status == 404;
    case Method::kDelete:
      return status == 204 || status == 404;
  }
  return false;
}

}  // namespace wovenline
