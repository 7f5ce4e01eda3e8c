// What a caller knows of its peer: where it is attached, what it reports, and whether the two still hear each other.
// When they do not, although their relays answer, it searches for a pair of relays that works.
#pragma once

#include "client/attachment_set.h"
#include "client/flow_receiver.h"

namespace wovenline {

class PeerTracker {
 public:
  PeerTracker(CallContext& context, AttachmentSet& attachments);

  // Returns true if arrival holds a report that is now the newest.
  bool record_arrival(const PacketHeader& header, const PacketArrival& arrival);
  void record_location(const CallerLocation& location);
  // Called every few tens of milliseconds.
  void run_maintenance(bool is_degraded);

  // Its primary comes first, unless only another of them is heard.
  AttachmentList get_relays() const;
  const PeerReport& get_report() const { return report_; }
  // The peer's view of this caller, once it has had time to hear it.
  Reception get_peer_reception() const;
  bool has_heard_peer() const { return first_arrival_time_ != kNever; }
  // Since the last packet, or since the client started.
  Duration get_silence_duration() const { return context_.now - last_arrival_time_; }
  // How long ago the peer may have sent the packet whose loss starved the call; negative before it is heard.
  Duration get_starvation_age() const { return context_.now - starvation_time_; }
  bool is_peer_silent() const;
  // Whether either caller does not hear the other.
  bool is_call_interrupted() const { return attempt_start_time_ != kNever; }
  AttachmentList list_heard_ingress_relays() const;
  // Set if this packet should also go through standbys; the value selects which.
  std::optional<size_t> get_alternate_attempt(Stream stream, uint16_t sequence) const;

 private:
  bool is_report_fresh() const;
  bool is_unheard_by_peer() const;
  bool is_primary_bypassed() const;
  bool needs_other_relays(bool is_degraded) const;
  void search_alternates();
  // How many layers, counted from audio, all known directions of both access links carry.
  uint8_t count_access_layers() const;
  bool is_path_congested() const;
  void request_location();
  RelayId find_better_primary() const;

  CallContext& context_;
  AttachmentSet& attachments_;
  CallerLocation location_;
  PeerReport report_;
  uint32_t report_epoch_ = 0;
  MeshTime report_send_time_;
  Instant report_arrival_time_ = kDistantPast;
  Instant first_arrival_time_ = kNever;
  // Since when the peer has reported that it does not hear this caller.
  Instant unheard_since_ = kNever;
  Instant last_arrival_time_;
  Instant starvation_time_ = kNever;
  Instant last_audio_time_ = kDistantPast;
  std::array<std::pair<Instant, RelayId>, AttachmentList::kCapacity> ingress_arrivals_;

  size_t attempt_ = 0;
  Instant attempt_start_time_ = kNever;
  Instant report_copy_end_time_ = kDistantPast;
  Instant interruption_start_time_ = kNever;
  // When an interruption last exceeded kCongestedSearchDelay.
  Instant long_interruption_time_ = kDistantPast;
  Instant overload_time_ = kDistantPast;
  Instant audio_copy_end_time_ = kDistantPast;
  Instant next_location_request_time_ = kDistantPast;
  AttachmentList published_relays_;
  Instant location_change_time_ = kDistantPast;
  RelayId better_primary_ = kNoRelay;
  Instant better_primary_time_;
};

}  // namespace wovenline
