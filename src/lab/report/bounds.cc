#include <sstream>

#include "common/input_error.h"
#include "lab/report/report_sections.h"

namespace wovenline {
namespace {

const Json& find_field(const Json& report, const std::string& field) {
  const Json* value = &report;
  std::istringstream names(field);
  for (std::string name; value != nullptr && std::getline(names, name, '.');) {
    value = value->contains(name) ? &value->at(name) : nullptr;
  }
  if (value == nullptr || !(value->is_number() || value->is_boolean() || value->is_null())) {
    throw InputError("the bound \"" + field + "\" names no numeric field of the report");
  }
  return *value;
}

bool is_within_bound(const Json& value, const FieldBound& bound) {
  if (value.is_null()) return false;
  const double number = value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>();
  return number >= bound.minimum.value_or(number) && number <= bound.maximum.value_or(number);
}

}  // namespace

Json evaluate_bounds(const std::vector<FieldBound>& bounds, const Json& report) {
  Json entries = Json::array();
  for (const FieldBound& bound : bounds) {
    const Json& value = find_field(report, bound.field);
    entries.push_back({{"field", bound.field},
                       {"min", to_nullable(bound.minimum)},
                       {"max", to_nullable(bound.maximum)},
                       {"value", value},
                       {"met", is_within_bound(value, bound)}});
  }
  return entries;
}

}  // namespace wovenline
