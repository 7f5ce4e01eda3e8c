// Two ends of a lossy link, with the contents of their datagrams edited behind the authentication.
#include "common/random.h"
#include "fuzz/targets/cipher_bypass.h"
#include "fuzz/targets/editing_network.h"
#include "fuzz/targets/fuzz_target.h"
#include "link/link.h"
#include "support/link_policies.h"

namespace wovenline {
namespace {

constexpr size_t kRoundCount = 40;
// Enough to start retransmissions and copies.
constexpr double kLossFraction = 0.15;
// With this many video messages per round, a link also sends parity.
constexpr size_t kParityMessageCount = 8;

struct MessageCounter final : MessageHandler {
  void handle_message(Bytes message) override {
    require_invariant(message.size() <= kMaxMessageSize, "a message fits kMaxMessageSize");
    last_message = copy_bytes(message);
    ++message_count;
  }

  ByteVector last_message;
  size_t message_count = 0;
};

bool run_link_session(Bytes input) {
  const CipherBypass bypass(true);
  EditingNetwork network(input);
  Random random(1);
  MessageCounter counter;
  std::deque<Link> links;
  const uint8_t options = input.empty() ? 0 : input.back();
  const LinkConfig config{.kind = (options & 1) == 0 ? LinkKind::kTrunk : LinkKind::kAccess};
  const size_t video_message_count = (options & 2) == 0 ? 1 : kParityMessageCount;
  for (RelayId relay : {1, 2}) {
    const LinkSession session{.path = {make_fuzz_contact(3 - relay).addresses[0]}, .round_trip_time = 20ms};
    Link& link = links.emplace_back(config, session, make_link_policy(config, network.get_time(), relay),
                                    network.get_time(), relay);
    network.add_node({make_fuzz_contact(relay).addresses[0],
                      [&, link = &link](const NetworkPath& source, MutableBytes datagram) {
                        if (random.draw_chance(kLossFraction)) return;
                        link->receive_datagram(network.get_time(), source, datagram, counter);
                      },
                      [&, link = &link](DatagramSink& sink) {
                        link->poll(network.get_time(), sink);
                        return link->get_next_timeout();
                      }});
  }
  const ByteVector payload(kMaxMessageSize, 7);
  for (size_t round = 0; round < kRoundCount; ++round) {
    const Instant now = network.get_time();
    for (Link& link : links) {
      const auto send_message = [&](size_t size, std::optional<Priority> priority) {
        const Instant latest_departure = now + random.draw_duration(5ms, 100ms);
        link.send_message(now, {}, Bytes(payload).first(size), {priority, latest_departure});
      };
      send_message(120, make_priority(Layer::kAudio, 0));
      for (size_t index = 0; index < video_message_count; ++index) {
        send_message(1 + random.draw_below(1500), make_priority(Layer::kVideo0, 0));
      }
      if (round % 10 == 0) send_message(kMaxMessageSize, std::nullopt);
    }
    network.run_for(10ms);
  }
  network.run_for(300ms);
  return counter.message_count > 0;
}

}  // namespace

FuzzTarget get_link_target() {
  return {"link_frames", run_link_session, [] { return EditingNetwork::make_seed_inputs(250); }, 300};
}

}  // namespace wovenline
