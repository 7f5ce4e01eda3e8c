// The parsers of outside input, in the form that both libFuzzer and the seeded property test take.
#pragma once

#include <ostream>
#include <stdexcept>
#include <vector>

#include "common/bytes.h"
#include "wire/mesh_keys.h"
#include "wire/relay_contact.h"

namespace wovenline {

struct FuzzTarget {
  std::string name;
  // Returns whether the input was accepted or, for a session, whether data still arrived.
  // Throws std::logic_error if an invariant is broken.
  bool (*run_input)(Bytes input) = nullptr;
  std::vector<ByteVector> (*make_seed_inputs)() = nullptr;
  // For the property test: as many as run in a few seconds under the sanitizers.
  size_t mutation_count = 0;
};

inline void PrintTo(const FuzzTarget& target, std::ostream* stream) { *stream << target.name; }

inline void require_invariant(bool holds, const char* description) {
  if (!holds) throw std::logic_error(std::string("broken invariant: ") + description);
}

inline ByteVector copy_bytes(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

// Relay 1 is in region r1 at 192.0.2.1:7000, and so on. No socket ever uses these addresses.
RelayContact make_fuzz_contact(RelayId relay);
MeshKeys make_fuzz_keys();

std::vector<FuzzTarget> list_format_targets();
std::vector<FuzzTarget> list_message_targets();
FuzzTarget get_routing_target();
FuzzTarget get_link_target();
std::vector<FuzzTarget> list_mesh_targets();
std::vector<FuzzTarget> list_turn_targets();
std::vector<FuzzTarget> list_fuzz_targets();

}  // namespace wovenline
