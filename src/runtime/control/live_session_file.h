// Keeps the sessions of calls that have not ended through a restart or a crash of the node.
#pragma once

#include <filesystem>

#include "control/call_history.h"

namespace wovenline {

// Every method throws if the file cannot be read or written.
class LiveSessionFile {
 public:
  explicit LiveSessionFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Those before the first damaged entry. The file may be absent.
  // checkpoint receives the last one among these entries.
  std::vector<ReportedSession> load_sessions(std::optional<HistoryCheckpoint>* checkpoint = nullptr) const;
  // Whether the file has doubled since replace_sessions, or is not as this object left it.
  bool needs_replacement() const;
  // checkpoint follows the sessions, so a file that is cut short has none that claims a missing session.
  void replace_sessions(const std::vector<ReportedSession>& sessions,
                        const std::optional<HistoryCheckpoint>& checkpoint = {});
  void append_sessions(const std::vector<ReportedSession>& sessions,
                       const std::optional<HistoryCheckpoint>& checkpoint = {});

 private:
  std::filesystem::path path_;
  size_t expected_size_ = 0;
  size_t size_limit_ = 0;
};

}  // namespace wovenline
