#include "wire/trunk_header_compression.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "common/random.h"

namespace wovenline {
namespace {

constexpr Instant kStart{1h};
constexpr size_t kCompressedSize = 10;
const PacketHeader kHeader{.sender = 1,
                           .call_id = 7,
                           .epoch = 9,
                           .send_time_ms = 1'000'000,
                           .translation = ClockTranslation{.offset_ticks = 5, .credit_ticks = 40},
                           .delay_ahead = 30ms,
                           .route = {4, 5},
                           .hop_index = 1,
                           .alternates = {6, 8}};

ByteVector copy_bytes(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

ByteVector encode_full_header(const PacketHeader& header) {
  PacketHeaderBuffer buffer;
  return copy_bytes(encode_packet_header(header, buffer));
}

// One direction of a lane without delay or loss.
struct Lane {
  // Checks that header arrives unchanged, and returns its message.
  ByteVector send_header(Instant now, const PacketHeader& header) {
    PacketHeaderBuffer buffer;
    const auto [message, definition] = encoder.compress_header(now, header, buffer);
    EXPECT_EQ(encode_full_header(decoder.expand_packet(message).value().header), encode_full_header(header));
    EXPECT_EQ(encode_full_header(encoder.expand_packet(message).value().header), encode_full_header(header));
    if (!definition.empty()) {
      last_definition = copy_bytes(definition);
      EXPECT_TRUE(encoder.receive_acknowledgement(decoder.receive_definition(definition).value()));
    }
    return copy_bytes(message);
  }

  // Returns the first compressed message.
  ByteVector establish_context(Instant now, const PacketHeader& header) {
    send_header(now, header);
    send_header(now + 200ms, header);
    return send_header(now + 200ms, header);
  }

  TrunkHeaderEncoder encoder;
  TrunkHeaderDecoder decoder;
  ByteVector last_definition;
};

TEST(TrunkHeaderCompression, DefinesNoContextForAShortDetour) {
  Lane lane;
  lane.send_header(kStart, kHeader);
  EXPECT_EQ(lane.send_header(kStart + 180ms, kHeader), encode_full_header(kHeader));
  EXPECT_TRUE(lane.last_definition.empty());
}

TEST(TrunkHeaderCompression, RejectsTruncatedMessagesAndUnknownContexts) {
  Lane lane;
  const ByteVector message = lane.establish_context(kStart, kHeader);
  ASSERT_EQ(message.size(), kCompressedSize);
  for (size_t size = 0; size < message.size(); ++size)
    EXPECT_FALSE(lane.decoder.expand_packet(Bytes(message).first(size))) << size;
  for (size_t size = 0; size < lane.last_definition.size(); ++size)
    EXPECT_FALSE(lane.decoder.receive_definition(Bytes(lane.last_definition).first(size))) << size;
  EXPECT_FALSE(TrunkHeaderDecoder().expand_packet(message));
}

TEST(TrunkHeaderCompression, IgnoresDelayedMessagesOfAReusedSlot) {
  Lane lane;
  const ByteVector old_message = lane.establish_context(kStart, kHeader);
  const ByteVector old_definition = lane.last_definition;
  PacketHeader header = kHeader;
  ++header.epoch;
  lane.send_header(kStart + 11s, header);
  lane.encoder.receive_acknowledgement(lane.decoder.receive_definition(old_definition).value());
  EXPECT_EQ(lane.send_header(kStart + 12s, header), encode_full_header(header));
  ASSERT_EQ(ByteReader(lane.last_definition).read<uint16_t>(), ByteReader(old_definition).read<uint16_t>());

  EXPECT_TRUE(lane.decoder.receive_definition(old_definition).value().empty());
  EXPECT_EQ(lane.send_header(kStart + 12s, header).size(), kCompressedSize);
  EXPECT_FALSE(lane.decoder.expand_packet(old_message));
}

TEST(TrunkHeaderCompression, FlowsBeyondTheTableKeepFullHeaders) {
  Lane lane;
  size_t compressed_count = 0;
  for (Instant now = kStart; now < kStart + 5s; now += 1s) {
    compressed_count = 0;
    PacketHeader header = kHeader;
    for (header.call_id = 0; header.call_id < TrunkHeaderTable::kMaxSlotCount * 3 / 2; ++header.call_id)
      compressed_count += lane.send_header(now, header).size() == kCompressedSize ? 1 : 0;
  }
  EXPECT_GT(compressed_count, TrunkHeaderTable::kMaxSlotCount * 3 / 4);
  EXPECT_LE(compressed_count, TrunkHeaderTable::kMaxSlotCount);
}

void change_header(Random& random, PacketHeader& header) {
  header.stream = static_cast<Stream>(random.draw_below(kSealedStreamCount + 1));
  header.sequence = random();
  header.send_time_ms += random.draw_below(400);
  header.rank = random();
  header.is_duplicate = random.draw_chance(0.5);
  header.has_duplicate = random.draw_chance(0.5);
  header.delay_ahead = random.draw_duration(30ms, 32ms);
  decode_frame_flags(random(), header);
  if (header.translation) {
    header.translation->offset_ticks += random.draw_below(9) - 4;
    header.translation->credit_ticks = random.draw_below(35);
    header.translation->has_rate_error = random.draw_chance(0.01);
  }
  const std::array<std::function<void()>, 9> rare_changes{
      [&] { ++header.call_id; },
      [&] { ++header.epoch; },
      [&] { header.sender ^= 1; },
      [&] { header.hop_index ^= 1; },
      [&] { header.route[0] ^= 16; },
      [&] { header.alternates[1] ^= 16; },
      [&] { header.has_extension = !header.has_extension; },
      [&] { header.translation.reset(); },
      [&] { header.translation = {.margin_units = static_cast<uint8_t>(random.draw_below(3))}; }};
  if (random.draw_chance(0.01)) rare_changes[random.draw_below(rare_changes.size())]();
}

TEST(TrunkHeaderCompression, ChangesNoFieldUnderLossAndReordering) {
  Random random(1);
  Lane lane;
  std::vector<PacketHeader> headers(20, kHeader);
  for (PacketHeader& header : headers) header.call_id = random();
  std::multimap<Instant, std::function<void()>> arrivals;
  // The low 32 bits of the milliseconds wrap during the run.
  Instant now{std::chrono::milliseconds(UINT32_MAX) - 100s};
  const auto schedule_arrival = [&](std::function<void()> handle_arrival) {
    if (random.draw_chance(0.7)) arrivals.emplace(now + random.draw_duration(0s, 1s), std::move(handle_arrival));
  };
  constexpr size_t kPacketCount = 60'000;
  size_t compressed_count = 0;
  for (size_t index = 0; index < kPacketCount; ++index, now += 5ms) {
    PacketHeader& header = headers[index % headers.size()];
    change_header(random, header);
    PacketHeaderBuffer buffer;
    const TrunkHeaderEncoder::Output output = lane.encoder.compress_header(now, header, buffer);
    compressed_count += output.header.size() <= kCompressedSize + 1 ? 1 : 0;
    schedule_arrival([&, message = copy_bytes(output.header), expected = encode_full_header(header)] {
      ASSERT_EQ(encode_full_header(lane.decoder.expand_packet(message).value().header), expected);
    });
    if (!output.definition.empty()) {
      schedule_arrival([&, definition = copy_bytes(output.definition)] {
        schedule_arrival([&, reply = copy_bytes(lane.decoder.receive_definition(definition).value())] {
          lane.encoder.receive_acknowledgement(reply);
        });
      });
    }
    while (!arrivals.empty() && arrivals.begin()->first <= now) arrivals.extract(arrivals.begin()).mapped()();
  }
  EXPECT_GT(compressed_count, kPacketCount / 2);
}

}  // namespace
}  // namespace wovenline
