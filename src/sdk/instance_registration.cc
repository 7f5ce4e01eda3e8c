#include "sdk/instance_registration.h"

#include <deque>
#include <mutex>
#include <set>

#include "net/platform/thread.h"

namespace wovenline {
namespace {

// A policer refills within seconds, so only the newest matter.
constexpr size_t kMaxSavedPolicerCount = 1024;

struct InstanceTable {
  std::mutex mutex;
  std::set<InstanceRegistration::Entry> entries;
  uint64_t registration_count = 0;
  // Of closed instances, newest first.
  std::deque<std::pair<InstanceRegistration::ParticipantId, Policer>> saved_policers;
};

// Never freed, because static objects may close calls.
InstanceTable* instance_table = nullptr;

void create_instance_table() { instance_table = new InstanceTable; }

}  // namespace

InstanceRegistration::InstanceRegistration(const Ticket& ticket) {
  static std::once_flag initialization;
  std::call_once(initialization, [] {
    create_instance_table();
    // Another thread may hold the mutex at a fork.
    add_fork_handler(create_instance_table);
  });
  const std::scoped_lock lock(instance_table->mutex);
  const size_t key_hash = std::hash<std::string_view>{}(to_text(ticket.end_to_end_key));
  entry_ = {{ticket.call_id, ticket.participant, key_hash}, ++instance_table->registration_count};
  instance_table->entries.insert(entry_);
}

void InstanceRegistration::mark_closed() const {
  const std::scoped_lock lock(instance_table->mutex);
  instance_table->entries.erase(entry_);
}

bool InstanceRegistration::has_open_successor() const {
  const std::scoped_lock lock(instance_table->mutex);
  const auto next = instance_table->entries.upper_bound(entry_);
  return next != instance_table->entries.end() && next->first == entry_.first;
}

void InstanceRegistration::save_policer(Policer policer, Duration clock_offset) const {
  policer.shift_clock(-clock_offset);
  const std::scoped_lock lock(instance_table->mutex);
  instance_table->saved_policers.emplace_front(entry_.first, policer);
  if (instance_table->saved_policers.size() > kMaxSavedPolicerCount) instance_table->saved_policers.pop_back();
}

Policer InstanceRegistration::load_policer(Duration clock_offset) const {
  const std::scoped_lock lock(instance_table->mutex);
  for (const auto& [participant_id, saved_policer] : instance_table->saved_policers) {
    if (participant_id != entry_.first) continue;
    Policer policer = saved_policer;
    policer.shift_clock(clock_offset);
    return policer;
  }
  return {};
}

}  // namespace wovenline
