// Seeded random inputs, checked against simple models.
#include <map>
#include <set>

#include "link/chain_helpers.h"
#include "link/datagram_cipher.h"
#include "link/parity_code.h"
#include "link/parity_decoder.h"
#include "link/parity_encoder.h"
#include "link/repair/redundancy_table.h"
#include "link/sequence_window.h"

namespace wovenline {
namespace {

ByteVector draw_bytes(Random& random, size_t size) {
  ByteVector bytes(size);
  SeededEntropy(random()).fill_bytes(bytes);
  return bytes;
}

TEST(SequenceWindow, AgreesWithASet) {
  Random random(1);
  SequenceWindow window(1000, 1 << 12);
  std::set<uint64_t> model;
  Instant now;
  for (int step = 0; step < 50'000; ++step) {
    now += random.draw_duration(0us, step % 10'000 < 5000 ? 200us : 20ms);
    const uint64_t number = window.get_end() + random.draw_below(random.draw_chance(0.001) ? 9000 : 110) - 100;
    ASSERT_EQ(window.is_new(number), number >= window.get_begin() && !model.contains(number));
    if (!window.is_new(number)) continue;
    window.insert_number(now, number);
    model.insert(number);

    uint64_t run_begin = number + 1;
    while (run_begin > window.get_begin() && model.contains(run_begin - 1)) --run_begin;
    ASSERT_EQ(window.find_run_begin(number + 1, window.get_begin(), true), run_begin);
  }
}

TEST(SequenceWindow, GrowsToHoldTheLastSecond) {
  SequenceWindow window(0, 1 << 20);
  for (uint64_t number = 1; number < 100'000; ++number) window.insert_number(Instant(number * 9us), number);
  EXPECT_TRUE(window.is_new(0));
}

TEST(SequenceWindow, SecondInsertionFailsAnAssertion) {
  SequenceWindow window(0, 1024);
  window.insert_number(Instant{}, 7);
  EXPECT_THROW(window.insert_number(Instant{}, 7), std::logic_error);
}

// The mode and the burst duration.
class ParityRoundTrip : public testing::TestWithParam<std::pair<ParityMode, Duration>> {};

TEST_P(ParityRoundTrip, RecoversOnlyCorrectSymbolsUnderLossAndReordering) {
  Random random(2);
  RepairBudget budget;
  uint64_t next_symbol_number = 65'000;
  ParityEncoder encoder(LinkKind::kTrunk, GetParam().first, TrafficClass::kVideo0, next_symbol_number, budget);
  ParityDecoder decoder(get_max_interleaving_depth(LinkKind::kTrunk), kMaxDatagramSize, 65'000);
  std::map<uint64_t, ByteVector> missing;
  std::vector<ByteVector> sources;
  std::multimap<uint64_t, std::function<void()>> deliveries;
  const ParityDecision decision{.loss_fraction = 0.15, .burst_duration = GetParam().second};
  size_t lost_count = 0;
  for (uint64_t step = 0; step < 3000; ++step) {
    const Instant now = Instant() + static_cast<int64_t>(step) * 1ms;
    const auto transmit = [&](std::function<void()> delivery) {
      const bool is_delivered = !random.draw_chance(0.15);
      if (is_delivered) deliveries.emplace(step + (random.draw_chance(0.1) ? 20 : 0), std::move(delivery));
      return is_delivered;
    };
    const ByteVector& source = sources.emplace_back(draw_bytes(random, 1 + random.draw_below(1400)));
    budget.add_credit(TrafficClass::kVideo0, 1400);
    const uint64_t symbol_number = encoder.add_symbol(now, step, source, 1000, now + 150ms);
    if (!transmit([&, now, step, symbol_number] {
          decoder.add_source(now, symbol_number, make_source_symbol(step, sources[step]));
        })) {
      missing[step] = source;
      ++lost_count;
    }
    for (encoder.schedule_parity(now, decision); encoder.has_parity();) {
      ByteVector frame(encoder.get_parity_size());
      ByteWriter writer(frame);
      encoder.write_parity(writer);
      transmit([&, now, frame] {
        ByteReader reader(frame);
        decoder.add_parity(now, *read_parity_frame(reader));
      });
    }
    while (!deliveries.empty() && deliveries.begin()->first <= step) {
      deliveries.extract(deliveries.begin()).mapped()();
      while (const std::optional<Bytes> symbol = decoder.take_recovered_symbol()) {
        ByteReader reader(*symbol);
        const uint64_t number = reader.read<uint32_t>();
        ByteVector expected = sources.at(number);
        expected.resize(reader.get_remaining_size());
        ASSERT_TRUE(std::ranges::equal(reader.read_remaining(), expected));
        missing.erase(number);
      }
    }
  }
  EXPECT_GT(lost_count, 400);
  // The decoder learns the depth from the first interleaved blocks, and the last blocks are incomplete.
  const uint64_t first_checked_number = decision.burst_duration > 0us ? 200 : 0;
  const uint64_t end_checked_number = decision.burst_duration > 0us ? 2800 : 2900;
  EXPECT_EQ(std::distance(missing.lower_bound(first_checked_number), missing.lower_bound(end_checked_number)), 0);
}

INSTANTIATE_TEST_SUITE_P(Modes, ParityRoundTrip,
                         testing::Values(std::pair{ParityMode::kBlock, 0us}, std::pair{ParityMode::kBlock, 5000us},
                                         std::pair{ParityMode::kSlidingWindow, 0us}));

TEST(ParityDecoderTest, ArbitraryFramesNeverCrashIt) {
  Random random(3);
  for (const LinkKind kind : {LinkKind::kAccess, LinkKind::kTrunk}) {
    ParityDecoder decoder(get_max_interleaving_depth(kind), kMaxDatagramSize, 0);
    Instant now;
    uint16_t base_number = 0;
    size_t recovered_count = 0;
    for (int step = 0; step < 20'000; ++step) {
      now += 100us;
      base_number += random.draw_chance(0.002) ? random.draw_below(65'536) : random.draw_below(3);
      const uint16_t number = base_number - random.draw_below(random.draw_chance(0.1) ? 3000 : 100);
      const ByteVector bytes = draw_bytes(random, 5 + random.draw_below(100));
      if (random.draw_chance(0.6)) {
        decoder.add_source(now, number, make_source_symbol(step, bytes));
      } else {
        decoder.add_parity(now, {number, static_cast<uint8_t>(1 + random.draw_below(kMaxParitySpan)),
                                 static_cast<uint8_t>(random.draw_below(kParityRowCount)), bytes});
      }
      for (; const std::optional<Bytes> symbol = decoder.take_recovered_symbol(); ++recovered_count) {
        ASSERT_EQ(symbol->size(), kMaxDatagramSize);
      }
      decoder.remove_stale_symbols(now);
    }
    EXPECT_GT(recovered_count, 0);
    decoder.remove_stale_symbols(now + 1s);
    EXPECT_TRUE(decoder.empty());
  }
}

TEST(RedundancyTable, CopiesGrowAsRoundsRunOut) {
  const LossProfile profile = LossProfile::from_measurements(0.15, 0);
  EXPECT_EQ(choose_redundancy(profile, TrafficClass::kVideo2, 4, 0).copy_count, 0);
  EXPECT_EQ(choose_redundancy(profile, TrafficClass::kVideo2, 0.5, 0).copy_count, 2);
  EXPECT_EQ(choose_redundancy(profile, TrafficClass::kAudio, 4, 0).copy_count, 1);
  EXPECT_EQ(choose_redundancy(profile, TrafficClass::kAudio, 0.5, 0).copy_count, 3);
}

TEST(RedundancyTable, ParityForOneSymbolEqualsItsCopies) {
  // A third transmission saves 0.0191 * 80 = 1.5, and a fourth 0.23.
  EXPECT_EQ(choose_parity_count(1, 0.15, 80), 2);
  EXPECT_EQ(choose_parity_count(64, 0, 80), 0);
  // Of 88 symbols 13.2 are lost on average, with a standard deviation of 3.3.
  EXPECT_EQ(choose_parity_count(64, 0.15, 80), 24);
}

TEST(LinkInput, RandomDatagramsAreRejected) {
  LinkChain chain({});
  Random random(3);
  for (int step = 0; step < 5000; ++step) {
    ByteVector datagram = draw_bytes(random, random.draw_below(step % 2 == 0 ? 40 : 1600));
    if (!datagram.empty() && step % 3 > 0) datagram[0] = kWireVersion << 4;
    const ReceiveResult result = chain.inject_datagram(0, kForward, {}, datagram);
    ASSERT_TRUE(result == ReceiveResult::kMalformed || result == ReceiveResult::kUnauthentic);
  }
}

// A peer that has the keys sends mutations of valid plaintext, in a call that uses every kind of frame.
TEST(LinkInput, AuthenticDatagramsWithDamagedFramesAreSurvived) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    LinkChain chain({.hops = {{"delay_ms = 60\nloss_percent = 10"}}, .seed = seed, .deadline = 160ms});
    Random random(seed);
    DatagramCipher cipher(chain.get_session().send_key, 0, NumberFormat(LinkKind::kTrunk));
    std::map<ReceiveResult, int> result_counts;
    uint64_t number = 0;
    chain.set_datagram_filter([&](CapturedDatagram& datagram) {
      if (datagram.direction == kReverse) return true;
      const size_t body_size = cipher.open_datagram(number, datagram.bytes)->size();
      const bool is_mutated = random.draw_chance(0.2);
      for (size_t count = is_mutated ? random.draw_below(4) : 0; count > 0; --count) {
        datagram.bytes[cipher.get_header_size() + random.draw_below(std::min<size_t>(body_size, 24))] = random();
      }
      if (is_mutated && random.draw_chance(0.3)) datagram.bytes.resize(datagram.bytes.size() - random() % body_size);
      cipher.seal_datagram(0, number++, datagram.bytes);
      if (is_mutated)
        ++result_counts[chain.inject_datagram(0, kForward, chain.get_link(0, kReverse).get_path(), datagram.bytes)];
      return !is_mutated;
    });
    chain.add_calls(4, kThreeLayers);
    chain.run_for(3s);
    EXPECT_GT(result_counts[ReceiveResult::kMalformed], 20);
    EXPECT_GT(result_counts[ReceiveResult::kAccepted], 20);
    EXPECT_EQ(result_counts[ReceiveResult::kUnauthentic], 0);
  }
}

TEST(LinkProperty, RandomConditionsNeverDuplicateAndRecoverAfterwards) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Random random(seed);
    LinkChainConfig config = make_single_hop("delay_ms = 20", static_cast<LinkKind>(seed % 2));
    config.seed = seed;
    config.deadline = random.draw_duration(120ms, 400ms);
    config.tuning.parity_mode = static_cast<ParityMode>(seed % 3);
    LinkChain chain(config);
    chain.add_calls(1 + seed % 2, kThreeLayers);
    for (int phase = 0; phase < 8; ++phase) {
      std::string conditions = "mtu = " + std::to_string(576 + random.draw_below(1800)) + "\n";
      for (const char* key : {"delay_ms", "jitter_ms", "loss_percent", "reorder_percent", "duplicate_percent"}) {
        conditions += std::string(key) + " = " + std::to_string(random.draw_below(60)) + "\n";
      }
      chain.set_conditions(conditions);
      chain.run_for(random.draw_duration(50ms, 800ms));
    }
    chain.set_conditions("mtu = 1500\ndelay_ms = 20\njitter_ms = 0\nloss_percent = 0\nreorder_percent = 0");
    // The congestion controller may have shed layers.
    const Duration recovery_time = chain.get_time() + 10s;
    run_and_drain(chain, 11s);
    EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo2, recovery_time), 100) << "seed " << seed;
    EXPECT_EQ(get_on_time_percent(chain, Layer::kAudio, recovery_time), 100) << "seed " << seed;
  }
}

}  // namespace
}  // namespace wovenline
