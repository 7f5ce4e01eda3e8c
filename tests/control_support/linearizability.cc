#include "control_support/linearizability.h"

#include <fmt/format.h>

#include <set>

namespace wovenline {
namespace {

struct ModelState {
  bool exists = false;
  int body_number = 0;
  // 0 for an admission whose reply no client has seen yet.
  uint64_t reply_hash = 0;

  auto operator<=>(const ModelState&) const = default;
};

class HistorySearch {
 public:
  explicit HistorySearch(const std::vector<RecordedOperation>& history) : history_(history) {
    for (const RecordedOperation& operation : history) {
      if (operation.outcome == CallOutcome::kCreated && !created_hashes_.insert(operation.reply_hash).second)
        has_repeated_admission_ = true;
    }
  }

  // Bit i of done_mask is set if operation i is already ordered.
  bool find_order(uint64_t done_mask, const ModelState& state) {
    Instant first_end_time = kNever;
    for (size_t index = 0; index < history_.size(); ++index) {
      if ((done_mask >> index & 1) == 0 && history_[index].outcome != CallOutcome::kUnavailable) {
        first_end_time = std::min(first_end_time, history_[index].end_time);
      }
    }
    if (first_end_time == kNever) return !has_repeated_admission_;
    if (!visited_.emplace(done_mask, state).second) return false;
    for (size_t index = 0; index < history_.size(); ++index) {
      if ((done_mask >> index & 1) != 0 || history_[index].start_time > first_end_time) continue;
      const std::optional<ModelState> next = apply_operation(history_[index], state);
      if (next && find_order(done_mask | uint64_t{1} << index, *next)) return true;
    }
    return false;
  }

 private:
  // Returns nullopt if the model could not have given the recorded outcome.
  std::optional<ModelState> apply_operation(const RecordedOperation& operation, ModelState state) const {
    const bool is_put = operation.method == CallMethod::kPut;
    const auto accept_if = [](bool condition, const ModelState& next) {
      return condition ? std::optional(next) : std::nullopt;
    };
    switch (operation.outcome) {
      case CallOutcome::kUnavailable:
        // An operation without effect need not be ordered at all.
        if (is_put) return accept_if(!state.exists, {true, operation.body_number});
        return accept_if(operation.method == CallMethod::kDelete && state.exists, {});
      case CallOutcome::kCreated:
        return accept_if(is_put && !state.exists, {true, operation.body_number, operation.reply_hash});
      case CallOutcome::kOk:
        if (state.reply_hash == 0 && !created_hashes_.contains(operation.reply_hash))
          state.reply_hash = operation.reply_hash;
        return accept_if(state.exists && state.reply_hash == operation.reply_hash &&
                             (!is_put || state.body_number == operation.body_number),
                         state);
      case CallOutcome::kConflict:
        return accept_if(is_put && state.exists && state.body_number != operation.body_number, state);
      case CallOutcome::kNotFound:
        return accept_if(operation.method == CallMethod::kGet && !state.exists, state);
      case CallOutcome::kDeleted:
        return accept_if(operation.method == CallMethod::kDelete, {});
      default:
        return std::nullopt;
    }
  }

  const std::vector<RecordedOperation>& history_;
  std::set<uint64_t> created_hashes_;
  bool has_repeated_admission_ = false;
  std::set<std::pair<uint64_t, ModelState>> visited_;
};

}  // namespace

bool is_linearizable(const std::vector<RecordedOperation>& history) {
  if (history.size() > kMaxHistorySize) throw std::length_error("history has more than kMaxHistorySize operations");
  return HistorySearch(history).find_order(0, {});
}

std::string format_history(const std::vector<RecordedOperation>& history) {
  constexpr std::array<std::string_view, 4> kMethodNames{"PUT", "GET", "PATCH", "DELETE"};
  std::string text;
  for (const RecordedOperation& operation : history) {
    text +=
        fmt::format("{}..{} {} body {} -> {} {:x}\n", operation.start_time.time_since_epoch().count(),
                    operation.end_time.time_since_epoch().count(), kMethodNames[static_cast<size_t>(operation.method)],
                    operation.body_number, static_cast<int>(operation.outcome), operation.reply_hash);
  }
  return text;
}

}  // namespace wovenline
