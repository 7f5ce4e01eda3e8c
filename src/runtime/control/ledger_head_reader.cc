#include "runtime/control/ledger_head_reader.h"

#include "net/clocks.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

constexpr Duration kReadInterval = 250ms;
// It also bounds the delay of a node's exit.
constexpr Duration kReadTimeout = 2s;

}  // namespace

LedgerHeadReader::LedgerHeadReader(const EtcdConfig& config, std::function<bool()> is_needed, Callback callback)
    : store_(config), thread_([this, is_needed = std::move(is_needed), callback = std::move(callback)] {
        try {
          const Instant start_time = read_monotonic_clock();
          if (is_needed()) callback(start_time, store_.read_committed_head(kReadTimeout).last_sequence);
        } catch (const std::exception& error) {
          log_debug("cannot read the committed head of the log", {{"error", error.what()}});
        }
        return kReadInterval;
      }) {}

}  // namespace wovenline
