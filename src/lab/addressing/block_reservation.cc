#include "lab/addressing/block_reservation.h"

#include <random>
#include <stdexcept>

#include "net/socket_calls.h"

namespace wovenline {

BlockReservation::BlockReservation(std::optional<uint8_t> block) : socket_(open_socket(AF_INET, SOCK_DGRAM)) {
  constexpr unsigned kBlockCount = kLastAddressBlock - kFirstAddressBlock + 1;
  // A random first choice makes it unlikely to meet the exiting processes of the previous cluster.
  const unsigned first_offset = block ? *block - kFirstAddressBlock : std::random_device()() % kBlockCount;
  for (unsigned attempt = 0; attempt < (block ? 1 : kBlockCount); ++attempt) {
    plan_ = AddressPlan(kFirstAddressBlock + (first_offset + attempt) % kBlockCount);
    const KernelAddress address = to_kernel_address({plan_.get_service_ip(), kLabLauncherPort}, AF_INET);
    if (bind(socket_.get(), &address.generic, address.get_size()) == 0) return;
  }
  throw std::runtime_error(block
                               ? "another cluster uses the loopback block 127." + std::to_string(*block) + ".0.0/16"
                               : "all " + std::to_string(kBlockCount) + " loopback blocks are used by other clusters");
}

}  // namespace wovenline
