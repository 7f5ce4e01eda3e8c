#include "relay/call_directory.h"

#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// A worker at its rated load has about 1,000 sessions, standbys included, so 7 of 8 new calls find a free slot.
constexpr size_t kSlotsPerWorker = 8192;
// A renewal writes to a cache line that all workers read, and does so once in a period. The count lasts 21 years.
constexpr Duration kLeasePeriod = 10s;
// At least 30 s, which covers a handshake and the state that a worker keeps of a participant who has left.
constexpr uint32_t kLeasePeriodCount = 4;

}  // namespace

CallDirectory::CallDirectory(WorkerLoads& loads, Instant start_time)
    : loads_(loads),
      start_time_(start_time),
      slots_(loads.get_worker_count() > 1 ? std::bit_ceil(loads.get_worker_count() * kSlotsPerWorker) : 0) {}

uint32_t CallDirectory::get_period(Instant now) const { return std::max(now - start_time_, 0us) / kLeasePeriod; }

size_t CallDirectory::place_call(Instant now, const Grant& grant) {
  if (slots_.empty()) return 0;
  std::atomic<Lease>& slot = slots_[get_slot_index(grant.call_id)];
  const uint32_t period = get_period(now);
  for (Lease lease = slot;;) {
    const bool is_free = lease.end_period <= period;
    const uint32_t index = is_free ? loads_.choose_worker(get_preferred_worker(grant.call_id)) : lease.worker_index;
    if (!slot.compare_exchange_weak(lease, {index, period + kLeasePeriodCount})) continue;
    // The peer's rates are not known yet, nor whether this relay will be the primary.
    if (is_free) loads_.get_entry(index).placed_cost += estimate_caller_cost(grant.rates_kbit_s, grant.rates_kbit_s);
    return index;
  }
}

void CallDirectory::renew_lease(Instant now, CallId call_id, size_t worker_index) {
  if (slots_.empty()) return;
  std::atomic<Lease>& slot = slots_[get_slot_index(call_id)];
  const uint32_t end_period = get_period(now) + kLeasePeriodCount;
  if (Lease lease = slot; lease.worker_index == worker_index && lease.end_period < end_period)
    slot.compare_exchange_strong(lease, {lease.worker_index, end_period});
}

}  // namespace wovenline
