#include "routing/advert.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

bool precedes_neighbour(const VersionedLink& link, RelayId neighbour) { return link.state.neighbour < neighbour; }

}  // namespace

uint8_t encode_delay(Duration delay) {
  const double value = std::max(0.0, to_milliseconds(delay));
  const double code = std::min({2 * value, value + 32, (value + 192) / 2, (value + 3328) / 16, 255.0});
  return static_cast<uint8_t>(std::lround(code));
}

const LinkAdvert* Advert::find_link(RelayId neighbour) const {
  const auto link = std::lower_bound(links.begin(), links.end(), neighbour, precedes_neighbour);
  return link != links.end() && link->state.neighbour == neighbour ? &link->state : nullptr;
}

void Advert::set_link(const LinkAdvert& state, Version changed_version) {
  const auto link = std::lower_bound(links.begin(), links.end(), state.neighbour, precedes_neighbour);
  if (link != links.end() && link->state.neighbour == state.neighbour) {
    *link = {state, changed_version};
  } else if (links.size() < kMaxAdvertLinkCount) {
    links.insert(link, {state, changed_version});
  }
}

}  // namespace wovenline
