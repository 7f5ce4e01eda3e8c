#include "control_process/supervision_fixture.h"

namespace wovenline {
namespace {

using LimitTest = SupervisionTest;

TEST_F(LimitTest, LimitsOfControlNodesAndRelaysAreProblems) {
  cluster_.emplace(ControlClusterOptions{
      .node_count = 1, .complete_report = [](LoadReport& report) {
        if (report.contact.region == "a")
          report.inventory = {.key_ids = {1}, .reached_limits = {{"queue", "packets are dropped", 7}}};
      }});
  cluster_->kill_node(0);
  for (int index = 0; index < 255; ++index)
    insert_setting(0, "[[nodes]]", "[[links]]\nbetween = ['a', 'c" + std::to_string(index) + "']\ndelay_ms = 1\n");
  cluster_->start_node(0);
  cluster_->bootstrap_nodes();
  wait_for_log_text(0, "limit reached");
  EXPECT_THAT(nlohmann::json::parse(cluster_->send_until_decided("GET", "/v1/mesh").body)["problems"]
                  .get<std::vector<std::string>>(),
              testing::IsSupersetOf(
                  {"The limit queue was reached on a-0, a-1: packets are dropped.",
                   "The limit regions was reached on control-0: the relays of further regions get no callers."}));
}

}  // namespace
}  // namespace wovenline
