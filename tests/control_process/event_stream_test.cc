// GET /v1/events on real nodes.
#include "control_process/supervision_fixture.h"
#include "runtime/control/event_cursor.h"
#include "runtime/control/observation_exchange.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

using nlohmann::json;

class EventStreamTest : public SupervisionTest {
 protected:
  void read_events() {
    for (bool has_more = true; has_more;) {
      const json page = json::parse(cluster_->send_until_decided("GET", "/v1/events" + query_).body);
      for (const json& event : page.at("events")) ended_calls_.insert(event.at("record").at("call_id"));
      query_ = "?cursor=" + page["next_cursor"].get<std::string>();
      has_gap_ = has_gap_ || page["has_gap"];
      has_more = page["has_more"];
    }
  }

  void take_first_cursor(size_t node) {
    cluster_->wait_until("the node's cursor covers all nodes", [&] {
      const HttpResult result = cluster_->send_request(node, "GET", "/v1/events");
      if (!result.has_status(200)) return false;
      const std::string cursor = json::parse(result.response->body)["next_cursor"];
      query_ = "?cursor=" + cursor;
      return decode_event_cursor(cursor).positions.size() == 3;
    });
  }

  void end_calls(size_t count) {
    for (; count > 0; --count) {
      const std::string name = "call-" + std::to_string(admitted_calls_.size());
      admit_call(name);
      cluster_->send_until_decided("DELETE", "/v1/calls/" + name);
    }
  }

  // A node is ready before it has copied the observations of the others.
  void wait_until_each_node_knows_a_degradation() {
    const HttpRequest request =
        make_peer_request(load_control_config(get_node_file(0, ".toml")), std::string(kObservationsPath), "0");
    for (size_t node = 0; node < cluster_->get_node_count(); ++node) {
      cluster_->wait_until("the node knows the degradation", [&] {
        const HttpResult result = cluster_->get_client().fetch_response(cluster_->get_url(node), request, 10s);
        return result.has_status(200) &&
               !decode_message<CallObservations>(to_bytes(result.response->body)).value().degradations.empty();
      });
    }
  }

  std::string query_;
  std::set<std::string> ended_calls_;
  bool has_gap_ = false;
};

TEST_F(EventStreamTest, CrashOfTheLeaderLosesNoRecordAndThatOfAllNodesIsAGap) {
  create_cluster();
  const size_t leader = cluster_->wait_for_leader();
  take_first_cursor(leader);
  end_calls(20);
  cluster_->kill_node(leader);
  end_calls(20);
  cluster_->wait_until("each call has an event", [&] {
    read_events();
    return ended_calls_.size() == 40;
  });
  EXPECT_FALSE(has_gap_);
  end_calls(1);
  kill_nodes({(leader + 1) % 3, (leader + 2) % 3});
  start_nodes({0, 1, 2});
  cluster_->wait_until_ready();
  read_events();
  EXPECT_TRUE(has_gap_);
}

// K709. No node that has seen the degradation runs at the opening.
TEST_F(EventStreamTest, OpeningAfterARollingRestartEndsAnEarlierDegradation) {
  create_cluster();
  const json call = json::parse(cluster_->send_until_decided("PUT", "/v1/calls/first", make_call_body()).body);
  const CallId call_id = decode_ticket(call["participants"][0]["ticket"].get<std::string>()).call_id;
  const auto wait_for_status = [&](bool is_degraded) {
    cluster_->wait_until("a status event", [&] {
      const json page = json::parse(cluster_->send_until_decided("GET", "/v1/events" + query_).body);
      query_ = "?cursor=" + page["next_cursor"].get<std::string>();
      return std::ranges::any_of(page.at("events"),
                                 [&](const json& event) { return event["degraded"] == is_degraded; });
    });
  };
  take_first_cursor(0);
  cluster_->modify_mesh([&](SyntheticMesh& mesh) {
    mesh.get_report(1).status_changes = {{call_id, 0, StatusReason::kSendLoss}};
  });
  wait_for_status(true);
  wait_until_each_node_knows_a_degradation();
  cluster_->modify_mesh([](SyntheticMesh& mesh) { mesh.get_report(1).status_changes.clear(); });
  for (size_t node = 0; node < 3; ++node) {
    cluster_->kill_node(node);
    cluster_->start_node(node);
    cluster_->wait_until_ready();
    wait_until_each_node_knows_a_degradation();
  }
  take_first_cursor(0);
  cluster_->modify_mesh(
      [&](SyntheticMesh& mesh) { mesh.get_report(2).active_calls = {{.call_id = call_id, .is_opening = true}}; });
  wait_for_status(false);
}

// A paused node answers nothing, as a host without power does.
TEST_F(EventStreamTest, NodeThatDoesNotAnswerOccupiesNoWorker) {
  constexpr size_t kReaderCount = 24;
  create_cluster();
  const size_t paused_node = (cluster_->wait_for_leader() + 1) % 3;
  take_first_cursor(paused_node);
  cluster_->get_process(paused_node).send_signal(SIGSTOP);
  // If each of them waited for the paused node, the last would need 36 s.
  std::vector<std::jthread> readers(kReaderCount);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      EXPECT_TRUE(cluster_->send_request((paused_node + 1) % 3, "GET", "/v1/events" + query_, "", 20s).has_status(200));
    });
  }
  readers.clear();
  cluster_->get_process(paused_node).send_signal(SIGCONT);
}

}  // namespace
}  // namespace wovenline
