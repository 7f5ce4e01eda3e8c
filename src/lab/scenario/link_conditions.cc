#include "lab/scenario/link_conditions.h"

namespace wovenline {
namespace {

template <typename Value, typename Target>
void assign_if_set(const std::optional<Value>& value, Target& target) {
  if (value) target = *value;
}

}  // namespace

void LinkSettings::apply_to(LinkConditions& conditions, LinkDirection direction) const {
  assign_if_set(delay, conditions.delay);
  assign_if_set(jitter, conditions.jitter);
  assign_if_set(loss_fraction, conditions.loss_fraction);
  assign_if_set(burst_duration, conditions.burst_duration);
  assign_if_set(reorder_fraction, conditions.reorder_fraction);
  assign_if_set(duplicate_fraction, conditions.duplicate_fraction);
  assign_if_set(corrupt_fraction, conditions.corrupt_fraction);
  assign_if_set(capacity, conditions.capacity);
  assign_if_set(queue_duration, conditions.queue_duration);
  if (queue_duration || queue_packet_count) conditions.queue_packet_count = queue_packet_count;
  assign_if_set(capacity_variation_fraction, conditions.capacity_variation_fraction);
  assign_if_set(competing_flow_count, conditions.competing_flow_count);
  assign_if_set(mtu, conditions.mtu);
  if (direction == LinkDirection::kReverse) {
    assign_if_set(reverse_delay, conditions.delay);
    assign_if_set(reverse_capacity, conditions.capacity);
  }
}

}  // namespace wovenline
