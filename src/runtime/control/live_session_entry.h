// One entry of the file of live sessions: a format version, the content, and the hash of both.
#pragma once

#include <optional>

#include "control/call_history.h"

namespace wovenline {

struct LiveSessionEntry {
  MeshTime end_time;
  RelayId relay = kNoRelay;
  CallQuality quality;
  uint32_t dropped_session_count = 0;
  // If set, the entry has no session, and end_time is when the checkpoint was taken.
  std::optional<HistoryCheckpoint> checkpoint;

  auto tie_fields() {
    return std::tuple(field<1>(end_time), field<2>(relay), field<3>(quality), field<4>(dropped_session_count),
                      field<5>(checkpoint));
  }
};

std::string encode_session_entry(const LiveSessionEntry& entry);
// Reads an entry of any released format. Returns nullopt if it is damaged or incomplete.
std::optional<LiveSessionEntry> read_session_entry(ByteReader& reader);

}  // namespace wovenline
