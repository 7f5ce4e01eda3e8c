#include "runtime/operator/mesh_problems.h"

#include <fmt/core.h>

#include "runtime/operator/text_table.h"

namespace wovenline {
namespace {

using nlohmann::json;
using Problems = std::vector<std::string>;

void add_control_node_problems(const json& node, Problems& problems) {
  const std::string subject = "Control node " + format_cell(node.contains("name") ? node["name"] : node.at("url"));
  if (node.at("state") != "serving" || !node.at("problem").is_null()) {
    problems.push_back(
        fmt::format("{} is {}: {}", subject, format_cell(node.at("state")), format_cell(node.at("problem"))));
  }
  if (const int count = node.value("indirect_relay_count", 0); count > 0)
    problems.push_back(fmt::format("{} receives the reports of {} relays only through other nodes.", subject, count));
}

void add_relay_problems(const json& relay, bool is_view_complete, Problems& problems) {
  const std::string subject = "Relay " + format_cell(relay.at("name"));
  const std::string state = relay.at("state");
  if (state == "unknown" || (state == "ready" && relay.value("is_stale", false))) {
    if (is_view_complete)
      problems.push_back(subject + " has working trunks, but no control node receives its reports.");
  } else if (state != "ready") {
    problems.push_back(fmt::format("{} is {}.", subject, format_cell(state)));
  } else if (relay.at("degraded_callers") > 0) {
    problems.push_back(fmt::format("{} has {} degraded callers.", subject, relay.at("degraded_callers").dump()));
  }
}

}  // namespace

Problems list_view_problems(const json& mesh) {
  if (mesh.value("is_complete", true)) return {};
  const std::string subject = "This view is incomplete: control node " + format_cell(mesh.at("node"));
  Problems problems;
  if (mesh.at("call_count").is_null())
    problems.push_back(subject + " has no current ledger, so the calls are unknown and relays may be missing.");
  const json& relays = mesh.at("relays");
  const size_t unknown_count =
      std::count_if(relays.begin(), relays.end(), [](const json& relay) { return relay.at("state") == "unknown"; });
  if (unknown_count > 0) {
    problems.push_back(
        fmt::format("{} has no current report of {} of {} relays. It is cut off or has just started, or they are down.",
                    subject, unknown_count, relays.size()));
  }
  return problems;
}

Problems list_mesh_problems(const json& mesh) {
  Problems problems = list_view_problems(mesh);
  bool has_leader = false;
  for (const json& node : mesh.at("control_nodes")) {
    has_leader |= node.value("is_leader", false);
    add_control_node_problems(node, problems);
  }
  if (!has_leader)
    problems.emplace_back("There is no control leader among the reachable nodes, so they admit no call.");
  const bool is_complete = mesh.value("is_complete", true);
  if (is_complete && mesh.at("relays").empty()) problems.emplace_back("No relay has reported.");
  for (const json& relay : mesh.at("relays")) add_relay_problems(relay, is_complete, problems);
  return problems;
}

}  // namespace wovenline
