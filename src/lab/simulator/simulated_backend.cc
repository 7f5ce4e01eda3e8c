#include "lab/simulator/simulated_backend.h"

#include <cmath>

namespace wovenline {
namespace {

// The tick interval of the simulated control nodes, within which a retry would meet the same state.
constexpr Duration kRetryDelay = 100ms;

CallRequest make_request(const CallPlan& plan, size_t call_index, CallMethod method) {
  CallRequest request{.method = method, .call_name = format_call_id(call_index)};
  if (method != CallMethod::kPut) return request;
  const PlannedCall& call = plan.calls[call_index];
  const std::vector<double>& video_kbit_s = plan.profiles[call.group_index].video_kbit_s;
  for (size_t index = 0; index < request.participants.size(); ++index) {
    Participant& participant = request.participants[index];
    participant.id = "p" + std::to_string(index);
    participant.region = plan.region_names[call.callers[index].region_index];
    participant.max_access_asymmetry = plan.profiles[call.group_index].max_access_asymmetry;
    std::transform(video_kbit_s.begin(), video_kbit_s.end(),
                   participant.rates_kbit_s.begin() + to_index(Layer::kVideo0),
                   [](double rate_kbit_s) { return std::ceil(rate_kbit_s); });
  }
  return request;
}

}  // namespace

SimulatedBackend::SimulatedBackend(Scheduler& scheduler, SimulatedControl& control, const CallPlan& plan,
                                   std::vector<AdmissionRecord>& records, AdmissionCallback start_call)
    : scheduler_(scheduler), control_(control), plan_(plan), records_(records), start_call_(std::move(start_call)) {
  request_due_calls();
}

void SimulatedBackend::request_due_calls() {
  for (; next_call_index_ < plan_.calls.size(); ++next_call_index_) {
    const Duration request_time = plan_.calls[next_call_index_].request_time;
    if (request_time > scheduler_.get_time())
      return scheduler_.schedule_at(request_time, [this] { request_due_calls(); });
    records_[next_call_index_] = {.outcome = AdmissionOutcome::kUndecided, .request_time = request_time};
    send_request(next_call_index_, CallMethod::kPut);
  }
}

void SimulatedBackend::send_request(size_t call_index, CallMethod method) {
  control_.submit_request(make_request(plan_, call_index, method), [this, call_index, method](const CallReply& reply) {
    if (reply.outcome != CallOutcome::kUnavailable) return handle_reply(call_index, method, reply);
    scheduler_.schedule_after(kRetryDelay, [this, call_index, method] { send_request(call_index, method); });
  });
}

void SimulatedBackend::handle_reply(size_t call_index, CallMethod method, const CallReply& reply) {
  AdmissionRecord& record = records_[call_index];
  const bool is_found = reply.outcome == CallOutcome::kOk || reply.outcome == CallOutcome::kCreated;
  if (method == CallMethod::kGet) {
    record.check = is_found ? AdmissionCheck::kFound : AdmissionCheck::kLost;
    return send_request(call_index, CallMethod::kDelete);
  }
  if (method == CallMethod::kPut) {
    record.outcome = is_found ? AdmissionOutcome::kAdmitted : AdmissionOutcome::kRefused;
    record.decision_time = scheduler_.get_time();
  }
  if (method == CallMethod::kDelete || !is_found) {
    ++closed_call_count_;
    return;
  }
  const Duration end_time = plan_.calls[call_index].end_time;
  if (scheduler_.get_time() < end_time) start_call_(call_index, issue_tickets(reply, control_.get_keys()));
  scheduler_.schedule_at(end_time, [this, call_index] { send_request(call_index, CallMethod::kGet); });
}

}  // namespace wovenline
