#pragma once

#include <algorithm>
#include <mutex>
#include <wovenline/wovenline.hpp>

#include "support/wait_until.h"
#include "wire/ticket.h"

namespace wovenline {

// A call on its own thread that records what it receives.
class RecordingCaller {
 public:
  struct Packet {
    wovenline_layer layer;
    std::string payload;
    std::vector<RelayId> route;
  };

  explicit RecordingCaller(const Ticket& ticket, CallOptions options = {})
      : call(add_callbacks(ticket, std::move(options))) {}

  std::optional<Packet> find_packet(const std::string& payload) {
    const std::scoped_lock lock(mutex_);
    const auto packet =
        std::find_if(packets_.begin(), packets_.end(), [&](const Packet& other) { return other.payload == payload; });
    return packet == packets_.end() ? std::nullopt : std::optional(*packet);
  }

  template <typename Predicate>
  bool has_event(Predicate predicate) {
    const std::scoped_lock lock(mutex_);
    return std::any_of(events_.begin(), events_.end(), predicate);
  }

  // Sends a payload that is new to the receiver at the audio packet rate until it arrives.
  std::optional<Packet> transfer_packet(RecordingCaller& receiver, wovenline_layer layer = WOVENLINE_LAYER_AUDIO,
                                        size_t size = 100) {
    std::string payload = std::to_string(++transfer_count_);
    payload.resize(size, '.');
    std::optional<Packet> packet;
    const bool has_arrived = wait_until([&] {
      call.send_packet(layer, payload.data(), payload.size());
      std::this_thread::sleep_for(15ms);
      return (packet = receiver.find_packet(payload)).has_value();
    });
    return has_arrived ? packet : std::nullopt;
  }

  bool exchange_audio(RecordingCaller& other) { return transfer_packet(other) && other.transfer_packet(*this); }

 private:
  CallOptions add_callbacks(const Ticket& ticket, CallOptions options) {
    options.ticket = encode_ticket(ticket);
    options.on_packet = [this](const wovenline_packet& packet) {
      const std::scoped_lock lock(mutex_);
      packets_.push_back(
          {packet.layer, {packet.data, packet.data + packet.size}, {packet.route, packet.route + packet.route_length}});
    };
    options.on_event = [this](const wovenline_event& event) {
      const std::scoped_lock lock(mutex_);
      events_.push_back(event);
    };
    return options;
  }

  std::mutex mutex_;
  std::vector<Packet> packets_;
  std::vector<wovenline_event> events_;
  int transfer_count_ = 0;

 public:
  // Last, so that its thread runs only while the other members exist.
  Call call;
};

}  // namespace wovenline
