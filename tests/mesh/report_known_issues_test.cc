// Known issues of what relays and control nodes tell each other. Each test is expected to fail.
#include <gtest/gtest.h>

#include "memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

TEST(ReportKnownIssue, LossOfAnIdleTrunkOutlastsTheFault) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  const auto get_loss_fraction = [&] { return mesh.get_relay(1).build_load_report().links.at(0).loss_fraction; };
  const Instant loss_end_time = mesh.get_time() + 40s;
  int datagram_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return mesh.get_time() > loss_end_time || datagram.source != mesh.get_address(1) || ++datagram_count % 7 != 0;
  };
  mesh.run_for(40s);
  ASSERT_GT(get_loss_fraction(), 0.05);
  mesh.run_for(15s);
  report_expected_failure(get_loss_fraction() > 0.03, "an idle trunk shows over 3% loss 15 s after the loss has ended");
}

}  // namespace
}  // namespace wovenline
