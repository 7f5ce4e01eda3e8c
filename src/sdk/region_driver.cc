#include "sdk/region_driver.h"

#include "common/scope_exit.h"
#include "net/platform/clock.h"
#include "sdk/call_sockets.h"
#include "wire/crypto.h"

namespace wovenline {

std::vector<RegionRoundTrip> run_region_meter(ProbeList list, const std::optional<IpAddress>& bind_ip) {
  CallLog log;
  CallSockets sockets(bind_ip, {.has_tls = false, .configure_socket = [](int, const auto&) {}}, log);
  const ScopeExit flush_before_close([&] { sockets.flush_datagrams(); });
  SystemEntropy entropy;
  // The first draw of a process takes milliseconds, which must not count in the first round trip.
  entropy.draw_integer();
  RegionMeter meter(std::move(list), read_boot_clock(), entropy);
  for (Instant timeout; (timeout = meter.poll(read_boot_clock(), sockets)) != kNever;) {
    sockets.flush_datagrams();
    sockets.get_poller().wait_for_any_fd(timeout - read_boot_clock());
    sockets.receive_datagrams([&](const NetworkPath& /*source*/, MutableBytes datagram, Instant /*arrival_time*/) {
      meter.receive_datagram(read_boot_clock(), datagram);
    });
  }
  return meter.list_results();
}

}  // namespace wovenline
