#include "lab/load/multiplexed_caller.h"

#include <utility>

#include "net/clocks.h"

namespace wovenline {
namespace {

// As in the SDK's own driver.
constexpr Duration kMaxTimeout = 1s;

thread_local std::array<uint8_t, kMaxDatagramSize> send_buffer;

}  // namespace

MultiplexedCaller::MultiplexedCaller(const LoadContext& context, CallerThreadState& thread_state,
                                     CallerIndex caller_index, const std::string& ticket, RecordStream& stream)
    : LoadCaller(context, thread_state, caller_index),
      caller_index_(caller_index),
      stream_(stream),
      client_(make_client_config(), decode_ticket(ticket), read_local_time(), entropy_) {
  if (context.plan.profiles[context.plan.get_call(caller_index).group_index].has_second_network)
    client_.set_network(1, {.has_ipv6 = false, .is_metered = true});
}

MultiplexedCaller::~MultiplexedCaller() { client_.close_call(read_local_time(), *this); }

ClientConfig MultiplexedCaller::make_client_config() {
  return {.first_network = {.has_ipv6 = false},
          .observe_discarded_packet =
              [this](Layer layer, Bytes payload) { application_.record_discard(context_.read_time(), layer, payload); },
          .close_udp_port = [this](NetworkId id, uint8_t port_index) { ports_.close_port(id, port_index); }};
}

void MultiplexedCaller::receive_datagram(const CallerStreamHeader& header, MutableBytes datagram) {
  if (!std::exchange(is_prefetched_, true)) client_.prefetch_state();
  if (const std::optional<NetworkPath> source = ports_.find_path(header.port, header.relay))
    client_.receive_datagram(read_local_time(), *source, datagram);
}

Duration MultiplexedCaller::process_events(bool) {
  if (!std::exchange(is_prefetched_, false)) client_.prefetch_state();
  while (const std::optional<ReceivedPacket> packet = client_.pop_packet(read_local_time())) {
    record_delivery(context_.read_time(), packet->layer, packet->payload, {packet->route.begin(), packet->route.end()});
  }
  while (const std::optional<Layer> layer = application_.pop_key_frame_request()) {
    client_.request_key_frame(read_local_time(), *layer);
  }
  const Duration frame_time = send_due_frames(
      [this](Layer layer, Bytes payload) { client_.send_packet(read_local_time(), layer, payload); }, [](Layer) {});
  const Instant now = read_local_time();
  const Instant timeout = std::clamp(client_.poll(now, *this), now, now + kMaxTimeout);
  while (const std::optional<ClientEvent> event = client_.pop_event()) {
    application_.handle_event(context_.read_time(), *event, client_.get_status(), client_.get_status_reason(),
                              client_.get_send_target());
  }
  return std::min(frame_time, clock_.to_true_time(timeout));
}

MutableBytes MultiplexedCaller::begin_datagram() { return send_buffer; }

void MultiplexedCaller::commit_datagram(const NetworkPath& path, size_t size) {
  const CallerStreamHeader header{read_monotonic_clock(),      caller_index_,   path.remote,
                                  static_cast<uint16_t>(size), path.network_id, ports_.get_port(path)};
  stream_.append_record(header, {send_buffer.data(), size}, kDistantPast);
}

}  // namespace wovenline
