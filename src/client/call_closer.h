// Ends an instance. It repeats the final counts until a relay confirms them, and tells the peer of a hang-up.
#pragma once

#include "client/report_sender.h"

namespace wovenline {

class CallCloser {
 public:
  CallCloser(CallContext& context, AttachmentSet& attachments, const FlowSender& sender, ReportSender& reports)
      : context_(context), attachments_(attachments), sender_(sender), reports_(reports) {}

  // See Client for both.
  void close_call(DatagramSink& sink);
  Instant poll_close(DatagramSink& sink);
  // The call is deleted, or this instance is replaced. The peer gets no hang-up.
  void stop_instance(InstanceEnd end);
  bool is_hang_up() const { return is_hang_up_; }
  InstanceEnd get_end() const { return end_; }
  void record_confirmation() { close_deadline_ = kDistantPast; }
  void remove_connections() {
    standbys_at_close_ = {};
    attachments_.remove_all();
  }

 private:
  // Once the relays have ended the sessions, starts and ends the attempts to reach one.
  void update_redial();
  // While none of the caller's relays answers just after a hang-up, looks for another one, and redials that at once.
  void update_search();
  std::optional<RelayId> find_confirming_standby() const;
  void send_close_messages(Instant send_time, DatagramSink& sink);

  CallContext& context_;
  AttachmentSet& attachments_;
  const FlowSender& sender_;
  ReportSender& reports_;
  InstanceEnd end_ = InstanceEnd::kNone;
  // The application has closed the call before anything else ended it.
  bool is_hang_up_ = false;
  Instant close_time_ = kNever;
  Instant next_close_time_ = kNever;
  Instant close_deadline_ = kDistantPast;
  // Valid until remove_connections.
  ConnectionList standbys_at_close_;
  std::optional<RelayId> confirming_relay_;
  bool had_confirming_standby_ = false;
  // When the next attempt of update_redial starts, or the running one ends.
  Instant redial_time_ = kNever;
  size_t redial_count_ = 0;
  // The start of the search, its end, or the redial of found_relay_; kNever afterwards.
  Instant search_time_ = kNever;
  bool is_searching_ = false;
  std::optional<RelayId> found_relay_;
};

}  // namespace wovenline
