#include "wire/route.h"

namespace wovenline {

bool is_valid_route(const Route& route) {
  for (const RelayId* relay = route.begin(); relay != route.end(); ++relay) {
    if (std::find(route.begin(), relay, *relay) != relay) return false;
  }
  return !route.empty() && route.size() <= kMaxRouteLength;
}

}  // namespace wovenline
