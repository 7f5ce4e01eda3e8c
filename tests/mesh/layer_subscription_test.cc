#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

class LayerSubscriptionTest : public testing::Test {
 protected:
  LayerSubscriptionTest() {
    sender.payload_sizes = {120, 300, 500, 800};
    mesh.run_for(5s);
    for (const Layer layer : {Layer::kVideo1, Layer::kVideo2}) receiver.client->set_layer_subscribed(layer, false);
  }

  MemoryMesh::Caller& add_sender() { return mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2})); }
  MemoryMesh::Caller& add_receiver() { return mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1})); }

  MemoryMesh mesh{{{}, {}}};
  MemoryMesh::Caller& sender = add_sender();
  MemoryMesh::Caller& receiver = add_receiver();
};

TEST_F(LayerSubscriptionTest, LayersStopAtTheSenderWithoutLossAndReturnWithAKeyFrame) {
  mesh.run_for(100ms);
  EXPECT_EQ(sender.client->get_send_target().active_layer_mask, 0b0011);
  const auto sent_counts = sender.client->get_statistics().sent_packets;
  EXPECT_EQ(mesh.measure_delivery(sender, receiver, 10s), (std::array<double, kLayerCount>{1, 1, 0, 0}));
  EXPECT_EQ(sender.client->get_statistics().sent_packets[2], sent_counts[2]);
  const ClientStatistics statistics = receiver.client->get_statistics();
  EXPECT_EQ(statistics.expected_packets[2], statistics.delivered_packets[2]);

  sender.events.clear();
  receiver.client->set_layer_subscribed(Layer::kVideo1, true);
  mesh.run_for(100ms);
  const auto request = std::ranges::find(sender.events, ClientEvent::Type::kKeyFrameRequested, &ClientEvent::type);
  ASSERT_NE(request, sender.events.end());
  EXPECT_EQ(request->layer, Layer::kVideo1);
  EXPECT_EQ(mesh.measure_delivery(sender, receiver, 2s), (std::array<double, kLayerCount>{1, 1, 1, 0}));
}

TEST_F(LayerSubscriptionTest, OutlastsAnOutageAndARestartOfTheSenderButNotOfTheReceiver) {
  mesh.block_address(receiver.address, 2s);
  mesh.close_caller(sender);
  const MemoryMesh::Caller& restarted = add_sender();
  mesh.run_for(5s);
  EXPECT_EQ(restarted.client->get_send_target().active_layer_mask, 0b0011);
  mesh.close_caller(receiver);
  add_receiver();
  mesh.run_for(2s);
  EXPECT_EQ(restarted.client->get_send_target().active_layer_mask, 0b1111);
}

}  // namespace
}  // namespace wovenline
