// Plays the media of a chain scenario through the link emulator and one peer transport, and prints the figures of the
// scenario's first window as JSON. The access links, which are clean, count only as their delay.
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

// By direction.
constexpr std::array<uint16_t, 2> kPorts{kLabRelayPort, kLabRelayPort + 20};
// Unbatched transports need far more of the emulator than the scenario's rate suggests.
constexpr size_t kCallsPerEmulatorWorker = 20;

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

std::vector<PeerPacket> plan_packets(const Scenario& scenario, size_t participant) {
  const CallPlan plan = make_call_plan(scenario, scenario.seed);
  std::vector<PeerPacket> packets;
  for (size_t index = 0; index < plan.calls.size(); ++index) {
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

nlohmann::json summarize_window(const Scenario& scenario, const std::array<std::vector<PeerPacket>, 2>& directions,
                                Duration access_delay, const EmulatorResults& results) {
  const ReportWindow& window = scenario.windows.front();
  std::array<double, kLayerCount> offered{};
  std::array<double, kLayerCount> on_time{};
  double payload_bytes = 0;
  for (const std::vector<PeerPacket>& packets : directions) {
    for (const PeerPacket& packet : packets) {
      if (packet.send_time < window.start_time || packet.send_time >= window.end_time) continue;
      ++offered[to_index(packet.layer)];
      if (packet.arrival_time > packet.send_time + kDeliveryDeadline - access_delay) continue;
      ++on_time[to_index(packet.layer)];
      payload_bytes += packet.size;
    }
  }
  nlohmann::json summary{{"valid", results.health.is_valid()}};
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
  std::array<std::vector<PeerPacket>, 2> packets{plan_packets(scenario, 0), plan_packets(scenario, 1)};
  const BlockReservation reservation;
  const AddressPlan addresses = reservation.get_plan();
  Emulator emulator(scenario, {.addresses = addresses,
                               .worker_count = 1 + scenario.groups[0].count / kCallsPerEmulatorWorker,
                               .relay_udp_ports = {kPorts.begin(), kPorts.end()}});
  emulator.start_workers();

  std::atomic<Instant> start_time;
  std::array<std::unique_ptr<PeerTransport>, 2> transports;
  for (size_t direction = 0; direction < transports.size(); ++direction) {
    TransportConfig config{.slack = kDeliveryDeadline - access_delay - chain_delay};
    for (size_t relay = 0; relay < scenario.relays.size(); ++relay) {
      config.relays.push_back({{addresses.get_listen_ip(relay), kPorts[direction]},
                               {addresses.get_advertised_ip(relay), kPorts[direction]}});
    }
    if (direction == 1) std::reverse(config.relays.begin(), config.relays.end());
    config.deliver_packet = [&, direction](Bytes payload) {
      Duration& arrival_time = packets[direction].at(ByteReader(payload).read<uint32_t>()).arrival_time;
      arrival_time = std::min(arrival_time, read_monotonic_clock() - start_time.load());
    };
    transports[direction] = make_transport(config);
  }

  start_time = read_monotonic_clock() + scenario.warmup;
  emulator.get_context().clock.set_start_time(start_time.load().time_since_epoch());
  {
    const std::jthread reverse_sender([&] { send_packets(packets[1], start_time, *transports[1]); });
    send_packets(packets[0], start_time, *transports[0]);
  }
  std::this_thread::sleep_for(kSenderStopMargin);
  const EmulatorResults results = emulator.stop_workers();
  transports = {};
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
