// Sends and checks the media of TURN clients on virtual time.
#pragma once

#include <gmock/gmock.h>

#include "flow/bundle_classifier.h"
#include "turn/support/turn_mesh.h"

namespace wovenline {

// Each packet's number is its send time in milliseconds.
inline uint32_t get_number(Instant time) { return time.time_since_epoch() / 1ms; }

// Sends 50 audio packets a second, and twice as many video packets of video_size.
inline void send_media(TurnMesh& mesh, std::initializer_list<const TurnTestClient*> senders, Duration duration,
                       size_t video_size = 0) {
  for (int step = 0; step < duration / 10ms; ++step) {
    for (const TurnTestClient* sender : senders) {
      if (step % 2 == 0) sender->send_channel_data(make_rtp_packet(TurnMesh::kAudioType, get_number(mesh.get_time())));
      if (video_size > 0)
        sender->send_channel_data(make_rtp_packet(TurnMesh::kVideoType, get_number(mesh.get_time()), video_size));
    }
    mesh.run_for(10ms);
  }
}

// Counts the packets of payload_type that the clients of one participant have got, and checks promise 1 on them.
inline size_t count_packets(std::initializer_list<const TurnTestClient*> receivers,
                            uint8_t payload_type = TurnMesh::kAudioType) {
  std::set<uint32_t> numbers;
  for (const TurnTestClient* receiver : receivers) {
    for (const auto& [time, peer, payload] : receiver->deliveries) {
      if (!is_rtp_or_rtcp(payload) || get_payload_type(payload) != payload_type) continue;
      const uint32_t number = read_rtp_number(payload);
      EXPECT_TRUE(numbers.insert(number).second) << "duplicate of " << number;
      EXPECT_EQ(payload, make_rtp_packet(payload_type, number, payload.size()));
      EXPECT_LE(get_number(time) - number, 400);
    }
  }
  return numbers.size();
}

}  // namespace wovenline
