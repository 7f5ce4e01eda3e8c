#include <gmock/gmock.h>

#include "net/poller.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CApiTest : public testing::Test {
 protected:
  wovenline_result try_open_call(const char* ticket, const char* bind_ip,
                                 size_t struct_size = sizeof(wovenline_options)) {
    const wovenline_options options{.struct_size = struct_size, .ticket = ticket, .bind_ip = bind_ip};
    wovenline_call* call = nullptr;
    const wovenline_result result = wovenline_open_call(&options, &call);
    EXPECT_EQ(call != nullptr, result == WOVENLINE_OK);
    wovenline_close_call(call, nullptr);
    return result;
  }

  TestMesh mesh{{{.extra_config = "workers = 3"}, {}}};
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {1}}});
};

TEST_F(CApiTest, OpenNamesTheCauseOfBadOptions) {
  const std::string ticket = encode_ticket(tickets[0]);
  EXPECT_EQ(try_open_call(nullptr, nullptr), WOVENLINE_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(try_open_call(ticket.substr(0, ticket.size() / 2).c_str(), nullptr), WOVENLINE_ERROR_INVALID_TICKET);
  EXPECT_THAT(wovenline_get_last_error(), HasSubstr("ticket"));
  EXPECT_EQ(try_open_call(ticket.c_str(), "localhost"), WOVENLINE_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(try_open_call(ticket.c_str(), "::1"), WOVENLINE_ERROR_INVALID_ARGUMENT);
  EXPECT_THAT(wovenline_get_last_error(), HasSubstr("IP family of ::1"));
  EXPECT_EQ(try_open_call(ticket.c_str(), nullptr, 0), WOVENLINE_ERROR_INVALID_ARGUMENT);
  // An application built against a shorter structure: the fields beyond it are not read.
  EXPECT_EQ(try_open_call(ticket.c_str(), "localhost", offsetof(wovenline_options, bind_ip)), WOVENLINE_OK);
}

TEST_F(CApiTest, CarriesEveryPayloadSizeAndReportsTheRoute) {
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  for (const size_t size : {1, 120, 1150, 1400, 1472, 1500}) {
    const auto packet = first.transfer_packet(second, WOVENLINE_LAYER_VIDEO1, size);
    ASSERT_TRUE(packet) << size;
    EXPECT_EQ(packet->layer, WOVENLINE_LAYER_VIDEO1);
    EXPECT_THAT(packet->route, ElementsAre(1, 2));
  }
  EXPECT_THAT(second.transfer_packet(first).value().route, ElementsAre(2, 1));
  EXPECT_TRUE(wait_until([&] {
    return first.has_event([](const auto& event) { return event.state.status == WOVENLINE_STATUS_CONNECTED; });
  }));
  const wovenline_statistics record = second.call.close_call();
  EXPECT_GE(record.delivered_packets[WOVENLINE_LAYER_VIDEO1], 6);
  EXPECT_EQ(record.primary_relay_id, 2);
  EXPECT_GT(record.audio_target_kbit_s, 0);
  EXPECT_LE(record.audio_target_kbit_s, 128);
}

TEST_F(CApiTest, RefusesAWholeFrameIfOnePacketHasAnInvalidSize) {
  RecordingCaller caller(tickets[0]);
  const ByteVector bytes(kMaxPayloadSize + 1);
  for (const size_t size : {size_t{0}, bytes.size()}) {
    EXPECT_THAT(
        [&] {
          caller.call.send_frame(WOVENLINE_LAYER_VIDEO0, {{bytes.data(), 10}, {bytes.data(), size}});
        },
        testing::Throws<CallError>(testing::Field(&CallError::result, WOVENLINE_ERROR_INVALID_SIZE)));
  }
  EXPECT_EQ(caller.call.get_statistics().offered_packets[WOVENLINE_LAYER_VIDEO0], 0);
  EXPECT_THROW(caller.call.process_io(), CallError);
}

TEST_F(CApiTest, CarriesMessagesInOrderAndReportsEachResult) {
  std::mutex mutex;
  std::vector<std::string> messages;
  std::vector<std::pair<uint64_t, wovenline_message_outcome>> results;
  const auto record_message = [&](std::string_view message) {
    const std::scoped_lock lock(mutex);
    messages.emplace_back(message);
  };
  const auto record_result = [&](uint64_t id, wovenline_message_outcome outcome) {
    const std::scoped_lock lock(mutex);
    results.emplace_back(id, outcome);
  };
  const auto wait_for_results = [&](size_t count) {
    return wait_until([&] {
      const std::scoped_lock lock(mutex);
      return results.size() == count;
    });
  };
  RecordingCaller first(tickets[0], {.on_message_result = record_result});
  const std::vector<std::string> expected_messages{"muted", std::string(WOVENLINE_MAX_MESSAGE_SIZE, 'x'), "!"};
  for (size_t index = 0; index < expected_messages.size(); ++index)
    EXPECT_EQ(first.call.send_message(expected_messages[index]), index + 1);
  EXPECT_THROW(first.call.send_message(""), CallError);
  EXPECT_THROW(first.call.send_message(expected_messages[1] + 'x'), CallError);
  EXPECT_THAT(wovenline_get_last_error(), HasSubstr("but has 16385"));
  RecordingCaller second(tickets[1], {.on_message = record_message, .on_message_result = record_result});
  ASSERT_TRUE(wait_for_results(3));
  second.call.send_message("the first caller has no on_message");
  ASSERT_TRUE(wait_for_results(4));
  const std::scoped_lock lock(mutex);
  EXPECT_EQ(messages, expected_messages);
  EXPECT_EQ(results, (decltype(results){{1, WOVENLINE_MESSAGE_DELIVERED},
                                        {2, WOVENLINE_MESSAGE_DELIVERED},
                                        {3, WOVENLINE_MESSAGE_DELIVERED},
                                        {1, WOVENLINE_MESSAGE_NOT_DELIVERED}}));
}

TEST_F(CApiTest, PausesLayersAndCarriesKeyFrameRequests) {
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  ASSERT_TRUE(first.exchange_audio(second));
  EXPECT_FALSE(first.call.send_packet(WOVENLINE_LAYER_VIDEO2, "not admitted", 12));
  first.call.set_layer_paused(WOVENLINE_LAYER_VIDEO0, true);
  EXPECT_FALSE(first.call.send_packet(WOVENLINE_LAYER_VIDEO0, "paused", 6));
  first.call.set_layer_paused(WOVENLINE_LAYER_VIDEO0, false);
  EXPECT_TRUE(first.transfer_packet(second, WOVENLINE_LAYER_VIDEO0));
  second.call.request_key_frame(WOVENLINE_LAYER_VIDEO1);
  EXPECT_TRUE(wait_until([&] {
    return first.has_event([](const auto& event) {
      return event.type == WOVENLINE_EVENT_KEY_FRAME_REQUEST && event.layer == WOVENLINE_LAYER_VIDEO1;
    });
  }));
}

TEST_F(CApiTest, MarksKeyFramesAndUnsubscribesOnlyVideoLayers) {
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  ASSERT_TRUE(first.exchange_audio(second));
  const ByteVector bytes(10);
  const std::vector<wovenline_buffer> frame{{bytes.data(), bytes.size()}};
  EXPECT_THROW(first.call.send_key_frame(WOVENLINE_LAYER_AUDIO, frame), CallError);
  EXPECT_THROW(second.call.set_layer_subscribed(WOVENLINE_LAYER_AUDIO, false), CallError);
  for (const bool is_subscribed : {false, true}) {
    second.call.set_layer_subscribed(WOVENLINE_LAYER_VIDEO0, is_subscribed);
    EXPECT_TRUE(wait_until([&] { return first.call.send_key_frame(WOVENLINE_LAYER_VIDEO0, frame) == is_subscribed; }));
  }
}

TEST_F(CApiTest, CallbacksMaySendAndStillReadTheirPacket) {
  RecordingCaller first(tickets[0]);
  std::optional<Call> echo;
  echo.emplace(CallOptions{.ticket = encode_ticket(tickets[1]), .on_packet = [&](const wovenline_packet& packet) {
                             echo->send_packet(WOVENLINE_LAYER_VIDEO0, "other bytes", 11);
                             echo->send_packet(packet.layer, packet.data, packet.size);
                           }});
  EXPECT_TRUE(first.transfer_packet(first));
  echo->close_call();
}

TEST_F(CApiTest, CallbackMayCloseItsCall) {
  for (const bool use_application_loop : {false, true}) {
    const std::array<Ticket, 2> call_tickets = mesh.make_tickets({{{0}, {1}}});
    RecordingCaller sender(call_tickets[0]);
    struct Receiver {
      wovenline_call* call = nullptr;
      std::atomic<int> callback_count = 0;
    } receiver;
    const std::string ticket = encode_ticket(call_tickets[1]);
    const wovenline_options options{.struct_size = sizeof options,
                                    .ticket = ticket.c_str(),
                                    .use_application_loop = use_application_loop,
                                    .user_data = &receiver,
                                    .on_packet = [](void* user_data, const wovenline_packet* /*packet*/) {
                                      auto& target = *static_cast<Receiver*>(user_data);
                                      wovenline_close_call(target.call, nullptr);
                                      ++target.callback_count;
                                    }};
    ASSERT_EQ(wovenline_open_call(&options, &receiver.call), WOVENLINE_OK);
    const ByteVector bytes(20);
    ASSERT_TRUE(wait_until([&] {
      sender.call.send_frame(WOVENLINE_LAYER_VIDEO0, std::vector<wovenline_buffer>(3, {bytes.data(), bytes.size()}));
      if (use_application_loop) wovenline_process_io(receiver.call);
      return receiver.callback_count > 0;
    }));
    EXPECT_TRUE(wait_until([&] { return sender.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; }));
    EXPECT_EQ(receiver.callback_count, 1);
  }
}

TEST_F(CApiTest, ApplicationLoopChecksTheDeadlineAtEachHandoff) {
  RecordingCaller sender(tickets[0]);
  std::vector<size_t> sizes;
  Call receiver({.ticket = encode_ticket(tickets[1]),
                 .use_application_loop = true,
                 .on_packet = [&](const wovenline_packet& packet) {
                   sizes.push_back(packet.size);
                   // The rest of the frame has arrived by now, and misses its deadline while the application is
                   // blocked.
                   if (packet.size == 500) std::this_thread::sleep_for(kDeliveryDeadline);
                 }});
  const auto process_io = [&] {
    wait_until_readable(receiver.get_fd(), std::min<Duration>(receiver.get_timeout(), 15ms));
    receiver.process_io();
  };
  const ByteVector bytes(500);
  ASSERT_TRUE(wait_until([&] {
    sender.call.send_packet(WOVENLINE_LAYER_AUDIO, bytes.data(), 1);
    process_io();
    return !sizes.empty();
  }));
  sender.call.send_frame(WOVENLINE_LAYER_VIDEO0, std::vector<wovenline_buffer>(3, {bytes.data(), bytes.size()}));
  ASSERT_TRUE(wait_until([&] {
    process_io();
    return receiver.get_statistics().late_packets >= 2;
  }));
  EXPECT_LE(std::count(sizes.begin(), sizes.end(), 500), 1);
}

TEST_F(CApiTest, ReportsUnreachableWhenEveryRelayDies) {
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  ASSERT_TRUE(first.exchange_audio(second));
  mesh.get_relay(0).process.reset();
  mesh.get_relay(1).process.reset();
  EXPECT_TRUE(wait_until([&] {
    return first.has_event([](const auto& event) {
      return event.state.status == WOVENLINE_STATUS_UNREACHABLE && event.state.reason == WOVENLINE_REASON_NO_RELAY;
    });
  }));
}

}  // namespace
}  // namespace wovenline
