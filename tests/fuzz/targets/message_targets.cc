// Sequences of messages from an authenticated peer, for state that a short session over the mesh does not reach.
#include <cmath>

#include "fuzz/targets/fuzz_target.h"
#include "link/rate/region_pair_controller.h"
#include "wire/header_compression.h"
#include "wire/message_codec.h"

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

}  // namespace

std::vector<FuzzTarget> list_message_targets() {
  return {{"trunk_reports", run_trunk_reports, make_trunk_reports, 200},
          {"header_contexts", run_header_contexts, make_header_contexts, 2000}};
}

}  // namespace wovenline
