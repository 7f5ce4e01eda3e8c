// K264: which failures of a peer's etcd a node attributes to its own source address.
#include <gtest/gtest.h>

#include "runtime/control/peer_exchange.h"

namespace wovenline {
namespace {

TEST(SourceAddressDiagnosisTest, NodeWithADnsNameNeedsRepeatedFailuresAfterTheHandshake) {
  ControlConfig config;
  config.name = "one";
  config.nodes = {{.name = "one", .etcd_peer_url = "https://one.example:7404"}};
  config.tls.emplace();
  const HttpResult refusal{.may_have_been_sent = true};
  EXPECT_TRUE(may_lack_source_address(config, refusal, true));
  EXPECT_FALSE(may_lack_source_address(config, refusal, false));
  EXPECT_FALSE(may_lack_source_address(config, {}, true));
  EXPECT_FALSE(may_lack_source_address(config, {.response = HttpResponse(), .may_have_been_sent = true}, true));
  config.nodes[0].etcd_peer_url = "https://192.0.2.1:7404";
  EXPECT_TRUE(may_lack_source_address(config, {}, false));
  config.tls.reset();
  EXPECT_FALSE(may_lack_source_address(config, refusal, true));
}

}  // namespace
}  // namespace wovenline
