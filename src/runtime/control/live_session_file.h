// Keeps the sessions of calls that have not ended through a restart of the node.
#pragma once

#include <filesystem>

#include "control/call_history.h"

namespace wovenline {

// Throws if the file cannot be written.
void save_live_sessions(const std::filesystem::path& path, const std::vector<ReportedSession>& sessions);
// Removes the file, which may be absent. Throws if it is unreadable or damaged.
std::vector<ReportedSession> take_live_sessions(const std::filesystem::path& path);

}  // namespace wovenline
