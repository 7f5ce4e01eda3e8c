#pragma once

#include <cstdint>
#include <tuple>
#include <utility>

#include "wire/policer.h"
#include "wire/ticket.h"

namespace wovenline {

// Lists a call as open in this process, so that an earlier instance of its participant can withhold its hang-up.
class InstanceRegistration {
 public:
  // A hash of the end-to-end key separates calls with one ID in different meshes. It outlives the call, unlike the key.
  using ParticipantId = std::tuple<CallId, ParticipantIndex, size_t>;
  // The number increases with each registration.
  using Entry = std::pair<ParticipantId, uint64_t>;

  explicit InstanceRegistration(const Ticket& ticket);
  InstanceRegistration(const InstanceRegistration&) = delete;
  ~InstanceRegistration() { mark_closed(); }

  void mark_closed() const;
  bool has_open_successor() const;
  // Passes policer to the participant's next instance. clock_offset is the call's clock minus read_unslewed_clock.
  void save_policer(Policer policer, Duration clock_offset) const;
  // Returns the participant's last saved policer, or else a full one.
  Policer load_policer(Duration clock_offset) const;

 private:
  Entry entry_;
};

}  // namespace wovenline
