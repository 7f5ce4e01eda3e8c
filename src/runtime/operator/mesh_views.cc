#include "runtime/operator/mesh_views.h"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "common/ids.h"
#include "common/input_error.h"
#include "runtime/operator/mesh_problems.h"
#include "runtime/operator/text_table.h"
#include "wire/load_report.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Loss below this is repaired without a visible effect.
constexpr double kNotableLossPercent = 2;
// Relays answer within two load reports. The rest allows for their distance.
constexpr int kMaxCallFetchCount = 5;

// A sum over relays of unknown state is null.
json summarize_regions(const json& relays) {
  std::map<std::string, json> regions;
  for (const json& relay : relays) {
    json& region = regions.try_emplace(relay.at("region"), json{{"region", relay.at("region")}}).first->second;
    const auto add_count = [&](const char* key, uint64_t count) {
      region[key] = region.value(key, uint64_t{0}) + count;
    };
    const bool is_running = relay.at("state") != "down" && relay.at("state") != "unknown";
    add_count("relay_count", 1);
    add_count("ready_relay_count", relay.at("state") == "ready");
    add_count("unknown_relay_count", relay.at("state") == "unknown");
    for (const char* key : {"primary_callers", "capacity_callers", "degraded_callers"}) {
      add_count(key, is_running ? relay.at(key).get<uint64_t>() : 0);
    }
    region["max_cpu_percent"] =
        std::max(region.value("max_cpu_percent", 0.0), is_running ? 100 * relay.at("cpu_load").get<double>() : 0);
  }
  json rows = json::array();
  for (auto& [name, region] : regions) {
    for (const char* key :
         {"ready_relay_count", "primary_callers", "capacity_callers", "degraded_callers", "max_cpu_percent"}) {
      if (region["unknown_relay_count"] > 0) region[key] = nullptr;
    }
    rows.push_back(region);
  }
  return rows;
}

// The first complete view, or else the one with the most relays of known state.
json fetch_mesh(ControlClient& client, bool include_details) {
  return client.fetch_json(include_details ? "/v1/mesh" : "/v1/mesh?details=false", [](const json& mesh) -> size_t {
    if (mesh.value("is_complete", true)) return ControlClient::kBestScore;
    const json& relays = mesh.at("relays");
    return std::count_if(relays.begin(), relays.end(),
                         [](const json& relay) { return relay.at("state") != "unknown"; });
  });
}

void print_sentences(std::ostream& output, const json& sentences, const char* text_if_empty = nullptr) {
  if (sentences.empty() && text_if_empty == nullptr) return;
  output << '\n';
  for (const json& sentence : sentences) output << sentence.get<std::string>() << '\n';
  if (sentences.empty()) output << text_if_empty << '\n';
}

// The rows of the array key of mesh for which list_names gives a name that filter selects.
json filter_rows(const json& mesh, const ViewFilter& filter, const char* key,
                 const std::function<json(const json&)>& list_names) {
  if (filter.name.empty()) return mesh.at(key);
  std::set<json> selected_names;
  for (const json& relay : mesh.at("relays")) {
    if (relay.at("region") == filter.name || relay.at("name") == filter.name) {
      selected_names.insert(relay.at(filter.by_relay ? "name" : "region"));
    }
  }
  if (selected_names.empty()) throw InputError("no region or relay is named '" + format_cell(filter.name) + "'");
  json rows = json::array();
  for (const json& row : mesh.at(key)) {
    const json names = list_names(row);
    if (std::any_of(names.begin(), names.end(), [&](const json& name) { return selected_names.contains(name); }))
      rows.push_back(row);
  }
  return rows;
}

void print_link_table(std::ostream& output, const json& links) {
  print_table(output,
              {{"FROM", "from"},
               {"TO", "to"},
               {"UP", "usable"},
               {"DELAY MS", "delay_ms"},
               {"LOSS %", "loss_percent"},
               {"KBIT/S", "send_kbit_s"},
               {"CAPACITY KBIT/S", "capacity_kbit_s"},
               {"SHEDS FROM", "shed_layer"}},
              links);
}

void add_link_findings(const json& link, std::set<std::string>& findings) {
  const std::string name =
      fmt::format("The trunk from {} to {}", format_cell(link.at("from")), format_cell(link.at("to")));
  if (!link.at("usable")) {
    findings.insert(name + " is down.");
  } else if (!link.at("shed_layer").is_null()) {
    findings.insert(fmt::format("{} sheds {} and above, because its capacity is {} kbit/s.", name,
                                format_cell(link.at("shed_layer")), format_cell(link.at("capacity_kbit_s"))));
  } else if (link.at("loss_percent") >= kNotableLossPercent) {
    findings.insert(fmt::format("{} loses {}% before repair.", name, format_cell(link.at("loss_percent"))));
  }
}

void add_caller_findings(const json& caller, const json& participants, std::set<std::string>& findings) {
  const std::string name = format_cell(caller.at("id"));
  const auto add_shed_finding = [&](const char* count_key, const json& sender, const std::string& cause) {
    if (const size_t count = caller.at(count_key); count <= sender.at("video_kbit_s").size()) {
      findings.insert(fmt::format("{} and above from {} is shed, because {}.", get_layer_name(kAllLayers.at(count)),
                                  format_cell(sender.at("id")), cause));
    }
  };
  const size_t index = caller.at("participant");
  add_shed_finding("route_layer_count", participants.at(index), "its route through the mesh lacks capacity");
  add_shed_finding("downlink_layer_count", participants.at(1 - index), "the downlink of " + name + " lacks capacity");
  if (caller.at("policed_packets") > 0)
    findings.insert(name + " has sent more than its ticket allows, and the excess was dropped.");
  if (caller.at("degraded")) findings.insert(name + " is degraded.");
}

// Each caller as its primary relay sees it, with the participant's "id".
json list_primary_callers(const json& call) {
  json callers = json::array();
  for (json caller : call.at("callers")) {
    caller["id"] = call.at("participants").at(caller.at("participant").get<size_t>()).at("id");
    if (caller.at("primary")) callers.push_back(std::move(caller));
  }
  return callers;
}

}  // namespace

json fetch_status_view(ControlClient& client) {
  json mesh = fetch_mesh(client, false);
  mesh["control_nodes"] = client.fetch_node_statuses();
  return {{"call_count", mesh.at("call_count")},
          {"control_nodes", mesh.at("control_nodes")},
          {"regions", summarize_regions(mesh.at("relays"))},
          {"relays", mesh.at("relays")},
          {"problems", list_mesh_problems(mesh)}};
}

void print_status_view(std::ostream& output, const json& view) {
  print_table(
      output,
      {{"CONTROL NODE", "name"}, {"URL", "url"}, {"STATE", "state"}, {"LEADER", "is_leader"}, {"CALLS", "call_count"}},
      view.at("control_nodes"));
  output << '\n';
  print_table(output,
              {{"REGION", "region"},
               {"RELAYS", "relay_count"},
               {"READY", "ready_relay_count"},
               {"CALLERS", "primary_callers"},
               {"CAPACITY", "capacity_callers"},
               {"DEGRADED", "degraded_callers"},
               {"MAX CPU %", "max_cpu_percent"}},
              view.at("regions"));
  output << '\n';
  print_table(output, {{"VERSION", "version"}, {"KEY IDS", "key_ids"}, {"NODES", "names"}},
              group_running_nodes(view, {"version", "key_ids"}));
  print_sentences(output, view.at("problems"), "No problems.");
}

json fetch_links_view(ControlClient& client, const ViewFilter& filter) {
  const json mesh = fetch_mesh(client, filter.by_relay);
  json links = filter_rows(mesh, filter, filter.by_relay ? "links" : "region_links", [](const json& link) {
    return json::array({link.at("from"), link.at("to")});
  });
  const auto get_severity = [](const json& link) {
    return std::tuple(!link.at("shed_layer").is_null(),
                      link.at("usable") && link.at("loss_percent") >= kNotableLossPercent, !link.at("usable"),
                      link.at("send_kbit_s").get<double>());
  };
  std::stable_sort(links.begin(), links.end(),
                   [&](const json& first, const json& second) { return get_severity(first) > get_severity(second); });
  return {{"links", std::move(links)}, {"problems", list_view_problems(mesh)}};
}

void print_links_view(std::ostream& output, const json& view) {
  print_link_table(output, view.at("links"));
  print_sentences(output, view.at("problems"));
}

json fetch_routes_view(ControlClient& client, const ViewFilter& filter) {
  const char* path_key = filter.by_relay ? "relays" : "regions";
  json routes = json::array();
  const json mesh = fetch_mesh(client, filter.by_relay);
  for (const json& route : filter_rows(mesh, filter, filter.by_relay ? "routes" : "region_routes",
                                       [&](const json& row) { return row.at(path_key); })) {
    routes.push_back({{"path", route.at(path_key)}, {"flow_count", route.at("flow_count")}});
  }
  std::stable_sort(routes.begin(), routes.end(), [](const json& first, const json& second) {
    return first.at("flow_count") > second.at("flow_count");
  });
  return {{"routes", std::move(routes)}, {"problems", list_view_problems(mesh)}};
}

void print_routes_view(std::ostream& output, const json& view) {
  print_table(output, {{"FLOWS", "flow_count"}, {"PATH", "path"}}, view.at("routes"));
  print_sentences(output, view.at("problems"));
}

json fetch_call_view(ControlClient& client, const std::string& call_id) {
  // The first request makes the leader ask the relays.
  json call;
  for (int attempt = 0; attempt < kMaxCallFetchCount; ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(kLoadReportInterval);
    call = client.fetch_json("/v1/calls/" + encode_percent_escapes(call_id) + "/diagnostics");
    call["callers"] = list_primary_callers(call);
    if (call["callers"].size() >= 2) break;
  }
  std::set<std::string> findings;
  for (const json& route : call.at("routes")) {
    for (const json& link : route.at("links")) add_link_findings(link, findings);
  }
  for (const json& caller : call.at("callers")) add_caller_findings(caller, call.at("participants"), findings);
  if (call["callers"].size() < 2)
    findings.insert(fmt::format("{} of the 2 callers are attached to a relay.", call["callers"].size()));
  call["findings"] = findings;
  return call;
}

void print_call_view(std::ostream& output, const json& view) {
  print_table(output,
              {{"PARTICIPANT", "id"},
               {"REGION", "region"},
               {"VIDEO KBIT/S", "video_kbit_s"},
               {"RELAYS AT ADMISSION", "relays"}},
              view.at("participants"));
  if (!view.at("callers").empty()) {
    output << '\n';
    print_table(output,
                {{"SENDER", "id"},
                 {"ROUTE", "route"},
                 {"ROUTE MS", "route_delay_ms"},
                 {"ACCESS RTT MS", "access_round_trip_ms"},
                 {"DOWNLINK LOSS %", "downlink_loss_percent"},
                 {"LONGEST GAP MS", "longest_audio_gap_ms"},
                 {"FAILOVERS", "failovers"}},
                view.at("callers"));
  }
  for (const json& route : view.at("routes")) {
    output << fmt::format("\nRoute {} carries {} flows between the call's relays:\n", format_cell(route.at("relays")),
                          route.at("flow_count").dump());
    print_link_table(output, route.at("links"));
  }
  print_sentences(output, view.at("findings"), "Nothing on these routes is shed or lossy.");
}

}  // namespace wovenline
