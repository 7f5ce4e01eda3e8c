// The caller role, without sockets, threads or clocks. The SDK wraps it in the C API.
#pragma once

#include <memory>
#include <optional>

#include "client/client_types.h"
#include "client/messages/message_result.h"
#include "clock/time_bounds.h"
#include "common/datagram.h"
#include "wire/ticket.h"

namespace wovenline {

class Policer;

// Drift widens a sample by 0.2 ms on each side in this time.
inline constexpr Duration kApplicationClockInterval = 1s;
// Covers the age of the samples in a link's least round trip.
inline constexpr Duration kLocalDelayWindow = 2s;

// As long as a relay keeps the session of a silent caller.
inline constexpr Duration kCloseTimeout = 10s;

// The driver calls poll after each batch of other calls, and again at the time that poll returns.
class Client {
 public:
  // entropy outlives the client.
  Client(const ClientConfig& config, const Ticket& ticket, Instant now, EntropySource& entropy);
  ~Client();

  // The deadline starts age before now, even if an earlier call has passed a later time. A video frame above its
  // layer's admitted rate is dropped whole. Of audio, only the excess packets are dropped.
  SendResult send_frame(Instant now, Layer layer, std::span<const Bytes> payloads, Duration age = {},
                        bool is_key_frame = false);
  SendResult send_packet(Instant now, Layer layer, Bytes payload) { return send_frame(now, layer, {&payload, 1}); }
  void receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram);
  Instant poll(Instant now, DatagramSink& sink);
  // For a thread with more clients than fit in its cache, before it calls the methods above.
  void prefetch_state() const;

  // Returns the next packet that is provably within its deadline at now, so now is read just before each call.
  std::optional<ReceivedPacket> pop_packet(Instant now);
  // Counts the last result of pop_packet as late. No datagram may have been received since.
  void discard_popped_packet();
  std::optional<ClientEvent> pop_event();

  // bytes has 1 to kMaxDataMessageSize bytes. Returns nullopt if too many messages await their result.
  std::optional<DataMessageId> send_message(Instant now, Bytes bytes);
  // Both return the peer's next message. Only pop_message removes it, and confirms it to the peer.
  std::optional<ByteVector> peek_message();
  std::optional<ByteVector> pop_message();
  std::optional<MessageResult> pop_message_result();
  bool has_message_result() const;

  // Asks the other participant for a key frame.
  void request_key_frame(Instant now, Layer layer);
  void set_layer_paused(Layer layer, bool paused);
  // Stops or resumes a video layer at the other participant.
  void set_layer_subscribed(Layer layer, bool is_subscribed);
  // Adds a network, or changes its configuration.
  void set_network(NetworkId id, const NetworkConfig& config);
  // Moves the call to another network, and then calls ClientConfig::close_network.
  void remove_network(Instant now, NetworkId id);
  // The application's own clock read utc between start_time and end_time. Due every kApplicationClockInterval.
  void add_clock_sample(Instant start_time, const TimeBounds& utc, Instant end_time);
  // Up to delay of a round trip of the last kLocalDelayWindow was spent in this device: between poll and the
  // transmission, and between the arrival and receive_datagram. A bound on the link's asymmetry does not cover that.
  void set_max_local_delay(Duration delay);
  // Tells the peer and the relays, with several copies. Only receive_datagram and poll_close may follow.
  void close_call(Instant now, DatagramSink& sink);
  // In place of close_call, if the participant has opened the call again. Only the relays are told, by poll_close.
  void close_as_replaced(Instant now);
  // Whether close_call has ended this instance, so that poll_close sends a hang-up.
  bool is_hanging_up() const;
  // Repeats that, and after kCloseTimeout redials at growing intervals. Returns the next timeout, or kNever once a
  // relay has confirmed or an hour has passed.
  Instant poll_close(Instant now, DatagramSink& sink);

  // Relays keep a participant's policer when it reopens the call, so a new instance continues that of the previous one.
  const Policer& get_policer() const;
  void set_policer(const Policer& policer);

  CallStatus get_status() const;
  StatusReason get_status_reason() const;
  SendTarget get_send_target() const;
  // The admitted rate of this participant's audio or of the peer's, whichever is higher.
  uint32_t get_max_audio_kbit_s() const;
  ClientStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
