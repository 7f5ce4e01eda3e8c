// Decides from the scenario alone whether any protocol could prove that a flow's packets are in time. Without such a
// proof promise 1 forbids their delivery, so the flow has no path in the sense of promises 3 and 4.
#pragma once

#include "lab/checker/flow_trace.h"

namespace wovenline {

// The least age that the receiver could prove for a packet that sender sends at time, or an hour if it could prove
// none.
//
// That is the packet's delay plus the shortest chain of messages from the receiver's clock back to the sender's: with
// the receiver's clock behind by that sum, all timestamps could be the same. A synchronized kernel links its relay's
// clock with UTC at the cost of its error bound. Every assumption favours the proof: messages have no jitter or loss,
// clocks do not drift, each relay and caller exchanges timestamps with all that it reaches, and only a reboot erases
// them.
Duration compute_min_provable_age(const Scenario& scenario, const CallPlan& plan, CallerIndex sender, Duration time,
                                  bool trusts_rebooted_kernels = true);

}  // namespace wovenline
