// What needs an operator's attention. `status` and the dashboard show the same sentences.
#pragma once

#include <nlohmann/json.hpp>

namespace wovenline {

// The running control nodes and relays by their values of keys, the largest group first. Each group has those keys,
// "node_count", and the first few "names".
nlohmann::json group_running_nodes(const nlohmann::json& mesh, const std::vector<std::string>& keys);

// mesh is a reply of GET /v1/mesh. Causes come before their effects on callers.
std::vector<std::string> list_mesh_problems(const nlohmann::json& mesh);
// The part of those that concerns the reply itself, and so applies to every view of it.
std::vector<std::string> list_view_problems(const nlohmann::json& mesh);
// Why the links or the routes of mesh may lack rows.
std::vector<std::string> list_table_problems(const nlohmann::json& mesh);

}  // namespace wovenline
