// The launchers of one run on several machines. They exchange data only: each runs the same steps of the same
// scenario, and machine 0 stores the values that the others put and get. With one machine, no port is opened.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "lab/addressing/machine_layout.h"
#include "lab/cluster/interruption.h"
#include "net/poller.h"
#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"

namespace wovenline {

// Machine 0's clocks minus this machine's.
struct ClockOffsets {
  Duration monotonic{};
  Duration wall{};
  // Half the round trip of the exchange. Whatever its asymmetry, the true offsets are within this of the values.
  Duration error_bound{};
};

class MachineGroup {
 public:
  // Waits for machine 0 and measures the clock offsets. layout and waiter outlive the group.
  MachineGroup(const MachineLayout& layout, InterruptibleWaiter& waiter);
  ~MachineGroup();

  bool is_coordinator() const { return layout_.get_local_index() == 0; }

  // Returns machine 0's value on every machine. Each key is used once. Throws std::runtime_error if machine 0 is lost.
  std::string broadcast_value(const std::string& key, const std::string& value);
  // Returns every machine's value on machine 0, with nullopt for a lost machine, and nothing on the others.
  std::vector<std::optional<std::string>> gather_values(const std::string& key, std::string value);
  // Returns once all machines have called it. Throws std::runtime_error if one is lost.
  void wait_at_barrier(const std::string& key);

  // Measured once a second.
  ClockOffsets get_clock_offsets() const;
  // The largest error bound so far, including the change of the offset between two measurements.
  Duration get_max_clock_error() const;

 private:
  HttpResponse handle_request(HttpRequest& request);
  std::optional<ClockOffsets> measure_clock_offsets();
  bool update_clock_offsets();
  std::string fetch_from_coordinator(const HttpRequest& request, Duration timeout);
  bool is_lost(MachineIndex machine) const;

  const MachineLayout& layout_;
  InterruptibleWaiter& waiter_;
  std::string coordinator_url_;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> values_;
  // When each machine was last heard. The clock measurements serve as heartbeats.
  std::vector<Instant> contact_times_;
  std::optional<ClockOffsets> clock_offsets_;
  Duration max_clock_error_{};
  HttpClient client_;
  std::optional<HttpServer> server_;
  WakeEvent stop_event_;
  std::thread clock_thread_;
};

}  // namespace wovenline
