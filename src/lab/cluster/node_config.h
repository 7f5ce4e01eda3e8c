// The configuration files of a cluster's nodes. Their paths are relative to the node's directory in ClusterDirectory.
#pragma once

#include "lab/addressing/address_plan.h"
#include "lab/addressing/machine_layout.h"
#include "runtime/operator/config_output.h"

namespace wovenline {

// With bypasses_emulator, the relay is dialled at its listen address.
RelayContact make_contact(const Scenario& scenario, const AddressPlan& addresses, RelayIndex relay,
                          bool bypasses_emulator);
toml::table make_relay_config(const Scenario& scenario, const AddressPlan& addresses, RelayIndex relay,
                              bool bypasses_emulator);
toml::table make_control_config(const Scenario& scenario, const AddressPlan& addresses, LabNodeIndex node);

}  // namespace wovenline
