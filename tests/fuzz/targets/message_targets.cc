// Sequences of messages from an authenticated peer, for state that a short session over the mesh does not reach.
#include <cmath>

#include "client/messages/message_channel.h"
#include "clock/relay_clocks.h"
#include "fuzz/targets/fuzz_target.h"
#include "link/rate/trunk/region_pair_controller.h"
#include "wire/header_compression.h"
#include "wire/load_report.h"
#include "wire/peer_messages.h"
#include "wire/relay_messages.h"
#include "wire/trunk_header_compression.h"

namespace wovenline {
namespace {

constexpr Duration kTimeUnit = 5ms;
constexpr size_t kLaneCount = 3;

// A record is the time since the previous one in kTimeUnit, a size and a message. The first two have one byte each.
void append_record(ByteVector& input, Duration delay, Bytes message) {
  input.push_back(delay / kTimeUnit);
  input.push_back(message.size());
  input.insert(input.end(), message.begin(), message.end());
}

// Returns whether handle_message(now, message) accepted any record.
template <typename Handler>
bool play_records(Bytes input, Handler handle_message) {
  ByteReader reader(input);
  bool is_accepted = false;
  for (Instant now{1h};;) {
    now += reader.read<uint8_t>() * kTimeUnit;
    const ByteVector message = copy_bytes(reader.read_bytes(reader.read<uint8_t>()));
    if (!reader.is_valid()) return is_accepted;
    is_accepted = handle_message(now, message) || is_accepted;
  }
}

bool run_trunk_reports(Bytes input) {
  RegionPairController controller;
  size_t report_count = 0;
  return play_records(input, [&](Instant now, Bytes message) {
    const std::optional<TrunkReport> report = decode_message<TrunkReport>(message);
    if (report) controller.add_report(now, report_count++ % kLaneCount, *report);
    const TrunkAllocation& allocation = controller.update_allocation(now);
    for (const DataRate rate : {allocation.send_rate, allocation.capacity, allocation.load.capacity}) {
      require_invariant(std::isfinite(rate.to_kbit_s()) && rate >= DataRate(), "a rate is finite and not negative");
    }
    require_invariant(allocation.priority_limit <= kNoPriorityLimit && allocation.path_loss_percent <= 100,
                      "the priority limit and the loss are in their ranges");
    return allocation.is_paced();
  });
}

// Each lane sends 30,000 bytes per report. From 500 ms on, a policer or a full queue drops half of them.
std::vector<ByteVector> make_trunk_reports() {
  constexpr DataRate kRate = DataRate::from_mbit_s(8);
  constexpr Duration kRecordInterval = 10ms;
  constexpr auto kSampleDurationUs = static_cast<uint32_t>(kLaneCount * kRecordInterval.count());
  std::vector<ByteVector> inputs;
  for (const Duration queue_delay : {0ms, 80ms}) {
    ByteVector& input = inputs.emplace_back();
    for (Duration time{}; time < 2s; time += kRecordInterval) {
      const bool is_congested = time >= 500ms;
      const uint32_t lost_bytes = is_congested ? 15'000 : 0;
      const DeliverySample sample{.age = 60ms,
                                  .send_duration_us = kSampleDurationUs,
                                  .arrival_duration_us = kSampleDurationUs,
                                  .datagram_count = 30,
                                  .delivered_bytes = 30'000 - lost_bytes,
                                  .lost_bytes = lost_bytes,
                                  .queue_delay = is_congested ? queue_delay : 0us};
      const TrunkReport report{.samples = {sample},
                               .round_trip_time = 60ms,
                               .demand = kRate,
                               .offered_rates = {{10, kRate * 0.1}, {120, kRate * 0.9}}};
      MessageBuffer buffer;
      append_record(input, kRecordInterval, encode_message(report, buffer));
    }
  }
  return inputs;
}

const PacketHeader kHeader{.call_id = 7, .epoch = 9, .route = {4, 5}};

// Returns whether receiver decodes the header.
bool send_header(Instant now, HeaderCompressor& sender, HeaderCompressor& receiver) {
  PacketHeaderBuffer buffer;
  const HeaderCompressor::Input input = receiver.receive_message(now, sender.compress_header(now, kHeader, buffer));
  if (input.reply) sender.receive_message(now, *input.reply);
  return input.packet.has_value();
}

bool run_header_contexts(Bytes input) {
  HeaderCompressor sender;
  HeaderCompressor receiver;
  Instant end_time{1h};
  const bool is_accepted = play_records(input, [&](Instant now, Bytes message) {
    end_time = now;
    send_header(now, sender, receiver);
    if (!is_packet(message)) return false;
    sender.receive_message(now, message);
    return receiver.receive_message(now, message).packet.has_value();
  });
  send_header(end_time + 1s, sender, receiver);
  require_invariant(send_header(end_time + 1s, sender, receiver), "headers become decodable again");
  return is_accepted;
}

std::vector<ByteVector> make_header_contexts() {
  HeaderCompressor sender;
  HeaderCompressor receiver;
  ByteVector input;
  PacketHeader header = kHeader;
  for (uint32_t index = 0; index < 12; ++index) {
    const Instant now{index * 500ms};
    header.epoch = index / 2;
    PacketHeaderBuffer buffer;
    const Bytes message = sender.compress_header(now, header, buffer);
    append_record(input, 500ms, message);
    if (const auto reply = receiver.receive_message(now, message).reply) {
      append_record(input, 0ms, *reply);
      sender.receive_message(now, *reply);
    }
  }
  return {input};
}

// Each record is tried as every kind of message. A header that one of them yields then crosses a second trunk.
bool run_trunk_header_contexts(Bytes input) {
  TrunkHeaderEncoder fuzzed_encoder;
  TrunkHeaderDecoder fuzzed_decoder;
  TrunkHeaderEncoder encoder;
  TrunkHeaderDecoder decoder;
  return play_records(input, [&](Instant now, Bytes message) {
    PacketHeaderBuffer buffer;
    fuzzed_encoder.compress_header(now, kHeader, buffer);
    fuzzed_encoder.receive_acknowledgement(message);
    fuzzed_decoder.prefetch_context(message);
    const std::optional<Packet> packet = fuzzed_decoder.expand_packet(message);
    if (!packet || packet->header.route.empty()) return fuzzed_decoder.receive_definition(message).has_value();
    const auto [header, definition] = encoder.compress_header(now, packet->header, buffer);
    const std::optional<Packet> expanded = decoder.expand_packet(header);
    PacketHeaderBuffer expected_buffer;
    require_invariant(expanded && std::ranges::equal(encode_packet_header(expanded->header, buffer),
                                                     encode_packet_header(packet->header, expected_buffer)),
                      "compression changes no field");
    if (!definition.empty()) encoder.receive_acknowledgement(decoder.receive_definition(definition).value_or(Bytes{}));
    return true;
  });
}

std::vector<ByteVector> make_trunk_header_contexts() {
  TrunkHeaderEncoder encoder;
  TrunkHeaderDecoder decoder;
  ByteVector input;
  PacketHeader header = kHeader;
  for (uint16_t index = 0; index < 12; ++index) {
    header.epoch = index / 4;
    header.translation = {.offset_ticks = 1000U + index, .credit_ticks = index};
    PacketHeaderBuffer buffer;
    const auto [message, definition] = encoder.compress_header(Instant{index * 500ms}, header, buffer);
    append_record(input, 500ms, message);
    if (definition.empty()) continue;
    append_record(input, 0ms, definition);
    encoder.receive_acknowledgement(decoder.receive_definition(definition).value_or(Bytes{}));
  }
  return {input};
}

// input is both a saved state and a series of probes.
bool run_clock_probes(Bytes input) {
  RelayClocks clocks({}, input, 16, Instant{1h}, {});
  decode_clock_state(convert_released_clock_state(input), Instant{1h});
  RelayClocks::Remote remote{2};
  clocks.observe_wall_clock(Instant{1h}, MeshTime{1h}, 2ms);
  return play_records(input, [&](Instant now, Bytes message) {
    const std::optional<ClockProbe> probe = decode_message<ClockProbe>(message);
    if (probe) clocks.receive_probe(now, remote, *probe);
    clocks.observe_wall_clock(now, MeshTime{now.time_since_epoch()}, 2ms);
    const LinkOffset offset = clocks.get_offset(now, remote);
    require_invariant(offset.trusted.get_width() >= 0us && offset.proven.extend_to(offset.trusted) == offset.proven,
                      "the trusted offset is a part of the proven one");
    return offset.is_valid_at(now);
  });
}

std::vector<ByteVector> make_clock_probes() {
  ByteVector input;
  for (Instant time{1h}; time < Instant{1h + 8s}; time += 1s) {
    const ClockProbe probe{.reading = {5, time + 950ms, {0s, 2ms}},
                           .echo_time = time,
                           .hold_time = 900ms,
                           .uses_kernel_report = true,
                           .baseline = LinkDelays{50ms, 50ms},
                           .baseline_lifetime = 1h};
    append_record(input, 1s, encode_message(probe));
  }
  return {input};
}

bool run_data_packets(Bytes input) {
  MessageChannel channel(true);
  channel.select_peer(1);
  DataMessageId result_count = 0;
  return play_records(input, [&](Instant now, Bytes message) {
    channel.queue_message(ByteVector(kMaxDataSegmentSize + 1));
    channel.poll_packet(now);
    const std::optional<DataPacket> packet = decode_message<DataPacket>(message);
    if (packet) channel.receive_packet(now, *packet);
    while (const std::optional<ByteVector> received = channel.pop_message())
      require_invariant(!received->empty() && received->size() <= kMaxDataMessageSize, "a message has a valid size");
    while (const std::optional<MessageResult> result = channel.pop_result())
      require_invariant(result->id == ++result_count, "results are in order");
    return packet.has_value();
  });
}

std::vector<ByteVector> make_data_packets() {
  ByteVector input;
  for (uint32_t number = 0; number < 8; ++number)
    append_record(input, 500ms,
                  encode_message(DataPacket{2, DataSegment{number ^ 1, 0, number % 3 == 0, {1, 2}},
                                            DataAcknowledgement{number, 2}}));
  return {input};
}

template <typename Message>
bool check_message(Bytes input) {
  const std::optional<Message> message = decode_message<Message>(input);
  if (!message) return false;
  const ByteVector encoded = encode_message(*message);
  const std::optional<Message> decoded = decode_message<Message>(encoded);
  require_invariant(decoded && encode_message(*decoded) == encoded, "an accepted message has one stable encoding");
  return true;
}

bool run_numbered_fields(Bytes input) {
  return std::max({check_message<UplinkMessage>(input), check_message<DownlinkMessage>(input),
                   check_message<PeerMessage>(input), check_message<RelayMessage>(input),
                   check_message<LoadReport>(input), check_message<ControlUpdate>(input), check_message<Grant>(input)});
}

std::vector<ByteVector> make_numbered_fields() {
  return {encode_message(DownlinkMessage{RelayList{{make_fuzz_contact(1), make_fuzz_contact(2)}}}),
          encode_message(UplinkMessage{GrantUpdate{1, {64, 300}, {1, 2, 3}}}),
          encode_message(LoadReport{.contact = make_fuzz_contact(1),
                                    .cpu_load = 0.5,
                                    .links = {{.neighbour = 2, .delay = 30ms}},
                                    .routes = {{{1, 2}, 5}},
                                    .active_calls = {{7}},
                                    .ended_calls = {{.call_id = 8}}})};
}

}  // namespace

std::vector<FuzzTarget> list_message_targets() {
  return {{"numbered_fields", run_numbered_fields, make_numbered_fields, 3000},
          {"trunk_reports", run_trunk_reports, make_trunk_reports, 200},
          {"clock_probes", run_clock_probes, make_clock_probes, 2000},
          {"data_packets", run_data_packets, make_data_packets, 2000},
          {"header_contexts", run_header_contexts, make_header_contexts, 2000},
          {"trunk_header_contexts", run_trunk_header_contexts, make_trunk_header_contexts, 2000}};
}

}  // namespace wovenline
