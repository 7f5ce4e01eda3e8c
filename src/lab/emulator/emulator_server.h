// `wovenline emulate`: an Emulator as a process, with the HTTP interface that docs/lab.md describes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace wovenline {

struct EmulatorOptions {
  std::string scenario_file;
  std::optional<uint64_t> seed;
  // A block that the launcher has reserved. Without one, the process reserves its own and starts at once.
  std::optional<uint32_t> address_block;
  // The bearer token of the HTTP interface. Empty accepts every local request.
  std::string token_file;
  std::optional<uint32_t> worker_count;
  // For `up`.
  bool is_endless = false;
  // Further ports of every relay, each "PORT" or "FIRST-LAST".
  std::vector<std::string> udp_ports;
  std::vector<std::string> tcp_ports;
  std::vector<std::string> machines;
  uint32_t machine_index = 0;
};

// Runs until SIGINT or SIGTERM.
void run_emulator_server(const EmulatorOptions& options);

}  // namespace wovenline
