#include "flow/rtp_stream_table.h"

#include <gtest/gtest.h>

#include "runtime/gateway/webrtc_bundle.h"

namespace wovenline {
namespace {

class RtpStreamTableTest : public testing::Test {
 protected:
  struct Source {
    uint32_t ssrc = 0;
    uint16_t sequence = 65'530;
    uint32_t timestamp = 123'457;
  };

  // Sends a packet every 20 ms, one for each of steps and that round_count times. Returns how many were audio.
  int count_audio(Source& source, uint8_t payload_type, size_t size, std::initializer_list<int> steps,
                  int round_count) {
    int audio_count = 0;
    for (int round = 0; round < round_count; ++round) {
      for (const int step : steps) {
        ByteVector packet(size);
        ByteWriter writer(packet);
        writer.write_bytes(std::array<uint8_t, 2>{0x80, payload_type});
        writer.write<uint16_t>(__builtin_bswap16(++source.sequence));
        writer.write<uint32_t>(__builtin_bswap32(source.timestamp += step));
        writer.write<uint32_t>(source.ssrc);
        audio_count += table_.classify_packet(now_ += 20ms, packet) ? 1 : 0;
      }
    }
    return audio_count;
  }

  RtpStreamTable table_{parse_payload_types("0,8,9,13,63,109,110,111")};
  Instant now_{1s};
  Source audio_{1};
  Source video_{2};
};

TEST_F(RtpStreamTableTest, TelephoneEventsOfAnyTypeAreAudioOnlyWithItsSsrc) {
  EXPECT_EQ(count_audio(audio_, 109, 120, {960}, 10), 10);
  EXPECT_EQ(count_audio(audio_, 101, 40, {0}, 200), 200);
  EXPECT_EQ(count_audio(audio_, 126, 40, {0}, 10), 10);
  EXPECT_EQ(count_audio(video_, 101, 40, {0}, 10), 0);
  EXPECT_EQ(count_audio(audio_, 109, 120, {960}, 10), 10);
}

TEST_F(RtpStreamTableTest, RetransmissionsOfAListedTypeAreVideoBesideAudio) {
  EXPECT_EQ(count_audio(audio_, 111, 120, {960}, 10), 10);
  EXPECT_EQ(count_audio(video_, 109, 1200, {0, 2970, -5940, 9000}, 50), 0);
  EXPECT_EQ(count_audio(audio_, 111, 120, {960}, 10), 10);
}

TEST_F(RtpStreamTableTest, RetransmissionsOfAListedTypeBecomeVideoWithoutAudio) {
  EXPECT_LE(count_audio(video_, 109, 1200, {0, 2970, -5940, 9000}, 50), 10);
}

TEST_F(RtpStreamTableTest, AudioOfAnUnlistedTypeIsRecognizedAndVideoOfConstantRateIsNot) {
  EXPECT_EQ(count_audio(audio_, 96, 120, {960}, 50), 45);
  now_ += 2s;
  for (const int step : {720, 1500, 1800, 2880, 3000, 3600, 5760, 6000})
    EXPECT_EQ(count_audio(video_, 97, 300, {step}, 50), 0);
}

TEST_F(RtpStreamTableTest, SecondTrackOfAnUnlistedTypeStaysVideo) {
  EXPECT_EQ(count_audio(audio_, 111, 120, {960}, 10), 10);
  EXPECT_EQ(count_audio(video_, 96, 400, {960}, 40), 0);
}

TEST_F(RtpStreamTableTest, ListedAudioWithPausesOrWithoutTimestampsStaysAudio) {
  EXPECT_EQ(count_audio(audio_, 111, 30, {20'160}, 50), 50);
  EXPECT_EQ(count_audio(audio_, 111, 300, {2880}, 50), 50);
  EXPECT_EQ(count_audio(audio_, 111, 120, {0}, 50), 50);
}

}  // namespace
}  // namespace wovenline
