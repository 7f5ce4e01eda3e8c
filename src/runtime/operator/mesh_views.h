// `status`, `links`, `routes` and `call` (docs/runbook.md). Each view is fetched as JSON, which --json prints as it
// is, and has a printer for people.
#pragma once

#include <ostream>

#include "runtime/operator/control_client.h"

namespace wovenline {

// "problems" holds one sentence for each thing that needs attention.
nlohmann::json fetch_status_view(ControlClient& client);
void print_status_view(std::ostream& output, const nlohmann::json& view);

struct ViewFilter {
  // Between relays instead of regions.
  bool by_relay = false;
  // Only rows that involve this region or relay; empty selects all.
  std::string name;
};

// Worst first.
nlohmann::json fetch_links_view(ControlClient& client, const ViewFilter& filter);
void print_links_view(std::ostream& output, const nlohmann::json& view);

// Busiest first.
nlohmann::json fetch_routes_view(ControlClient& client, const ViewFilter& filter);
void print_routes_view(std::ostream& output, const nlohmann::json& view);

void print_link_table(std::ostream& output, const nlohmann::json& links);
void print_sentences(std::ostream& output, const nlohmann::json& sentences, const char* text_if_empty);

}  // namespace wovenline
