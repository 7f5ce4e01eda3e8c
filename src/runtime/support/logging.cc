#include "runtime/support/logging.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <future>

#include "net/file_descriptor.h"
#include "net/platform/thread.h"

namespace wovenline {
namespace {

// Several lines for each trunk of the largest mesh, in under 1 MiB.
constexpr size_t kMaxQueuedLineCount = 2048;
constexpr std::chrono::seconds kExitFlushTimeout{2};

// Bypasses stdio, whose lock exit() would wait for.
class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // There is one flush, at exit.
  std::promise<void> flush_promise;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t buffer;
    formatter_->format(message, buffer);
    for (std::string_view text(buffer.data(), buffer.size()); !text.empty();) {
      const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
      if (size < 0) return;
      text.remove_prefix(size);
    }
  }
  void flush_() override { flush_promise.set_value(); }
};

// Null in a process that may start no thread, which then writes its lines directly.
std::shared_ptr<spdlog::details::thread_pool> start_log_thread() {
  try {
    std::shared_ptr<spdlog::details::thread_pool> pool;
    run_with_blocked_signals([&] { pool = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1); });
    return pool;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

struct LogQueue {
  std::shared_ptr<spdlog::logger> create_logger(const std::shared_ptr<StandardErrorSink>& sink) const {
    if (!pool) return std::make_shared<spdlog::logger>("wovenline", sink);
    return std::make_shared<spdlog::async_logger>("wovenline", sink, pool,
                                                  spdlog::async_overflow_policy::overrun_oldest);
  }

  std::shared_ptr<spdlog::details::thread_pool> pool = start_log_thread();
  std::shared_ptr<StandardErrorSink> text_sink = std::make_shared<StandardErrorSink>();
  std::shared_ptr<spdlog::logger> text_logger = create_logger(text_sink);
};

// Never destroyed, because that would join a thread that may be blocked.
LogQueue& get_log_queue() {
  static LogQueue* const queue = [] {
    auto* created = new LogQueue;
    created->text_logger->set_formatter(
        std::make_unique<spdlog::pattern_formatter>("%v", spdlog::pattern_time_type::utc, /*eol=*/""));
    const auto flush_queue = [] {
      const std::future<void> flushed = get_log_queue().text_sink->flush_promise.get_future();
      get_log_queue().text_logger->flush();
      flushed.wait_for(kExitFlushTimeout);
    };
    std::atexit(flush_queue);
    std::at_quick_exit(flush_queue);
    return created;
  }();
  return *queue;
}

}  // namespace

void configure_logging() {
  spdlog::set_default_logger(get_log_queue().create_logger(std::make_shared<StandardErrorSink>()));
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
  if (const char* level_name = std::getenv("WOVENLINE_LOG")) {
    // from_str maps an unknown name to off, which would silence errors.
    if (const auto level = spdlog::level::from_str(level_name); level != spdlog::level::off) {
      spdlog::set_level(level);
    } else {
      log_warning("ignoring unknown WOVENLINE_LOG level", {{"value", level_name}});
    }
  }
}

void write_log(LogLevel level, std::string_view event, LogFields fields) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  const spdlog::level::level_enum spdlog_level = kLevels[static_cast<size_t>(level)];
  if (!spdlog::should_log(spdlog_level)) return;
  std::string line = fmt::format("event=\"{}\"", event);
  for (const LogField& field : fields) line += fmt::format(" {}=\"{}\"", field.name, absl::Utf8SafeCEscape(field.text));
  spdlog::log(spdlog_level, "{}", line);
}

void write_log_text(std::string_view text) { get_log_queue().text_logger->error("{}", text); }

int get_log_pipe_fd() {
  static const int write_fd = [] {
    std::array<int, 2> fds{};
    check_system_call(pipe2(fds.data(), O_CLOEXEC), "cannot create the log pipe");
    start_background_thread([read_fd = fds[0]] {
      // A pipe's capacity, so that a read does not end within a line.
      std::string buffer(64 << 10, '\0');
      for (ssize_t size = 0; (size = read(read_fd, buffer.data(), buffer.size())) > 0;) {
        for (std::string_view text(buffer.data(), size); !text.empty();) {
          const size_t line_size = std::min(text.find('\n'), text.size() - 1) + 1;
          const std::string_view line = text.substr(0, line_size);
          if (line.find("_TOKEN") == std::string_view::npos) write_log_text(line);
          text.remove_prefix(line_size);
        }
      }
    }).detach();
    return fds[1];
  }();
  return write_fd;
}

size_t get_dropped_log_line_count() { return get_log_queue().pool ? get_log_queue().pool->overrun_counter() : 0; }

}  // namespace wovenline
