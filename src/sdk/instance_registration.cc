#include "sdk/instance_registration.h"

#include <pthread.h>

#include <mutex>
#include <set>

namespace wovenline {
namespace {

struct InstanceTable {
  std::mutex mutex;
  std::set<InstanceRegistration::Entry> entries;
  uint64_t registration_count = 0;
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
    pthread_atfork(nullptr, nullptr, create_instance_table);
  });
  const std::scoped_lock lock(instance_table->mutex);
  entry_ = {{ticket.call_id, ticket.participant, ticket.end_to_end_key}, ++instance_table->registration_count};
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

}  // namespace wovenline
