#pragma once

#include <cstdint>
#include <tuple>
#include <utility>

#include "wire/ticket.h"

namespace wovenline {

// Lists a call as open in this process, so that an earlier instance of its participant can withhold its hang-up.
class InstanceRegistration {
 public:
  // The key separates calls with one ID in different meshes.
  using ParticipantId = std::tuple<CallId, ParticipantIndex, decltype(Ticket::end_to_end_key)>;
  // The number increases with each registration.
  using Entry = std::pair<ParticipantId, uint64_t>;

  explicit InstanceRegistration(const Ticket& ticket);
  InstanceRegistration(const InstanceRegistration&) = delete;
  ~InstanceRegistration() { mark_closed(); }

  void mark_closed() const;
  bool has_open_successor() const;

 private:
  Entry entry_;
};

}  // namespace wovenline
