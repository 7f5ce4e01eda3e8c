#include "runtime/control/mesh_json.h"

#include <fmt/format.h>

#include <set>

#include "common/enum_name.h"
#include "control/trunk_totals.h"
#include "runtime/control/call_json.h"
#include "runtime/control/mesh_components.h"
#include "runtime/control/policy_json.h"
#include "runtime/operator/call_findings.h"
#include "runtime/operator/node_inventory.h"

namespace wovenline {
namespace {

using nlohmann::json;

bool is_current(const MeshSnapshot::Relay& relay) { return relay.report_age && *relay.report_age <= kSilenceTimeout; }

std::string get_relay_name(const MeshSnapshot& snapshot, RelayId id) {
  const auto found = snapshot.relays.find(id);
  return found == snapshot.relays.end() ? fmt::format("#{}", id) : found->second.contact.name;
}

template <typename RelayIds>
json list_relay_names(const MeshSnapshot& snapshot, const RelayIds& ids) {
  json names = json::array();
  for (RelayId id : ids) {
    if (id != kNoRelay) names.push_back(get_relay_name(snapshot, id));
  }
  return names;
}

// The lowest layer that loses any flow; all layers above it are shed entirely.
json describe_shed_layer(Priority limit) {
  return limit >= kNoPriorityLimit ? json() : json(get_layer_name(get_priority_layer(limit)));
}

json describe_relay(const MeshSnapshot::Relay& relay, ViewValidity validity) {
  json addresses = json::array();
  for (const SocketAddress& address : relay.contact.addresses) addresses.push_back(address.to_string());
  const LoadReport& report = relay.report;
  const bool is_known = relay.state == "down" ? validity.can_detect_failures : is_current(relay);
  return {{"id", relay.contact.id},
          {"name", relay.contact.name},
          {"region", relay.contact.region},
          {"addresses", std::move(addresses)},
          {"state", is_known ? relay.state : "unknown"},
          {"is_stale", !is_current(relay)},
          {"is_duplicated", relay.is_duplicated},
          {"is_refused", relay.is_refused},
          {"report_age_ms", relay.report_age ? json(*relay.report_age / 1ms) : json()},
          {"capacity_callers", make_optional_value(is_known, relay.capacity.total_count)},
          {"spare_callers", make_optional_value(is_known && validity.has_current_ledger && relay.capacity.spare_count,
                                                relay.capacity.spare_count.value_or(0))},
          {"reserved_callers", make_optional_value(validity.has_current_ledger, relay.reserved_caller_count)},
          {"primary_callers", make_optional_value(is_known, report.primary_caller_count)},
          {"degraded_callers", make_optional_value(is_known, report.degraded_caller_count)},
          {"silent_callers", make_optional_value(is_known, report.silent_caller_count)},
          {"clock", make_optional_value(is_known, find_enum_name(kClockConditionNames, report.clock_condition))},
          {"cpu_load", make_optional_value(is_known, report.cpu_load)},
          {"layers",
           make_optional_value(is_known, describe_packet_counts(report.expected_packets, report.on_time_packets))}};
}

json describe_measurement(std::string_view from, std::string_view to, const LinkMeasurement& link) {
  return {{"from", from},
          {"to", to},
          {"usable", link.usable},
          {"delay_ms", to_milliseconds(link.delay)},
          {"loss_percent", 100 * link.get_displayed_loss_fraction()},
          {"is_loss_known", link.usable && !link.is_loss_unknown},
          {"loss_window_s", make_optional_value(link.uses_idle_loss_window(), kIdleLossWindow / 1s)},
          {"send_kbit_s", link.send_rate.to_kbit_s()},
          {"audio_kbit_s", link.audio_rate.to_kbit_s()},
          {"capacity_kbit_s", link.capacity ? json(link.capacity->to_kbit_s()) : json()},
          {"shed_layer", describe_shed_layer(link.priority_limit)}};
}

json describe_trunk(const MeshSnapshot& snapshot, const MeshSnapshot::Relay& from, const LinkMeasurement& link) {
  return describe_measurement(from.contact.name, get_relay_name(snapshot, link.neighbour), link);
}

json describe_route(const MeshSnapshot& snapshot, const RouteUsage& usage) {
  return {{"relays", list_relay_names(snapshot, usage.route)}, {"flow_count", usage.flow_count}};
}

json describe_region_links(const MeshSnapshot& snapshot, ViewValidity validity) {
  std::map<std::pair<std::string_view, std::string_view>, TrunkTotals> links;
  std::set<std::pair<std::string_view, std::string_view>> redialled_pairs;
  for (const auto& [id, relay] : snapshot.relays) {
    if (!is_current(relay)) continue;
    for (const LinkMeasurement& trunk : relay.report.links) {
      const auto neighbour = snapshot.relays.find(trunk.neighbour);
      if (neighbour == snapshot.relays.end() || neighbour->second.contact.region == relay.contact.region) continue;
      links[{relay.contact.region, neighbour->second.contact.region}].add_trunk(trunk);
      if (relay.redialled_neighbours.contains(trunk.neighbour))
        redialled_pairs.emplace(relay.contact.region, neighbour->second.contact.region);
    }
  }
  // A relay stops reporting a trunk that stays down, but a cut link must remain visible.
  std::set<std::string_view> live_regions;
  std::set<std::string_view> known_regions;
  std::set<std::pair<std::string_view, std::string_view>> linked_pairs;
  for (const auto& [id, relay] : snapshot.relays) {
    if (is_current(relay)) live_regions.insert(relay.contact.region);
    if (is_current(relay) || (relay.state == "down" && validity.can_detect_failures))
      known_regions.insert(relay.contact.region);
    for (const std::string& region : relay.report.linked_regions)
      linked_pairs.insert({{relay.contact.region, region}, {region, relay.contact.region}});
  }
  for (const std::string_view from : live_regions) {
    for (const std::string_view to : live_regions) {
      if (from != to) links.try_emplace({from, to});
    }
  }
  for (const auto& [from, to] : linked_pairs) {
    if (from != to && known_regions.contains(from) && known_regions.contains(to) &&
        (live_regions.contains(from) || live_regions.contains(to)))
      links.try_emplace({from, to});
  }
  std::map<std::pair<std::string_view, std::string_view>, const ConfiguredLinkUsage*> usages;
  for (const ConfiguredLinkUsage& usage : snapshot.configured_links) usages[{usage.from, usage.to}] = &usage;
  json result = json::array();
  for (const auto& [regions, totals] : links) {
    const ConfiguredLinkUsage* usage = usages[regions];
    LinkMeasurement measurement = totals.get_measurement();
    if (usage != nullptr)
      measurement.capacity = std::min(measurement.capacity.value_or(usage->capacity), usage->capacity);
    json& link = result.emplace_back(describe_measurement(regions.first, regions.second, measurement));
    link["is_fully_reserved"] = validity.has_current_ledger && usage != nullptr && usage->is_full;
    link["routing_loss_percent"] = 100 * measurement.loss_fraction;
    link["was_usable"] = link.at("usable") || linked_pairs.contains(regions);
    link["is_redialled"] = measurement.is_loss_unknown && redialled_pairs.contains(regions);
  }
  return result;
}

json describe_region_routes(const MeshSnapshot& snapshot) {
  std::map<std::vector<std::string_view>, uint64_t> flow_counts;
  for (const auto& [id, relay] : snapshot.relays) {
    if (!is_current(relay)) continue;
    for (const RouteUsage& usage : relay.report.routes) {
      std::vector<std::string_view> regions;
      for (RelayId hop : usage.route) {
        if (auto found = snapshot.relays.find(hop); found != snapshot.relays.end())
          regions.emplace_back(found->second.contact.region);
      }
      regions.erase(std::unique(regions.begin(), regions.end()), regions.end());
      flow_counts[regions] += usage.flow_count;
    }
  }
  json result = json::array();
  for (const auto& [regions, flow_count] : flow_counts)
    result.push_back({{"regions", regions}, {"flow_count", flow_count}});
  return result;
}

// Every route of an ingress that drops packets is silent, so a group is omitted if a smaller one explains it.
json describe_suspect_groups(const MeshSnapshot& snapshot) {
  const auto is_running = [&](RelayId id) {
    return snapshot.relays.contains(id) && is_current(snapshot.relays.at(id));
  };
  std::vector<Route> groups;
  for (const auto& [id, relay] : snapshot.relays) {
    for (const Route& group : relay.report.suspect_groups) {
      if (is_current(relay) && !group.empty() && std::ranges::all_of(group, is_running)) groups.push_back(group);
    }
  }
  std::ranges::stable_sort(groups, {}, &Route::size);
  json result = json::array();
  std::set<RelayId> listed_relays;
  for (const Route& group : groups) {
    if (std::ranges::any_of(group, [&](RelayId id) { return listed_relays.contains(id); })) continue;
    listed_relays.insert(group.begin(), group.end());
    result.push_back(list_relay_names(snapshot, group));
  }
  return result;
}

// The relays that last reported the call or, before any has, its primaries.
std::set<RelayId> list_carrying_relays(const CallRecord& record, const CallActivity& activity) {
  std::set<RelayId> relays(activity.last_relays.begin(), activity.last_relays.end());
  relays.erase(kNoRelay);
  if (relays.size() < 2) relays.insert({record.placement[0].front(), record.placement[1].front()});
  return relays;
}

// The routes of the callers or, until a relay has described one, those between the call's relays.
std::vector<RouteUsage> list_call_routes(const MeshSnapshot& snapshot, const std::set<RelayId>& carrying_relays,
                                         const json& callers) {
  std::vector<RouteUsage> routes;
  for (const json& caller : callers) {
    Route route;
    for (const RelayId relay : caller.value("route", std::vector<RelayId>())) route.push_back(relay);
    if (caller.value("primary", false) && route.size() >= 2) routes.push_back({route, 1});
  }
  for (const auto& [id, ingress] : snapshot.relays) {
    if (!is_current(ingress)) continue;
    for (const RouteUsage& usage : ingress.report.routes) {
      if (const auto own = std::ranges::find(routes, usage.route, &RouteUsage::route); own != routes.end()) {
        *own = usage;
      } else if (callers.empty() && usage.route.size() >= 2 && carrying_relays.contains(id) &&
                 carrying_relays.contains(usage.route.back())) {
        routes.push_back(usage);
      }
    }
  }
  return routes;
}

// Without a path to the peer's primary, a relay tries the peer's other relays, and itself if it is one of those.
bool has_only_fallback_route(const json& caller, const json& callers) {
  const json& route = caller.at("route");
  return caller.value("reason", json()) == "no_route" && !route.empty() &&
         std::none_of(callers.begin(), callers.end(), [&](const json& peer) {
           return peer.at("id") != caller.at("id") && peer.value("primary", false) &&
                  peer.value("relay", json()) == route.back();
         });
}

// A former trunk may have been closed as unneeded, but not if one of its ends dials it or has no other.
std::vector<LinkMeasurement> list_lost_trunks(const MeshSnapshot& snapshot, const MeshSnapshot::Relay& relay) {
  const auto is_isolated = [](const MeshSnapshot::Relay& end) {
    return end.state == "down" || (is_current(end) && std::ranges::none_of(end.report.links, &LinkMeasurement::usable));
  };
  const auto is_dialling = [](const MeshSnapshot::Relay& end, RelayId neighbour) {
    return is_current(end) && std::ranges::count(end.report.dialled_neighbours, neighbour) > 0;
  };
  std::vector<LinkMeasurement> trunks;
  for (const auto& [id, delay] : relay.report.former_neighbours) {
    const auto neighbour = snapshot.relays.find(id);
    if (neighbour == snapshot.relays.end() ||
        std::ranges::count(relay.report.links, id, &LinkMeasurement::neighbour) > 0)
      continue;
    const MeshSnapshot::Relay& other = neighbour->second;
    if (is_dialling(relay, id) || is_dialling(other, relay.contact.id) || is_isolated(relay) || is_isolated(other))
      trunks.push_back({.neighbour = id, .delay = delay});
  }
  return trunks;
}

// A caller may be on any relay that runs without reporting, and on one of its own that is only cut off.
json list_unobserved_relays(const MeshSnapshot& snapshot, const std::set<RelayId>& carrying_relays) {
  std::vector<RelayId> ids;
  for (const auto& [id, relay] : snapshot.relays) {
    if (!is_current(relay) && (relay.state != "down" || carrying_relays.contains(id))) ids.push_back(id);
  }
  return list_relay_names(snapshot, ids);
}

}  // namespace

MeshSnapshot take_mesh_snapshot(const AdmissionService& service, Instant now) {
  MeshSnapshot snapshot{.call_count = service.get_call_count(),
                        .policy = service.get_ledger().get_policy(),
                        .is_ledger_full = service.is_ledger_full(),
                        .configured_links = service.list_configured_links()};
  const RelayRegistry& registry = service.get_relay_registry();
  for (const auto& [id, contact] : *service.get_ledger().get_directory()) snapshot.relays[id].contact = contact;
  for (const RelayId id : registry.get_reached_relays()) {
    if (registry.is_reachable(now, id) || registry.find_relay(id) == nullptr)
      snapshot.relays.insert({id, {.contact = make_placeholder_contact(id)}});
  }
  for (const auto& [id, state] : registry.get_relays()) {
    // It was removed in a part of the log that this node has not seen.
    if (state.is_silent(now) && !snapshot.relays.contains(id)) continue;
    MeshSnapshot::Relay& relay = snapshot.relays[id];
    relay = {.contact = state.report.contact, .report_age = now - state.report_time, .report = state.report};
    relay.redialled_neighbours = state.redialled_neighbours;
    relay.capacity = service.estimate_capacity(id);
    relay.is_duplicated = !state.is_silent(now) && state.is_duplicated();
    const bool is_draining = state.report.draining || service.get_ledger().get_policy().drains_relay(relay.contact);
    if (registry.is_running(now, state))
      relay.state = is_draining ? "draining" : state.report.ready ? "ready" : "starting";
  }
  for (auto& [id, relay] : snapshot.relays) {
    relay.reserved_caller_count = service.get_ledger().get_reservations().get_caller_count(id);
    relay.is_refused = registry.is_refused(now, id);
    if (relay.is_refused || (!relay.report_age && registry.is_reachable(now, id))) relay.state = "unknown";
  }
  return snapshot;
}

json describe_mesh(const MeshSnapshot& snapshot, ViewValidity validity, bool include_details) {
  const std::map<RelayId, RelayId> component_ids = find_mesh_components(snapshot);
  json relays = json::array();
  json trunks = json::array();
  json routes = json::array();
  for (const auto& [id, relay] : snapshot.relays) {
    relays.push_back(describe_relay(relay, validity));
    relays.back().update(describe_inventory(relay.report.inventory));
    relays.back()["component_id"] = make_optional_value(is_current(relay), component_ids.at(id));
    if (!include_details || !is_current(relay)) continue;
    for (const LinkMeasurement& link : relay.report.links) trunks.push_back(describe_trunk(snapshot, relay, link));
    for (const LinkMeasurement& link : list_lost_trunks(snapshot, relay))
      trunks.push_back(describe_trunk(snapshot, relay, link));
    for (const RouteUsage& usage : relay.report.routes) routes.push_back(describe_route(snapshot, usage));
  }
  json mesh{{"call_count", make_optional_value(validity.has_current_ledger, snapshot.call_count)},
            {"relays", std::move(relays)},
            {"region_links", describe_region_links(snapshot, validity)},
            {"region_routes", describe_region_routes(snapshot)},
            {"policy_rules", make_optional_value(validity.has_current_ledger, describe_policy_rules(snapshot.policy))},
            {"is_ledger_full", validity.has_current_ledger && snapshot.is_ledger_full},
            {"suspect_groups", describe_suspect_groups(snapshot)}};
  if (include_details) {
    mesh["links"] = std::move(trunks);
    mesh["routes"] = std::move(routes);
  }
  return mesh;
}

size_t count_other_reporting_relays(const MeshSnapshot& snapshot, const std::set<RelayId>& excluded_relays) {
  return std::ranges::count_if(snapshot.relays, [&](const auto& entry) {
    return is_current(entry.second) && !excluded_relays.contains(entry.first);
  });
}

json describe_call_diagnostics(const MeshSnapshot& snapshot, const CallRecord& record, const CallActivity& activity,
                               const json& callers, Instant now, size_t pending_answer_count) {
  json call = describe_call(record);
  for (size_t index = 0; index < record.placement.size(); ++index) {
    call["participants"][index]["relays"] = list_relay_names(snapshot, record.placement[index]);
  }
  call["internal_id"] = fmt::format("{:016x}", record.call_id);
  call["reporting_relays"] = list_relay_names(snapshot, activity.last_relays);
  call["last_report_age_ms"] =
      activity.last_relays[0] == kNoRelay ? json() : json((now - activity.last_active_time) / 1ms);
  call["callers"] = json::array();
  for (json caller : callers) {
    caller["route"] = list_relay_names(snapshot, caller.value("route", std::vector<RelayId>()));
    const Participant& participant = record.participants[caller.value("participant", 0U) % 2];
    caller["id"] = participant.id;
    // The relay's figures are those of its own link to the client's proxy.
    if (participant.turn_audio_types) caller["access_round_trip_ms"] = caller["downlink_loss_percent"] = nullptr;
    call["callers"].push_back(std::move(caller));
  }
  for (json& caller : call["callers"]) {
    if (has_only_fallback_route(caller, call["callers"])) caller["route"] = json::array();
  }
  call["routes"] = json::array();
  const std::set<RelayId> carrying_relays = list_carrying_relays(record, activity);
  for (const RouteUsage& usage : list_call_routes(snapshot, carrying_relays, callers)) {
    json route = describe_route(snapshot, usage);
    route["links"] = json::array();
    for (size_t hop = 0; hop + 1 < usage.route.size(); ++hop) {
      const auto from = snapshot.relays.find(usage.route[hop]);
      if (from == snapshot.relays.end() || !is_current(from->second)) continue;
      for (const LinkMeasurement& link : from->second.report.links) {
        if (link.neighbour == usage.route[hop + 1])
          route["links"].push_back(describe_trunk(snapshot, from->second, link));
      }
    }
    call["routes"].push_back(std::move(route));
  }
  call["findings"] = list_call_findings(call, list_unobserved_relays(snapshot, carrying_relays), pending_answer_count);
  return call;
}

}  // namespace wovenline
