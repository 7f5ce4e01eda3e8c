// The input of `wovenline init` (docs/deployment.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"

namespace wovenline {

struct HostEntry {
  // It is also a directory name.
  std::string name;
  // The addresses that others dial: one for a control node, and at most one per IP family for a relay.
  std::vector<IpAddress> ips;
  // The local address for each of ips; they differ behind NAT.
  std::vector<IpAddress> listen_ips;
  // For a control node only: further addresses that its connections come from, which its certificate must name.
  std::vector<IpAddress> source_ips;
  // The rest is for relays only.
  std::string region;
  uint16_t port = 0;
  uint32_t worker_count = 1;
  std::optional<uint32_t> capacity_callers;
};

struct HostList {
  std::vector<HostEntry> relays;
  std::vector<HostEntry> controls;
  // Each stands for any number of relays with one configuration, and has no addresses.
  std::vector<HostEntry> relay_groups;
};

// Throws InputError, naming the file, line and key.
HostList load_host_list(const std::filesystem::path& path);

}  // namespace wovenline
