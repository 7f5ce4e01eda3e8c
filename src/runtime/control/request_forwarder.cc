#include "runtime/control/request_forwarder.h"

#include <absl/strings/numbers.h>

#include "common/input_error.h"
#include "common/limit_counter.h"
#include "runtime/control/change_deadline.h"

namespace wovenline {
namespace {

constexpr uint8_t kFormatVersion = 1;
// The reply of a node that has executed nothing, because it is not the leader or the deadline has passed.
constexpr int kMisdirectedStatus = 421;
// A request is sent at once after a pause; otherwise those of this interval travel together.
constexpr Duration kGroupInterval = 1ms;
// Each takes a connection. At kGroupInterval, these cover a round trip of 250 ms to the leader.
constexpr size_t kMaxSentGroups = 256;
// About 64 admissions. One thread of the leader parses a group, and its answer waits for the last of them.
constexpr size_t kMaxGroupBytes = 16 << 10;
constexpr size_t kMaxWaitingRequests = 65'536;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kIdleInterval = 100ms;

const LimitCounter kQueueLimit("unforwarded_requests", "API requests get 503, because the leader does not keep up");

// Requests wait this long for an election. A node that has had no leader for longer refuses at once, so that clients
// move to another node.
Duration get_leader_wait_timeout(const ControlConfig& config) { return 200ms + 2 * config.etcd.election_timeout; }
// Two appends at their timeout.
Duration get_forward_timeout(const ControlConfig& config) { return 2s + 4 * config.etcd.election_timeout; }

HttpClientConfig make_client_config(const LiveConfig& config) {
  HttpClientConfig client_config = make_peer_client_config(config);
  client_config.max_connections_per_origin = kMaxSentGroups;
  return client_config;
}

HttpResponse make_unavailable_response(std::string_view message) {
  return make_error_response(503, "no_leader", message);
}

// A message is the version followed by fields, each a 32-bit size and that many bytes.
void append_field(std::string& message, std::string_view field) {
  message += to_text(std::bit_cast<std::array<uint8_t, sizeof(uint32_t)>>(static_cast<uint32_t>(field.size())));
  message += field;
}

std::string read_field(ByteReader& reader) { return std::string(to_text(reader.read_bytes(reader.read<uint32_t>()))); }

std::string encode_responses(const std::vector<HttpResponse>& responses) {
  std::string message(1, kFormatVersion);
  for (const HttpResponse& response : responses) {
    append_field(message, std::to_string(response.status));
    append_field(message, get_header(response.headers, "Retry-After"));
    append_field(message, response.body);
  }
  return message;
}

// Returns an empty list if message is malformed.
std::vector<HttpResponse> decode_responses(std::string_view message) {
  ByteReader reader(to_bytes(message));
  if (reader.read<uint8_t>() != kFormatVersion) return {};
  std::vector<HttpResponse> responses;
  while (reader.get_remaining_size() > 0) {
    HttpResponse& response = responses.emplace_back();
    if (!absl::SimpleAtoi(read_field(reader), &response.status)) return {};
    if (std::string retry_after = read_field(reader); !retry_after.empty())
      response.headers.emplace_back("Retry-After", retry_after);
    response.body = read_field(reader);
  }
  return reader.is_valid() ? responses : std::vector<HttpResponse>();
}

}  // namespace

RequestForwarder::RequestForwarder(const LiveConfig& config, const LedgerReplicator& replicator,
                                   HttpHandler execute_request)
    : config_(config),
      replicator_(replicator),
      execute_request_(std::move(execute_request)),
      client_(std::make_unique<HttpClient>(make_client_config(config))),
      thread_([this] { return dispatch_requests(); }) {}

RequestForwarder::~RequestForwarder() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<HttpClient> client = std::move(client_);
  lock.unlock();
}

void RequestForwarder::route_request(HttpRequest request, HttpResponder respond) {
  if (replicator_.is_leader()) return execute_request_(std::move(request), std::move(respond));
  request.headers.clear();
  {
    const std::scoped_lock lock(mutex_);
    if (!kQueueLimit.check_capacity(waiting_.size(), kMaxWaitingRequests))
      return respond(make_error_response(503, "overloaded", "too many requests are waiting for the leader"));
    waiting_.push_back({std::move(request), std::move(respond), read_monotonic_clock()});
    if (waiting_.size() > 1) return;
  }
  thread_.wake_thread();
}

void RequestForwarder::receive_forwarded_requests(const HttpRequest& group, const HttpResponder& respond_to_sender) {
  const HttpResponder respond = [process_id = process_id_, respond_to_sender](HttpResponse response) {
    response.headers.emplace_back(kProcessTimeHeader, ProcessTime{process_id, read_monotonic_clock()}.to_string());
    respond_to_sender(std::move(response));
  };
  Instant receive_time = group.receive_time;
  if (const std::string_view header = get_header(group.headers, kProcessTimeHeader); !header.empty()) {
    const ProcessTime deadline = ProcessTime::parse_text(header);
    // A sender that still waits sends the group again, with a deadline from this response.
    if (ProcessTime{process_id_, read_monotonic_clock()}.is_past(deadline))
      return respond(make_error_response(kMisdirectedStatus, "timeout", "the deadline is unknown or has passed"));
    receive_time = std::min(receive_time, deadline.time - kMaxChangeAge);
  }
  // The winner of an election queues requests, so that their travel overlaps with its claim.
  if (!replicator_.is_leader() &&
      (!replicator_.is_caught_up() || replicator_.get_expected_leader_name() != config_.get_config()->name))
    return respond(make_error_response(kMisdirectedStatus, "not_leader", "this node is not the leader"));
  ByteReader reader(to_bytes(group.body));
  if (reader.read<uint8_t>() != kFormatVersion) reader.invalidate();
  std::vector<HttpRequest> requests;
  while (reader.get_remaining_size() > 0) {
    requests.push_back({.method = read_field(reader),
                        .target = read_field(reader),
                        .body = read_field(reader),
                        .receive_time = receive_time});
  }
  if (!reader.is_valid() || requests.empty()) throw InputError("the forwarded requests are malformed");

  struct Results {
    std::vector<HttpResponse> responses;
    std::atomic<size_t> missing_count;
    HttpResponder respond;
  };
  const std::shared_ptr<Results> results(
      new Results{std::vector<HttpResponse>(requests.size()), requests.size(), respond});
  for (size_t index = 0; index < requests.size(); ++index) {
    route_request(std::move(requests[index]), [results, index](HttpResponse response) {
      results->responses[index] = std::move(response);
      if (--results->missing_count > 0) return;
      results->respond({.content_type = "application/octet-stream", .body = encode_responses(results->responses)});
    });
  }
}

Duration RequestForwarder::dispatch_requests() {
  const auto config = config_.get_config();
  const std::string leader_name = replicator_.get_expected_leader_name();
  const Instant now = read_monotonic_clock();
  const std::scoped_lock lock(mutex_);
  if (!leader_name.empty()) leader_time_ = now;
  if (!leader_name.empty() && std::exchange(leader_name_, leader_name) != leader_name) {
    // The old leader may be paused or cut off, and then would answer only after the timeout.
    for (const auto& [id, group] : std::exchange(sent_groups_, {})) {
      for (const WaitingRequest& sent : group)
        sent.respond(make_unavailable_response("the leader changed during the request"));
    }
  }
  // First, because this node may have been paused since these arrived.
  for (; !waiting_.empty() &&
         now - std::min(waiting_.front().arrival_time, leader_time_) > get_leader_wait_timeout(*config);
       waiting_.pop_front()) {
    waiting_.front().respond(
        replicator_.is_storage_full()
            ? make_error_response(503, "storage_full", "this node's disk is full, and it cannot reach a leader")
            : make_unavailable_response("this node cannot reach a leader"));
  }
  for (; !waiting_.empty() && replicator_.is_leader(); waiting_.pop_front()) {
    execute_request_(std::move(waiting_.front().request), std::move(waiting_.front().respond));
  }
  const ControlNodeAddress* leader = leader_name == config->name ? nullptr : config->find_node(leader_name);
  if (client_ && leader != nullptr && now >= next_send_time_ && !waiting_.empty()) {
    while (!waiting_.empty() && sent_groups_.size() < kMaxSentGroups) send_group(now, leader->url);
    next_send_time_ = now + kGroupInterval;
  }
  if (!waiting_.empty() && now < next_send_time_) return next_send_time_ - now;
  return waiting_.empty() && sent_groups_.empty() ? kIdleInterval : kRetryInterval;
}

void RequestForwarder::send_group(Instant now, const std::string& url) {
  const auto config = config_.get_config();
  const Duration timeout = get_forward_timeout(*config);
  Instant deadline = now + timeout;
  RequestGroup group;
  std::string message(1, kFormatVersion);
  for (; !waiting_.empty() && message.size() < kMaxGroupBytes; waiting_.pop_front()) {
    const Instant change_deadline = get_change_deadline(waiting_.front().request);
    if (now > change_deadline) {
      waiting_.front().respond(make_expired_change_response());
      continue;
    }
    deadline = std::min(deadline, change_deadline);
    const HttpRequest& request = group.emplace_back(std::move(waiting_.front())).request;
    for (const std::string* field : {&request.method, &request.target, &request.body}) append_field(message, *field);
  }
  if (group.empty()) return;
  const uint64_t group_id = next_group_id_++;
  sent_groups_[group_id] = std::move(group);
  HttpRequest request = make_peer_request(*config, std::string(kForwardPath), std::move(message));
  request.headers.emplace_back(kProcessTimeHeader, leader_clock_.convert_time(deadline).to_string());
  client_->send_request(url, std::move(request), timeout,
                        [this, group_id](const HttpResult& result) { finish_group(group_id, result); });
}

void RequestForwarder::finish_group(uint64_t group_id, const HttpResult& result) {
  std::unique_lock lock(mutex_);
  auto entry = sent_groups_.extract(group_id);
  if (!entry) return;
  RequestGroup& group = entry.mapped();
  if (result.response) {
    leader_clock_.record_response(read_monotonic_clock(),
                                  ProcessTime::parse_text(get_header(result.response->headers, kProcessTimeHeader)));
  }
  if (!result.may_have_been_sent || result.has_status(kMisdirectedStatus)) {
    waiting_.insert(waiting_.begin(), std::make_move_iterator(group.begin()), std::make_move_iterator(group.end()));
    next_send_time_ = read_monotonic_clock() + kRetryInterval;
    return;
  }
  lock.unlock();
  std::vector<HttpResponse> responses = decode_responses(result.has_status(200) ? result.response->body : "");
  if (responses.size() != group.size()) {
    const std::string cause = result.response ? "status " + std::to_string(result.response->status) : result.error;
    responses.assign(group.size(), make_unavailable_response("the leader did not answer: " + cause));
  }
  for (size_t index = 0; index < group.size(); ++index) group[index].respond(std::move(responses[index]));
}

}  // namespace wovenline
