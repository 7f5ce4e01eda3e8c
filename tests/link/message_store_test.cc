#include "link/message_store.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/random.h"
#include "link/link.h"

namespace wovenline {
namespace {

MessagePosition append_bytes(MessageStore& store, Instant now, Duration lifetime, Bytes bytes,
                             Layer layer = Layer::kAudio) {
  return store.append_message(now, bytes.first(1), bytes.subspan(1),
                              {.priority = make_priority(layer, 0), .latest_departure = now + lifetime});
}

TEST(MessageStoreTest, FindsEachMessageUntilItExpiresAndNeverAnotherOne) {
  MessageStore store(8 << 20);
  Random random(1);
  std::vector<std::tuple<MessagePosition, Instant, ByteVector>> appended;
  size_t overwritten_count = 0;
  for (Instant now; now < Instant(10s); now += 1ms) {
    const ByteVector bytes(1 + random.draw_below(kMaxMessageSize), static_cast<uint8_t>(random()));
    const Duration lifetime = random.draw_duration(0s, random.draw_chance(0.05) ? 2s : 400ms);
    appended.emplace_back(append_bytes(store, now, lifetime, bytes), now + lifetime, bytes);
    if (random.draw_chance(0.01)) store.release_expired_segments(now);
    const auto& [position, expiry_time, expected] =
        appended.rbegin()[static_cast<int>(random.draw_below(std::min<size_t>(appended.size(), 1000)))];
    const StoredMessage* message = store.find_message(position);
    ASSERT_TRUE(message != nullptr ? std::ranges::equal(message->get_bytes(), expected) : expiry_time < now);
    overwritten_count += message == nullptr ? 1 : 0;
  }
  EXPECT_GT(overwritten_count, 1000);
}

TEST(MessageStoreTest, AudioOfOneCallerNeedsLessThanOneFullSegment) {
  MessageStore store(8 << 20);
  std::deque<std::pair<MessagePosition, ByteVector>> in_flight;
  for (int index = 0; index < 500; ++index) {
    const ByteVector bytes(160, static_cast<uint8_t>(index));
    in_flight.emplace_back(append_bytes(store, Instant(index * 20ms), 400ms, bytes), bytes);
    if (in_flight.size() < 5) continue;
    const auto& [position, expected] = in_flight.front();
    ASSERT_TRUE(std::ranges::equal(store.find_message(position)->get_bytes(), expected));
    store.release_bytes(position, expected.size());
    in_flight.pop_front();
    ASSERT_LE(store.get_allocated_size(), 4096);
  }
}

TEST(MessageStoreTest, LongLivedMessagesDoNotPinMediaAndIdleMemoryIsFreed) {
  MessageStore store(8 << 20);
  for (Instant now; now < Instant(3s); now += 1ms) {
    ASSERT_NE(append_bytes(store, now, 100ms, ByteVector(1000)), kNoPosition);
    ASSERT_NE(append_bytes(store, now, 1s, ByteVector(8)), kNoPosition);
  }
  EXPECT_LT(store.get_allocated_size(), 200'000);
  store.release_expired_segments(Instant(5s));
  EXPECT_EQ(store.get_allocated_size(), 0);
}

TEST(MessageStoreTest, ReusesReleasedMemoryAndKeepsAMessageWithOneUnreleasedByte) {
  MessageStore store(8 << 20);
  const ByteVector expected(1000, 7);
  const MessagePosition position = append_bytes(store, Instant(), 400ms, expected);
  store.retain_bytes(position, 300);
  store.release_bytes(position, 1299);
  for (int index = 0; index < 5000; ++index)
    store.release_bytes(append_bytes(store, Instant(), 400ms, ByteVector(1000)), 1000);
  EXPECT_LT(store.get_allocated_size(), 50'000);
  ASSERT_NE(store.find_message(position), nullptr);
  EXPECT_TRUE(std::ranges::equal(store.find_message(position)->get_bytes(), expected));
  store.release_bytes(position, 1);
  EXPECT_EQ(store.find_message(position), nullptr);
}

TEST(MessageStoreTest, FullStoreRefusesVideoFirstAndRecovers) {
  constexpr size_t kCapacity = 1 << 20;
  MessageStore store(kCapacity);
  const auto fill_store = [&](Instant now, Layer layer) {
    size_t count = 0;
    while (append_bytes(store, now, 400ms, ByteVector(1000), layer) != kNoPosition) ++count;
    return count;
  };
  for (const Instant now : {Instant(0s), Instant(401ms)}) {
    EXPECT_NEAR(fill_store(now, Layer::kVideo0), 768, 8);
    EXPECT_NEAR(fill_store(now, Layer::kAudio), 256, 8);
    EXPECT_LE(store.get_allocated_size(), kCapacity);
  }
}

}  // namespace
}  // namespace wovenline
