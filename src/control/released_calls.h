// A relay that has expired may only be cut off, and carry calls that look abandoned. The ledger keeps the records of
// such calls after their release, and the leader restores one that any relay reports.
#pragma once

#include "control/ledger.h"

namespace wovenline {

// Longer than a call lasts.
inline constexpr Duration kReleasedCallRetention = 24h;

// Moves entry from Ledger::get_calls to get_released_calls, which then holds at most max_count calls.
void retain_released_call(Ledger& ledger, const CallEntry& entry, MeshTime wall_time, size_t max_count);

// Deletes the released calls of one shard that are older than kReleasedCallRetention.
void purge_released_calls(Ledger& ledger, size_t shard_index, MeshTime wall_time);

// entry is of Ledger::get_released_calls. Returns its replacement.
const CallEntry& restore_released_call(Ledger& ledger, const CallEntry& entry);

}  // namespace wovenline
