#include "runtime/operator/call_view.h"

#include <fmt/core.h>

#include <thread>

#include "common/input_error.h"
#include "runtime/operator/call_record_files.h"
#include "runtime/operator/mesh_views.h"
#include "runtime/operator/text_table.h"
#include "wire/load_report.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Relays answer within two load reports. The rest allows for their distance.
constexpr int kMaxCallFetchCount = 5;

json fetch_live_call(ControlClient& client, const std::string& call_id) {
  // The first request makes the leader ask the relays.
  for (int attempt = 1;; ++attempt) {
    json call = client.fetch_json("/v1/calls/" + encode_percent_escapes(call_id) + "/diagnostics");
    auto& callers = call.at("callers").get_ref<json::array_t&>();
    std::erase_if(callers, [](const json& caller) { return !caller.at("primary"); });
    if (callers.size() >= 2 || attempt == kMaxCallFetchCount) return call;
    std::this_thread::sleep_for(kLoadReportInterval);
  }
}

// A node lacks the calls that ended while it was down, so all are asked.
json fetch_records(ControlClient& client, const std::string& call_id) {
  json records = json::array();
  for (const json& reply :
       client.fetch_all_json("/v1/call-records?call_id=" + encode_percent_escapes(call_id), kRecordSearchTimeout))
    merge_call_records(records, reply.at("records"));
  return records;
}

void print_live_call(std::ostream& output, const json& view) {
  print_table(output,
              {{"PARTICIPANT", "id"},
               {"REGION", "region"},
               {"VIDEO KBIT/S", "video_kbit_s"},
               {"RELAYS AT ADMISSION", "relays"}},
              view.at("participants"));
  if (json callers = view.at("callers"); !callers.empty()) {
    for (json& caller : callers) {
      if (caller.at("route").empty()) caller["route_delay_ms"] = nullptr;
    }
    output << '\n';
    print_table(output,
                {{"SENDER", "id"},
                 {"ROUTE", "route"},
                 {"ROUTE MS", "route_delay_ms"},
                 {"ACCESS RTT MS", "access_round_trip_ms"},
                 {"DOWNLINK LOSS %", "downlink_loss_percent"},
                 {"LONGEST GAP MS", "longest_audio_gap_ms"},
                 {"FAILOVERS", "failovers"}},
                callers);
  }
  for (const json& route : view.at("routes")) {
    output << fmt::format("\nRoute {} carries {} flows between the call's relays:\n", format_cell(route.at("relays")),
                          route.at("flow_count").dump());
    print_link_table(output, route.at("links"));
  }
  print_sentences(output, view.at("findings"), "Nothing on these routes is shed or lossy.");
}

void print_record(std::ostream& output, const json& record) {
  json receivers = json::array();
  json sessions = json::array();
  json degradations = json::array();
  uint64_t omitted_count = record.at("omitted_sessions");
  for (const json& participant : record.at("participants")) {
    json& receiver = receivers.emplace_back(participant);
    if (const json& quality = participant.at("quality"); !quality.is_null()) {
      receiver.update(quality);
      for (const auto& [name, layer] : quality.at("layers").items()) receiver[name] = layer.at("on_time_percent");
    }
    for (json session : participant.at("sessions")) {
      session["id"] = participant.at("id");
      for (json& route : session.at("routes")) route = "(" + format_cell(route) + ")";
      for (const json& degradation : session.at("degradations"))
        degradations.emplace_back(degradation)["id"] = participant.at("id");
      omitted_count += session.at("omitted_degradations").get<uint64_t>();
      sessions.push_back(std::move(session));
    }
  }
  output << fmt::format("Call {} ended at {}.\n\n", format_cell(record.at("call_id")),
                        format_cell(record.at("end_time")));
  print_table(output,
              {{"RECEIVER", "id"},
               {"REGION", "region"},
               {"AUDIO %", "audio"},
               {"VIDEO0 %", "video0"},
               {"BAD WINDOWS", "bad_window_count"},
               {"LONGEST GAP MS", "longest_audio_gap_ms"},
               {"FREEZES", "video_freeze_count"},
               {"FAILOVERS", "failover_count"}},
              receivers);
  // Records of release 0.2.1 lack the field.
  if (!record.value("is_complete", true) && record.at("omitted_sessions") == 0)
    output << "\nSessions may be missing, because a relay of the call stopped or its reports have a gap.\n";
  if (sessions.empty()) return print_sentences(output, {}, "No relay reported a caller.");
  output << '\n';
  print_table(output,
              {{"CALLER", "id"},
               {"PRIMARY", "relay"},
               {"FROM", "start_time"},
               {"SECONDS", "duration_s"},
               {"END", "end"},
               {"BYTES DOWN", "downlink_bytes"},
               {"POLICED", "policed_packets"},
               {"ROUTES", "routes"}},
              sessions);
  if (omitted_count > 0) output << omitted_count << " sessions or short degradations are not in the record.\n";
  if (degradations.empty()) return print_sentences(output, {}, "In these sessions, nothing was shed or degraded.");
  std::stable_sort(degradations.begin(), degradations.end(), [](const json& first, const json& second) {
    return first.at("start_time") < second.at("start_time");
  });
  output << '\n';
  print_table(output,
              {{"CALLER", "id"},
               {"CAUSE", "cause"},
               {"LOWEST LAYER", "lowest_layer"},
               {"FROM", "start_time"},
               {"SECONDS", "duration_s"}},
              degradations);
}

}  // namespace

json fetch_call_view(ControlClient& client, const std::string& call_id) try {
  return fetch_live_call(client, call_id);
} catch (const std::exception& error) {
  // Records need no leader, so they are searched after any failure.
  json records = fetch_records(client, call_id);
  if (dynamic_cast<const NotFoundError*>(&error) == nullptr) {
    if (records.empty()) throw;
    const std::string problem =
        fmt::format("Whether {} is live now is unknown: {}", format_cell(call_id), error.what());
    return {{"records", std::move(records)}, {"problems", json::array({problem})}};
  }
  if (!records.empty()) return {{"records", std::move(records)}};
  throw InputError(
      fmt::format("{}, and no running control node has its record. A record is written within 15 s of a call's "
                  "deletion; for older ones, pass --records",
                  error.what()));
}

json read_call_view(const std::vector<std::string>& record_paths, const std::string& call_id) {
  json records = json::array();
  for (const std::string& path : record_paths) merge_call_records(records, find_call_records(path, call_id));
  if (records.empty()) throw InputError("the files of --records have no record of the call " + format_cell(call_id));
  return {{"records", std::move(records)}};
}

void print_call_view(std::ostream& output, const json& view) {
  if (!view.contains("records")) return print_live_call(output, view);
  for (const char* separator = ""; const json& record : view.at("records")) {
    output << std::exchange(separator, "\n");
    print_record(output, record);
  }
  print_sentences(output, view.value("problems", json()), nullptr);
}

}  // namespace wovenline
