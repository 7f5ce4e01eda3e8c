#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "relay/status_board.h"

namespace wovenline {
namespace {

TEST(LoadReportTest, CountsOnlyTheCallersThatWereAssignedElsewhereAsMoved) {
  MemoryMesh mesh({{}, {}});
  mesh.add_caller(mesh.issue_ticket(5, 0, {1, 2}, {2, 1}));
  mesh.add_caller(mesh.issue_ticket(5, 1, {2, 1}, {1, 2}));
  mesh.run_for(3s);
  mesh.get_relay(1).begin_drain();
  mesh.run_for(3s);
  const LoadReport report = mesh.get_relay(2).build_load_report();
  EXPECT_EQ(report.primary_caller_count, 2);
  EXPECT_EQ(report.moved_caller_count, 1);
  EXPECT_TRUE(report.ticket_time);
}

TEST(LoadReportTest, KeepsTheDelayOfANeighbourThatIsGone) {
  StatusBoard board(1);
  board.publish_status(0, {.status = {.links = {{.neighbour = 7, .usable = true, .delay = 20ms}}}});
  EXPECT_TRUE(board.take_load_report().former_neighbours.empty());
  board.publish_status(0, {});
  EXPECT_THAT(board.take_load_report().former_neighbours, testing::ElementsAre(testing::FieldsAre(7, 20ms)));
}

}  // namespace
}  // namespace wovenline
