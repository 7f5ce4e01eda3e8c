#include "runtime/control/live_session_file.h"

#include <fstream>

#include "net/clocks.h"
#include "runtime/support/files.h"
#include "runtime/support/logging.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

// The file is a sequence of entries, each of which starts with this and is followed by its hash.
constexpr uint8_t kFormatVersion = 1;
// Above a full CallHistoryTable.
constexpr size_t kMaxFileSize = size_t{4} << 30;
constexpr size_t kMinSizeLimit = 1 << 20;

struct FileEntry {
  uint8_t version = kFormatVersion;
  MeshTime end_time;
  ReportedSession session;

  auto tie_fields() {
    return std::tie(version, end_time, session.relay, session.quality, session.quality.instance_id,
                    session.quality.record_id);
  }
};

std::string encode_sessions(const std::vector<ReportedSession>& sessions) {
  const Instant now = read_monotonic_clock();
  const MeshTime wall_time = read_wall_clock();
  std::string contents;
  MessageBuffer buffer;
  for (const ReportedSession& session : sessions) {
    const Bytes entry =
        encode_message(FileEntry{kFormatVersion, wall_time + (session.end_time - now), session}, buffer);
    contents += to_text(entry);
    contents += to_text(encode_message(hash_bytes(entry), buffer));
  }
  return contents;
}

}  // namespace

bool LiveSessionFile::needs_replacement() const {
  return expected_size_ >= size_limit_ || !std::filesystem::exists(path_) ||
         std::filesystem::file_size(path_) != expected_size_;
}

void LiveSessionFile::replace_sessions(const std::vector<ReportedSession>& sessions) {
  const std::string contents = encode_sessions(sessions);
  write_file_atomically(path_, contents, {.is_durable = true});
  expected_size_ = contents.size();
  size_limit_ = std::max(2 * contents.size(), kMinSizeLimit);
}

void LiveSessionFile::append_sessions(const std::vector<ReportedSession>& sessions) {
  const std::string contents = encode_sessions(sessions);
  expected_size_ += contents.size();
  std::ofstream file(path_, std::ios::app);
  if (!(file << contents).flush()) throw std::runtime_error("cannot append to " + path_.string());
}

std::vector<ReportedSession> LiveSessionFile::load_sessions() const {
  if (!std::filesystem::exists(path_)) return {};
  const std::string contents = read_file(path_, kMaxFileSize);
  const Instant now = read_monotonic_clock();
  const MeshTime wall_time = read_wall_clock();
  std::vector<ReportedSession> sessions;
  MessageBuffer buffer;
  for (ByteReader reader(to_bytes(contents)); reader.get_remaining_size() > 0;) {
    FileEntry entry;
    codec::read_value(reader, entry);
    const auto hash = reader.read<uint64_t>();
    if (!reader.is_valid() || entry.version != kFormatVersion || entry.session.quality.participant > 1 ||
        hash != hash_bytes(encode_message(entry, buffer))) {
      log_warning("the file of live sessions is damaged or cut short",
                  {{"path", path_.string()}, {"entry", sessions.size()}});
      break;
    }
    entry.session.end_time = std::min(now, now + (entry.end_time - wall_time));
    sessions.push_back(std::move(entry.session));
  }
  return sessions;
}

}  // namespace wovenline
