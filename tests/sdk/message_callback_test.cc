// When a message is confirmed, relative to the receiver's callback.
#include <gtest/gtest.h>

#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

class MessageCallbackTest : public testing::Test {
 protected:
  static constexpr int kNoOutcome = -1;

  MessageCallbackTest() { sender.send_message("text"); }

  int wait_for_outcome() {
    EXPECT_TRUE(wait_until([&] { return outcome != kNoOutcome; }));
    return outcome;
  }

  TestMesh mesh{{TestRelayOptions{}}};
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  std::atomic<int> outcome = kNoOutcome;
  Call sender{{.ticket = encode_ticket(tickets[0]),
               .on_message_result = [this](uint64_t /*id*/, wovenline_message_outcome result) { outcome = result; }}};
};

TEST_F(MessageCallbackTest, DeferredMessageIsOfferedAgainAndConfirmedOnlyOnceAccepted) {
  struct Receiver {
    std::atomic<bool> has_room = false;
    std::atomic<int> deferred_count = 0;
    std::atomic<int> accepted_count = 0;
  } receiver;
  const std::string ticket = encode_ticket(tickets[1]);
  const wovenline_options options{.struct_size = sizeof options,
                                  .ticket = ticket.c_str(),
                                  .user_data = &receiver,
                                  .accept_message = [](void* user_data, const uint8_t*, size_t) -> int32_t {
                                    auto& state = *static_cast<Receiver*>(user_data);
                                    const bool has_room = state.has_room;
                                    ++(has_room ? state.accepted_count : state.deferred_count);
                                    return has_room ? 1 : 0;
                                  }};
  wovenline_call* call = nullptr;
  ASSERT_EQ(wovenline_open_call(&options, &call), WOVENLINE_OK);
  EXPECT_TRUE(wait_until([&] { return receiver.deferred_count >= 12; }));
  EXPECT_EQ(outcome, kNoOutcome);
  receiver.has_room = true;
  EXPECT_EQ(wait_for_outcome(), WOVENLINE_MESSAGE_DELIVERED);
  wovenline_close_call(call, nullptr);
  EXPECT_EQ(receiver.accepted_count, 1);
}

TEST_F(MessageCallbackTest, CallbackThatClosesItsCallConfirmsTheMessage) {
  bool is_closed = false;
  std::optional<Call> receiver;
  receiver.emplace(CallOptions{
      .ticket = encode_ticket(tickets[1]), .use_application_loop = true, .on_message = [&](std::string_view) {
        receiver->close_call();
        is_closed = true;
      }});
  ASSERT_TRUE(wait_until([&] {
    receiver->process_io();
    return is_closed;
  }));
  EXPECT_EQ(wait_for_outcome(), WOVENLINE_MESSAGE_DELIVERED);
}

TEST_F(MessageCallbackTest, ProcessIoReturnsIfEachResultSendsAnotherMessage) {
  constexpr int kMaxResultCount = 10'000;
  int result_count = 0;
  std::optional<Call> replaced;
  replaced.emplace(CallOptions{.ticket = encode_ticket(tickets[1]),
                               .use_application_loop = true,
                               .on_message_result = [&](uint64_t, wovenline_message_outcome) {
                                 if (++result_count < kMaxResultCount) replaced->send_message("text");
                               }});
  const auto process_until = [&](const auto& condition) {
    return wait_until([&] {
      replaced->process_io();
      return condition();
    });
  };
  ASSERT_TRUE(process_until([&] { return outcome != kNoOutcome; }));
  const RecordingCaller successor(tickets[1]);
  ASSERT_TRUE(process_until([&] { return replaced->get_state().reason == WOVENLINE_REASON_REPLACED; }));
  replaced->send_message("text");
  replaced->process_io();
  EXPECT_GT(result_count, 0);
  EXPECT_LT(result_count, kMaxResultCount);
}

}  // namespace
}  // namespace wovenline
