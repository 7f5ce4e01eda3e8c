#include "runtime/operator/mesh_views.h"

#include <fmt/core.h>

#include <set>

#include "common/input_error.h"
#include "runtime/operator/call_findings.h"
#include "runtime/operator/mesh_problems.h"
#include "runtime/operator/policy_view.h"
#include "runtime/operator/text_table.h"

namespace wovenline {
namespace {

using nlohmann::json;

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
    for (const char* key : {"primary_callers", "degraded_callers"}) {
      add_count(key, is_running ? relay.at(key).get<uint64_t>() : 0);
    }
    add_count("capacity_callers", relay.at("state") == "ready" ? relay.at("capacity_callers").get<uint64_t>() : 0);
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

// Only rules that move all traffic, because a mesh can have a price for each link.
void print_policy_rules(std::ostream& output, const json& view) {
  json rules = json::array();
  for (const json& rule : view.at("policy_rules")) {
    if (rule.value("drain", false) || !rule.value("transit", true)) rules.push_back(rule);
  }
  if (rules.empty()) return;
  output << '\n';
  print_policy_view(output, {{"rules", rules}});
}

}  // namespace

void print_sentences(std::ostream& output, const json& sentences, const char* text_if_empty = nullptr) {
  if (sentences.empty() && text_if_empty == nullptr) return;
  output << '\n';
  for (const json& sentence : sentences) output << sentence.get<std::string>() << '\n';
  if (sentences.empty()) output << text_if_empty << '\n';
}

void print_link_table(std::ostream& output, const json& links) {
  json rows = links;
  for (json& row : rows) {
    if (!row.value("is_loss_known", true)) {
      row["loss_percent"] = nullptr;
    } else if (const json window_s = row.value("loss_window_s", json()); !window_s.is_null())
      row["loss_percent"] = fmt::format("{} ({} s mean)", format_cell(row.at("loss_percent")), format_cell(window_s));
  }
  print_table(output,
              {{"FROM", "from"},
               {"TO", "to"},
               {"UP", "usable"},
               {"DELAY MS", "delay_ms"},
               {"LOSS %", "loss_percent"},
               {"KBIT/S", "send_kbit_s"},
               {"CAPACITY KBIT/S", "capacity_kbit_s"},
               {"SHEDS FROM", "shed_layer"}},
              rows);
}

json fetch_status_view(ControlClient& client) {
  json mesh = fetch_mesh(client, false);
  json nodes = client.fetch_node_statuses();
  // The cluster may have nodes that control_urls lacks.
  for (const json& node : mesh.value("control_nodes", json::array())) {
    const auto is_same_node = [&](const json& other) {
      return other.value("name", "") == node.at("name") || other.at("url") == node.value("url", json());
    };
    if (node.contains("url") && std::none_of(nodes.begin(), nodes.end(), is_same_node)) nodes.push_back(node);
  }
  mesh["control_nodes"] = std::move(nodes);
  return {{"call_count", mesh.at("call_count")},
          {"control_nodes", mesh.at("control_nodes")},
          {"regions", summarize_regions(mesh.at("relays"))},
          {"relays", mesh.at("relays")},
          {"policy_rules", mesh.value("policy_rules", json())},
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
  print_policy_rules(output, view);
  print_sentences(output, view.at("problems"), "No problems.");
}

json fetch_links_view(ControlClient& client, const ViewFilter& filter) {
  const json mesh = fetch_mesh(client, filter.by_relay);
  json links = filter_rows(mesh, filter, filter.by_relay ? "links" : "region_links", [](const json& link) {
    return json::array({link.at("from"), link.at("to")});
  });
  const auto get_severity = [](const json& link) {
    const bool is_usable = link.at("usable");
    const bool was_usable = link.value("was_usable", true);
    const double loss_percent = link.at("loss_percent");
    return std::tuple(was_usable, !is_usable, !link.at("shed_layer").is_null(),
                      loss_percent >= kNotableLossPercent ? loss_percent : 0, link.at("send_kbit_s").get<double>());
  };
  std::stable_sort(links.begin(), links.end(),
                   [&](const json& first, const json& second) { return get_severity(first) > get_severity(second); });
  return {{"links", std::move(links)},
          {"policy_rules", mesh.value("policy_rules", json())},
          {"problems", list_table_problems(mesh)}};
}

void print_links_view(std::ostream& output, const json& view) {
  print_link_table(output, view.at("links"));
  print_policy_rules(output, view);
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
  return {{"routes", std::move(routes)},
          {"policy_rules", mesh.value("policy_rules", json())},
          {"problems", list_table_problems(mesh)}};
}

void print_routes_view(std::ostream& output, const json& view) {
  print_table(output, {{"FLOWS", "flow_count"}, {"PATH", "path"}}, view.at("routes"));
  print_policy_rules(output, view);
  print_sentences(output, view.at("problems"));
}

}  // namespace wovenline
