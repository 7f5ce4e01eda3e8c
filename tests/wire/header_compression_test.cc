#include "wire/header_compression.h"

#include <gtest/gtest.h>

#include <map>

#include "common/random.h"

namespace wovenline {
namespace {

const PacketHeader kHeader{.call_id = 7, .epoch = 9, .sequence = 1, .send_time_ms = 2, .route = {4, 5}};
constexpr Instant kStart{100s};

ByteVector encode_full_header(const PacketHeader& header) {
  PacketHeaderBuffer buffer;
  const Bytes bytes = encode_packet_header(header, buffer);
  return {bytes.begin(), bytes.end()};
}

ByteVector compress_header(HeaderCompressor& compressor, Instant now, const PacketHeader& header) {
  PacketHeaderBuffer buffer;
  const Bytes bytes = compressor.compress_header(now, header, buffer);
  return {bytes.begin(), bytes.end()};
}

TEST(HeaderCompression, AHeaderHasSixBytesOnceItsContextIsAcknowledged) {
  HeaderCompressor sender;
  HeaderCompressor receiver;
  const auto reply = receiver.receive_message(kStart, compress_header(sender, kStart, kHeader)).reply;
  EXPECT_GT(compress_header(sender, kStart, kHeader).size(), 6);
  sender.receive_message(kStart, reply.value());
  const ByteVector message = compress_header(sender, kStart, kHeader);
  EXPECT_EQ(message.size(), 6);
  EXPECT_EQ(encode_full_header(receiver.receive_message(kStart, message).packet.value().header),
            encode_full_header(kHeader));
  EXPECT_TRUE(HeaderCompressor().receive_message(kStart, message).is_malformed);
}

// Delivers one packet and its reply without delay. Returns the packet's size, or nullopt if it was undecodable.
std::optional<size_t> exchange_packet(HeaderCompressor& sender, HeaderCompressor& receiver, Instant now,
                                      const PacketHeader& header) {
  const ByteVector message = compress_header(sender, now, header);
  const HeaderCompressor::Input input = receiver.receive_message(now, message);
  if (input.reply) sender.receive_message(now, *input.reply);
  return input.packet ? std::optional(message.size()) : std::nullopt;
}

TEST(HeaderCompression, AContextThatAStaleDefinitionReplacedIsDefinedAgain) {
  HeaderCompressor sender;
  HeaderCompressor receiver;
  const ByteVector stale_definition = compress_header(sender, kStart, kHeader);
  PacketHeader header = kHeader;
  Instant now = kStart;
  for (size_t index = 0; index < HeaderContextTable::kSize; ++index) {
    ++header.epoch;
    now += 500ms;
    ASSERT_TRUE(exchange_packet(sender, receiver, now, header));
  }
  now += 2s;
  receiver.receive_message(now, stale_definition);
  exchange_packet(sender, receiver, now, header);
  EXPECT_TRUE(exchange_packet(sender, receiver, now + 20ms, header));
  EXPECT_EQ(exchange_packet(sender, receiver, now + 40ms, header), 6);
}

TEST(HeaderCompression, DriftingTranslationLosesAtMostAMillisecondAndNeverGains) {
  for (const int drift_ppm : {-200, 200}) {
    HeaderCompressor sender;
    HeaderCompressor receiver;
    size_t total_size = 0;
    constexpr int kPacketCount = 5000;
    for (int index = 0; index < kPacketCount; ++index) {
      const Instant now = kStart + index * 20ms;
      PacketHeader header{
          .sender = 1, .send_time_ms = 20U * index, .starts_key_frame = index % 3 == 0, .ends_frame = index % 2 == 0};
      header.translation.emplace().add_link(100s + index * 20ms * drift_ppm / 1000 / 1ms * 1us, 30ms, {});
      const ByteVector message = compress_header(sender, now, header);
      total_size += message.size();
      const HeaderCompressor::Input input = receiver.receive_message(now, message);
      if (input.reply) sender.receive_message(now, *input.reply);
      const PacketHeader& expanded = input.packet.value().header;
      ASSERT_EQ(expanded.send_time_ms, header.send_time_ms);
      ASSERT_EQ(encode_frame_flags(expanded), encode_frame_flags(header));
      ASSERT_LE(header.translation->offset_ticks - expanded.translation.value().offset_ticks, 4U);
      ASSERT_LE(expanded.translation->get_trusted_send_time(0, now), header.translation->get_trusted_send_time(0, now));
      ASSERT_EQ(expanded.sender, 1);
    }
    EXPECT_LT(total_size, 6.5 * kPacketCount);
  }
}

TEST(HeaderCompression, RepliesToDefinitionsAreRateLimited) {
  HeaderCompressor sender;
  HeaderCompressor receiver;
  ByteVector definition = compress_header(sender, kStart, kHeader);
  int reply_count = 0;
  for (int index = 0; index < 1000; ++index) {
    ++definition[1];
    reply_count += receiver.receive_message(kStart + index * 1ms, definition).reply.has_value();
  }
  EXPECT_LE(reply_count, 40);
}

TEST(HeaderCompression, LossAndReorderingNeverChangeAHeader) {
  Random random(1);
  std::array<HeaderCompressor, 2> ends;
  // The receiving end and the message, by arrival time.
  std::multimap<Instant, std::pair<size_t, ByteVector>> network;
  std::vector<ByteVector> expected_headers;
  size_t compressed_count = 0;
  size_t undecodable_count = 0;
  PacketHeader header = kHeader;
  for (Instant now = kStart; now < kStart + 600s; now += 20ms) {
    const auto send_message = [&](size_t end_index, const ByteVector& message) {
      if (random() % 5 != 0) network.emplace(now + random.draw_duration(10ms, 200ms), std::pair(end_index, message));
    };
    if (random() % 50 == 0) header.route = {4, static_cast<RelayId>(5 + random() % 20)};
    header.is_duplicate = random() % 2 == 0;
    header.sequence = expected_headers.size();
    expected_headers.push_back(encode_full_header(header));
    const ByteVector sent_message = compress_header(ends[0], now, header);
    compressed_count += sent_message.size() == 6;
    send_message(1, sent_message);
    while (!network.empty() && network.begin()->first <= now) {
      const auto [end_index, message] = network.extract(network.begin()).mapped();
      const HeaderCompressor::Input input = ends[end_index].receive_message(now, message);
      undecodable_count += input.is_malformed;
      if (input.reply) send_message(0, {input.reply->begin(), input.reply->end()});
      if (!input.packet) continue;
      ASSERT_EQ(encode_full_header(input.packet->header), expected_headers[input.packet->header.sequence]);
    }
  }
  EXPECT_GT(compressed_count, expected_headers.size() / 2);
  EXPECT_EQ(undecodable_count, 0);
}

}  // namespace
}  // namespace wovenline
