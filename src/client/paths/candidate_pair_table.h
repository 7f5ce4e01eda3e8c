// Chooses the pairs that carry this caller's packets. Each caller chooses for its own direction, and receives on all
// its paths, so the two never negotiate. docs/failover.md has the states and invariants.
#pragma once

#include <string>
#include <vector>

#include "client/paths/call_conditions.h"
#include "client/paths/route_table.h"

namespace wovenline {

// A longer delay from end to end leaves no time for jitter and the clock bounds.
inline constexpr Duration kMaxSafeDelay = kDeliveryDeadline - 40ms;

using PairList = InlineVector<CandidatePair, kMaxAccessPathCount>;

class CandidatePairTable {
 public:
  // A relay must have worked for return_delay before the call moves to it for its cost alone.
  explicit CandidatePairTable(Duration return_delay) : return_delay_(return_delay) {}

  // egresses are the peer's relays in its order of preference. paths stay valid until the next call.
  void update_plan(Instant now, const PathList& paths, const AttachmentList& egresses,
                   const ReceiptList& reverse_receipts, const CallConditions& conditions);
  // An empty list also stands for a report that is overdue.
  void record_receiver_report(Instant now, const ReceiptList& receipts) {
    routes_.record_receiver_report(now, receipts);
  }
  void record_sent_audio(Instant now, RelayId ingress, RelayId egress, uint16_t sequence, bool is_duplicate = false) {
    routes_.find_or_add_row(ingress, egress)
        .record_sent_audio(now, sequence, is_duplicate && conditions_.is_mesh_congested);
  }
  // The pairs outside the plan that get a copy of the next report.
  PairList poll_probes(Instant now);

  const SendPlan& get_send_plan() const { return plan_; }
  // When update_plan must run even if no input has changed.
  Instant get_next_timeout() const {
    return is_replay_due_ ? promotion_time_ : std::min(promotion_time_, replay_time_);
  }
  bool is_path_in_use(PathId id) const;
  // Whether the selected link works so badly that other carriers and ports should be dialled.
  bool needs_alternatives() const { return needs_alternatives_; }
  bool needs_port() const { return needs_port_; }
  // The other ports to the selected relay, up to this path, are as lossy as the selected one. 0 if there is none.
  PathId get_last_lossy_port_id() const { return lossy_ports_.last_path_id; }
  bool is_selected_valid() const { return outage_start_time_ == kNever; }

 private:
  // A row of the table.
  struct Candidate {
    const AccessPath* path = nullptr;
    RouteRow* route = nullptr;

    CandidatePair get_pair() const { return {path->id, route->egress}; }
    bool is_valid() const { return path->is_valid() && route->validator.is_valid(); }
  };
  // What a trial should improve.
  enum class Motive : uint8_t { kLink, kRoute, kCost };
  struct Trial {
    CandidatePair pair;
    Motive motive = Motive::kCost;
    Instant start_time;
    // When the pair was first valid.
    Instant duplicate_start_time = kNever;
  };
  struct TimedPair {
    CandidatePair pair;
    Instant start_time = kDistantPast;
  };
  struct CarrierRow {
    Carrier carrier;
    PathValidator validator{kPairTimeouts};
    // A throttle passes a burst, so a trial outlasts the time for which the carrier last worked.
    Instant trial_start_time = kDistantPast;
    Duration survival_time{};
  };

  struct LossyPorts {
    PathId last_path_id = 0;
    int count = 0;
    Instant rejection_time = kDistantPast;
  };

  std::optional<Candidate> find_candidate(const CandidatePair& pair);
  // Every pair but the selected one whose access path is valid.
  std::vector<Candidate> list_candidates();
  CarrierRow& find_or_add_carrier(const Carrier& carrier);
  // Whether the egress is in this caller's region and the peer is not, so that the peer's link crosses between regions.
  bool has_remote_egress(const Candidate& candidate) const;
  // Whether a caller's link would cross a trunk's bottleneck, where its controller can neither pace nor shed it.
  bool evades_shedding(const Candidate& candidate) const;
  std::pair<PathCost, size_t> get_cost(const Candidate& candidate) const;
  void follow_egresses(const AttachmentList& egresses);
  void select_candidate(const Candidate& candidate);
  void set_fallback(const Candidate& candidate, Duration duration);
  // Starts the backoff of what distinguishes failed from other: its carrier, or else its route.
  void record_failure(const Candidate& failed, const Candidate& other);
  void recover_link();
  bool is_likely_valid(const Candidate& candidate) const;
  bool has_lost_route_behind_full_trunk() const;
  bool is_route_silent() const;
  bool awaits_congested_route() const;
  void recover_route();
  // Another relay of this caller's region that gets probes whatever the scope; null if there is no reason or relay.
  const AccessPath* find_sibling_to_probe() const;
  bool bypasses_congestion(const Candidate& candidate) const;
  bool carries_peer_audio(const Candidate& candidate) const;
  bool may_probe(const AccessPath& path) const;
  // Of the pairs that are likely to be valid, the one whose last probe is oldest. nullopt while a pair delivers.
  std::optional<CandidatePair> find_likely_pair_to_probe();
  void protect_suspect_route();
  // Whether candidate takes the duplicates from the running trial while the selected route does not deliver.
  bool outranks_trial(const Candidate& candidate);

  // These are in candidate_pair_trials.cc.
  std::pair<PathCost, size_t> get_trial_cost(const Candidate& candidate) const;
  bool is_link_impaired() const;
  // Whether path differs from the selected one only in its source port.
  bool is_other_port(const AccessPath& path) const;
  void reject_port(const AccessPath& path);
  void update_port_demand();
  // Whether the mesh's part of the selected pair has become so slow that its audio is about to be late.
  bool has_route_slowed() const;
  bool can_escape_full_link() const;
  // Whether a trial of candidate needs neither a backoff nor duplicates.
  bool is_urgent(const Candidate& candidate) const;
  bool ignores_carrier_backoff(const Candidate& candidate) const;
  bool should_return_to_drained_relay(const Candidate& candidate) const;
  // Whether a call may leave its closing path for candidate.
  bool may_succeed_closing_path(const Candidate& candidate) const;
  std::optional<Motive> find_motive(const Candidate& candidate);
  void start_trial();
  void continue_trial();
  bool is_improvement(const Candidate& candidate, Motive motive) const;
  void run_trials();

  const Duration return_delay_;
  RouteTable routes_;
  std::deque<CarrierRow> carriers_;
  // The arguments of the last update_plan.
  Instant now_;
  PathList paths_;
  AttachmentList egresses_;
  CallConditions conditions_;

  SendPlan plan_;
  Candidate selected_;
  // Since when the selected routes have not been valid.
  Instant outage_start_time_ = kDistantPast;
  Instant selection_time_ = kDistantPast;
  // Set while the selected link is down and another has answered.
  Instant promotion_time_ = kNever;
  // When the audio that the selected link has not acknowledged is sent again; kNever while no other path carries audio.
  Instant replay_time_ = kNever;
  bool is_replay_due_ = false;
  // The valid pair that carries duplicates while the selected route does not deliver.
  TimedPair replacement_;
  Instant reduced_probe_time_ = kDistantPast;
  Instant impairment_start_time_ = kNever;
  // Since when the selected path has been closing.
  Instant closing_start_time_ = kNever;
  bool was_stopping_ = false;
  // The trials that would leave drained_region_, which the policy drains, and the start of the last.
  std::string drained_region_;
  int region_exit_count_ = 0;
  Instant region_exit_time_ = kDistantPast;
  bool needs_alternatives_ = false;
  bool needs_port_ = false;
  LossyPorts lossy_ports_;
  std::optional<Trial> trial_;
  // Carries duplicates while the selected pair is new after a trial, or has just been in doubt.
  CandidatePair fallback_pair_;
  Instant fallback_end_time_ = kDistantPast;
};

}  // namespace wovenline
