#pragma once

#include "common/units.h"

namespace wovenline {

// An interval that is proven to contain the true time.
struct TimeBounds {
  MeshTime earliest;
  MeshTime latest;

  bool overlaps(const TimeBounds& other) const { return earliest <= other.latest && other.earliest <= latest; }
  Duration get_width() const { return latest - earliest; }
  MeshTime get_midpoint() const { return earliest + (latest - earliest) / 2; }
};

}  // namespace wovenline
