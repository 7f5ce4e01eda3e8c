#pragma once

#include "wire/relay_contact.h"

namespace wovenline {

class RouterOutput {
 public:
  virtual ~RouterOutput() = default;
  // Sent as a control message of at most 4,000 bytes: repaired for a second, delivered at most once, in any order.
  virtual void send_routing_message(RelayId neighbour, Bytes message) = 0;
  // The relay keeps a trunk to contact, dialling again whenever it fails, until release_neighbour. It also accepts the
  // trunks that others dial, and closes a trunk once neither end has requested it.
  virtual void request_neighbour(const RelayContact& contact) = 0;
  virtual void release_neighbour(RelayId neighbour) = 0;
};

}  // namespace wovenline
