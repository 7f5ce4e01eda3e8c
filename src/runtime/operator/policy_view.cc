#include "runtime/operator/policy_view.h"

#include "runtime/operator/text_table.h"

namespace wovenline {

using nlohmann::json;

json change_policy_rule(ControlClient& client, const std::string& kind, const std::vector<std::string>& names,
                        json fields) {
  const bool is_link = kind == "link";
  if ((!is_link && kind != "relay" && kind != "region") || names.size() != (is_link ? 2 : 1))
    throw InputError("expected `relay NAME`, `region NAME` or `link REGION REGION`");
  fields[kind] = is_link ? json(names) : json(names[0]);
  return client.send_patch("/v1/policy", {{"rules", json::array({fields})}});
}

void print_policy_view(std::ostream& output, const json& policy) {
  if (policy.at("rules").empty()) {
    output << "The traffic policy has no rules.\n";
  } else {
    print_table(output,
                {{"RELAY", "relay"},
                 {"REGION", "region"},
                 {"LINK", "link"},
                 {"DRAIN", "drain"},
                 {"TRANSIT", "transit"},
                 {"PRICE", "price"}},
                policy["rules"]);
  }
  if (const size_t count = policy.value("pending_relay_count", size_t{0}); count > 0)
    output << "Running relays that have not confirmed this policy yet: " << count << "\n";
}

}  // namespace wovenline
