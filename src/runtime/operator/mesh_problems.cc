#include "runtime/operator/mesh_problems.h"

#include <fmt/core.h>

#include <set>

#include "runtime/operator/text_table.h"

namespace wovenline {
namespace {

using nlohmann::json;
using Problems = std::vector<std::string>;

constexpr int64_t kDaySeconds = 86'400;
// The same as in packaging/examples/alerts.yml.
constexpr int64_t kCertificateWarningDays = 30;
// A public certificate is normally renewed with a third of its 45 to 90 days left.
constexpr int64_t kTurnCertificateWarningDays = 10;
constexpr size_t kMaxListedNames = 8;
// From here on, the dashboard draws a link as bad.
constexpr double kHeavyLossPercent = 10;
constexpr double kHeavyIdleLossPercent = 25;

std::vector<json> list_running_nodes(const json& mesh) {
  std::vector<json> nodes;
  for (const char* list : {"control_nodes", "relays"}) {
    for (const json& node : mesh.at(list)) {
      if (node.at("state") != "down" && node.at("state") != "unknown" && !node.value("key_ids", json()).is_null())
        nodes.push_back(node);
    }
  }
  return nodes;
}

json group_nodes(const std::vector<json>& nodes, const std::vector<std::string>& keys) {
  std::map<json, std::vector<std::string>> names_by_values;
  for (const json& node : nodes) {
    json values;
    for (const std::string& key : keys) values[key] = node.at(key);
    names_by_values[values].push_back(node.at("name"));
  }
  std::vector<json> groups;
  for (auto& [values, names] : names_by_values) {
    const size_t count = names.size();
    if (count > kMaxListedNames) {
      names.resize(kMaxListedNames);
      names.push_back(fmt::format("and {} more", count - kMaxListedNames));
    }
    groups.emplace_back(values).update(json{{"node_count", count}, {"names", names}});
  }
  std::ranges::stable_sort(groups, std::greater(), [](const json& group) { return group["node_count"].get<size_t>(); });
  return groups;
}

// Certificates from one `init` expire together, so their nodes share a sentence.
void add_certificate_problems(const json& mesh, const char* validity_key, int64_t warning_days,
                              std::string_view subject, Problems& problems) {
  std::vector<json> nodes;
  for (json& node : list_running_nodes(mesh)) {
    const json validity_s = node.value(validity_key, json());
    if (validity_s.is_null() || validity_s >= warning_days * kDaySeconds) continue;
    node["expiry"] = validity_s <= 0
                         ? "has expired"
                         : fmt::format("expires within {} days", validity_s.get<int64_t>() / kDaySeconds + 1);
    nodes.push_back(node);
  }
  for (const json& group : group_nodes(nodes, {"expiry"})) {
    problems.push_back(fmt::format("{} of {} {}.", subject, format_cell(group["names"]), format_cell(group["expiry"])));
  }
}

void add_limit_problems(const json& mesh, Problems& problems) {
  std::vector<json> overflows;
  for (const json& node : list_running_nodes(mesh)) {
    for (const json& limit : node.value("reached_limits", json::array()))
      overflows.push_back({{"name", node.at("name")}, {"limit", limit.at("name")}, {"effect", limit.at("effect")}});
  }
  for (const json& group : group_nodes(overflows, {"limit", "effect"})) {
    problems.push_back(fmt::format("The limit {} was reached on {}: {}.", format_cell(group["limit"]),
                                   format_cell(group["names"]), format_cell(group["effect"])));
  }
}

void add_key_problems(const json& mesh, Problems& problems) {
  const json groups = group_running_nodes(mesh, {"key_ids"});
  for (size_t index = 1; index < groups.size(); ++index) {
    problems.push_back(
        fmt::format("A key rotation is unfinished: the key IDs, active first, are {} on {} but {} on {} other nodes.",
                    groups[index]["key_ids"].dump(), format_cell(groups[index]["names"]), groups[0]["key_ids"].dump(),
                    groups[0]["node_count"].dump()));
  }
}

void add_key_secret_problems(const json& mesh, Problems& problems) {
  std::map<json, std::vector<json>> nodes_by_key_ids;
  for (const json& node : list_running_nodes(mesh)) {
    if (!node.value("key_fingerprint", json()).is_null()) nodes_by_key_ids[node["key_ids"]].push_back(node);
  }
  for (const auto& [key_ids, nodes] : nodes_by_key_ids) {
    const json groups = group_nodes(nodes, {"key_fingerprint"});
    for (size_t index = 1; index < groups.size(); ++index) {
      problems.push_back(fmt::format("The mesh keys {} have other secrets on {} than on {} other nodes.",
                                     key_ids.dump(), format_cell(groups[index]["names"]),
                                     groups[0]["node_count"].dump()));
    }
  }
}

void add_split_mesh_problems(const json& mesh, Problems& problems) {
  std::vector<json> relays;
  for (const json& relay : mesh.at("relays")) {
    if (relay.at("state") == "ready" && !relay.value("component_id", json()).is_null()) relays.push_back(relay);
  }
  const json groups = group_nodes(relays, {"component_id"});
  for (size_t index = 1; index < groups.size(); ++index) {
    problems.push_back(fmt::format("The mesh is split: no trunk connects {} with {} other relays.",
                                   format_cell(groups[index]["names"]), groups[0]["node_count"].dump()));
  }
}

void add_control_node_problems(const json& node, Problems& problems) {
  const std::string subject = "Control node " + format_cell(node.contains("name") ? node["name"] : node.at("url"));
  if (node.at("state") != "serving" || !node.at("problem").is_null()) {
    problems.push_back(fmt::format("{} is {}{}", subject, format_cell(node.at("state")),
                                   node.at("problem").is_null() ? "." : ": " + format_cell(node.at("problem"))));
  }
  if (node.value("is_leader", false) && node.value("voter_count", 0) > node.value("node_count", 0)) {
    problems.push_back(
        fmt::format("The control cluster has {} voting members but {} nodes; run 'wovenline control replace-member' "
                    "for each former node.",
                    node["voter_count"].dump(), node["node_count"].dump()));
  }
  if (const json problem = node.value("call_record_problem", json()); !problem.is_null())
    problems.push_back(fmt::format("{} cannot write its call records: {}", subject, format_cell(problem)));
  if (node.value("is_storage_full", false)) problems.push_back(subject + " has a nearly full disk or etcd quota.");
  if (node.value("is_disk_slow", false))
    problems.push_back(
        fmt::format("{} has a slow disk: fsync takes {} ms.", subject, format_cell(node.at("fsync_ms"))));
  if (const int count = node.value("indirect_relay_count", 0); count > 0)
    problems.push_back(fmt::format("{} receives the reports of {} relays only through other nodes.", subject, count));
}

void add_clock_problem(const json& relay, const std::string& subject, Problems& problems) {
  const json condition = relay.value("clock", json());
  if (condition == "contradicted") {
    problems.push_back(
        subject + " has a wall clock that its neighbours or its trunks' delays contradict; check 'chronyc tracking'.");
  } else if (condition == "wrong_rate") {
    problems.push_back(subject + " has a monotonic clock that runs at a wrong rate; check its host's clock source.");
  } else if (condition == "imprecise" && relay.at("degraded_callers") > 0) {
    // A mesh that carries only short calls needs no NTP.
    problems.push_back(subject + " has no precise clock, which long calls need; run chrony with rtcsync.");
  } else if (condition == "unconfirmed" && relay.at("degraded_callers") > 0) {
    problems.push_back(subject +
                       " has a clock that its trunks cannot confirm since a reboot, so new long calls can fail for up "
                       "to an hour.");
  }
}

void add_relay_problems(const json& relay, bool is_view_complete, Problems& problems) {
  const std::string subject = "Relay " + format_cell(relay.at("name"));
  const std::string state = relay.at("state");
  if (relay.value("is_duplicated", false))
    problems.push_back(subject + " runs more than once: several processes report with its ID.");
  if (relay.value("is_refused", false)) {
    problems.push_back(subject +
                       " runs, but its reports are refused. No abandoned call is released meanwhile; upgrade it if its "
                       "release is before 0.3.0, or install the present mesh keys.");
  } else if (state == "unknown" || (state == "ready" && relay.value("is_stale", false))) {
    if (is_view_complete)
      problems.push_back(subject +
                         " has working trunks, but no control node receives its reports. No abandoned call is released "
                         "meanwhile; check its control_urls.");
  } else if (state != "ready" && state != "down") {
    problems.push_back(fmt::format("{} is {}.", subject, format_cell(state)));
  }
  if (state == "ready") add_clock_problem(relay, subject, problems);
}

// Many relays share a sentence, because each one that an autoscaler terminates is down until it expires.
void add_down_relay_problems(const json& mesh, Problems& problems) {
  std::vector<json> relays;
  std::ranges::copy_if(mesh.at("relays").get_ref<const json::array_t&>(), std::back_inserter(relays),
                       [](const json& relay) { return relay.at("state") == "down"; });
  if (relays.size() > kMaxListedNames)
    return problems.push_back(
        fmt::format("Relays {} are down.", format_cell(group_nodes(relays, {"state"}).at(0).at("names"))));
  for (const json& relay : relays) problems.push_back(fmt::format("Relay {} is down.", format_cell(relay.at("name"))));
}

void add_forwarding_problems(const json& mesh, Problems& problems) {
  for (const json& names : mesh.value("suspect_groups", json::array())) {
    problems.push_back(fmt::format("{} {} has acknowledged packets without forwarding them in the last minute.",
                                   names.size() == 1 ? "Relay" : "One of the relays", format_cell(names)));
  }
}

// A link between regions that no path connects, or whose relays are down, is explained by another problem.
void add_cut_link_problems(const json& mesh, Problems& problems) {
  std::map<json, json> component_ids;
  for (const json& relay : mesh.at("relays")) {
    if (relay.at("state") == "ready" && !relay.value("is_stale", false))
      component_ids[relay.at("region")] = relay.value("component_id", json());
  }
  std::set<std::set<json>> listed_pairs;
  for (const json& rule : mesh.value("policy_rules", json())) {
    if (rule.contains("link") && rule.value("drain", false)) listed_pairs.insert(rule["link"].get<std::set<json>>());
  }
  for (const json& link : mesh.value("region_links", json::array())) {
    const auto from = component_ids.find(link.at("from"));
    const auto to = component_ids.find(link.at("to"));
    if (link.at("usable") || !link.value("was_usable", true) || from == component_ids.end() ||
        to == component_ids.end() || from->second != to->second ||
        !listed_pairs.insert(std::set<json>{from->first, to->first}).second)
      continue;
    problems.push_back(
        fmt::format("The link between {} and {} is down.", format_cell(from->first), format_cell(to->first)));
  }
}

// The loss of a link without audio rests on a few datagrams, so it must be higher, or be that which routing avoids.
bool has_heavy_loss(const json& link) {
  const bool is_confirmed = link.at("audio_kbit_s") > 0 || link.value("routing_loss_percent", 0.0) >= kHeavyLossPercent;
  return link.at("usable") && link.at("loss_percent") >= (is_confirmed ? kHeavyLossPercent : kHeavyIdleLossPercent);
}

// The worst first.
void add_link_problems(const json& mesh, Problems& problems) {
  std::vector<json> links;
  for (const json& link : mesh.value("region_links", json::array())) {
    if (has_heavy_loss(link)) links.push_back(link);
  }
  std::ranges::stable_sort(links, std::greater(), [](const json& link) { return link["loss_percent"].get<double>(); });
  for (const json& link : links) {
    problems.push_back(fmt::format("The link from {} to {} loses {}% before repair.", format_cell(link.at("from")),
                                   format_cell(link.at("to")), format_cell(link.at("loss_percent"))));
  }
  // A link that loses most datagrams fails again before its loss is known.
  for (const json& link : mesh.value("region_links", json::array())) {
    if (!link.value("is_redialled", false) || has_heavy_loss(link)) continue;
    problems.push_back(fmt::format("The link from {} to {} has just been down, and its loss is not known yet.",
                                   format_cell(link.at("from")), format_cell(link.at("to"))));
  }
}

void add_capacity_problems(const json& mesh, Problems& problems) {
  if (mesh.value("is_ledger_full", false))
    problems.emplace_back("The ledger holds max_calls calls, so new calls get 429.");
  for (const json& link : mesh.value("region_links", json::array())) {
    if (const json layer = link.value("shed_layer", json()); !layer.is_null()) {
      problems.push_back(fmt::format("The link from {} to {} is full, and sheds {}.", format_cell(link.at("from")),
                                     format_cell(link.at("to")), format_cell(layer)));
    } else if (link.value("is_fully_reserved", false)) {
      problems.push_back(fmt::format(
          "The configured capacity of the link from {} to {} is reserved, so new calls take detours or get 429.",
          format_cell(link.at("from")), format_cell(link.at("to"))));
    }
  }
  std::map<json, uint64_t> spare_counts;
  for (const json& relay : mesh.at("relays")) {
    if (const json count = relay.value("spare_callers", json()); !count.is_null())
      spare_counts[relay.at("region")] += count.get<uint64_t>();
  }
  for (const auto& [region, count] : spare_counts) {
    // A call has two callers.
    if (count < 2)
      problems.push_back(
          fmt::format("Region {} is full, so new calls go to its neighbours or get 429.", format_cell(region)));
  }
}

void add_caller_problems(const json& relay, Problems& problems) {
  if (relay.at("state") != "ready" || relay.value("is_stale", false)) return;
  const std::string subject = "Relay " + format_cell(relay.at("name"));
  if (relay.at("degraded_callers") > 0)
    problems.push_back(fmt::format("{} has {} degraded callers.", subject, relay.at("degraded_callers").dump()));
  if (relay.value("silent_callers", json()) > 0) {
    problems.push_back(fmt::format("{} has {} silent callers, which are cut off or have moved to another relay.",
                                   subject, relay["silent_callers"].dump()));
  }
}

}  // namespace

json group_running_nodes(const json& mesh, const std::vector<std::string>& keys) {
  return group_nodes(list_running_nodes(mesh), keys);
}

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

Problems list_table_problems(const json& mesh) {
  if (!mesh.value("is_complete", true)) return list_view_problems(mesh);
  std::vector<json> relays = mesh.at("relays");
  std::erase_if(relays, [](const json& relay) { return relay.at("state") != "unknown"; });
  if (relays.empty()) return {};
  return {fmt::format(
      "This view is incomplete: it lacks the trunks and routes of {}, whose reports no control node receives.",
      format_cell(group_nodes(relays, {"state"}).at(0).at("names")))};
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
  add_down_relay_problems(mesh, problems);
  for (const json& relay : mesh.at("relays")) add_relay_problems(relay, is_complete, problems);
  if (is_complete) add_split_mesh_problems(mesh, problems);
  add_forwarding_problems(mesh, problems);
  if (is_complete) add_cut_link_problems(mesh, problems);
  add_link_problems(mesh, problems);
  add_capacity_problems(mesh, problems);
  add_limit_problems(mesh, problems);
  add_certificate_problems(mesh, "certificate_validity_s", kCertificateWarningDays, "The TLS certificate or authority",
                           problems);
  add_certificate_problems(mesh, "turn_certificate_validity_s", kTurnCertificateWarningDays,
                           "The certificate for TURN over TLS", problems);
  add_key_problems(mesh, problems);
  add_key_secret_problems(mesh, problems);
  for (const json& relay : mesh.at("relays")) add_caller_problems(relay, problems);
  return problems;
}

}  // namespace wovenline
