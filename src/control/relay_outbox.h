// What the leader tells each relay in the reply to its next load report.
#pragma once

#include "control/call_reply.h"
#include "wire/load_report.h"

namespace wovenline {

// An update that is lost or dropped is sent again after the relay next lists the call.
class RelayOutbox {
 public:
  void add_revocation(RelayId relay, CallId call_id);
  void set_policy(RelayId relay, const TrafficPolicy& policy) { updates_[relay].policy = policy; }
  void add_rate_update(RelayId relay, const RateUpdate& update);
  ControlUpdate take_update(const LoadReport& report, const std::shared_ptr<const RelayDirectory>& directory);
  void clear_updates() { updates_.clear(); }

 private:
  std::map<RelayId, ControlUpdate> updates_;
  std::shared_ptr<const RelayDirectory> hashed_directory_;
  uint64_t membership_version_ = 0;
};

}  // namespace wovenline
