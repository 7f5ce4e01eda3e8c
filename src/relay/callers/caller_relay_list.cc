// Tells a caller which relays it can attach to, so that a call outlives all the relays of its ticket.
#include "relay/callers/caller_session.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// Building a list takes time in proportion to the mesh, and a caller of a larger mesh knows more alternatives.
constexpr Duration kMinListCheckInterval = 3s;
constexpr Duration kListCheckIntervalPerRelay = 100ms;
// A relay that is about to stop repeats the list, which may have been lost or have found the caller's table full.
constexpr Duration kStoppingListInterval = 1s;

uint64_t hash_relay_list(const RelayList& list) {
  MessageBuffer buffer;
  return hash_bytes(encode_message(DownlinkMessage{list}, buffer));
}

}  // namespace

void CallerSession::handle_request(CallerLink& /*link*/, const RelayListRequest& request) {
  list_region_ = request.region.substr(0, kMaxNameSize);
  const RelayList list = build_relay_list();
  sent_list_hash_ = hash_relay_list(list);
  list_check_time_ = worker_.now;
  send_message(list);
  RelayList peer_list;
  for (const RelayId relay : request.peer_relays) {
    if (const RelayContact* contact = worker_.topology->find_contact(relay)) peer_list.relays.push_back(*contact);
  }
  if (!peer_list.relays.empty()) send_message(peer_list);
}

RelayList CallerSession::build_relay_list() const {
  return {worker_.topology->list_attachment_candidates(list_region_, combine_hashes(grant_.call_id, grant_.participant),
                                                       kMaxListedRelays,
                                                       selected_link_->get_link().get_path().remote.ip.is_ipv4())};
}

void CallerSession::refresh_relay_list() {
  if (state_ != State::kAttached || selected_link_->is_local() || worker_.topology == nullptr) return;
  // The interval restarts, so that no list competes with the replay of a failover to this relay.
  if (list_check_time_ == kNever || (!service_.draining && (!is_primary() || service_.relay_overloaded)))
    list_check_time_ = worker_.now;
  const Duration interval =
      worker_.is_draining() ? kStoppingListInterval
                            : std::max(kMinListCheckInterval, kListCheckIntervalPerRelay *
                                                                  std::ssize(worker_.topology->get_directory().nodes));
  if (worker_.now - list_check_time_ < interval) return;
  list_check_time_ = worker_.now;
  const RelayList list = build_relay_list();
  const uint64_t hash = hash_relay_list(list);
  if (std::exchange(sent_list_hash_, hash) != hash || worker_.is_draining()) send_message(list);
}

}  // namespace wovenline
