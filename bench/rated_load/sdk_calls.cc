// Calls of the real SDK between the hub and the leaves, which judge the quality beside the light callers' load.
#include <deque>
#include <thread>
#include <wovenline/wovenline.hpp>

#include "drivers.h"
#include "flow_record.h"
#include "net/clocks.h"

namespace wovenline::rated_load {
namespace {

Ticket make_sdk_ticket(const LoadPlan& plan, const PlannedCall& call, ParticipantIndex participant) {
  const auto is_leaf = [&](const PlannedLeaf& leaf) { return leaf.contact.id == call.relay_id; };
  const auto leaf = std::ranges::find_if(plan.leaves, is_leaf);
  const std::array relays{plan.hub, leaf != plan.leaves.end() ? leaf->contact : plan.hub};
  Ticket ticket = plan.make_ticket(call, participant);
  ticket.region = relays[participant].region;
  ticket.relays = {relays[participant]};
  ticket.peer_relays = {relays[participant ^ 1].id};
  return ticket;
}

class SdkCaller {
 public:
  SdkCaller(const LoadPlan& plan, const PlannedCall& call, ParticipantIndex participant, FlowRecord& sent_flow,
            FlowRecord& received_flow)
      : source_(call.get_profile(), call.call_id + participant, from_seconds(call.start_s)),
        sent_flow_(sent_flow),
        call_({.ticket = encode_ticket(make_sdk_ticket(plan, call, participant)),
               .bind_ip = plan.caller_ip.to_string(),
               .use_application_loop = true,
               .disable_tls = true,
               .on_packet = [&received_flow, hub_id = plan.hub.id](const wovenline_packet& packet) {
                 // A call that has failed over to the leaves says nothing good about the hub.
                 if (std::count(packet.route, packet.route + packet.route_length, hub_id) != 0)
                   received_flow.record_delivery(read_monotonic_clock(), 0us, {packet.data, packet.size});
               }}) {}

  void run_pass(Duration elapsed_time) {
    while (source_.get_next_frame_time() <= elapsed_time) {
      const MediaFrame frame = source_.pop_frame();
      std::vector<ByteVector> payloads(frame.packet_count);
      std::vector<wovenline_buffer> buffers;
      for (ByteVector& payload : payloads) {
        payload.resize(frame.get_packet_size(buffers.size()));
        sent_flow_.record_offer(read_monotonic_clock(), frame.layer, payload);
        buffers.push_back({payload.data(), payload.size()});
      }
      frame.is_key_frame ? call_.send_key_frame(static_cast<wovenline_layer>(frame.layer), buffers)
                         : call_.send_frame(static_cast<wovenline_layer>(frame.layer), buffers);
    }
    call_.process_io();
  }

 private:
  MediaSource source_;
  FlowRecord& sent_flow_;
  Call call_;
};

}  // namespace

nlohmann::json play_sdk_calls(const LoadPlan& plan, Instant start_time) {
  const Instant measurement_time = start_time + plan.warmup_time;
  const Instant end_time = measurement_time + plan.measured_time;
  std::deque<FlowRecord> flows;
  std::deque<SdkCaller> callers;
  for (const PlannedCall& call : plan.sdk_calls) {
    FlowRecord& outward_flow = flows.emplace_back(call.call_id, measurement_time, end_time);
    FlowRecord& inward_flow = flows.emplace_back(call.call_id + 1, measurement_time, end_time);
    callers.emplace_back(plan, call, 0, outward_flow, inward_flow);
    callers.emplace_back(plan, call, 1, inward_flow, outward_flow);
  }
  for (Instant now = start_time; now < end_time + kDeliveryDeadline; now = read_monotonic_clock()) {
    for (SdkCaller& caller : callers) caller.run_pass(now - start_time);
    std::this_thread::sleep_for(now + kPassInterval - read_monotonic_clock());
  }
  FlowTotals totals;
  for (const FlowRecord& flow : flows) flow.add_to_totals(totals, false);
  return totals.to_json();
}

}  // namespace wovenline::rated_load
