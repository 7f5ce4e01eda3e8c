#include "client/relay_dialler.h"

namespace wovenline {
namespace {

constexpr size_t kHomeAttachmentCount = 2;
constexpr Duration kMaxHomeRetryDelay = 4s;
constexpr Duration kMaxOutsideRetryDelay = 30s;
// A search dials another relay of a region when one has not answered for this long.
constexpr Duration kDialTimeout = 300ms;
// Each dial costs a relay a handshake, and the last mile about 1 KB. A burst covers the regions of one relay list.
constexpr double kMaxDialsPerSecond = 4;
constexpr double kMaxDialBurst = 8;
// The first list of relays is requested after the call's set-up, so that a search can start without any relay.
constexpr Duration kFirstListRequestDelay = 1s;
constexpr Duration kListRequestInterval = 10s;
// Leaves time for a dial and the delay of a return within 15 s of a relay's restart.
constexpr Duration kContactRequestInterval = 3s;

}  // namespace

RelayDialler::RelayDialler(CallContext& context, RelayListener& listener, const UdpThrottleDetector& udp_throttle,
                           OwnedConnections& connections)
    : context_(context),
      listener_(listener),
      udp_throttle_(udp_throttle),
      connections_(connections),
      next_list_request_time_(context.now + kFirstListRequestDelay) {
  candidates_.add_contacts(context.ticket.relays);
}

bool RelayDialler::dial_relay(const RelayContact& contact) {
  if (connections_.size() >= kMaxConnectionCount ||
      !dial_bucket_.take_tokens(context_.now, 1, kMaxDialsPerSecond, kMaxDialBurst))
    return false;
  connections_.push_back(std::make_unique<RelayConnection>(context_, contact, listener_, udp_throttle_));
  connections_.back()->is_retry = candidates_.has_failed(contact.id);
  if (connections_.size() == 1) connections_.front()->set_primary(true);
  return true;
}

void RelayDialler::add_connections() {
  if (!add_missing_connections() || !has_requested_list_) request_relay_list(context_.ticket.peer_relays);
  const RelayContact* assigned = candidates_.choose_contact(context_.now, [this](const RelayContact& contact) {
    return contact.id == context_.get_assigned_relay() && !is_attached_to(contact.id);
  });
  if (assigned != nullptr) dial_relay(*assigned);
  request_assigned_contact();
}

// The assigned relay may have restarted with another address.
void RelayDialler::request_assigned_contact() {
  const RelayId assigned = context_.get_assigned_relay();
  if (context_.now < next_contact_request_time_ || !candidates_.has_failed(assigned) || connections_.empty() ||
      connections_.front()->get_state().service.relay_overloaded)
    return;
  if (send_list_request({assigned})) next_contact_request_time_ = context_.now + kContactRequestInterval;
}

// Returns false if the known relays are too few.
bool RelayDialler::add_missing_connections() {
  size_t home_count = 0;
  size_t outside_count = 0;
  for (const auto& connection : connections_) {
    if (connection->close_time != kNever || connection->get_state().service.draining) continue;
    // The way to this standby has become too slow for a failover, beyond the caller's own link.
    if (connection->is_impaired() && connection->get_quality().has_queue() &&
        !connections_.front()->get_quality().has_queue())
      continue;
    ++(is_home(connection->get_contact()) ? home_count : outside_count);
  }
  const bool is_attached = has_healthy_relay();
  while (connections_.size() < kMaxConnectionCount) {
    const bool lacks_any = home_count + outside_count < kAttachmentCount;
    if (!lacks_any && home_count >= kHomeAttachmentCount && outside_count > 0) return true;
    const auto choose_contact = [&](bool accepts_home, bool accepts_outside) {
      const Instant time = is_attached ? context_.now : kNever;
      const auto is_eligible = [&](const RelayContact& contact) {
        return (is_home(contact) ? accepts_home : accepts_outside) && !is_attached_to(contact.id);
      };
      // The relays of one outside region are reached over one path, and fail together.
      const RelayContact* independent = candidates_.choose_contact(time, [&](const RelayContact& contact) {
        return is_eligible(contact) &&
               (is_home(contact) || std::ranges::none_of(connections_, [&](const auto& connection) {
                  return connection->get_contact().region == contact.region;
                }));
      });
      return independent != nullptr ? independent : candidates_.choose_contact(time, is_eligible);
    };
    const RelayContact* contact = choose_contact(home_count < kHomeAttachmentCount, outside_count == 0);
    if (contact == nullptr && lacks_any) contact = choose_contact(true, true);
    if (contact == nullptr) break;
    ++(is_home(*contact) ? home_count : outside_count);
    if (!dial_relay(*contact)) return true;
  }
  return false;
}

void RelayDialler::add_search_connections(const AttachmentList& peer_relays) {
  if (!peer_relays.empty() && !candidates_.has_contact(peer_relays.front()) &&
      std::exchange(unknown_peer_primary_, peer_relays.front()) != peer_relays.front())
    next_list_request_time_ = std::min(next_list_request_time_, context_.now);
  // The last list may have omitted the near relays while they were down.
  if (!connections_.empty() && connections_.front()->is_impaired())
    next_list_request_time_ = std::min(next_list_request_time_, context_.now + kContactRequestInterval);
  request_relay_list(peer_relays);
  while (const RelayContact* contact = choose_search_contact(peer_relays)) {
    if (!dial_relay(*contact)) break;
  }
}

const RelayContact* RelayDialler::choose_search_contact(const AttachmentList& peer_relays) const {
  const RelayContact* peer_relay = candidates_.choose_contact(context_.now, [&](const RelayContact& contact) {
    return peer_relays.contains(contact.id) && !is_attached_to(contact.id);
  });
  if (peer_relay != nullptr) return peer_relay;
  // Without any relay there is no audio that further dials could harm.
  const Duration dial_timeout = has_healthy_relay() ? kDialTimeout : kDialTimeout / 2;
  return candidates_.choose_contact(context_.now, [&](const RelayContact& contact) {
    const auto covers_region = [&](const auto& connection) {
      const bool is_dial_overdue = context_.now - connection->get_health_change_time() > dial_timeout;
      const bool has_failed = connection->get_link() != nullptr ? !connection->is_healthy() : is_dial_overdue;
      return connection->get_contact().region == contact.region && !has_failed && connection->close_time == kNever;
    };
    const size_t covering_count = std::count_if(connections_.begin(), connections_.end(), covers_region);
    return !is_attached_to(contact.id) && covering_count < (is_home(contact) ? kHomeAttachmentCount : 1);
  });
}

bool RelayDialler::is_attached_to(RelayId relay) const {
  return std::ranges::any_of(connections_, [&](const auto& entry) { return entry->get_contact().id == relay; });
}

void RelayDialler::request_relay_list(const AttachmentList& peer_relays) {
  // A caller without a relay in its own region depends on links between regions from the start.
  const bool is_urgent = !has_requested_list_ && !connections_.empty() && connections_.front()->is_remote();
  if (context_.now < next_list_request_time_ && !is_urgent) return;
  if (!send_list_request(peer_relays)) return;
  next_list_request_time_ = context_.now + kListRequestInterval;
  has_requested_list_ = true;
}

bool RelayDialler::send_list_request(const AttachmentList& named_relays) {
  const auto connection = std::ranges::find_if(connections_, &RelayConnection::is_answering);
  if (connection == connections_.end()) return false;
  (*connection)->send_message(RelayListRequest{context_.get_home_region(), named_relays});
  return true;
}

void RelayDialler::record_failure(const RelayContact& contact) {
  candidates_.record_failure(context_.now, contact.id, is_home(contact) ? kMaxHomeRetryDelay : kMaxOutsideRetryDelay);
}

void RelayDialler::shorten_retry_delays(RelayId peer_primary) {
  candidates_.limit_retry_delays(context_.now, kDialTimeout, [&](const RelayContact& contact) {
    return contact.id == peer_primary || contact.region == context_.ticket.region;
  });
}

void RelayDialler::retry_failed_relays() {
  candidates_.limit_retry_delays(context_.now, 0ms, [](const RelayContact&) { return true; });
  next_list_request_time_ = std::min(next_list_request_time_, context_.now);
}

}  // namespace wovenline
