// Divides the large caps among the emulators of several machines, so that no one machine has to carry a whole link.
//
// A first-in, first-out queue gives each sender a part of its capacity in proportion to what it offers, and all that
// the others leave. So each machine reports its offered rates to machine 0, learns the sum of the others' in reply, and
// runs the link's queue on its own datagrams with that part of the capacity.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "common/bytes.h"
#include "lab/addressing/machine_layout.h"

namespace wovenline {

// A smaller cap is applied by one machine, exactly: about 20,000 datagrams/s beside its own work. Dividing a cap
// lengthens the delay of a burst (journal/several-machines.md).
inline constexpr DataRate kMinSharedCapacity = DataRate::from_mbit_s(150);
// Well within the default queue of 50 ms, which absorbs the error of a stale rate.
inline constexpr Duration kRateReportInterval = 20ms;

// Thread-safe. A link is source region * region count + destination region.
class SharedCaps {
 public:
  // A report may be cut into parts of this size, which is a whole number of its 8-byte entries and fits a record.
  static constexpr size_t kMaxReportSize = 1024;

  SharedCaps(size_t link_count, Instant now) : links_(link_count), update_time_(now) {}

  // Counts a local datagram, and returns the fraction of capacity that this machine may use.
  double offer_datagram(size_t link, size_t ip_size, DataRate capacity);
  // For one thread, every kRateReportInterval. Returns the report of the local rates.
  ByteVector update_rates(Instant now);
  // Returns, for each link of report, the rate of all machines other than machine, as a report.
  ByteVector receive_report(Instant now, MachineIndex machine, Bytes report);

 private:
  struct Link {
    std::atomic<uint64_t> offered_bytes = 0;
    // In bytes per second.
    std::atomic<double> local_rate = 0;
    std::atomic<double> remote_rate = 0;
  };
  struct Report {
    Instant time;
    double bytes_per_second = 0;
  };

  std::vector<Link> links_;
  Instant update_time_;
  std::mutex mutex_;
  absl::flat_hash_map<std::pair<uint32_t, MachineIndex>, Report> reports_;
};

}  // namespace wovenline
