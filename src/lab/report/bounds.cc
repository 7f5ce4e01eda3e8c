
#include "lab/report/report_sections.h"

namespace wovenline {
namespace {

const Json& get_field(const Json& report, const FieldBound& bound) {
  const Json* value = &report;
  for (const std::string& key : bound.path) value = &value->at(key);
  return *value;
}

bool is_within_bound(const Json& value, const FieldBound& bound) {
  if (value.is_null()) return false;
  const double number = value.get<double>();
  return number >= bound.minimum.value_or(number) && number <= bound.maximum.value_or(number);
}

}  // namespace

Json evaluate_bounds(const std::vector<FieldBound>& bounds, const Json& report) {
  Json entries = Json::array();
  for (const FieldBound& bound : bounds) {
    const Json& value = get_field(report, bound);
    entries.push_back({{"field", bound.field},
                       {"min", to_nullable(bound.minimum)},
                       {"max", to_nullable(bound.maximum)},
                       {"value", value},
                       {"met", is_within_bound(value, bound)}});
  }
  return entries;
}

}  // namespace wovenline
