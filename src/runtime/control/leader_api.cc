#include "runtime/control/leader_api.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "common/input_error.h"
#include "runtime/control/call_json.h"
#include "runtime/control/change_deadline.h"
#include "runtime/control/mesh_json.h"
#include "runtime/control/policy_json.h"
#include "runtime/support/logging.h"
#include "wire/load_report_codec.h"

namespace wovenline {
namespace {

using nlohmann::json;

constexpr size_t kDefaultPageSize = 100;
// A page holds the service's lock for about half a millisecond.
constexpr size_t kMaxPageSize = 1000;

HttpResponse make_not_found_response() { return make_error_response(404, "not_found", "no call has this call_id"); }

CallMethod parse_method(std::string_view method) {
  if (method == "PUT") return CallMethod::kPut;
  if (method == "PATCH") return CallMethod::kPatch;
  return method == "DELETE" ? CallMethod::kDelete : CallMethod::kGet;
}

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace

ApiTarget match_api_path(std::string_view path) {
  if (path == "/v1/calls") return {ApiRoute::kCallList, {}, "GET"};
  if (path == "/v1/policy") return {ApiRoute::kPolicy, {}, "GET, PATCH"};
  if (remove_prefix(path, "/v1/relays/")) return {ApiRoute::kRelay, path, "DELETE"};
  if (!remove_prefix(path, "/v1/calls/")) return {};
  const std::string_view identifier = path.substr(0, path.find('/'));
  path.remove_prefix(identifier.size());
  if (path.empty()) return {ApiRoute::kCall, identifier, "PUT, GET, PATCH, DELETE"};
  if (path == "/diagnostics") return {ApiRoute::kCallDiagnostics, identifier, "GET"};
  if (path == "/quality") return {ApiRoute::kCallQuality, identifier, "GET"};
  return {};
}

void LeaderApi::execute_request(const HttpRequest& request, const HttpResponder& respond) try {
  if (request.get_path() == kRelayAssignmentPath) return assign_relay_id(request.body, respond);
  const ApiTarget target = match_api_path(request.get_path());
  const Instant deadline = get_change_deadline(request);
  switch (target.route) {
    case ApiRoute::kCall:
      return submit_call_request(parse_method(request.method), decode_call_name(target.identifier), request.body,
                                 deadline, respond);
    case ApiRoute::kCallList:
      return list_calls(request, respond);
    case ApiRoute::kCallDiagnostics:
      return describe_diagnostics(decode_call_name(target.identifier), respond);
    case ApiRoute::kCallQuality:
      return describe_call_quality(decode_call_name(target.identifier), respond);
    case ApiRoute::kRelay:
      return remove_relay(target.identifier, deadline, respond);
    case ApiRoute::kPolicy:
      return request.method == "PATCH" ? change_policy(request.body, deadline, respond) : describe_policy(respond);
    case ApiRoute::kUnknown:
      return respond(make_error_response(404, "unknown_path", "the leader does not know this path"));
  }
} catch (const InputError& error) {
  respond(make_error_response(400, "invalid_request", error.what()));
} catch (const std::exception& error) {
  log_error("request failed", {{"error", error.what()}});
  respond(make_error_response(500, "internal_error", "see the leader's log"));
}

void LeaderApi::submit_call_request(CallMethod method, std::string call_name, const std::string& body, Instant deadline,
                                    const HttpResponder& respond) {
  CallRequest request{.method = method, .call_name = std::move(call_name)};
  if (method == CallMethod::kPut || method == CallMethod::kPatch) parse_request_body(body, request);
  replicator_.post_action([request = std::move(request), deadline, callback = make_reply_callback(respond)](
                              AdmissionService& service, Instant now) mutable {
    if (now > deadline) return callback(make_expired_change_reply());
    service.submit_request(now, read_wall_clock(), request, std::move(callback));
  });
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the analyzer loses a std::function that a lambda owns.

void LeaderApi::list_calls(const HttpRequest& request, const HttpResponder& respond) {
  if (!decode_percent_escapes(request.target)) throw InputError("limit or cursor has a malformed percent escape");
  size_t limit = kDefaultPageSize;
  if (const std::optional<std::string> text = request.find_query_parameter("limit");
      text && (!absl::SimpleAtoi(*text, &limit) || limit == 0 || limit > kMaxPageSize)) {
    throw InputError(fmt::format("limit must be an integer from 1 to {}", kMaxPageSize));
  }
  // The cursor is the last call_id of the previous page, encoded so that it needs no escaping in a URL.
  std::string after_name;
  if (!absl::WebSafeBase64Unescape(request.find_query_parameter("cursor").value_or(""), &after_name)) {
    throw InputError("cursor is not the next_cursor of an earlier page");
  }
  read_linearizably(respond, limit, [&](const AdmissionService& service, Instant) -> ResponseBuilder {
    std::vector<CallRecord> records;
    for (const CallEntry* entry : service.get_ledger().get_calls().list_entries(after_name, limit + 1))
      records.push_back(entry->get_record());
    return [records = std::move(records), limit] {
      json calls = json::array();
      for (size_t index = 0; index < std::min(records.size(), limit); ++index)
        calls.push_back(describe_call(records[index]));
      const json cursor =
          records.size() > limit ? json(absl::WebSafeBase64Escape(records[limit - 1].call_name)) : json();
      return make_json_response({{"calls", std::move(calls)}, {"next_cursor", cursor}});
    };
  });
}

void LeaderApi::describe_diagnostics(const std::string& call_name, const HttpResponder& respond) {
  read_linearizably(respond, ReadBudget::kMeshViewUnits,
                    [&](const AdmissionService& service, Instant now) -> ResponseBuilder {
                      const CallEntry* entry = service.get_ledger().get_calls().find_by_name(call_name);
                      if (entry == nullptr) return make_not_found_response;
                      return [this, snapshot = take_mesh_snapshot(service, now), record = entry->get_record(),
                              activity = entry->activity, now] {
                        const InspectionResult result = call_inspector_.inspect_call(now, record.call_id);
                        return make_json_response(
                            describe_call_diagnostics(snapshot, record, activity, result.callers, now,
                                                      count_other_reporting_relays(snapshot, result.answering_relays)));
                      };
                    });
}

void LeaderApi::describe_call_quality(const std::string& call_name, const HttpResponder& respond) {
  read_linearizably(respond, 0, [&](const AdmissionService& service, Instant) -> ResponseBuilder {
    const CallQualityEntry* stored = service.get_quality_store().find_entry(call_name);
    const CallEntry* live_call = service.get_ledger().get_calls().find_by_name(call_name);
    if (live_call == nullptr && stored == nullptr) return make_not_found_response;
    // A stored entry with another ID is that of an earlier call of the same name.
    const bool is_stored = stored != nullptr && (live_call == nullptr || stored->call_id == live_call->call_id);
    return [entry = is_stored ? *stored : make_quality_entry(live_call->get_record())] {
      return make_json_response(describe_quality(entry));
    };
  });
}

void LeaderApi::assign_relay_id(const std::string& body, const HttpResponder& respond) {
  const std::optional<AssignmentRequest> request =
      open_assignment_request(to_bytes(body), config_.get_config()->admission.keys);
  if (!request) throw InputError("the request is malformed or is not sealed with a known mesh key");
  const RelayContact contact{.region = request->region, .addresses = request->addresses};
  replicator_.modify_service([&](AdmissionService& service, Instant now) {
    service.assign_relay_id(now, contact, [respond](const std::variant<uint32_t, CallError>& result) {
      const CallError* error = std::get_if<CallError>(&result);
      respond(error != nullptr ? make_error_response(503, error->code, error->message)
                               : make_json_response({{"generation", std::get<uint32_t>(result)}}));
    });
  });
}

void LeaderApi::remove_relay(std::string_view relay_text, Instant deadline, const HttpResponder& respond) {
  uint32_t relay = 0;
  if (!absl::SimpleAtoi(std::string(relay_text), &relay) || relay == kNoRelay || relay > UINT16_MAX) {
    throw InputError("relay_id must be an integer from 1 to 65535");
  }
  replicator_.modify_service([&](AdmissionService& service, Instant now) {
    if (now > deadline) return respond(make_expired_change_response());
    service.remove_relay(now, relay, make_reply_callback(respond));
  });
}

void LeaderApi::describe_policy(const HttpResponder& respond) {
  read_linearizably(respond, kMaxPageSize, [](const AdmissionService& service, Instant now) -> ResponseBuilder {
    return [policy = service.get_ledger().get_policy(), pending_count = service.count_relays_without_policy(now)] {
      return make_json_response({{"rules", describe_policy_rules(policy)}, {"pending_relay_count", pending_count}});
    };
  });
}

void LeaderApi::change_policy(const std::string& body, Instant deadline, const HttpResponder& respond) {
  const std::vector<PolicyChange> changes = parse_policy_changes(body);
  replicator_.modify_service([&](AdmissionService& service, Instant now) {
    if (now > deadline) return respond(make_expired_change_response());
    service.change_policy(changes, [this, respond](const std::variant<TrafficPolicy, CallReply>& result) {
      if (const CallReply* denial = std::get_if<CallReply>(&result)) return make_reply_callback(respond)(*denial);
      workers_.post_task([respond, policy = std::get<TrafficPolicy>(result)] {
        respond(make_json_response({{"rules", describe_policy_rules(policy)}}));
      });
    });
  });
}

void LeaderApi::read_linearizably(const HttpResponder& respond, size_t unit_count,
                                  const std::function<ResponseBuilder(const AdmissionService&, Instant)>& read) {
  ReadBudget::Reservation reservation;
  if (unit_count > 0) {
    reservation = read_budget_.reserve_units(unit_count);
    if (!reservation)
      return respond(make_error_response(503, "overloaded", "too many listings and diagnostics are in progress"));
  }
  WorkerPool* workers = unit_count > 0 ? &read_workers_ : &workers_;
  replicator_.modify_service([&](AdmissionService& service, Instant now) {
    service.request_confirmation(
        [workers, respond, reservation, build_response = read(service, now)](bool confirmed) mutable {
          if (!confirmed)
            return respond(make_error_response(503, "leader_changed", "the leader changed during the request"));
          workers->post_task(
              [respond, reservation, build_response = std::move(build_response)] { respond(build_response()); });
        });
  });
}

ReplyCallback LeaderApi::make_reply_callback(const HttpResponder& respond) {
  return [this, respond = respond](CallReply reply) mutable {
    workers_.post_task([this, respond = std::move(respond), reply = std::move(reply)] {
      const auto config = config_.get_config();
      respond(make_call_response(reply, config->admission.keys, config->turn_tls_address));
    });
  };
}

}  // namespace wovenline
