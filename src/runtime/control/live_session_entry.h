// One entry of the file of live sessions: a format version, the content, and the hash of both.
#pragma once

#include <optional>

#include "wire/call_quality.h"

namespace wovenline {

struct LiveSessionEntry {
  MeshTime end_time;
  RelayId relay = kNoRelay;
  CallQuality quality;

  auto tie_fields() { return std::tuple(field<1>(end_time), field<2>(relay), field<3>(quality)); }
};

std::string encode_session_entry(const LiveSessionEntry& entry);
// Reads an entry of any released format. Returns nullopt if it is damaged or incomplete.
std::optional<LiveSessionEntry> read_session_entry(ByteReader& reader);

}  // namespace wovenline
