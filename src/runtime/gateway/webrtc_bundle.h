// One WebRTC bundle on one symmetric port. Only the clear headers of its datagrams are read.
#pragma once

#include <deque>
#include <optional>

#include "common/address.h"
#include "flow/bundle_classifier.h"
#include "turn/stun_message.h"

namespace wovenline {

// Parses a list such as "111,63". Throws InputError.
PayloadTypeSet parse_payload_types(std::string_view list);

class WebRtcBundle {
 public:
  explicit WebRtcBundle(const PayloadTypeSet& audio_payload_types) : classifier_(audio_payload_types) {}

  // The rate that the audio layer carries.
  void set_audio_rate(uint32_t audio_kbit_s) { audio_kbit_s_ = audio_kbit_s; }
  // Returns the layer of a datagram from the endpoint, or nullopt for one of another protocol or source. A STUN message
  // makes its source the endpoint, unless the present endpoint is still sending. Then only the checks of an ICE restart
  // pass, whose source becomes the endpoint once the peer has accepted one.
  std::optional<Layer> classify_datagram(Instant now, const SocketAddress& source, Bytes datagram);
  // The destination of a datagram of the peer.
  std::optional<SocketAddress> select_destination(Bytes datagram);
  const std::optional<SocketAddress>& get_endpoint() const { return endpoint_; }

 private:
  // The checks of one ICE session, which a restart replaces.
  struct Generation {
    // As in the peer's checks.
    std::string username;
    SocketAddress source;
    // The peer has answered one of its checks with success, so the source has the ICE password.
    bool is_verified = false;
  };
  struct Transaction {
    TransactionId id{};
    std::string username;
  };

  // Returns false if another source has the generation of check.
  bool record_check(const SocketAddress& source, const StunMessage& check);
  Generation* find_generation(const std::string& username);
  bool is_endpoint_source(const SocketAddress& source) const;

  BundleClassifier classifier_;
  uint32_t audio_kbit_s_ = 0;
  std::optional<SocketAddress> endpoint_;
  // It sends until ICE has selected the pair of the restart.
  std::optional<SocketAddress> former_endpoint_;
  Instant endpoint_receive_time_ = kDistantPast;
  // Both have the newest last.
  std::deque<Generation> generations_;
  std::deque<Transaction> transactions_;
};

}  // namespace wovenline
