#include "runtime/control/event_api.h"

#include <fmt/format.h>

#include "common/input_error.h"
#include "net/clocks.h"
#include "runtime/control/call_json.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kQueryTimeout = 3s;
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
    respond(build_response());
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
  std::optional<EventPage> page =
      read_event_page(cursor, config_.get_config()->name, std::bind_front(&EventApi::query_node, this));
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
  return parse_page(client_.fetch_response(node->url, make_query_request(*config, query), kQueryTimeout));
}

Duration EventApi::sample_peer_positions() {
  const auto config = config_.get_config();
  for (const ControlNodeAddress& node : config->nodes) {
    if (node.name == config->name || config->events.max_bytes == 0) continue;
    client_.send_request(node.url, make_query_request(*config, {EventReadMode::kSeekEnd, {node.name}}), kQueryTimeout,
                         [&log = log_](const HttpResult& result) {
                           const EventPage page = parse_page(result);
                           if (page.next_cursor.positions.empty()) return;
                           log.add_peer_position(read_monotonic_clock(), page.next_cursor.positions.front(),
                                                 page.ledger_sequence);
                         });
  }
  return kSampleInterval;
}

}  // namespace wovenline
