#include "runtime/operator/call_findings.h"

#include <fmt/core.h>

#include <set>

#include "common/ids.h"
#include "runtime/operator/text_table.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Four heartbeats.
constexpr double kNotableSilenceMs = 2000;

bool has_layer(const json& participants, const json& layer_name) {
  for (const json& participant : participants) {
    for (size_t index = 0; index <= participant.at("video_kbit_s").size(); ++index) {
      if (layer_name == get_layer_name(kAllLayers.at(index))) return true;
    }
  }
  return false;
}

void add_link_findings(const json& link, const json& participants, std::set<std::string>& findings) {
  const std::string name =
      fmt::format("The trunk from {} to {}", format_cell(link.at("from")), format_cell(link.at("to")));
  if (!link.at("usable")) {
    findings.insert(name + " is down.");
  } else if (has_layer(participants, link.at("shed_layer"))) {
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
  add_shed_finding("uplink_layer_count", participants.at(index), "the uplink of " + name + " lacks capacity");
  add_shed_finding("route_layer_count", participants.at(index), "its route through the mesh lacks bandwidth or CPU");
  add_shed_finding("downlink_layer_count", participants.at(1 - index), "the downlink of " + name + " lacks capacity");
  if (const double silence_ms = caller.value("silence_ms", 0.0); silence_ms >= kNotableSilenceMs) {
    findings.insert(fmt::format("{} has been silent at {} for {:.0f} s, so its figures there are old.", name,
                                format_cell(caller.value("relay", json())), silence_ms / 1000));
  } else if (caller.value("downlink_loss_percent", json()) >= kNotableLossPercent) {
    findings.insert(fmt::format("The downlink of {} loses {}% before repair.", name,
                                format_cell(caller.at("downlink_loss_percent"))));
  }
  if (caller.value("exceeds_ticket", false))
    findings.insert(name + " sends more than its ticket allows, and the excess is dropped.");
  if (caller.at("degraded"))
    findings.insert(fmt::format("{} is degraded, with the reason {}.", name, format_cell(caller.at("reason"))));
}

}  // namespace

json list_call_findings(const json& call, const json& unobserved_relays, size_t pending_answer_count) try {
  std::set<std::string> findings;
  for (const json& route : call.at("routes")) {
    for (const json& link : route.at("links")) add_link_findings(link, call.at("participants"), findings);
  }
  size_t primary_count = 0;
  for (const json& caller : call.at("callers")) {
    if (!caller.at("primary")) continue;
    ++primary_count;
    add_caller_findings(caller, call.at("participants"), findings);
  }
  if (primary_count < 2 && pending_answer_count > 0) {
    findings.insert(
        fmt::format("The state of {} of the 2 callers is unknown, because {} relays have not answered yet. Repeat the "
                    "request in a second.",
                    2 - primary_count, pending_answer_count));
  } else if (primary_count < 2) {
    findings.insert(
        unobserved_relays.empty()
            ? fmt::format("{} of the 2 callers are attached to a relay.", primary_count)
            : fmt::format("The state of {} of the 2 callers is unknown, because there is no current report of {}.",
                          2 - primary_count, format_cell(unobserved_relays)));
  }
  return findings;
} catch (const json::exception& error) {
  return json::array({fmt::format("A relay's description of the call is malformed: {}", error.what())});
}

}  // namespace wovenline
