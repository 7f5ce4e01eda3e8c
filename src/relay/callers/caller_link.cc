#include "relay/callers/caller_link.h"

#include "relay/callers/caller_table.h"
#include "relay/connection_table.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
// The caller's heartbeats keep the link alive, so the relay's own probes are a last resort.
constexpr Duration kIdleProbeInterval = 2 * kDormantHeartbeatInterval;

LinkConfig make_link_config(const WorkerContext& worker) {
  return {LinkKind::kAccess, kIdleProbeInterval, worker.shared.config.link_tuning};
}

}  // namespace

CallerLink::CallerLink(WorkerContext& worker, ConnectionTable& connections, CallerTable& callers,
                       const CallerHandshake& handshake, const SessionKeys& keys, const NetworkPath& path,
                       Duration round_trip_time)
    : Connection(worker, connections, make_link_config(worker),
                 std::make_unique<AccessPolicy>(make_link_config(worker), worker.now, worker.random()), keys, path,
                 round_trip_time),
      round_trip_time_(round_trip_time),
      callers_(callers),
      handshake_(handshake) {}

void CallerLink::handle_open() {
  session_ = callers_.find_or_create_session(handshake_);
  participant_ = session_->get_participant().get();
  session_->add_link(*this);
}

void CallerLink::prefetch_owners() const {
  prefetch_bytes(session_.get(), sizeof *session_);
  prefetch_bytes(participant_, sizeof *participant_);
}

void CallerLink::handle_close() {
  byte_meter_.add_new_bytes(link_.get_statistics(), worker_.access_bytes);
  session_->remove_link(*this);
}

bool CallerLink::handle_packet_message(Bytes message) {
  HeaderCompressor::Input input = compressor_.receive_message(worker_.now, message);
  if (input.reply) send_control_message(*input.reply);
  if (input.packet && input.packet->header.stream == Stream::kAudio) {
    if (const auto gain = arrival_monitor_.add_packet(worker_.now, input.packet->header.send_time_ms))
      worker_.standstill.record_arrival(worker_.now, *gain);
  }
  if (input.packet && !is_closed()) session_->handle_packet(*this, *input.packet);
  return !input.is_malformed;
}

bool CallerLink::handle_control_message(Bytes message) {
  const std::optional<UplinkMessage> request = decode_message<UplinkMessage>(message);
  if (!request) return has_unknown_type<UplinkMessage>(message);
  if (!is_closed()) session_->handle_message(*this, *request);
  return true;
}

Instant CallerLink::run_maintenance() {
  if (get_silence_duration() > kSessionTimeout + (role_ == PathRole::kDormant ? kDormantHeartbeatInterval : 0s)) {
    close_connection(0s);
    return kNever;
  }
  round_trip_time_ = get_policy().get_base_round_trip_time();
  byte_meter_.add_new_bytes(link_.get_statistics(), worker_.access_bytes);
  return std::min(session_->run_maintenance(), worker_.align_timeout(worker_.now + kMaintenanceInterval));
}

void CallerLink::send_message(const DownlinkMessage& message) {
  MessageBuffer buffer;
  send_control_message(encode_message(message, buffer));
}

void CallerLink::cover_standstill(PacketHeader& header) const {
  worker_.standstill.cover_translation(worker_.now, handshake_.accept_time, header.translation);
}

bool CallerLink::send_compressed_packet(Packet& packet, const MessageOptions& options) {
  // The caller does not read this field, and each change of it would start a context.
  packet.header.delay_ahead = {};
  PacketHeader header = packet.header;
  cover_standstill(header);
  PacketHeaderBuffer buffer;
  connections_.mark_connection(*this);
  return link_.send_message(worker_.now, compressor_.compress_header(worker_.now, header, buffer), packet.body,
                            options);
}

Duration CallerLink::get_silence_duration() const {
  return is_local_ ? 0us : worker_.now - link_.get_last_receive_time();
}

}  // namespace wovenline
