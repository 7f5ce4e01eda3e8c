#include "runtime/control/live_session_file.h"

#include "net/clocks.h"
#include "runtime/support/files.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

// The file is a sequence of entries, each of which starts with this and is followed by its hash.
constexpr uint8_t kFormatVersion = 1;
// Above a full CallHistoryTable.
constexpr size_t kMaxFileSize = size_t{4} << 30;

struct FileEntry {
  uint8_t version = kFormatVersion;
  MeshTime end_time;
  ReportedSession session;

  auto tie_fields() {
    return std::tie(version, end_time, session.relay, session.quality, session.quality.instance_id,
                    session.quality.record_id);
  }
};

}  // namespace

void save_live_sessions(const std::filesystem::path& path, const std::vector<ReportedSession>& sessions) {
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
  std::filesystem::create_directories(path.parent_path());
  write_file_atomically(path, contents, {.is_durable = true});
}

std::vector<ReportedSession> take_live_sessions(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  const std::string contents = read_file(path, kMaxFileSize);
  std::filesystem::remove(path);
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
      throw std::runtime_error(path.string() + " is damaged at entry " + std::to_string(sessions.size()));
    }
    entry.session.end_time = std::min(now, now + (entry.end_time - wall_time));
    sessions.push_back(std::move(entry.session));
  }
  return sessions;
}

}  // namespace wovenline
