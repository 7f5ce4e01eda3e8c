#include "runtime/operator/call_record_files.h"

#include <fmt/core.h>

#include <cstring>
#include <fstream>

#include "common/input_error.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// A backend may reuse a call_id without limit.
constexpr size_t kMaxRecordCount = 20;
// Ten times the longest record.
constexpr size_t kMaxLineSize = 1 << 20;
// Twice that of a record.
constexpr int kMaxRecordDepth = 16;

size_t count_sessions(const json& record) {
  size_t session_count = 0;
  for (const json& participant : record.at("participants")) session_count += participant.at("sessions").size();
  return session_count;
}

void merge_same_call(json& record, json other) {
  const auto get_rank = [](const json& copy) {
    return std::pair(count_sessions(copy), copy.value("is_complete", false));
  };
  if (get_rank(other) > get_rank(record)) std::swap(record, other);
  if (!other.contains("is_end_time_estimated") && record.erase("is_end_time_estimated") > 0)
    record["end_time"] = other.at("end_time");
}

void search_file(const fs::path& path, const std::string& call_name, const ProgressCallback& report_progress,
                 json& records) {
  std::ifstream file(path);
  if (!file) throw InputError(fmt::format("cannot read call records from {}: {}", path.string(), std::strerror(errno)));
  // Parsing every line would take a minute per gigabyte.
  const std::string quoted_name = json(call_name).dump(-1, ' ', false, json::error_handler_t::replace);
  std::string line(kMaxLineSize, '\0');
  while (file.getline(line.data(), kMaxLineSize) || (!file.eof() && !file.bad() && fs::is_regular_file(path))) {
    report_progress();
    // A longer line is damaged, as by the zeros that a power cut leaves. It is read in pieces that are no records.
    if (file.fail()) {
      file.clear();
      continue;
    }
    if (std::strstr(line.c_str(), quoted_name.c_str()) == nullptr) continue;
    // Deeper values are dropped, because copying and printing them recurses.
    const json record = json::parse(
        line.c_str(), [](int depth, json::parse_event_t, const json&) { return depth <= kMaxRecordDepth; }, false);
    if (record.contains("internal_id") && record.value("call_id", json()) == call_name)
      merge_call_records(records, json::array({record}));
  }
  if (!file.eof())
    throw InputError(fmt::format("{} has a line of over {} bytes, or is unreadable", path.string(), kMaxLineSize));
}

}  // namespace

json find_call_records(const fs::path& path, const std::string& call_name,
                       const ProgressCallback& report_progress) try {
  json records = json::array();
  if (!fs::is_directory(path)) {
    search_file(path, call_name, report_progress, records);
    return records;
  }
  // A rotation during the search then renames files only to names that are read later.
  std::map<fs::path, fs::path> files_by_stem;
  for (const fs::path& file : fs::directory_iterator(path)) {
    if (file.extension() == ".jsonl") files_by_stem[file.stem()] = file;
  }
  for (const auto& [stem, file] : files_by_stem) search_file(file, call_name, report_progress, records);
  return records;
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("cannot read call records from {}: {}", path.string(), error.code().message()));
}

void merge_call_records(json& records, const json& additions) {
  for (const json& addition : additions) {
    const auto same_call = std::find_if(records.begin(), records.end(), [&](const json& record) {
      return record.at("internal_id") == addition.at("internal_id");
    });
    if (same_call == records.end()) {
      records.push_back(addition);
    } else {
      merge_same_call(*same_call, addition);
    }
  }
  std::stable_sort(records.begin(), records.end(),
                   [](const json& first, const json& second) { return first.at("end_time") < second.at("end_time"); });
  while (records.size() > kMaxRecordCount) records.erase(0);
}

}  // namespace wovenline
