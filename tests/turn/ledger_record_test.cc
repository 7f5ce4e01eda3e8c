#include <gtest/gtest.h>

#include "control/call_record.h"

namespace wovenline {
namespace {

TEST(TurnRecord, LedgerKeepsTheTransportOfEachParticipant) {
  for (const bool is_released : {false, true}) {
    CallRecord record{.call_name = "call", .placement = {{{1}, {2}}}, .is_released = is_released};
    record.participants[1].turn_audio_types.emplace().add_type(127);
    EXPECT_EQ(decode_record(encode_record(record)), record);
    record.participants[0].turn_audio_types.emplace().add_type(0);
    EXPECT_EQ(decode_record(encode_record(record)), record);
  }
}

}  // namespace
}  // namespace wovenline
