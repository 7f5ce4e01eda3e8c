// A node's version, key IDs and certificate expiry, as its status pages and metrics show them.
#pragma once

#include <nlohmann/json.hpp>

#include "runtime/http/http_message.h"
#include "runtime/support/metrics.h"
#include "wire/load_report.h"

namespace wovenline {

// Reads the TLS files, of which any may be unset. Call it when they are loaded, since a later renewal has no effect
// until the node restarts. Throws InputError.
NodeInventory read_node_inventory(const MeshKeys& keys, const TlsFiles& files);
void set_inventory_keys(NodeInventory& inventory, const MeshKeys& keys);

// Negative after the expiry, and infinite without a certificate.
double get_certificate_validity_s(const NodeInventory& inventory);
// The response for /readyz if a certificate has expired.
std::optional<HttpResponse> find_expiry_error(const NodeInventory& inventory);
// An object with the array "reached_limits", and with "version", "key_ids", "key_fingerprint" and
// "certificate_validity_s", which are null for an empty inventory.
nlohmann::json describe_inventory(const NodeInventory& inventory);
void add_inventory_metrics(const NodeInventory& inventory, MetricsPage& page);

}  // namespace wovenline
