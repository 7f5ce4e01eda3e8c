#include "lab/load/call_handover.h"

#include <nlohmann/json.hpp>

#include "common/random.h"
#include "lab/addressing/http_endpoints.h"
#include "wire/ticket.h"

namespace wovenline {
namespace {

// For all attempts. A machine that is silent for this long counts as lost.
constexpr Duration kHandoverTimeout = 15s;

}  // namespace

CallHandover::CallHandover(const LoadContext& context, std::function<void(AdmittedCall)> play_call)
    : context_(context), play_call_(std::move(play_call)), is_started_(context.plan.calls.size()) {
  if (!context.config.handover_address) return;
  server_.emplace(HttpServerConfig{.address = *context.config.handover_address},
                  [this](const HttpRequest& request, const HttpResponder& respond) { respond(receive_call(request)); });
}

// A hash selects the participant, so that the machines of both regions get calls.
void CallHandover::start_call(AdmittedCall call) {
  const std::vector<std::string>& urls = context_.config.handover_urls;
  if (urls.empty()) return play_call_once(std::move(call));
  const Ticket ticket = decode_ticket(call.tickets[mix_bits(call.call_index) % 2]);
  const size_t relay = ticket.relays.empty() ? urls.size() : to_relay_index(ticket.relays.front().id);
  if (relay >= urls.size() || urls[relay].empty()) return play_call_once(std::move(call));
  const nlohmann::json body{{"call_index", call.call_index}, {"tickets", call.tickets}};
  send_call(urls[relay], {"POST", "/calls", make_bearer_headers(context_.config.api_token), body.dump()},
            context_.read_time() + kHandoverTimeout);
}

// The other machine may not listen yet when the first calls are admitted.
void CallHandover::send_call(const std::string& url, const HttpRequest& request, Duration end_time) {
  client_.send_request(url, request, kHandoverTimeout, [this, url, request, end_time](const HttpResult& result) {
    if (result.has_status(200)) return;
    if (!result.response && context_.read_time() < end_time) return send_call(url, request, end_time);
    const std::scoped_lock lock(mutex_);
    error_ =
        "the machine at " + url + " did not take a call: " + (result.response ? result.response->body : result.error);
  });
}

HttpResponse CallHandover::receive_call(const HttpRequest& request) {
  if (!has_bearer_token(request, context_.config.api_token))
    return make_error_response(401, "unauthorized", "bad token");
  try {
    const nlohmann::json body = nlohmann::json::parse(request.body);
    play_call_once({body.at("call_index"), body.at("tickets")});
  } catch (const std::exception& error) {
    return make_error_response(400, "bad_call", error.what());
  }
  return {};
}

void CallHandover::play_call_once(AdmittedCall call) {
  const std::scoped_lock lock(mutex_);
  if (is_started_.at(call.call_index)) return;
  is_started_[call.call_index] = true;
  play_call_(std::move(call));
}

void CallHandover::require_success() {
  const std::scoped_lock lock(mutex_);
  if (!error_.empty()) throw std::runtime_error(error_);
}

}  // namespace wovenline
