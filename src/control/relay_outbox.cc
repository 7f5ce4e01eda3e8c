#include "control/relay_outbox.h"

#include <utility>

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// Per relay and kind. It exceeds the calls of a full relay, and bounds what accumulates for a dead one.
constexpr size_t kMaxPendingUpdates = 16'384;

const LimitCounter kOutboxLimit("relay_updates", "deletions and rate changes reach a relay up to 9 s late");

// The same on every node, and never 0, which is the version of a relay that has just started.
uint64_t hash_directory(const RelayDirectory& directory) {
  uint64_t hash = 0;
  for (const auto& [id, contact] : directory) {
    hash = combine_hashes(hash, id);
    hash = combine_hashes(hash, hash_bytes(to_bytes(contact.name)));
    hash = combine_hashes(hash, hash_bytes(to_bytes(contact.region)));
    for (const SocketAddress& address : contact.addresses) {
      hash = combine_hashes(hash, std::hash<SocketAddress>()(address));
    }
  }
  return hash | 1;
}

}  // namespace

void RelayOutbox::add_revocation(RelayId relay, CallId call_id) {
  std::vector<CallId>& calls = updates_[relay].revoked_calls;
  if (calls.size() < kMaxPendingUpdates) calls.push_back(call_id);
}

void RelayOutbox::add_rate_update(RelayId relay, const RateUpdate& update) {
  std::vector<RateUpdate>& updates = updates_[relay].rate_updates;
  if (updates.size() < kMaxPendingUpdates) updates.push_back(update);
}

ControlUpdate RelayOutbox::take_update(const LoadReport& report,
                                       const std::shared_ptr<const RelayDirectory>& directory) {
  if (hashed_directory_ != directory) {
    hashed_directory_ = directory;
    membership_version_ = hash_directory(*directory);
    std::erase_if(updates_, [&](const auto& entry) { return !directory->contains(entry.first); });
  }
  ControlUpdate update = std::exchange(updates_[report.contact.id], {});
  // Counted only here, because the updates of a dead relay are not needed.
  if (std::max(update.revoked_calls.size(), update.rate_updates.size()) == kMaxPendingUpdates)
    kOutboxLimit.record_overflow();
  if (update.policy && update.policy->compute_version() == report.policy_version) update.policy.reset();
  update.membership_version = membership_version_;
  if (report.membership_version != membership_version_) {
    for (const auto& [id, contact] : *directory) {
      if (!is_placeholder(contact)) update.members.push_back(contact);
    }
  }
  return update;
}

}  // namespace wovenline
