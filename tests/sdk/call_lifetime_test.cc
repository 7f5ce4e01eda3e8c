// Closing a call from other calls' callbacks, and during the exit of the process.
#include <gmock/gmock.h>
#include <openssl/crypto.h>
#include <sys/wait.h>

#include <latch>

#include "net/udp_socket.h"
#include "sdk/openssl_user.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

std::string make_ticket(const UdpSocket& silent_relay) {
  return encode_ticket({.call_id = 1,
                        .rates_kbit_s = {64, 300},
                        .sealed_grant = ByteVector(80),
                        .relays = {{1, "relay", "region", {silent_relay.get_local_address()}}}});
}

TEST(CallLifetimeTest, CallbacksMayCloseEachOthersCalls) {
  const UdpSocket silent_relay({.address = make_address("127.0.0.1", 0)});
  const std::string ticket = make_ticket(silent_relay);
  for (const int call_count : {2, 3}) {
    struct Member {
      wovenline_call* call = nullptr;
      Member* next = nullptr;
      std::shared_ptr<std::latch> start;
      std::atomic<bool> has_closed_next = false;
    };
    std::vector<Member> ring(call_count);
    const auto start = std::make_shared<std::latch>(call_count);
    for (int index = 0; index < call_count; ++index) {
      ring[index].next = &ring[(index + 1) % call_count];
      ring[index].start = start;
      const wovenline_options options{.struct_size = sizeof options,
                                      .ticket = ticket.c_str(),
                                      .disable_tls = 1,
                                      .user_data = &ring[index],
                                      .on_event = [](void* user_data, const wovenline_event* /*event*/) {
                                        auto& member = *static_cast<Member*>(user_data);
                                        member.start->arrive_and_wait();
                                        wovenline_close_call(member.next->call, nullptr);
                                        member.has_closed_next = true;
                                      }};
      ASSERT_EQ(wovenline_open_call(&options, &ring[index].call), WOVENLINE_OK) << wovenline_get_last_error();
    }
    for (const Member& member : ring) ASSERT_TRUE(wait_until([&] { return member.has_closed_next.load(); }));
  }
}

TEST(CallLifetimeTest, ReopenedCallContinuesTheBurstAllowanceOnAnotherClock) {
  TestMesh mesh{{TestRelayOptions{}}};
  Ticket ticket = mesh.make_tickets({{{0}, {0}}})[0];
  ticket.rates_kbit_s = {64, 300};
  const std::string encoded_ticket = encode_ticket(ticket);
  int64_t clock_us = Duration{10h}.count();
  static bool has_key_frame_request = false;
  const wovenline_options options{.struct_size = sizeof options,
                                  .ticket = encoded_ticket.c_str(),
                                  .use_application_loop = 1,
                                  .user_data = &clock_us,
                                  .on_event =
                                      [](void* /*user_data*/, const wovenline_event* event) {
                                        has_key_frame_request |= event->type == WOVENLINE_EVENT_KEY_FRAME_REQUEST;
                                      },
                                  .read_clock_us = [](void* user_data) { return *static_cast<int64_t*>(user_data); }};
  const ByteVector payload(1000);
  const std::vector<wovenline_buffer> frame(65, {payload.data(), payload.size()});
  for (const wovenline_result expected_result : {WOVENLINE_OK, WOVENLINE_DROPPED}) {
    wovenline_call* call = nullptr;
    ASSERT_EQ(wovenline_open_call(&options, &call), WOVENLINE_OK) << wovenline_get_last_error();
    // The relay has not answered yet.
    EXPECT_EQ(wovenline_send_frame(call, WOVENLINE_LAYER_VIDEO0, frame.data(), frame.size()), WOVENLINE_DROPPED);
    EXPECT_TRUE(wait_until([&] {
      clock_us += Duration{1ms}.count();
      wovenline_process_io(call);
      return std::exchange(has_key_frame_request, false);
    }));
    EXPECT_EQ(wovenline_send_frame(call, WOVENLINE_LAYER_VIDEO0, frame.data(), frame.size()), expected_result);
    if (expected_result == WOVENLINE_DROPPED) {
      clock_us += Duration{300ms}.count();
      EXPECT_EQ(wovenline_send_frame(call, WOVENLINE_LAYER_VIDEO0, frame.data(), 15), WOVENLINE_OK);
    }
    wovenline_close_call(call, nullptr);
    clock_us -= Duration{1h}.count();
  }
}

[[noreturn]] void exit_with_open_call(bool use_application_loop, bool cleans_up_openssl) {
  static struct Application {
    // NOLINTNEXTLINE(bugprone-exception-escape): an exception fails the test.
    ~Application() {
      if (cleans_up_openssl) OPENSSL_cleanup();
      // Long enough for hellos, and for a new dial after the first has timed out.
      for (int index = 0; index < 100; ++index) {
        call->send_packet(WOVENLINE_LAYER_AUDIO, "audio", 5);
        if (use_application_loop) call->process_io();
        std::this_thread::sleep_for(20ms);
      }
    }

    bool use_application_loop;
    bool cleans_up_openssl;
    UdpSocket silent_relay{{.address = make_address("127.0.0.1", 0)}};
    std::optional<Call> call;
  } application{use_application_loop, cleans_up_openssl};
  application.call.emplace(CallOptions{.ticket = make_ticket(application.silent_relay),
                                       .use_application_loop = use_application_loop,
                                       .disable_tls = true});
  application.call->send_packet(WOVENLINE_LAYER_AUDIO, "audio", 5);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): that is the subject of the test.
}

class ProcessExitTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(ProcessExitTest, StaticObjectMayUseAndCloseItsCall) {
  // A new process has not initialized OpenSSL yet.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::apply(exit_with_open_call, GetParam()), testing::ExitedWithCode(0), "");
}

INSTANTIATE_TEST_SUITE_P(LoopAndCleanup, ProcessExitTest, testing::Combine(testing::Bool(), testing::Bool()));

[[noreturn]] void exit_with_connected_call_after_a_close() {
  static TestMesh mesh{{TestRelayOptions{}}};
  static std::optional<Call> call;
  for (int index = 0; index < 2; ++index) {
    Call& opened = call.emplace(CallOptions{.ticket = encode_ticket(mesh.make_tickets({{{0}, {0}}})[0])});
    if (!wait_until([&] { return opened.get_statistics().clock_uncertainty_us > 0; })) std::abort();
  }
  // Ends a deadlock.
  alarm(20);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): that is the subject of the test.
}

TEST(ProcessExitAfterCloseTest, StaticObjectMayCloseAConnectedCall) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_connected_call_after_a_close(), testing::ExitedWithCode(0), "");
}

// Returns false if action does not return within 10 s.
bool run_in_child_process(const std::function<void()>& action) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    alarm(10);
    action();
    _exit(0);
  }
  int status = -1;
  return waitpid(child_id, &status, 0) == child_id && status == 0;
}

TEST(ForkTest, ChildIsNotBlockedByAThreadThatRegistersCalls) {
  const auto register_call = [] {
    std::mutex mutex;
    const OpenSslUser user(mutex);
  };
  register_call();
  const std::jthread thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) register_call();
  });
  for (int index = 0; index < 200; ++index) ASSERT_TRUE(run_in_child_process(register_call)) << index;
}

TEST(ForkTest, CloseOfAnInheritedCallLeavesTheParentsCallRunning) {
  TestMesh mesh{{TestRelayOptions{}}};
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller caller(tickets[0]);
  RecordingCaller peer(tickets[1]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  ASSERT_TRUE(run_in_child_process([&] { caller.call.close_call(); }));
  EXPECT_TRUE(caller.exchange_audio(peer));
  EXPECT_FALSE(peer.has_event([](const auto& event) { return event.state.reason == WOVENLINE_REASON_CALL_ENDED; }));
}

}  // namespace
}  // namespace wovenline
