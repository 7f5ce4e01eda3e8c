#include "control/fleet_state.h"

namespace wovenline {

void write_fleet_state(ByteWriter& writer, const FleetState& state) {
  writer.write<uint32_t>(state.last_generation);
  writer.write<uint64_t>(state.expired_relay_count);
  writer.write<uint16_t>(state.generations.size());
  for (const auto& [relay, generation] : state.generations) {
    writer.write<RelayId>(relay);
    writer.write<uint32_t>(generation);
  }
  writer.write<uint8_t>(state.former_regions.size());
  for (const std::string& region : state.former_regions) writer.write_string(region);
}

FleetState read_fleet_state(ByteReader& reader) {
  FleetState state{.last_generation = reader.read<uint32_t>(), .expired_relay_count = reader.read<uint64_t>()};
  for (auto count = reader.read<uint16_t>(); count > 0 && reader.is_valid(); --count) {
    const auto relay = reader.read<RelayId>();
    state.generations[relay] = reader.read<uint32_t>();
  }
  for (auto count = reader.read<uint8_t>(); count > 0; --count) state.former_regions.emplace_back(reader.read_string());
  return state;
}

}  // namespace wovenline
