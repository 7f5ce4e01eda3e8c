#include "client/flow_sender.h"

namespace wovenline {
namespace {

// One deadline's worth of a 15 Mbit/s call.
constexpr size_t kMaxPendingPackets = 640;
// The receiver refuses send times that go back within an epoch, so a larger correction of mesh time starts a new one.
constexpr Duration kMaxSendTimeRegression = 500ms;
// The error of the relays' clocks at both ends, at the default setting.
constexpr Duration kClockErrorAllowance = 10ms;
// The delays ahead are estimates, so every packet gets at least this long for its first transmission.
constexpr Duration kMinDepartureTime = 20ms;

}  // namespace

FlowSender::FlowSender(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer)
    : context_(context),
      attachments_(attachments),
      peer_(peer),
      cipher_(context.ticket.end_to_end_key, context.ticket.call_id, context.ticket.participant),
      epoch_(context.entropy.draw_integer()) {
  for (uint16_t& sequence : last_sequences_) sequence = context.random();
}

bool FlowSender::send_payload(Stream stream, Bytes payload) {
  const uint16_t sequence = ++last_sequences_[static_cast<size_t>(stream)];
  flush_pending();
  if (seal_and_send(context_.now, stream, sequence, payload)) return true;
  if (pending_.size() >= kMaxPendingPackets) return false;
  pending_.push_back({context_.now, stream, sequence, ByteVector(payload.begin(), payload.end())});
  return true;
}

void FlowSender::flush_pending() {
  if (pending_.empty()) return;
  std::erase_if(pending_, [this](const PendingPacket& packet) {
    return context_.now - packet.offer_time >= kDeliveryDeadline ||
           seal_and_send(packet.offer_time, packet.stream, packet.sequence, packet.payload);
  });
  if (pending_.empty()) pending_.shrink_to_fit();
}

void FlowSender::update_delays() {
  if (const RelayConnection* primary = attachments_.get_primary()) {
    access_round_trip_time_ = primary->get_link()->get_statistics().min_round_trip_time;
  }
}

bool FlowSender::seal_and_send(Instant offer_time, Stream stream, uint16_t sequence, Bytes payload) {
  const RelayConnection* primary = attachments_.get_primary();
  const std::optional<TimeBounds> bounds = context_.clock.get_bounds(offer_time);
  if (primary == nullptr || !bounds) return false;
  const MeshTime send_time = bounds->earliest;
  if (send_time < newest_send_time_ - kMaxSendTimeRegression) {
    epoch_ = context_.entropy.draw_integer();
    newest_send_time_ = send_time;
  }
  newest_send_time_ = std::max(newest_send_time_, send_time);

  // Reports update the peer's estimate of this round trip, so an outdated estimate must not make them expire.
  const Duration peer_access_delay = stream == Stream::kReport ? 0us : peer_.get_report().access_round_trip_time;
  const PacketHeader header{.stream = stream,
                            .sender = context_.ticket.participant,
                            .call_id = context_.ticket.call_id,
                            .epoch = epoch_,
                            .sequence = sequence,
                            .send_time_ms = static_cast<uint16_t>(to_whole_milliseconds(send_time)),
                            .delay_ahead = peer_access_delay + kClockErrorAllowance / 2,
                            .alternates = peer_.get_relays()};
  std::array<uint8_t, kMaxPayloadSize + kSealTagSize> body_buffer;
  const MutableBytes body = MutableBytes(body_buffer).first(payload.size() + kSealTagSize);
  cipher_.seal_payload(header, send_time, payload, body);

  // The uplink's delay and the width of this caller's clock bound add up to one round trip.
  const RelayNotice& relay_state = primary->get_state();
  const Duration time_left = kDeliveryDeadline - access_round_trip_time_ - kClockErrorAllowance / 2 -
                             relay_state.route_delay - header.delay_ahead;
  const MessageOptions options{.priority = header.get_priority(),
                               .latest_departure = std::max(offer_time + time_left, context_.now + kMinDepartureTime),
                               .hops_ahead = std::max<uint8_t>(relay_state.route_length, 1)};
  PacketHeaderBuffer header_buffer;
  const Bytes encoded_header = encode_packet_header(header, header_buffer);
  attachments_.send_packet(encoded_header, body, options);
  const bool is_shed = relay_state.service.route_layer_count == 0;
  if (const std::optional<size_t> attempt = peer_.get_alternate_attempt(stream, sequence); attempt && !is_shed) {
    send_alternate_copy(header, body, options, *attempt);
  } else if (stream == Stream::kReport && !is_shed) {
    for (const RelayConnection* candidate : attachments_.list_return_candidates())
      candidate->get_link()->send_message(context_.now, encoded_header, body, options);
  }
  return true;
}

// The copy avoids both callers' primaries. Successive attempts try each pair of standbys; a search uses all of this
// caller's at once. Once the callers hear each other again, it takes the relays through which they do.
void FlowSender::send_alternate_copy(PacketHeader header, Bytes body, const MessageOptions& options, size_t attempt) {
  const ConnectionList standbys =
      attachments_.is_searching() ? attachments_.list_linked_standbys() : attachments_.list_standbys();
  AttachmentList& targets = header.alternates;
  if (standbys.empty() && targets.size() < 2) return;
  const RelayConnection* proven = peer_.is_call_interrupted() ? nullptr : attachments_.find_delivering_standby();
  if (targets.size() >= 2 && proven == nullptr) {
    std::rotate(targets.begin(), targets.begin() + 1 + (attempt + attempt / 2) % (targets.size() - 1), targets.end());
  }
  const auto send_copy = [&](const RelayConnection& connection) {
    PacketHeader copy = header;
    // A relay that both callers are attached to needs no route.
    auto* shared_relay = std::find(copy.alternates.begin(), copy.alternates.end(), connection.get_contact().id);
    if (shared_relay != copy.alternates.end() && attachments_.is_searching()) {
      std::iter_swap(copy.alternates.begin(), shared_relay);
    }
    PacketHeaderBuffer header_buffer;
    connection.get_link()->send_message(context_.now, encode_packet_header(copy, header_buffer), body, options);
  };
  if (standbys.empty()) return send_copy(*attachments_.get_primary());
  if (!attachments_.is_searching())
    return send_copy(proven != nullptr ? *proven : *standbys[attempt % standbys.size()]);
  // Reports also go through relays without a route, and so find out when they have one.
  for (const RelayConnection* standby : standbys) {
    if (header.stream == Stream::kReport || standby->get_state().service.has_route) send_copy(*standby);
  }
}

std::array<uint16_t, kLayerCount> FlowSender::get_last_sequences() const {
  std::array<uint16_t, kLayerCount> sequences{};
  std::copy_n(last_sequences_.begin(), kLayerCount, sequences.begin());
  return sequences;
}

}  // namespace wovenline
