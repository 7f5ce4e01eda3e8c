#include "runtime/control/live_session_file.h"

#include <fstream>

#include "net/clocks.h"
#include "runtime/control/live_session_entry.h"
#include "runtime/support/files.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// Above a full CallHistoryTable.
constexpr size_t kMaxFileSize = size_t{4} << 30;
constexpr size_t kMinSizeLimit = 1 << 20;

std::string encode_sessions(const std::vector<ReportedSession>& sessions,
                            const std::optional<HistoryCheckpoint>& checkpoint) {
  const Instant now = read_monotonic_clock();
  const MeshTime wall_time = read_wall_clock();
  std::string contents;
  for (const ReportedSession& session : sessions) {
    contents += encode_session_entry(
        {wall_time + (session.end_time - now), session.relay, session.quality, session.dropped_session_count});
  }
  if (checkpoint) {
    contents += encode_session_entry({.end_time = wall_time + (checkpoint->time - now),
                                      .quality = {.omits_session = true},
                                      .checkpoint = checkpoint});
  }
  return contents;
}

}  // namespace

bool LiveSessionFile::needs_replacement() const {
  return expected_size_ >= size_limit_ || !std::filesystem::exists(path_) ||
         std::filesystem::file_size(path_) != expected_size_;
}

void LiveSessionFile::replace_sessions(const std::vector<ReportedSession>& sessions,
                                       const std::optional<HistoryCheckpoint>& checkpoint) {
  const std::string contents = encode_sessions(sessions, checkpoint);
  write_file_atomically(path_, contents, {.is_durable = true});
  expected_size_ = contents.size();
  size_limit_ = std::max(2 * contents.size(), kMinSizeLimit);
}

void LiveSessionFile::append_sessions(const std::vector<ReportedSession>& sessions,
                                      const std::optional<HistoryCheckpoint>& checkpoint) {
  const std::string contents = encode_sessions(sessions, checkpoint);
  expected_size_ += contents.size();
  std::ofstream file(path_, std::ios::app);
  if (!(file << contents).flush()) throw std::runtime_error("cannot append to " + path_.string());
}

std::vector<ReportedSession> LiveSessionFile::load_sessions(std::optional<HistoryCheckpoint>* checkpoint) const {
  if (!std::filesystem::exists(path_)) return {};
  const std::string contents = read_file(path_, kMaxFileSize);
  const Instant now = read_monotonic_clock();
  const MeshTime wall_time = read_wall_clock();
  std::vector<ReportedSession> sessions;
  for (ByteReader reader(to_bytes(contents)); reader.get_remaining_size() > 0;) {
    std::optional<LiveSessionEntry> entry = read_session_entry(reader);
    if (!entry) {
      log_warning("the file of live sessions is damaged or cut short",
                  {{"path", path_.string()}, {"entry", sessions.size()}});
      break;
    }
    const Instant time = std::min(now, now + (entry->end_time - wall_time));
    if (!entry->checkpoint) {
      sessions.push_back({entry->relay, time, std::move(entry->quality), entry->dropped_session_count});
    } else if (checkpoint != nullptr) {
      entry->checkpoint->shift_times(time);
      *checkpoint = std::move(entry->checkpoint);
    }
  }
  return sessions;
}

}  // namespace wovenline
