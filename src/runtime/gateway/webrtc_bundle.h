// One WebRTC bundle on one symmetric port. Only the clear headers of its datagrams are read.
#pragma once

#include <bitset>
#include <optional>

#include "common/address.h"
#include "common/bytes.h"
#include "common/ids.h"
#include "common/units.h"

namespace wovenline {

// Bit N stands for RTP payload type N.
using PayloadTypeSet = std::bitset<128>;

// Parses a list such as "111,63". Throws InputError.
PayloadTypeSet parse_payload_types(std::string_view list);

class WebRtcBundle {
 public:
  explicit WebRtcBundle(const PayloadTypeSet& audio_payload_types) : audio_payload_types_(audio_payload_types) {}

  // Returns the layer of a datagram from the endpoint, or nullopt for one of another protocol or source. A STUN message
  // makes its source the endpoint, unless the present endpoint is still sending.
  std::optional<Layer> classify_datagram(Instant now, const SocketAddress& source, Bytes datagram);
  const std::optional<SocketAddress>& get_endpoint() const { return endpoint_; }

 private:
  std::optional<Layer> select_layer(Instant now, Bytes datagram) const;

  PayloadTypeSet audio_payload_types_;
  std::optional<SocketAddress> endpoint_;
  Instant endpoint_receive_time_ = kDistantPast;
  // When the packets of the audio layer so far would have been sent, at the highest packet rate.
  Instant audio_busy_time_ = kDistantPast;
};

}  // namespace wovenline
