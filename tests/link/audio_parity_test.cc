#include "link/audio_parity.h"

#include <map>
#include <set>

#include "common/random.h"
#include "link/chain_helpers.h"
#include "link/repair/audio_redundancy.h"

namespace wovenline {
namespace {

// Encodes datagrams of one to three chunks. The last chunk of every fifth is no source.
class AudioParityCode : public testing::Test {
 protected:
  static constexpr LinkKind kKind = LinkKind::kAccess;
  static constexpr uint16_t kFirstSymbolNumber = 65'000;

  ByteVector encode_datagram(Instant now, uint16_t packet_number) {
    const size_t parity_size = encoder_.prepare_parity(now, 900);
    ByteVector datagram(2 * kMaxDatagramSize);
    ChunkWriter chunk_writer(datagram, NumberFormat(kKind));
    AudioSourceList sources;
    const auto chunk_count = static_cast<uint8_t>(1 + random_.draw_below(3));
    for (uint8_t index = 0; index < chunk_count; ++index) {
      const auto message_number = static_cast<uint32_t>(messages_.size());
      ByteVector& message = messages_[message_number];
      message.resize(1 + random_.draw_below(200));
      for (uint8_t& byte : message) byte = static_cast<uint8_t>(random_());
      const Chunk chunk{message_number, 0, static_cast<uint16_t>(message.size()), message};
      chunk_writer.write_chunk(chunk);
      if (packet_number % 5 != 0 || index + 1 < chunk_count) sources.push_back({chunk, index, 1, now + 150ms});
      missing_messages_[packet_number].insert(message_number);
      packet_numbers_[message_number] = packet_number;
    }
    datagram.resize(chunk_writer.get_size() + parity_size + kAudioParityTrailerSize);
    ByteWriter writer(MutableBytes(datagram).subspan(chunk_writer.get_size()));
    encoder_.write_frame(packet_number, chunk_count, sources, writer);
    EXPECT_EQ(writer.get_remaining_size(), 0U);
    return datagram;
  }

  void decode_datagram(Instant now, uint16_t packet_number, Bytes datagram) {
    const std::optional<AudioParityFrame> frame = read_audio_parity_frame(datagram);
    ASSERT_TRUE(frame && decoder_.add_frame(now, packet_number, *frame));
    while (const auto recovered = decoder_.take_recovered_chunk()) {
      ChunkReader reader(recovered->bytes, NumberFormat(kKind));
      const std::optional<Chunk> chunk = reader.read_chunk();
      ASSERT_TRUE(chunk && !reader.read_chunk() && reader.is_valid());
      EXPECT_TRUE(std::ranges::equal(chunk->data, messages_.at(chunk->message_number)));
      missing_messages_[packet_numbers_.at(chunk->message_number)].erase(chunk->message_number);
      if (!recovered->packet_number) continue;
      EXPECT_TRUE(missing_messages_.at(*recovered->packet_number).empty());
      recovered_datagrams_.insert(*recovered->packet_number);
    }
  }

  Random random_{1};
  AudioParityEncoder encoder_{kKind, kFirstSymbolNumber};
  AudioParityDecoder decoder_{kKind, kFirstSymbolNumber};
  std::map<uint32_t, ByteVector> messages_;
  std::map<uint32_t, uint16_t> packet_numbers_;
  // By packet number, those that parity has not recovered.
  std::map<uint16_t, std::set<uint32_t>> missing_messages_;
  std::set<uint16_t> recovered_datagrams_;
};

TEST_F(AudioParityCode, RecoversCorrectChunksAndAcknowledgesOnlyCompleteDatagrams) {
  std::multimap<int, std::pair<uint16_t, ByteVector>> in_flight;
  std::vector<uint16_t> recoverable_numbers;
  for (uint16_t number = 0; number < 3000; ++number) {
    const Instant now = Instant() + number * 10ms;
    const ByteVector datagram = encode_datagram(now, number);
    if (!random_.draw_chance(0.12)) {
      in_flight.emplace(number + (random_.draw_chance(0.1) ? 3 : 0), std::pair(number, datagram));
    } else if (number % 5 != 0) {
      recoverable_numbers.push_back(number);
    }
    while (const auto node = in_flight.extract(number)) decode_datagram(now, node.mapped().first, node.mapped().second);
  }
  ASSERT_GT(recoverable_numbers.size(), 200U);
  EXPECT_LE(std::ranges::count_if(recoverable_numbers,
                                  [&](uint16_t number) { return !recovered_datagrams_.contains(number); }),
            3);
}

TEST_F(AudioParityCode, RejectsATrailerThatContradictsItsDatagram) {
  const ByteVector datagram = encode_datagram(Instant(), 1);
  const auto change_trailer = [&](const std::map<size_t, uint8_t>& values) {
    ByteVector changed = datagram;
    for (const auto& [offset, value] : values) changed[changed.size() - kAudioParityTrailerSize + offset] = value;
    return changed;
  };
  EXPECT_FALSE(read_audio_parity_frame(Bytes(datagram).last(kAudioParityTrailerSize - 1)));
  EXPECT_FALSE(read_audio_parity_frame(change_trailer({{2, 60}, {3, 100}, {6, 60}}))) << "parity exceeds the datagram";
  EXPECT_FALSE(read_audio_parity_frame(change_trailer({{6, kMaxParitySpan + 1}}))) << "window exceeds kMaxParitySpan";
  const ByteVector without_source = change_trailer({{0, 0xff}, {1, 0xff}});
  EXPECT_FALSE(decoder_.add_frame(Instant(), 1, read_audio_parity_frame(without_source).value()));
}

AudioRepairProblem make_problem(double loss_fraction, double burst_steps, double delay_cost, double failure_cost) {
  return {.loss_level = LossProfile::from_measurements(loss_fraction, 0).loss_level,
          .burst_steps = burst_steps,
          .window_steps = 10,
          .max_delay_steps = 5,
          .delay_cost = delay_cost,
          .failure_cost = failure_cost,
          .max_ratio = 3};
}

TEST(AudioRedundancy, ParityServesIndependentLossAndCopiesShortenTheDelayOfBursts) {
  EXPECT_GT(choose_audio_redundancy(make_problem(0.12, 0, 0.7, kAudioMissCost)).parity_ratio, 0.5);
  EXPECT_GE(choose_audio_redundancy(make_problem(0.015, 0.8, 3, 1)).copy_count, 2);
}

TEST(AudioRedundancy, StaysWithinTheRoomOfTheLink) {
  AudioRepairProblem problem = make_problem(0.12, 0, 0.7, kAudioMissCost);
  problem.max_ratio = 0.6;
  EXPECT_EQ(choose_audio_redundancy(problem).parity_ratio, 0.5);
}

TEST(AudioRedundancy, RepairsALossyAccessLinkWithoutWaitingForARetransmission) {
  LinkChain chain(make_single_hop("delay_ms = 40\nloss_percent = 2", LinkKind::kAccess));
  chain.add_calls(1, {});
  run_and_drain(chain, 120s);
  // A retransmission arrives after 140 ms.
  EXPECT_LT(chain.count_deliveries(Layer::kAudio, 10s).get_latency_quantile(0.997), 90ms);
  EXPECT_LT(chain.get_link().get_statistics().sent_datagrams, 120U * 55);
}

TEST(AudioRedundancy, ParityProtectsABusyTrunkWithNoTimeForARetransmissionAtUnderHalfACopy) {
  LinkChain chain(make_single_hop("delay_ms = 150\nloss_percent = 1"));
  chain.add_calls(50, {});
  run_and_drain(chain, 10s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 2s), 99.97);
  EXPECT_LT(get_repair_fraction(chain.get_link().get_statistics()), 0.3);
}

}  // namespace
}  // namespace wovenline
