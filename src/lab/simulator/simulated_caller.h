// An application with its SDK on virtual time.
#pragma once

#include "client/client.h"
#include "lab/checker/test_caller.h"
#include "lab/simulator/simulated_process.h"

namespace wovenline {

// Methods that change it run as actions of its partition.
class SimulatedCaller final : public SimulatedProcess {
 public:
  // plan, link_tuning and record outlive the caller.
  SimulatedCaller(const CallPlan& plan, CallerIndex caller_index, const LinkTuning& link_tuning, CallerRecord& record);
  ~SimulatedCaller() override;

  void join_call(const Ticket& ticket);
  void leave_call();

  // The faults of an application, for tests. The media source runs on, and what it offers meanwhile is lost.
  // While stopped there is no SDK instance; a new one starts from the first ticket.
  void set_stopped(bool is_stopped);
  void set_muted(bool is_muted) { is_muted_ = is_muted; }
  // Gives the SDK instance the second network of the caller's group, or takes it away.
  void set_second_network_up(bool is_up);

  // Null while there is no SDK instance.
  const Client* get_client() const;

 private:
  struct Call;

  void process_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay) override;
  void process_timer() override;
  void poll_client();

  const CallPlan& plan_;
  CallerIndex caller_index_;
  const LinkTuning& link_tuning_;
  CallerRecord& record_;
  std::unique_ptr<Call> call_;
  bool is_stopped_ = false;
  bool is_muted_ = false;
};

}  // namespace wovenline
