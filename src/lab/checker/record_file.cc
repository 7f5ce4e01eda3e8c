#include "lab/checker/record_file.h"

#include <fstream>

#include "common/input_error.h"

namespace wovenline {
namespace {

// "WVLNRUN" and the format version, 1.
constexpr uint64_t kFileSignature = 0x01'4e55524e4c5657;

class RecordWriter {
 public:
  explicit RecordWriter(const std::filesystem::path& path) : stream_(path, std::ios::binary) {}

  template <typename Value>
  void transfer_values(const Value* values, size_t count) {
    stream_.write(reinterpret_cast<const char*>(values), static_cast<std::streamsize>(count * sizeof(Value)));
  }
  template <typename Element>
  void transfer_size(const std::vector<Element>& elements) {
    const uint64_t size = elements.size();
    transfer_values(&size, 1);
  }
  bool close_file() {
    stream_.close();
    return stream_.good();
  }

 private:
  std::ofstream stream_;
};

class RecordReader {
 public:
  explicit RecordReader(const std::filesystem::path& path) : path_(path), stream_(path, std::ios::binary) {
    std::error_code error;
    remaining_size_ = std::filesystem::file_size(path, error);
    if (error || !stream_) reject_file("cannot be read");
  }

  template <typename Value>
  void transfer_values(Value* values, size_t count) {
    const size_t size = count * sizeof(Value);
    if (!stream_.read(reinterpret_cast<char*>(values), static_cast<std::streamsize>(size))) reject_file("is truncated");
    remaining_size_ -= size;
  }
  template <typename Element>
  void transfer_size(std::vector<Element>& elements) {
    uint64_t size = 0;
    transfer_values(&size, 1);
    if (size > remaining_size_) reject_file("is truncated");
    elements.resize(size);
  }
  [[noreturn]] void reject_file(const std::string& cause) const {
    throw InputError("the run record " + path_.string() + " " + cause);
  }

 private:
  std::filesystem::path path_;
  std::ifstream stream_;
  uint64_t remaining_size_ = 0;
};

template <typename Archive, typename Vector>
void transfer_vector(Archive& archive, Vector& elements) {
  archive.transfer_size(elements);
  archive.transfer_values(elements.data(), elements.size());
}

// The layout of the file after its signature, for both directions.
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

void write_record_file(const std::filesystem::path& path, const RunRecord& record) {
  const std::filesystem::path temporary_path = path.string() + ".partial";
  RecordWriter writer(temporary_path);
  writer.transfer_values(&kFileSignature, 1);
  transfer_record(writer, record);
  if (!writer.close_file()) throw std::runtime_error("cannot write the run record " + temporary_path.string());
  std::filesystem::rename(temporary_path, path);
}

RunRecord read_run_record(const std::filesystem::path& path) {
  RecordReader reader(path);
  uint64_t signature = 0;
  reader.transfer_values(&signature, 1);
  if (signature != kFileSignature) reader.reject_file("has another format or version");
  RunRecord record;
  transfer_record(reader, record);
  if (record.callers.size() != 2 * record.calls.size() ||
      !std::all_of(record.callers.begin(), record.callers.end(), has_valid_route_indexes)) {
    reader.reject_file("is damaged");
  }
  return record;
}

}  // namespace wovenline
