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
  assign_if_set(loss_threshold_size, conditions.loss_threshold_size);
  assign_if_set(reorder_delay, conditions.reorder_delay);
  assign_if_set(batch_interval, conditions.batch_interval);
  assign_if_set(ecmp_loss_fraction, conditions.ecmp_loss_fraction);
  assign_if_set(ecmp_member_count, conditions.ecmp_member_count);
  assign_if_set(trace_queue_size, conditions.trace_queue_size);
  if (trace) conditions.trace = trace;
  assign_if_set(udp_capacity, conditions.udp_capacity);
  assign_if_set(udp_packet_limit, conditions.udp_packet_limit);
  if (direction == LinkDirection::kReverse) {
    if (reverse_trace) conditions.trace = reverse_trace;
    assign_if_set(reverse_batch_interval, conditions.batch_interval);
    assign_if_set(reverse_delay, conditions.delay);
    assign_if_set(reverse_capacity, conditions.capacity);
  }
}

}  // namespace wovenline
