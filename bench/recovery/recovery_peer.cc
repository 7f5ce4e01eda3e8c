// Plays the media of a chain scenario through the link emulator and one peer transport, and prints the figures of the
// scenario's first window as JSON. The access links, which are clean, count only as their delay.
#include <future>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "common/input_error.h"
#include "lab/addressing/block_reservation.h"
#include "lab/emulator/emulator.h"
#include "lab/scenario/scenario_parser.h"
#include "lab/workload/media_source.h"
#include "net/clocks.h"
#include "peer_transport.h"

namespace wovenline {
namespace {

// Each stream has one port on every relay, from this one on.
constexpr uint16_t kFirstPort = 20'000;
// A stream is one direction of this many calls. Sharing a connection lets a peer detect loss sooner, but one SRT
// connection cannot keep up with 100 calls.
constexpr size_t kCallsPerStream = 10;
// Unbatched transports need far more of the emulator than the scenario's rate suggests. With 20 calls per worker, SRT
// per hop overloaded it, and its retransmissions then delivered under 1%.
constexpr size_t kCallsPerEmulatorWorker = 7;

using TransportFactory = std::function<std::unique_ptr<PeerTransport>(const TransportConfig&)>;

std::map<std::string, TransportFactory> make_factories() {
  const auto srt = [](const SrtSettings& settings) {
    return [settings](const TransportConfig& config) { return make_srt_transport(config, settings); };
  };
  const std::string parity = "fec,cols:2,rows:1,arq:always";
  return {{"udp", make_udp_transport},
          {"srt_end_to_end", srt({false, 0, ""})},
          {"srt_end_to_end_fec", srt({false, 0, parity})},
          {"srt_per_hop", srt({true, 0, ""})},
          {"srt_per_hop_efficient", srt({true, 1, ""})},
          {"srt_per_hop_fec", srt({true, 0, parity})},
          {"rist", [](const TransportConfig& config) { return make_rist_transport(config, false); }},
          {"rist_aggressive", [](const TransportConfig& config) { return make_rist_transport(config, true); }}};
}

struct PeerPacket {
  // In scenario time. The sender replaces the planned time with the real one.
  Duration send_time;
  Duration arrival_time = Duration::max();
  uint16_t size;
  Layer layer;
};

// Even streams run from the first relay to the last, and odd ones back.
std::vector<PeerPacket> plan_packets(const CallPlan& plan, size_t stream) {
  const size_t participant = stream % 2;
  const size_t first_call = stream / 2 * kCallsPerStream;
  std::vector<PeerPacket> packets;
  for (size_t index = first_call; index < std::min(plan.calls.size(), first_call + kCallsPerStream); ++index) {
    const PlannedCall& call = plan.calls[index];
    MediaSource source(plan.profiles[call.group_index],
                       combine_hashes(~plan.seed, get_caller_index(index, participant)), call.request_time);
    for (Duration time{}; (time = source.get_next_frame_time()) < call.end_time - kSenderStopMargin;) {
      const MediaFrame frame = source.pop_frame();
      for (size_t offset = 0; offset < frame.packet_count; ++offset) {
        packets.push_back(
            {.send_time = time, .size = static_cast<uint16_t>(frame.get_packet_size(offset)), .layer = frame.layer});
      }
    }
  }
  std::stable_sort(packets.begin(), packets.end(), [](const PeerPacket& first, const PeerPacket& second) {
    return first.send_time < second.send_time;
  });
  return packets;
}

Duration get_chain_delay(const Scenario& scenario) {
  if (scenario.relays.size() != scenario.regions.size() || scenario.groups.size() != 1 || scenario.windows.empty()) {
    throw InputError("the scenario needs one relay per region, one group of calls and a window");
  }
  Duration delay{};
  for (RegionIndex region = 0; region + 1 < scenario.regions.size(); ++region) {
    const RegionLink* link = scenario.find_link(region, region + 1);
    if (link == nullptr) throw InputError("region " + scenario.regions[region].name + " has no link to the next one");
    delay += link->forward.delay;
  }
  return delay;
}

nlohmann::json summarize_window(const Scenario& scenario, const std::vector<std::vector<PeerPacket>>& streams,
                                Duration access_delay, const EmulatorResults& results) {
  const ReportWindow& window = scenario.windows.front();
  std::array<double, kLayerCount> offered{};
  std::array<double, kLayerCount> on_time{};
  double payload_bytes = 0;
  for (const std::vector<PeerPacket>& packets : streams) {
    for (const PeerPacket& packet : packets) {
      if (packet.send_time < window.start_time || packet.send_time >= window.end_time) continue;
      ++offered[to_index(packet.layer)];
      if (packet.arrival_time > packet.send_time + kDeliveryDeadline - access_delay) continue;
      ++on_time[to_index(packet.layer)];
      payload_bytes += packet.size;
    }
  }
  nlohmann::json summary{{"valid", results.health.is_valid()},
                         {"emulator_lateness_p99_ms", results.health.lateness.get_percentile_ms(99).value_or(0)},
                         {"emulator_lost_packets", results.health.lost_packet_count}};
  for (const Layer layer : kAllLayers) {
    summary[get_layer_name(layer)]["on_time_percent"] = 100 * on_time[to_index(layer)] / offered[to_index(layer)];
  }
  summary["wire"]["bytes_per_payload_byte"] = static_cast<double>(results.wire.get_window_summary(0).relay_bytes) /
                                              (payload_bytes * static_cast<double>(scenario.relays.size() - 1));
  return summary;
}

// A packet starts with its index.
void send_packets(std::vector<PeerPacket>& packets, Instant start_time, PeerTransport& transport) {
  std::array<uint8_t, kMaxVideoPacketSize> payload{};
  for (uint32_t index = 0; index < packets.size(); ++index) {
    PeerPacket& packet = packets[index];
    std::this_thread::sleep_for(start_time + packet.send_time - read_monotonic_clock());
    packet.send_time = read_monotonic_clock() - start_time;
    ByteWriter(payload).write<uint32_t>(index);
    transport.send_packet(Bytes(payload).first(packet.size));
  }
}

nlohmann::json measure_peer(const Scenario& scenario, const TransportFactory& make_transport) {
  const Duration chain_delay = get_chain_delay(scenario);
  const Duration access_delay = scenario.groups[0].uplink.delay + scenario.groups[0].downlink.delay;
  const CallPlan plan = make_call_plan(scenario, scenario.seed);
  std::vector<std::vector<PeerPacket>> packets;
  std::vector<uint16_t> ports;
  for (size_t stream = 0; stream / 2 * kCallsPerStream < plan.calls.size(); ++stream) {
    packets.push_back(plan_packets(plan, stream));
    ports.push_back(kFirstPort + stream);
  }
  const BlockReservation reservation;
  const AddressPlan addresses = reservation.get_plan();
  Emulator emulator(scenario, {.addresses = addresses,
                               .worker_count = 1 + scenario.groups[0].count / kCallsPerEmulatorWorker,
                               .relay_udp_ports = ports});
  emulator.start_workers();

  std::atomic<Instant> start_time;
  // Each handshake takes round trips, so the streams connect at the same time.
  std::vector<std::future<std::unique_ptr<PeerTransport>>> connections;
  for (size_t stream = 0; stream < packets.size(); ++stream) {
    TransportConfig config{.slack = kDeliveryDeadline - access_delay - chain_delay};
    for (size_t relay = 0; relay < scenario.relays.size(); ++relay) {
      config.relays.push_back(
          {{addresses.get_listen_ip(relay), ports[stream]}, {addresses.get_advertised_ip(relay), ports[stream]}});
    }
    if (stream % 2 == 1) std::reverse(config.relays.begin(), config.relays.end());
    config.deliver_packet = [&, stream](Bytes payload) {
      Duration& arrival_time = packets[stream].at(ByteReader(payload).read<uint32_t>()).arrival_time;
      arrival_time = std::min(arrival_time, read_monotonic_clock() - start_time.load());
    };
    connections.push_back(std::async(std::launch::async, make_transport, config));
  }
  std::vector<std::unique_ptr<PeerTransport>> transports;
  transports.reserve(connections.size());
  for (auto& connection : connections) transports.push_back(connection.get());

  start_time = read_monotonic_clock() + scenario.warmup;
  emulator.get_context().clock.set_start_time(start_time.load().time_since_epoch());
  std::vector<std::jthread> senders;
  for (size_t stream = 0; stream < transports.size(); ++stream) {
    senders.emplace_back([&, stream] { send_packets(packets[stream], start_time, *transports[stream]); });
  }
  senders.clear();
  std::this_thread::sleep_for(kSenderStopMargin);
  const EmulatorResults results = emulator.stop_workers();
  transports.clear();
  return summarize_window(scenario, packets, access_delay, results);
}

}  // namespace
}  // namespace wovenline

int main(int argument_count, char** arguments) try {
  const auto factories = wovenline::make_factories();
  if (argument_count == 2 && std::string_view(arguments[1]) == "--list") {
    for (const auto& entry : factories) std::cout << entry.first << '\n';
    return 0;
  }
  if (argument_count != 3 || !factories.contains(arguments[2])) {
    throw wovenline::InputError("usage: recovery_peer SCENARIO PEER, where recovery_peer --list names the peers");
  }
  std::cout << wovenline::measure_peer(wovenline::load_scenario(arguments[1]), factories.at(arguments[2])) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
