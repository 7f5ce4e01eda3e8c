// The operator's steps. Each talks to the running nodes of config, reports on standard output, and throws on failure.
#pragma once

#include <functional>

#include "runtime/control/supervisor/control_config.h"

namespace wovenline {

// Creates the cluster, once every node runs and none has data.
void bootstrap_cluster(const ControlConfig& config, Duration timeout);

// Removes the member of a dead node and waits until every node of config serves.
void replace_member(const ControlConfig& config, const std::string& dead_node_name, Duration timeout);

// Restarts a cluster without a quorum from the nodes that answer. It prints what could be lost, then calls confirm.
// Returns false if that declines.
bool recover_cluster(const ControlConfig& config, const std::function<bool()>& confirm, Duration timeout);

}  // namespace wovenline
