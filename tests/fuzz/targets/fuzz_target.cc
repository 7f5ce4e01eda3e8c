#include "fuzz/targets/fuzz_target.h"

namespace wovenline {

RelayContact make_fuzz_contact(RelayId relay) {
  const std::string region = "r" + std::to_string(relay);
  return {relay, region + "-0", region, {{IpAddress::from_ipv4(0xc0000200 + relay), 7000}}};
}

MeshKeys make_fuzz_keys() { return {{{.id = 1, .secret = {1, 2, 3}}}}; }

std::vector<FuzzTarget> list_fuzz_targets() {
  std::vector<FuzzTarget> targets = list_format_targets();
  for (const FuzzTarget& target : list_message_targets()) targets.push_back(target);
  targets.push_back(get_routing_target());
  targets.push_back(get_link_target());
  for (const FuzzTarget& target : list_mesh_targets()) targets.push_back(target);
  for (const FuzzTarget& target : list_turn_targets()) targets.push_back(target);
  return targets;
}

}  // namespace wovenline
