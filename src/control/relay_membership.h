// Which relays are in the ledger's directory: assigns IDs, registers the relays that report, and expires dead ones.
// Only the leader may call the methods that change the ledger. See journal/relay-membership.md.
#pragma once

#include "control/admission_config.h"
#include "control/ledger.h"
#include "control/region_map.h"

namespace wovenline {

class RelayMembership {
 public:
  // The references outlive this object.
  RelayMembership(const AdmissionConfig& config, Ledger& ledger, RelayRegistry& registry)
      : config_(config), ledger_(ledger), registry_(registry) {}

  // Whether the directory has the report's ID with another generation.
  bool is_id_in_use(const LoadReport& report) const;
  bool is_last_relay(RelayId relay) const;
  // Measures for how long each relay has been absent. Every node calls it at least once per kLoadReportInterval.
  void observe_relays(Instant now);
  // For removals that this node has missed, or whose relay was not in the directory.
  void forget_unlisted_relays(Instant now);
  std::vector<RelayId> list_absent_relays(Duration min_duration) const;
  // When this node learned of the newest expiry; kDistantPast if there has been none.
  Instant get_last_expiry_time() const { return last_expiry_time_; }

  // These change the ledger.

  // The ID of contact is ignored. A relay with the addresses of one in the directory gets its generation, so the
  // request can be repeated. Returns nullopt if the directory is full.
  std::optional<uint32_t> assign_generation(Instant now, RelayContact contact);
  // If the directory is full, expires the relay that has been out of contact for longest, or returns false.
  bool reserve_directory_entry(Instant now);
  // Ignores a new relay while the directory is full.
  void register_relay(const RelayContact& contact, uint32_t generation);
  // register_relay, and stores whether the relay is draining.
  void register_report(const LoadReport& report);
  // Callers can move to a relay that has never reported, so later leaders must know it too.
  void register_unreporting_relays();
  // Also ends the relay's rule of the policy and the hold on its calls, even after its expiry.
  void remove_relay(RelayId relay);
  // Their rules of the policy stay.
  void expire_absent_relays(Instant now);
  // Stores the delays to the nearest neighbours of each region without a live relay, since nothing measures them then.
  void store_region_delays(const RegionMap& map);

 private:
  // For a relay that is not in the directory.
  uint32_t choose_generation(const RelayContact& contact) const;
  bool is_drained(RelayId relay) const;
  void store_drain(RelayId relay, bool is_draining);
  void expire_relay(Instant now, RelayId relay);
  // contact has just left the directory.
  void forget_relay(const RelayContact& contact);
  void add_former_region(const std::string& region);
  // Erases the expired relays that `selects`, and the rules of those for which `keeps_rule` is false.
  void erase_expired_relays(const std::function<bool(const ExpiredRelay&)>& selects,
                            const std::function<bool(const ExpiredRelay&)>& keeps_rule);

  const AdmissionConfig& config_;
  Ledger& ledger_;
  RelayRegistry& registry_;
  // The time since each relay's last contact in which its region has reported.
  std::map<RelayId, Duration> absence_durations_;
  Instant observation_time_ = kDistantPast;
  uint64_t seen_expired_count_ = 0;
  Instant last_expiry_time_ = kDistantPast;
};

}  // namespace wovenline
