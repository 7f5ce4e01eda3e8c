// One WebRTC bundle on one symmetric port. Only the clear headers of its datagrams are read.
#pragma once

#include <optional>

#include "common/address.h"
#include "flow/bundle_classifier.h"

namespace wovenline {

// Parses a list such as "111,63". Throws InputError.
PayloadTypeSet parse_payload_types(std::string_view list);

class WebRtcBundle {
 public:
  explicit WebRtcBundle(const PayloadTypeSet& audio_payload_types) : classifier_(audio_payload_types) {}

  // Returns the layer of a datagram from the endpoint, or nullopt for one of another protocol or source. A STUN message
  // makes its source the endpoint, unless the present endpoint is still sending.
  std::optional<Layer> classify_datagram(Instant now, const SocketAddress& source, Bytes datagram);
  const std::optional<SocketAddress>& get_endpoint() const { return endpoint_; }

 private:
  BundleClassifier classifier_;
  std::optional<SocketAddress> endpoint_;
  Instant endpoint_receive_time_ = kDistantPast;
};

}  // namespace wovenline
