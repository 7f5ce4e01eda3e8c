// Gives the CandidatePairTable its inputs, and carries out its plan within the budget of the caller's networks.
#pragma once

#include "client/paths/audio_history.h"
#include "client/paths/recovery_monitor.h"
#include "client/paths/video_breaker.h"

namespace wovenline {

class PacketRouter {
 public:
  PacketRouter(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer);

  // Needs a primary, and sets the packet's alternates. Returns false if no link accepts the packet.
  bool send_packet(const Packet& packet, const MessageOptions& options);
  // The peer's newest report has just arrived.
  void record_report();
  // Called every few tens of milliseconds.
  void run_maintenance();
  // Follows the poll of the links. Returns the next timeout, which is the current time if the links must be polled
  // again.
  Instant poll();

  // Whether reports are probes that should follow each other sooner than usual.
  bool needs_fast_reports() const { return recovery_.is_interrupted() && conditions_.scope == RecoveryScope::kFull; }
  RelayId get_selected_egress() const { return table_.get_send_plan().selected.egress; }
  bool is_starved_of_cpu() const { return conditions_.is_starved_of_cpu; }
  // Whether the original of each audio packet takes TLS. It leaves a link that is down before the selection does.
  bool sends_audio_over_tls() const;
  // Sets the fields that the peer's choice of a pair needs.
  void fill_report(PeerReport& report) const;

 private:
  // Sends audio or a report on the original and the duplicate pair. Returns whether a link accepted it.
  bool send_by_plan(const Packet& packet, const MessageOptions& options);
  // Returns true if it has queued a datagram.
  bool update_plan();
  bool probe_standbys();
  void check_forwarding();
  void avoid_relay(RelayId relay);
  // second_egress makes the ingress send a duplicate there, unless it is kNoRelay.
  bool send_on_pair(const CandidatePair& pair, Packet packet, const MessageOptions& options, bool is_charged,
                    RelayId second_egress = kNoRelay);

  CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  RecoveryMonitor recovery_{context_, attachments_, peer_};
  CallConditions conditions_;
  CandidatePairTable table_;
  AudioHistory history_;
  VideoBreaker video_breaker_;
  // As of the last poll.
  bool was_in_doubt_ = false;
  PathId down_path_id_ = 0;
  Instant next_link_probe_time_ = kDistantPast;
  Instant avoidance_end_time_ = kDistantPast;
  // Whether this caller has found the black hole that it avoids, and not its peer.
  bool has_found_black_hole_ = false;
};

}  // namespace wovenline
