#include "runtime/operator/node_inventory.h"

#include <ctime>

#include "runtime/operator/certificates.h"

namespace wovenline {
namespace {

using nlohmann::json;

double get_validity_s(uint64_t expiry_s) {
  if (expiry_s == 0) return std::numeric_limits<double>::infinity();
  return std::difftime(static_cast<time_t>(expiry_s), std::time(nullptr));
}

json describe_validity(uint64_t expiry_s) {
  return expiry_s == 0 ? json() : json(std::llround(get_validity_s(expiry_s)));
}

}  // namespace

NodeInventory read_node_inventory(const MeshKeys& keys, const TlsFiles& files) {
  NodeInventory inventory{.version = WOVENLINE_VERSION_TEXT,
                          .certificate_expiry_s = read_expiry_time_s(files.certificate_file, files.ca_file)};
  set_inventory_keys(inventory, keys);
  return inventory;
}

void set_inventory_keys(NodeInventory& inventory, const MeshKeys& keys) {
  inventory.key_ids.clear();
  inventory.key_fingerprint = 0;
  for (const MeshKey& key : keys.keys) {
    inventory.key_ids.push_back(key.id);
    const SecretKey digest = derive_key(key.secret, "key fingerprint", {Bytes(&key.id, 1)});
    inventory.key_fingerprint ^= ByteReader(digest).read<uint32_t>();
  }
}

double get_certificate_validity_s(const NodeInventory& inventory) {
  return get_validity_s(inventory.certificate_expiry_s);
}

std::optional<HttpResponse> find_expiry_error(const NodeInventory& inventory) {
  if (get_certificate_validity_s(inventory) > 0) return std::nullopt;
  return make_error_response(503, "certificate_expired",
                             "this node's TLS certificate or its authority has expired; renew it and restart the node");
}

json describe_inventory(const NodeInventory& inventory) {
  json limits = json::array();
  for (const auto& [name, effect, count] : inventory.reached_limits)
    limits.push_back({{"name", name}, {"effect", effect}, {"overflow_count", count}});
  json description{{"reached_limits", std::move(limits)},
                   {"version", inventory.version.empty() ? json() : json(inventory.version)},
                   {"key_ids", inventory.key_ids.empty() ? json() : json(inventory.key_ids)},
                   {"key_fingerprint", inventory.key_fingerprint == 0 ? json() : json(inventory.key_fingerprint)},
                   {"certificate_validity_s", describe_validity(inventory.certificate_expiry_s)}};
  if (inventory.turn_certificate_expiry_s != 0)
    description["turn_certificate_validity_s"] = describe_validity(inventory.turn_certificate_expiry_s);
  return description;
}

void add_inventory_metrics(const NodeInventory& inventory, MetricsPage& page) {
  page.add_gauge("build_info", "Always 1.", 1, {{"version", inventory.version}});
  for (const KeyId id : inventory.key_ids) {
    page.add_gauge("mesh_key_active", "1 for the active mesh key, and 0 for one that is only accepted.",
                   id == inventory.key_ids.front(), {{"key_id", std::to_string(id)}});
  }
  page.add_gauge("certificate_validity_seconds", "Time until the loaded TLS certificate or its authority expires.",
                 get_certificate_validity_s(inventory));
  page.add_gauge("turn_certificate_validity_seconds", "Time until the loaded certificate of TURN over TLS expires.",
                 get_validity_s(inventory.turn_certificate_expiry_s));
}

}  // namespace wovenline
