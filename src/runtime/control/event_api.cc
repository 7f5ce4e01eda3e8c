#include "runtime/control/event_api.h"

#include <fmt/format.h>

#include "common/input_error.h"
#include "net/clocks.h"
#include "runtime/control/call_json.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kQueryTimeout = 3s;
// A node that restarts within this time causes no gap for a cursor that only its log continues.
constexpr Duration kMaxAbsenceDuration = 10s;
constexpr size_t kMaxTaskCount = 32;

HttpRequest make_query_request(const ControlConfig& config, const EventQuery& query) {
  return make_peer_request(config, std::string(kEventQueryPath), std::string(to_text(encode_message(query))));
}

EventPage parse_page(const HttpResult& result) {
  auto page = result.has_status(200) ? decode_message<EventPage>(to_bytes(result.response->body)) : std::nullopt;
  return std::move(page).value_or(EventPage{EventReadResult::kLost});
}

}  // namespace

EventApi::EventApi(const LiveConfig& config, EventLog& log)
    : config_(config), log_(log), client_(make_peer_client_config(config)) {}

void EventApi::TaskQueue::post_task(const HttpResponder& respond, std::function<HttpResponse()> build_response) {
  if (++task_count > kMaxTaskCount) {
    --task_count;
    return respond(make_error_response(503, "overloaded", "too many reads of the events are waiting"));
  }
  workers.post_task([this, respond, build_response = std::move(build_response)] {
    try {
      respond(build_response());
    } catch (const std::exception& error) {
      respond(make_error_response(503, "no_leader", fmt::format("the event log cannot be read: {}", error.what())));
    }
    --task_count;
  });
}

void EventApi::serve_reader(const HttpRequest& request, const HttpResponder& respond) try {
  if (config_.get_config()->events.max_bytes == 0) throw InputError("this node has max_events_mib = 0");
  if (!decode_percent_escapes(request.target)) throw InputError("cursor has a malformed percent escape");
  const std::optional<std::string> text = request.find_query_parameter("cursor");
  reader_tasks_.post_task(respond, [this, cursor = text ? decode_event_cursor(*text) : EventCursor()] {
    return build_page_response(cursor);
  });
} catch (const InputError& error) {
  respond(make_error_response(400, "invalid_request", error.what()));
}

HttpResponse EventApi::build_page_response(const EventCursor& cursor) {
  const auto config = config_.get_config();
  std::vector<std::string> peer_names;
  for (const ControlNodeAddress& node : config->nodes) {
    if (node.name != config->name) peer_names.push_back(node.name);
  }
  std::optional<EventPage> page =
      read_event_page(cursor, config->name, std::bind_front(&EventApi::query_node, this), peer_names);
  if (!page) return make_error_response(503, "no_leader", "this node reaches no event log that is current");
  if (!page->events.empty()) page->events.pop_back();
  return {.status = 200,
          .body = fmt::format(R"({{"events":[{}],"next_cursor":"{}","has_more":{},"has_gap":{}}})", page->events,
                              encode_event_cursor(page->next_cursor), page->has_more, page->has_gap)};
}

void EventApi::serve_peer(const HttpRequest& request, const HttpResponder& respond) {
  const std::optional<EventQuery> query = decode_message<EventQuery>(to_bytes(request.body));
  if (!query || query->position.node_name != config_.get_config()->name)
    return respond(make_error_response(400, "invalid_request", "the query is malformed or is for another node"));
  peer_tasks_.post_task(respond, [this, query = *query] {
    return HttpResponse{200, "application/octet-stream", std::string(to_text(encode_message(query_node(query))))};
  });
}

EventPage EventApi::query_node(const EventQuery& query) {
  const auto config = config_.get_config();
  if (query.position.node_name == config->name) return log_.answer_query(read_monotonic_clock(), query);
  const ControlNodeAddress* node = config->find_node(query.position.node_name);
  if (node == nullptr) return {EventReadResult::kLost};
  // Each request to a host without power would occupy a worker for kQueryTimeout.
  if (const std::optional<EventReadResult> failure = find_peer_failure(node->name)) return {*failure};
  const Instant send_time = read_monotonic_clock();
  const HttpResult result = client_.fetch_response(node->url, make_query_request(*config, query), kQueryTimeout);
  record_peer_result(node->name, send_time, result);
  return result.has_status(200) ? parse_page(result)
                                : EventPage{find_peer_failure(node->name).value_or(EventReadResult::kStalled)};
}

std::optional<EventReadResult> EventApi::find_peer_failure(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto peer = peers_.find(name);
  if (peer == peers_.end() || peer->second.failure_time < peer->second.reply_time) return std::nullopt;
  // This node may itself have been paused, so only the time between failures counts.
  const Duration absence_duration = peer->second.failure_time - peer->second.first_failure_time;
  return absence_duration > kMaxAbsenceDuration ? EventReadResult::kLost : EventReadResult::kStalled;
}

void EventApi::record_peer_result(const std::string& name, Instant send_time, const HttpResult& result) {
  const std::scoped_lock lock(mutex_);
  PeerState& peer = peers_[name];
  if (result.has_status(200)) {
    peer.reply_time = std::max(peer.reply_time, send_time);
  } else if (send_time > std::max(peer.reply_time, peer.failure_time)) {
    if (peer.failure_time < peer.reply_time) peer.first_failure_time = send_time;
    peer.failure_time = send_time;
  }
}

Duration EventApi::sample_peer_positions() {
  const auto config = config_.get_config();
  for (const ControlNodeAddress& node : config->nodes) {
    if (node.name == config->name || config->events.max_bytes == 0) continue;
    client_.send_request(node.url, make_query_request(*config, {EventReadMode::kSeekEnd, {node.name}}), kQueryTimeout,
                         [this, name = node.name, send_time = read_monotonic_clock()](const HttpResult& result) {
                           record_peer_result(name, send_time, result);
                           log_.add_peer_end(read_monotonic_clock(), parse_page(result));
                         });
  }
  return kSampleInterval;
}

}  // namespace wovenline
