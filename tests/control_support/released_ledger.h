// tests/control/ledger_version_1.json, which commit 809b38e wrote with the mesh key of AdmissionFixture. Never
// regenerate it: every later version must load it.
//
// The log is truncated, so the calls named "checkpointed-N" exist only in checkpoints. Later batches add three calls,
// change the rates of "checkpointed-0", delete the call "deleted" and remove relay 5.
#pragma once

#include <absl/strings/escaping.h>

#include <map>
#include <nlohmann/json.hpp>

#include "runtime/support/files.h"

namespace wovenline {

struct ReleasedLedger {
  uint64_t first_sequence = 0;
  std::vector<std::string> batches;
  // Every call, by name.
  std::map<std::string, std::array<std::string, 2>> tickets;
};

inline ReleasedLedger load_released_ledger() {
  const auto file = nlohmann::json::parse(read_file(WOVENLINE_SOURCE_DIR "/tests/control/ledger_version_1.json"));
  ReleasedLedger ledger{file.at("first_sequence"), {}, file.at("tickets")};
  for (const std::string text : file.at("batches")) absl::Base64Unescape(text, &ledger.batches.emplace_back());
  // A ticket is issued anew from the ledger, and differs only in the wire version of its prefix.
  for (auto& [name, tickets] : ledger.tickets) {
    for (std::string& ticket : tickets) ticket.replace(0, 4, "wvl2");
  }
  return ledger;
}

}  // namespace wovenline
