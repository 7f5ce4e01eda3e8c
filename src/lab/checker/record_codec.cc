#include "lab/checker/record_codec.h"

#include <cstring>

#include "common/input_error.h"

namespace wovenline {
namespace {

// "WVLNRUN" and the format version, 3.
constexpr uint64_t kSignature = 0x03'4e55524e4c5657;

[[noreturn]] void reject_record(const std::string& cause) { throw InputError("the run record " + cause); }

struct RecordWriter {
  template <typename Value>
  void transfer_values(const Value* values, size_t count) {
    bytes.append(reinterpret_cast<const char*>(values), count * sizeof(Value));
  }
  template <typename Element>
  void transfer_size(const std::vector<Element>& elements) {
    const uint64_t size = elements.size();
    transfer_values(&size, 1);
  }

  std::string bytes;
};

struct RecordReader {
  template <typename Value>
  void transfer_values(Value* values, size_t count) {
    const size_t size = count * sizeof(Value);
    if (size > remaining_bytes.size()) reject_record("is truncated");
    if (size > 0) std::memcpy(static_cast<void*>(values), remaining_bytes.data(), size);
    remaining_bytes.remove_prefix(size);
  }
  template <typename Element>
  void transfer_size(std::vector<Element>& elements) {
    uint64_t size = 0;
    transfer_values(&size, 1);
    if (size > remaining_bytes.size()) reject_record("is truncated");
    elements.resize(size);
  }

  std::string_view remaining_bytes;
};

template <typename Archive, typename Vector>
void transfer_vector(Archive& archive, Vector& elements) {
  archive.transfer_size(elements);
  archive.transfer_values(elements.data(), elements.size());
}

// The layout after its signature, for both directions.
template <typename Archive, typename Record>
void transfer_record(Archive& archive, Record& record) {
  transfer_vector(archive, record.calls);
  archive.transfer_size(record.callers);
  for (auto& caller : record.callers) {
    for (auto& frames : caller.offered_frames) transfer_vector(archive, frames);
    for (auto& arrivals : caller.arrivals) transfer_vector(archive, arrivals);
    archive.transfer_size(caller.routes);
    for (auto& route : caller.routes) transfer_vector(archive, route);
    transfer_vector(archive, caller.discarded_audio);
    transfer_vector(archive, caller.status_changes);
    archive.transfer_values(&caller.violations, 1);
    archive.transfer_values(&caller.is_played, 1);
  }
  transfer_vector(archive, record.load_health.lateness.counts);
  archive.transfer_values(&record.load_health.packet_count, 1);
  archive.transfer_values(&record.load_health.lost_packet_count, 1);
}

bool has_valid_route_indexes(const CallerRecord& caller) {
  for (const std::vector<Arrival>& arrivals : caller.arrivals) {
    for (const Arrival& arrival : arrivals) {
      if (arrival.size != 0 && arrival.route_index >= caller.routes.size()) return false;
    }
  }
  return true;
}

}  // namespace

std::string encode_run_record(const RunRecord& record) {
  RecordWriter writer;
  writer.transfer_values(&kSignature, 1);
  transfer_record(writer, record);
  return std::move(writer.bytes);
}

RunRecord decode_run_record(std::string_view bytes) {
  RecordReader reader{bytes};
  uint64_t signature = 0;
  reader.transfer_values(&signature, 1);
  if (signature != kSignature) reject_record("has another format or version");
  RunRecord record;
  transfer_record(reader, record);
  if (record.callers.size() != 2 * record.calls.size() ||
      !std::all_of(record.callers.begin(), record.callers.end(), has_valid_route_indexes)) {
    reject_record("is damaged");
  }
  return record;
}

}  // namespace wovenline
