#include "runtime/control/policy_json.h"

#include <fmt/format.h>

#include <cmath>

#include "common/input_error.h"
#include "runtime/control/request_json.h"

namespace wovenline {
namespace {

using nlohmann::json;

constexpr uint32_t kMaxLinkPrice = 1'000'000;

std::optional<bool> read_flag(const json& rule, std::string_view field, const char* key) {
  if (!rule.contains(key)) return std::nullopt;
  if (!rule[key].is_boolean()) throw InputError(fmt::format("{}.{} must be true or false", field, key));
  return rule[key].get<bool>();
}

std::optional<uint32_t> read_price(const json& rule, std::string_view field) {
  if (!rule.contains("price")) return std::nullopt;
  const double price = rule["price"].is_number() ? rule["price"].get<double>() : -1;
  if (price < 0 || price > kMaxLinkPrice || price != std::floor(price))
    throw InputError(fmt::format("{}.price must be an integer from 0 to {}", field, kMaxLinkPrice));
  return static_cast<uint32_t>(price);
}

PolicyTarget read_target(const json& rule, std::string_view field) {
  if (rule.contains("relay")) {
    require_object(rule, field, {"relay", "drain"});
    return {PolicyScope::kRelay, read_text(rule, field, "relay")};
  }
  if (rule.contains("region")) {
    require_object(rule, field, {"region", "drain", "transit"});
    return {PolicyScope::kRegion, read_text(rule, field, "region")};
  }
  if (!rule.contains("link")) throw InputError(fmt::format("{} must be an object with relay, region or link", field));
  require_object(rule, field, {"link", "drain", "price"});
  const json& link = rule["link"];
  if (!link.is_array() || link.size() != 2 || !link[0].is_string() || !link[1].is_string() || link[0] == link[1])
    throw InputError(fmt::format("{}.link must be an array of two different regions", field));
  return {PolicyScope::kLink, std::min(link[0], link[1]), std::max(link[0], link[1])};
}

json describe_rule(const PolicyRule& rule) {
  const PolicyTarget& target = rule.target;
  if (target.scope == PolicyScope::kRelay) return {{"relay", target.name}, {"drain", rule.is_drained}};
  if (target.scope == PolicyScope::kRegion)
    return {{"region", target.name}, {"drain", rule.is_drained}, {"transit", !rule.excludes_transit}};
  return {{"link", json::array({target.name, target.other_name})},
          {"drain", rule.is_drained},
          {"price", rule.price.value_or(kDefaultLinkPrice)}};
}

}  // namespace

std::vector<PolicyChange> parse_policy_changes(std::string_view body) {
  const json document = parse_document(body);
  require_object(document, "the body", {"rules"});
  if (!document.contains("rules") || !document["rules"].is_array()) throw InputError("rules must be an array");
  std::vector<PolicyChange> changes;
  for (const json& rule : document["rules"]) {
    const std::string field = fmt::format("rules[{}]", changes.size());
    changes.push_back({read_target(rule, field), read_flag(rule, field, "drain"), read_flag(rule, field, "transit"),
                       read_price(rule, field)});
  }
  return changes;
}

json describe_policy_rules(const TrafficPolicy& policy) {
  json rules = json::array();
  for (const PolicyRule& rule : policy.rules) rules.push_back(describe_rule(rule));
  return rules;
}

}  // namespace wovenline
