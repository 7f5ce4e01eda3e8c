// The files of call records: one JSON object per line, which starts with the member "call_id".
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "common/units.h"

namespace wovenline {

// A search reads every file. This allows for 300 GB on a disk of 100 MB/s.
inline constexpr Duration kRecordSearchTimeout = 1h;

// Called for each line. It cancels the search by throwing.
using ProgressCallback = std::function<void()>;

// The records of call_name in path, which is a file or a directory of *.jsonl files; see merge_call_records. A line
// that is not a record, such as one that a crash cut short, is skipped. Throws InputError if path is unreadable.
nlohmann::json find_call_records(
    const std::filesystem::path& path, const std::string& call_name, const ProgressCallback& report_progress = [] {});

// Adds additions to the array records. Of two records of one call, the one with more sessions is kept, with an
// end_time that is not estimated if either has one. The result is sorted by end time, and holds the newest 20 calls.
void merge_call_records(nlohmann::json& records, const nlohmann::json& additions);

}  // namespace wovenline
