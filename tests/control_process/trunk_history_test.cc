#include "runtime/control/trunk_history.h"

#include "control_process/supervision_fixture.h"

namespace wovenline {
namespace {

class TrunkHistoryTest : public SupervisionTest {
 protected:
  std::filesystem::path get_history_path(size_t node) const {
    return cluster_->get_data_directory(node) / "trunk-history.json";
  }

  void wait_for_saved_link(size_t node) {
    cluster_->wait_until("the link is saved", [&] {
      return std::filesystem::exists(get_history_path(node)) &&
             read_file(get_history_path(node)).find(R"(["a","b"])") != std::string::npos;
    });
  }

  void wait_for_unusable_link(size_t node, bool was_usable) {
    cluster_->wait_until(was_usable ? "the link is listed as cut" : "the link is listed as never linked", [&] {
      const HttpResult result = cluster_->send_request(node, "GET", "/v1/mesh");
      if (!result.has_status(200)) return false;
      nlohmann::json link = nlohmann::json::parse(result.response->body)["region_links"][0];
      return link["usable"] == false && link["was_usable"] == was_usable;
    });
  }
};

TEST(TrunkHistoryFormatTest, DeeplyNestedVersionIsRefused) {
  constexpr size_t kDepth = 1'000'000;
  const auto document =
      nlohmann::json::parse(R"({"version":)" + std::string(kDepth, '[') + std::string(kDepth, ']') + "}");
  EXPECT_THROW(TrunkHistory::from_json(document), std::exception);
}

TEST_F(TrunkHistoryTest, ErasedNodeLearnsACutLinkFromItsPeersAndEmptyFilesForgetIt) {
  create_cluster();
  for (const size_t node : {0, 1, 2}) wait_for_saved_link(node);
  cluster_->modify_mesh([](SyntheticMesh& mesh) {
    for (const RelayId relay : {1, 2, 3, 4}) {
      mesh.get_report(relay).links.resize(1);
      ++mesh.get_report(relay).incarnation;
    }
  });
  wait_for_unusable_link(0, true);
  cluster_->kill_node(0);
  cluster_->erase_disk(0);
  ASSERT_FALSE(std::filesystem::exists(get_history_path(0)));
  cluster_->start_node(0);
  EXPECT_NO_THROW(wait_for_unusable_link(0, true));
  wait_for_saved_link(0);
  for (const size_t node : {0, 1, 2}) {
    cluster_->kill_node(node);
    std::filesystem::resize_file(get_history_path(node), 0);
    cluster_->start_node(node);
  }
  cluster_->wait_until_ready();
  for (const size_t node : {0, 1, 2}) EXPECT_NO_THROW(wait_for_unusable_link(node, false));
}

}  // namespace
}  // namespace wovenline
