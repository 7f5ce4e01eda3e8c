#include "turn/sibling_relay.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

// Covers one lost notice.
constexpr Duration kNoticeLifetime = 2500ms;
// After a path has failed, a live relay answers the probe of another within this time and two direct round trips.
constexpr Duration kFailureConfirmationTime = 40ms;

}  // namespace

SiblingRelay::SiblingRelay(Worker& worker, const TurnGrant& grant)
    : worker_(worker), call_id_(grant.grant.call_id), peer_index_(grant.grant.participant ^ 1) {
  for (const RelayId relay : grant.terms.relays) {
    if (relay != worker.shared.config.self.id) id_ = relay;
  }
}

void SiblingRelay::send_notice(const ServingNotice& notice) {
  const ByteVector body = encode_message(notice);
  const Route route{worker_.shared.config.self.id};
  forward_packet({{.stream = Stream::kReport, .sender = peer_index_, .call_id = call_id_, .route = route}, body});
}

std::optional<ServingNotice> SiblingRelay::receive_notice(const Packet& packet) {
  if (packet.header.route.front() != id_) return std::nullopt;
  notice_time_ = worker_.now;
  return decode_message<ServingNotice>(packet.body);
}

void SiblingRelay::forward_packet(Packet packet) {
  PacketHeader& header = packet.header;
  if (id_ == kNoRelay || was_crossed(header)) return;
  const std::optional<Detour> detour = worker_.paths.find_detour(worker_.now, header.route, id_, kNoRelay, call_id_);
  if (!detour) return worker_.increment_counter(RelayCounter::kUnroutablePackets);
  header.route = detour->route;
  header.delay_ahead += detour->delay;
  header.alternates = {};
  worker_.forwarder.forward_packet(packet);
}

bool SiblingRelay::is_serving() const { return worker_.now - notice_time_ < kNoticeLifetime; }

bool SiblingRelay::detect_failure() {
  if (id_ == kNoRelay) return true;
  const PathChoice* path = worker_.paths.select_path(worker_.now, id_, call_id_, 0, 0);
  if (path == nullptr) return true;
  const Duration delay = worker_.topology->get_region_delay(worker_.shared.config.self.id, id_);
  return path->is_egress_suspect && worker_.now - path->failure_time >= kFailureConfirmationTime + 4 * delay;
}

}  // namespace wovenline
