#include "call_population.h"

#include <utility>

#include "synthetic_session.h"

namespace wovenline {

void CallPopulation::record_admission(uint64_t number, const Ticket& ticket) {
  if (is_abandoned(number)) return;
  const std::scoped_lock lock(mutex_);
  if (number >= is_held_.size()) is_held_.resize(2 * number + 1);
  is_held_[number] = true;
  held_calls_.push_back({{number, ticket.call_id}, {ticket.relays.front().id, ticket.peer_relays.front()}});
  for (RelayId primary : held_calls_.back().primaries) {
    relays_[primary].slices[ticket.call_id % kCallSliceCount].push_back({number, ticket.call_id});
    relays_[primary].new_calls.push_back({ticket.call_id});
  }
}

std::optional<uint64_t> CallPopulation::take_oldest_call() {
  const std::scoped_lock lock(mutex_);
  if (held_calls_.empty()) return std::nullopt;
  const HeldCall call = held_calls_.front();
  held_calls_.pop_front();
  is_held_[call.number] = false;
  for (ParticipantIndex index = 0; index < 2 && reports_sessions_; ++index) {
    add_synthetic_session(call.call_id, index, {call.primaries[index], call.primaries[1 - index]},
                          relays_[call.primaries[index]].next_report);
  }
  return call.number;
}

void CallPopulation::complete_report(LoadReport& report) {
  const std::scoped_lock lock(mutex_);
  RelayCalls& relay = relays_[report.contact.id];
  std::deque<AttachedCall>& slice = relay.slices[report.slice_index];
  while (!slice.empty() && !is_held_[slice.front().number]) slice.pop_front();
  report.active_calls.swap(relay.new_calls);
  relay.new_calls.clear();
  report.ended_calls = std::exchange(relay.next_report.ended_calls, {});
  report.status_changes = std::exchange(relay.next_report.status_changes, {});
  for (const AttachedCall& call : slice) report.active_calls.push_back({call.call_id});
}

size_t CallPopulation::get_held_count() const {
  const std::scoped_lock lock(mutex_);
  return held_calls_.size();
}

std::vector<bool> CallPopulation::get_held_calls() const {
  const std::scoped_lock lock(mutex_);
  return is_held_;
}

}  // namespace wovenline
