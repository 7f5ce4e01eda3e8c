// GET /v1/events on real nodes.
#include "control_process/supervision_fixture.h"
#include "runtime/control/event_cursor.h"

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

  void end_calls(size_t count) {
    for (; count > 0; --count) {
      const std::string name = "call-" + std::to_string(admitted_calls_.size());
      admit_call(name);
      cluster_->send_until_decided("DELETE", "/v1/calls/" + name);
    }
  }

  std::string query_;
  std::set<std::string> ended_calls_;
  bool has_gap_ = false;
};

TEST_F(EventStreamTest, CrashOfTheLeaderLosesNoRecordAndThatOfAllNodesIsAGap) {
  create_cluster();
  const size_t leader = cluster_->wait_for_leader();
  cluster_->wait_until("the leader's cursor covers all nodes", [&] {
    const HttpResult result = cluster_->send_request(leader, "GET", "/v1/events");
    if (!result.has_status(200)) return false;
    const std::string cursor = json::parse(result.response->body)["next_cursor"];
    query_ = "?cursor=" + cursor;
    return decode_event_cursor(cursor).positions.size() == 3;
  });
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

}  // namespace
}  // namespace wovenline
