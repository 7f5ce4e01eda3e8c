#include "support/link_chain.h"

#include <algorithm>
#include <stdexcept>

#include "lab/scenario/scenario_parser.h"
#include "support/link_policies.h"

namespace wovenline {
namespace {

std::string format_hop(size_t hop) {
  return "between = [\"n" + std::to_string(hop) + "\", \"n" + std::to_string(hop + 1) + "\"]\n";
}

Scenario make_scenario(const LinkChainConfig& config) {
  std::string text = "duration_s = 1\n";
  for (size_t node = 0; node <= config.hops.size(); ++node) {
    text += "[[regions]]\nrelays = 1\nname = \"n" + std::to_string(node) + "\"\n";
  }
  for (size_t hop = 0; hop < config.hops.size(); ++hop) {
    text += "[[links]]\n" + format_hop(hop) + config.hops[hop].conditions + "\n";
  }
  return parse_scenario(text, "link_chain.toml", config.seed);
}

// A message is its ID followed by a slice, chosen by the ID, of fixed random bytes.
Bytes get_message_filler(uint64_t id, size_t message_size) {
  static const ByteVector kFiller = [] {
    ByteVector filler(2 * kMaxMessageSize);
    SeededEntropy(1).fill_bytes(filler);
    return filler;
  }();
  return Bytes(kFiller).subspan(mix_bits(id) % kMaxMessageSize, message_size - sizeof id);
}

}  // namespace

class LinkChain::LinkEnd final : public DatagramSink, public MessageHandler {
 public:
  LinkEnd(LinkChain& chain, size_t end_index)
      : index(end_index),
        hop(end_index / 2),
        direction(static_cast<LinkDirection>(end_index % 2)),
        node(hop + end_index % 2),
        clock_offset(std::chrono::minutes(17 * node)),
        address(make_address(chain.config_, end_index)),
        session{.path = {.remote = make_address(chain.config_, end_index ^ 1), .transport = chain.config_.transport},
                .first_number = chain.config_.first_number},
        chain_(chain) {
    SeededEntropy(end_index).fill_bytes(session.send_key);
    SeededEntropy(end_index ^ 1).fill_bytes(session.receive_key);
    // The forward sender plays the side that dialled, which the handshake gives a round trip time.
    if (direction == LinkDirection::kForward) session.round_trip_time = 2 * get_delay();
    const LinkConfig config{.kind = chain.config_.hops[hop].kind, .tuning = chain.config_.tuning};
    const uint64_t seed = combine_hashes(chain.config_.seed, end_index);
    link.emplace(config, session, make_link_policy(config, get_time(), seed), get_time(), seed);
  }

  Instant get_time() const { return Instant(chain_.now_ + clock_offset); }
  Duration get_next_timeout() const { return link->get_next_timeout().time_since_epoch() - clock_offset; }
  Endpoint get_endpoint() const { return Endpoint::for_relay(chain_.scenario_, node); }
  Endpoint get_peer_endpoint() const { return Endpoint::for_relay(chain_.scenario_, hop + 1 - index % 2); }
  Duration get_delay() const {
    return chain_.network_.get_state(chain_.now_).get_mesh_link(get_endpoint(), get_peer_endpoint()).conditions.delay;
  }

  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    chain_.transmit_datagram(*this, path, Bytes(buffer_).first(size));
  }
  void handle_message(Bytes message) override { chain_.receive_message(*this, message); }

  size_t index;
  size_t hop;
  LinkDirection direction;
  size_t node;
  Duration clock_offset;
  SocketAddress address;
  LinkSession session;
  std::optional<Link> link;
  ChannelOrder order;

 private:
  static SocketAddress make_address(const LinkChainConfig& config, size_t end_index) {
    return {*IpAddress::parse_text(config.uses_ipv6 ? "2001:db8::1" : "192.0.2.1"),
            static_cast<uint16_t>(1000 * (end_index + 1))};
  }

  LinkChain& chain_;
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
};

Duration DeliveryCounts::get_latency_quantile(double fraction) const {
  return latencies.at(static_cast<size_t>(fraction * static_cast<double>(latencies.size() - 1)));
}

LinkChain::LinkChain(const LinkChainConfig& config)
    : config_(config), scenario_(make_scenario(config)), model_(scenario_, {}), network_(model_), random_(config.seed) {
  for (size_t index = 0; index < 2 * config.hops.size(); ++index) {
    ends_.push_back(std::make_unique<LinkEnd>(*this, index));
  }
}

LinkChain::~LinkChain() = default;

LinkChain::LinkEnd& LinkChain::get_end(size_t hop, LinkDirection direction) const {
  return *ends_.at(2 * hop + static_cast<size_t>(direction));
}

Link& LinkChain::get_link(size_t hop, LinkDirection direction) { return *get_end(hop, direction).link; }

Instant LinkChain::get_local_time(size_t hop, LinkDirection direction) const {
  return get_end(hop, direction).get_time();
}

const LinkSession& LinkChain::get_session(size_t hop, LinkDirection direction) {
  return get_end(hop, direction).session;
}

void LinkChain::set_conditions(const std::string& conditions, size_t hop) {
  const std::string text = "[[events]]\nat_s = 0\naction = \"set_link\"\n" + format_hop(hop) + conditions;
  model_.get_timeline().add_events(parse_event_file(text, "conditions", scenario_), now_);
}

void LinkChain::rebind_sender(size_t hop, LinkDirection direction) { ++get_end(hop, direction).address.port; }

ReceiveResult LinkChain::inject_datagram(size_t hop, LinkDirection direction, const NetworkPath& source,
                                         ByteVector datagram) {
  LinkEnd& receiver = *ends_[get_end(hop, direction).index ^ 1];
  return receiver.link->receive_datagram(receiver.get_time(), source, datagram, receiver);
}

void LinkChain::add_flows(size_t count, const std::vector<double>& video_kbit_s, LinkDirection direction) {
  const MediaProfile& profile = profiles_.emplace_back(MediaProfile{.video_kbit_s = video_kbit_s});
  for (size_t index = 0; index < count; ++index) {
    const auto rank = static_cast<uint8_t>(count > 1 ? random_() : 0);
    flows_.push_back({MediaSource(profile, random_(), now_), direction, rank});
    flow_timers_.emplace(flows_.back().source.get_next_frame_time(), flows_.size() - 1);
  }
}

void LinkChain::add_calls(size_t count, const std::vector<double>& video_kbit_s) {
  add_flows(count, video_kbit_s, LinkDirection::kForward);
  add_flows(count, video_kbit_s, LinkDirection::kReverse);
}

void LinkChain::stop_flows() { flow_timers_ = {}; }

void LinkChain::send_next_frame() {
  const size_t flow_index = flow_timers_.top().second;
  flow_timers_.pop();
  Flow& flow = flows_[flow_index];
  const MediaFrame frame = flow.source.pop_frame();
  const Priority priority = make_priority(frame.layer, frame.layer == Layer::kAudio ? flow.rank / 2 : flow.rank);
  for (size_t index = 0; index < frame.packet_count; ++index) {
    send_message(priority, kMediaHeaderSize + frame.get_packet_size(index), flow.direction);
  }
  flow_timers_.emplace(flow.source.get_next_frame_time(), flow_index);
}

bool LinkChain::send_message(std::optional<Priority> priority, size_t size, LinkDirection direction, bool deferrable) {
  const uint64_t id = messages_.size();
  messages_.push_back({now_, std::nullopt, priority, static_cast<uint16_t>(size)});
  return forward_message(direction == LinkDirection::kForward ? 0 : config_.hops.size() - 1, direction, id,
                         get_message_filler(id, size), deferrable);
}

bool LinkChain::forward_message(size_t hop, LinkDirection direction, uint64_t id, Bytes filler, bool deferrable) {
  const bool is_forward = direction == LinkDirection::kForward;
  const size_t hops_ahead = is_forward ? config_.hops.size() - 1 - hop : hop;
  // The millisecond per hop allows for batching.
  Duration delay_ahead{};
  for (size_t offset = 0; offset <= hops_ahead; ++offset) {
    delay_ahead += get_end(is_forward ? hop + offset : hop - offset, direction).get_delay() + 1ms;
  }
  // As in a mesh, an access link follows the last trunk.
  const uint8_t announced_hops = hops_ahead + (config_.hops[hop].kind == LinkKind::kTrunk ? 1 : 0);
  LinkEnd& sender = get_end(hop, direction);
  const MessageRecord& record = messages_[id];
  const Instant latest_departure(record.send_time + config_.deadline - delay_ahead + sender.clock_offset);
  return sender.link->send_message(sender.get_time(), {reinterpret_cast<const uint8_t*>(&id), sizeof id}, filler,
                                   {record.priority, latest_departure, announced_hops, deferrable});
}

void LinkChain::receive_message(const LinkEnd& receiver, Bytes message) {
  ByteReader reader(message);
  const auto id = reader.read<uint64_t>();
  const Bytes filler = reader.read_remaining();
  if (!reader.is_valid() || id >= messages_.size() || messages_[id].size != message.size() || messages_[id].latency ||
      std::memcmp(filler.data(), get_message_filler(id, message.size()).data(), filler.size()) != 0) {
    ++violation_count_;
  } else if (receiver.node == 0 || receiver.node == config_.hops.size()) {
    messages_[id].latency = now_ - messages_[id].send_time;
  } else if (receiver.direction == LinkDirection::kReverse) {
    forward_message(receiver.hop + 1, LinkDirection::kForward, id, filler, false);
  } else {
    forward_message(receiver.hop - 1, LinkDirection::kReverse, id, filler, false);
  }
}

void LinkChain::transmit_datagram(LinkEnd& sender, const NetworkPath& path, Bytes bytes) {
  CapturedDatagram datagram{sender.hop, sender.direction, path, {bytes.begin(), bytes.end()}};
  if (filter_ && !filter_(datagram)) return;
  const Transit transit =
      network_.transmit_datagram(now_, sender.get_endpoint(), sender.get_peer_endpoint(),
                                 datagram.bytes.size() + path.remote.ip.get_header_size(), sender.order, random_);
  if (transit.corrupted) flip_random_bit(datagram.bytes, random_);
  for (int copy = 0; copy < transit.copy_count; ++copy) {
    const NetworkPath source{.remote = sender.address, .transport = config_.transport};
    arrivals_.emplace(transit.arrival_time, Arrival{sender.index ^ 1, source, path.remote, datagram.bytes});
  }
}

void LinkChain::run_for(Duration duration) {
  const Duration end_time = now_ + duration;
  while (true) {
    Duration next_time = end_time;
    if (!arrivals_.empty()) next_time = std::min(next_time, arrivals_.begin()->first);
    if (!flow_timers_.empty()) next_time = std::min(next_time, flow_timers_.top().first);
    for (const auto& end : ends_) next_time = std::min(next_time, end->get_next_timeout());
    now_ = std::max(now_, next_time);

    while (!arrivals_.empty() && arrivals_.begin()->first <= now_) {
      Arrival arrival = std::move(arrivals_.extract(arrivals_.begin()).mapped());
      LinkEnd& receiver = *ends_[arrival.receiver_index];
      if (arrival.destination != receiver.address) continue;
      receiver.link->receive_datagram(receiver.get_time(), arrival.source, arrival.bytes, receiver);
    }
    while (!flow_timers_.empty() && flow_timers_.top().first <= now_) send_next_frame();
    for (const auto& end : ends_) {
      if (end->get_next_timeout() > now_) continue;
      ++poll_count_;
      end->link->poll(end->get_time(), *end);
      if (end->get_next_timeout() <= now_) throw std::logic_error("Link::get_next_timeout did not advance in poll");
    }
    if (now_ == end_time) return;
  }
}

DeliveryCounts LinkChain::count_deliveries(std::optional<Layer> layer, Duration begin, Duration end) const {
  DeliveryCounts counts;
  for (const MessageRecord& record : messages_) {
    const bool is_selected = record.priority ? layer == get_priority_layer(*record.priority) : !layer;
    if (!is_selected || record.send_time < begin || record.send_time >= end) continue;
    ++counts.offered;
    if (!record.latency || *record.latency > config_.deadline) continue;
    ++counts.on_time;
    counts.on_time_bytes += record.size - std::min<size_t>(record.size, kMediaHeaderSize);
    counts.latencies.push_back(*record.latency);
  }
  std::sort(counts.latencies.begin(), counts.latencies.end());
  return counts;
}

uint64_t LinkChain::get_wire_bytes(size_t hop) {
  return get_link(hop, LinkDirection::kForward).get_statistics().sent_bytes +
         get_link(hop, LinkDirection::kReverse).get_statistics().sent_bytes;
}

}  // namespace wovenline
