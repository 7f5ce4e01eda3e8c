#pragma once

#include <optional>

#include "lab/addressing/address_plan.h"
#include "net/file_descriptor.h"

namespace wovenline {

// The exclusive use of one address block on this machine. It is a bound socket, so it ends with its process and
// leaves no file behind.
class BlockReservation {
 public:
  // Reserves block, or any free one. Throws std::runtime_error if that is impossible.
  explicit BlockReservation(std::optional<uint8_t> block = std::nullopt);

  const AddressPlan& get_plan() const { return plan_; }

 private:
  AddressPlan plan_{kFirstAddressBlock};
  FileDescriptor socket_;
};

}  // namespace wovenline
