// The application backend on virtual time: it admits, checks and deletes the planned calls.
#pragma once

#include "lab/checker/run_record.h"
#include "lab/simulator/simulated_control.h"

namespace wovenline {

class SimulatedBackend {
 public:
  // Receives the tickets of each call that is admitted before its end.
  using AdmissionCallback = std::function<void(size_t call_index, const std::array<Ticket, 2>& tickets)>;

  // The references outlive the backend.
  SimulatedBackend(Scheduler& scheduler, SimulatedControl& control, const CallPlan& plan,
                   std::vector<AdmissionRecord>& records, AdmissionCallback start_call);

  // Whether a call still waits for a decision, its check or its deletion.
  bool has_open_calls() const { return closed_call_count_ < plan_.calls.size(); }

 private:
  void request_due_calls();
  // Repeats the request until the reply is a decision.
  void send_request(size_t call_index, CallMethod method);
  void handle_reply(size_t call_index, CallMethod method, const CallReply& reply);

  Scheduler& scheduler_;
  SimulatedControl& control_;
  const CallPlan& plan_;
  std::vector<AdmissionRecord>& records_;
  AdmissionCallback start_call_;
  size_t next_call_index_ = 0;
  size_t closed_call_count_ = 0;
};

}  // namespace wovenline
