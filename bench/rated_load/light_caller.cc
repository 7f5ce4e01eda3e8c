#include "light_caller.h"

#include "link/rate/access/access_policy.h"
#include "net/clocks.h"
#include "wire/access_messages.h"
#include "wire/flow_cipher.h"

namespace wovenline::rated_load {
namespace {

// About those of an SDK's reports to its peer, and of its heartbeats.
constexpr Duration kReportInterval = 250ms;
constexpr size_t kReportSize = 48;
constexpr uint32_t kReportsPerHeartbeat = 4;
constexpr InstanceId kInstanceId = 1;

}  // namespace

LightCaller::LightCaller(CallerContext& context, const PlannedCall& call, ConnectionId index, UdpSocket& socket)
    : context_(context),
      call_(call),
      index_(index),
      socket_(socket),
      ticket_(context.plan.make_ticket(call, index % 2)),
      path_{.remote = context.plan.hub.addresses[0], .transport = call.uses_tls ? Transport::kTls : Transport::kUdp},
      initiator_({DatagramType::kCallerHello,
                  get_steering_byte(call.call_id),
                  context.plan.hub.id,
                  index,
                  ticket_.proof_key,
                  ticket_.sealed_grant,
                  {kSupportedFeatures, kInstanceId}},
                 context.entropy),
      source_(call.get_profile(), context.random(), from_seconds(call.start_s)),
      record_(call.call_id + index % 2, context.start_time + context.plan.warmup_time,
              context.start_time + context.plan.warmup_time + context.plan.measured_time),
      header_{.sender = ticket_.participant,
              .call_id = call.call_id,
              .epoch = kInstanceId,
              .delay_ahead = context.plan.access_round_trip,
              .alternates = {call.relay_id}},
      control_time_(context.start_time + from_seconds(call.start_s)) {}

Instant LightCaller::poll() {
  const Instant now = context_.now;
  while (context_.start_time + source_.get_next_frame_time() <= now) offer_frame(source_.pop_frame());
  if (control_time_ <= now) {
    control_time_ = now + kReportInterval;
    link_ ? send_reports() : send_datagram(path_, initiator_.build_hello(now));
  }
  if (link_ && link_->get_next_timeout() <= now) link_->poll(now, *this);
  for (const auto& stream : streams_) {
    if (stream && stream->has_queued_datagrams()) stream->flush_output();
  }
  return std::min(
      {context_.start_time + source_.get_next_frame_time(), control_time_, link_ ? link_->get_next_timeout() : kNever});
}

void LightCaller::offer_frame(const MediaFrame& frame) {
  thread_local std::array<uint8_t, kMaxPayloadSize + kSealTagSize> body{};
  header_.stream = to_stream(frame.layer);
  for (size_t index = 0; index < frame.packet_count; ++index) {
    const size_t size = frame.get_packet_size(index);
    if (call_.is_checked) record_.record_offer(context_.now, frame.layer, MutableBytes(body).first(size));
    header_.starts_key_frame = frame.is_key_frame && index == 0;
    header_.ends_frame = index + 1 == frame.packet_count;
    if (header_.translation && to_index(frame.layer) < carried_layer_count_)
      send_packet(Bytes(body).first(size + kSealTagSize));
  }
}

void LightCaller::send_packet(Bytes body) {
  const LoadPlan& plan = context_.plan;
  header_.sequence = ++sequences_[static_cast<size_t>(header_.stream)];
  header_.send_time_ms = context_.now.time_since_epoch() / 1ms;
  const MessageOptions options{
      .priority = header_.get_priority(),
      .latest_departure = context_.now + kDeliveryDeadline - 2 * plan.access_round_trip - plan.trunk_round_trip / 2,
      .hops_ahead = 2,
      .deferrable = header_.stream != Stream::kAudio,
      .is_frame_part = is_video(header_.stream)};
  PacketHeaderBuffer buffer;
  link_->send_message(context_.now, compressor_.compress_header(context_.now, header_, buffer), body, options);
}

void LightCaller::send_control_message(Bytes message) {
  link_->send_message(context_.now, message, {}, {.latest_departure = context_.now + kControlMessageLifetime});
}

void LightCaller::send_reports() {
  header_.stream = Stream::kReport;
  if (header_.translation) send_packet(std::array<uint8_t, kReportSize>{});
  if (report_count_++ % kReportsPerHeartbeat != 0) return;
  const CallerHeartbeat heartbeat{.sequence = report_count_,
                                  .primary = true,
                                  .role = PathRole::kActive,
                                  .peer_rates_kbit_s = ticket_.rates_kbit_s,
                                  .uptime_ms = static_cast<uint32_t>((context_.now - context_.start_time) / 1ms),
                                  .reaches_peer = true};
  MessageBuffer buffer;
  send_control_message(encode_message(UplinkMessage{heartbeat}, buffer));
}

void LightCaller::commit_datagram(const NetworkPath& path, size_t size) {
  if (path.transport != Transport::kUdp) {
    if (size > 0) find_or_open_stream(path.transport).queue_datagram(begin_datagram().first(size), path.transport);
  } else if (!context_.random.draw_chance(call_.loss_fraction)) {
    context_.send_batch.select_socket(socket_);
    context_.send_batch.commit_datagram(path, size);
  }
}

TlsStream& LightCaller::find_or_open_stream(Transport transport) {
  std::unique_ptr<TlsStream>& stream = streams_.at(static_cast<size_t>(transport) - 1);
  if (stream) return *stream;
  const int family = get_family(path_.remote.ip);
  FileDescriptor socket = open_socket(family, SOCK_STREAM);
  const int fd = check_system_call(socket.get(), "cannot open a TCP socket");
  const KernelAddress address = to_kernel_address(path_.remote, family);
  if (connect(fd, &address.generic, address.get_size()) != 0 && errno != EINPROGRESS) check_system_call(-1, "connect");
  context_.stream_owners[fd] = index_;
  stream = std::make_unique<TlsStream>(std::move(socket), TlsEndpoint::kClient, context_.poller);
  stream->configure_socket(transport);
  if (transport == Transport::kTls) stream_peer_id_ = context_.random();
  std::array<uint8_t, sizeof stream_peer_id_> preface{};
  ByteWriter(preface).write<uint64_t>(stream_peer_id_);
  stream->queue_datagram(preface, transport);
  return *stream;
}

void LightCaller::read_stream(uint64_t token) {
  Transport requested_transport = Transport::kTls;
  for (std::unique_ptr<TlsStream>& stream : streams_) {
    if (!stream || std::cmp_not_equal(stream->get_fd(), token)) continue;
    const bool was_established = stream->is_established();
    bool has_input = false;
    const bool is_open = stream->receive_datagrams([&](MutableBytes datagram, Transport transport) {
      has_input = true;
      requested_transport = std::max(requested_transport, transport);
      receive_datagram(datagram, context_.now);
    });
    if (!is_open) return stream.reset();
    if (!was_established || !has_input) stream->flush_output();
  }
  find_or_open_stream(requested_transport);
}

void LightCaller::receive_udp_datagram(MutableBytes datagram, Instant arrival_time) {
  if (!context_.random.draw_chance(call_.loss_fraction)) receive_datagram(datagram, arrival_time);
}

void LightCaller::receive_datagram(MutableBytes datagram, Instant arrival_time) {
  arrival_time_ = arrival_time;
  if (link_) {
    link_->receive_datagram(context_.now, path_, datagram, *this, context_.now - arrival_time);
    return;
  }
  const auto reply = initiator_.read_reply(context_.now, datagram);
  if (const auto* acceptance = std::get_if<Acceptance>(&reply)) start_link(*acceptance);
}

void LightCaller::start_link(const Acceptance& acceptance) {
  const LinkConfig config{LinkKind::kAccess, kSessionTimeout};
  auto policy = std::make_unique<AccessPolicy>(config, context_.now, context_.random());
  policy->set_role(AccessRole::kPrimary);
  policy->set_video_demand(sum_video_rates(ticket_.rates_kbit_s));
  const SessionKeys& keys = acceptance.keys;
  LinkSession session{keys.remote_id, keys.send_key, keys.receive_key, path_, acceptance.round_trip_time};
  session.store = &context_.store;
  link_ = std::make_unique<Link>(config, session, std::move(policy), context_.now, context_.random());
  control_time_ = context_.now;
}

void LightCaller::handle_message(Bytes message) {
  if (is_packet(message)) {
    const auto [packet, reply, is_malformed] = compressor_.receive_message(context_.now, message);
    if (reply) send_control_message(*reply);
    // The relay sends a second copy of audio without its body.
    if (!call_.is_checked || !packet || packet->header.stream >= Stream::kReport || packet->body.empty()) return;
    const Bytes payload = packet->body.first(packet->body.size() - std::min(packet->body.size(), kSealTagSize));
    return peer_->record_.record_delivery(arrival_time_, call_.uses_tls ? 0us : context_.plan.access_round_trip,
                                          payload);
  }
  const std::optional<DownlinkMessage> decoded = decode_message<DownlinkMessage>(message);
  const auto* notice = decoded ? std::get_if<RelayNotice>(&*decoded) : nullptr;
  if (notice == nullptr) return;
  carried_layer_count_ = notice->service.route_layer_count;
  if (notice->heartbeat_sequence == 0) return;
  // A new translation starts a header context, so only a clearly better bound replaces it.
  if (const Duration offset = notice->clock.time - context_.now; !header_.translation || offset > clock_offset_ + 5ms) {
    clock_offset_ = offset;
    header_.translation.emplace().add_link(offset, 0us, 0us);
  }
}

void LightCaller::add_to_totals(FlowTotals& totals) const {
  if (call_.is_checked)
    record_.add_to_totals(totals, call_.relay_id == context_.plan.hub.id && call_.loss_fraction == 0);
}

}  // namespace wovenline::rated_load
