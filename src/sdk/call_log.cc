#include "sdk/call_log.h"

#include <utility>

namespace wovenline {
namespace {

// Only an application that sends but never processes I/O reaches this.
constexpr size_t kMaxRecordCount = 64;

}  // namespace

CallLog::CallLog(const wovenline_options& options) {
  if (options.on_log == nullptr) return;
  max_level_ = options.log_level == WOVENLINE_LOG_DEFAULT ? WOVENLINE_LOG_INFO : options.log_level;
}

void CallLog::add_record(wovenline_log_level level, std::string message) {
  if (!is_enabled(level)) return;
  if (std::exchange(previous_message_, message) == message && level == WOVENLINE_LOG_ERROR) return;
  records_.push_back({level, std::move(message)});
  if (records_.size() <= kMaxRecordCount) return;
  records_.pop_front();
  ++dropped_count_;
}

void CallLog::record_event(const wovenline_event& event) {
  const wovenline_state& state = event.state;
  if (event.type == WOVENLINE_EVENT_STATUS) {
    add_record(state.status >= WOVENLINE_STATUS_DEGRADED ? WOVENLINE_LOG_WARNING : WOVENLINE_LOG_INFO,
               std::string("status changed: status=") + wovenline_get_status_name(state.status) +
                   " reason=" + wovenline_get_reason_name(state.reason));
  } else if (is_enabled(WOVENLINE_LOG_DEBUG)) {
    add_record(WOVENLINE_LOG_DEBUG, event.type == WOVENLINE_EVENT_TARGET
                                        ? "target changed: target_kbit_s=" + std::to_string(state.target_kbit_s) +
                                              " active_layer_mask=" + std::to_string(state.active_layer_mask)
                                        : "key frame requested: layer=" + std::to_string(event.layer));
  }
}

void CallLog::record_path(const ClientStatistics& statistics) {
  const decltype(path_) path{statistics.primary_relay, statistics.primary_network.value_or(0), statistics.uses_tls};
  if (std::exchange(path_, path) == path) return;
  const auto [relay_id, network_id, uses_tls] = path;
  if (relay_id == 0) return add_record(WOVENLINE_LOG_INFO, "no path is selected");
  add_record(WOVENLINE_LOG_INFO, "path selected: relay_id=" + std::to_string(relay_id) + " network_id=" +
                                     std::to_string(network_id) + " transport=" + (uses_tls ? "tls" : "udp"));
}

CallLog::Record CallLog::pop_record() {
  if (dropped_count_ > 0)
    return {WOVENLINE_LOG_ERROR, "log records dropped: count=" + std::to_string(std::exchange(dropped_count_, 0))};
  Record record = std::move(records_.front());
  records_.pop_front();
  return record;
}

}  // namespace wovenline
