// Structured logs on standard error, one line per event: time=... level=info event="listening" address="...".
// A thread of its own writes them, so a stalled reader blocks nobody. A full queue drops its oldest line.
#pragma once

#include <fmt/core.h>

#include <initializer_list>
#include <string>
#include <string_view>

namespace wovenline {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

struct LogField {
  template <typename Value>
  LogField(std::string_view name, const Value& value) : name(name), text(fmt::format("{}", value)) {}

  std::string_view name;
  std::string text;
};

using LogFields = std::initializer_list<LogField>;

// Reads the lowest level from the environment variable WOVENLINE_LOG: debug, info (default), warning or error.
void configure_logging();

// event is a fixed phrase. Field values are quoted and escaped, so outside text cannot forge a line. Thread-safe.
void write_log(LogLevel level, std::string_view event, LogFields fields);
// Queues text for standard error as it is.
void write_log_text(std::string_view text);
// What a child process writes to this descriptor is passed to write_log_text.
// Lines that contain "_TOKEN" are dropped, because etcd prints the environment variables that it uses.
int get_log_pipe_fd();
size_t get_dropped_log_line_count();

inline void log_debug(std::string_view event, LogFields fields = {}) { write_log(LogLevel::kDebug, event, fields); }
inline void log_info(std::string_view event, LogFields fields = {}) { write_log(LogLevel::kInfo, event, fields); }
inline void log_warning(std::string_view event, LogFields fields = {}) { write_log(LogLevel::kWarning, event, fields); }
inline void log_error(std::string_view event, LogFields fields = {}) { write_log(LogLevel::kError, event, fields); }

}  // namespace wovenline
