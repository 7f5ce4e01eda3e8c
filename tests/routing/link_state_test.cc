#include <gtest/gtest.h>

#include "routing/advertiser.h"
#include "routing/link_state_database.h"
#include "routing/router_mesh.h"

namespace wovenline {
namespace {

const std::vector<RelayContact> kContacts = make_contacts({1, 1, 1});

LinkMeasurement make_measurement(RelayId neighbour, bool usable = true) {
  return {.neighbour = neighbour, .usable = usable, .delay = 30ms, .audio_rate = DataRate::from_kbit_s(64)};
}

AdvertUpdate encode_and_parse(const Advert& advert, Version base) {
  RoutingMessageWriter writer;
  writer.write_advert(advert, base, UpdateKind::kRoutine);
  return std::get<AdvertUpdate>(parse_routing_message(writer.get_message()).value().at(0));
}

TEST(AdvertTest, EveryDelayCodeSurvivesARoundTrip) {
  for (int code = 0; code <= UINT8_MAX; ++code) EXPECT_EQ(encode_delay(from_milliseconds(decode_delay_ms(code))), code);
  EXPECT_EQ(encode_delay(1h), UINT8_MAX);
}

TEST(LinkQuantizerTest, NoiseCausesNoUpdates) {
  LinkQuantizer quantizer;
  Random random(1);
  size_t change_count = 0;
  for (Instant now; now < Instant(60s); now += 100ms) {
    LinkMeasurement measurement = make_measurement(2);
    measurement.delay += random.draw_duration(0ms, 1ms);
    measurement.loss_fraction = 0.13 + 0.04 * random.draw_fraction();
    change_count += quantizer.record_measurement(now, measurement) != Urgency::kNone;
  }
  EXPECT_EQ(change_count, 1);
}

TEST(LinkQuantizerTest, RepeatedOutagesRaiseTheFlapLevelUntilTheyStop) {
  LinkQuantizer quantizer;
  Instant now;
  quantizer.record_measurement(now, make_measurement(2));
  for (int flap = 0; flap < 5; ++flap) {
    EXPECT_EQ(quantizer.record_measurement(now += 500ms, make_measurement(2, false)), Urgency::kUrgent);
    EXPECT_EQ(quantizer.record_measurement(now += 500ms, make_measurement(2)), Urgency::kUrgent);
    EXPECT_TRUE(quantizer.get_state().usable);
    EXPECT_EQ(quantizer.get_state().flap_level == 0, flap == 0);
  }
  quantizer.record_measurement(now + 30s, make_measurement(2));
  EXPECT_EQ(quantizer.get_state().flap_level, 0);
}

TEST(AdvertiserTest, FlappingLinkIsPacedToFourUpdatesASecond) {
  Advertiser advertiser(kContacts[0], {}, 1);
  Random random(1);
  size_t update_count = 0;
  for (Instant now; now < Instant(10s); now += 1ms) {
    advertiser.record_measurement(now, make_measurement(2, random.draw_chance(0.5)));
    if (now >= advertiser.get_next_timeout()) update_count += advertiser.publish_advert(now).has_value();
  }
  EXPECT_GE(update_count, 30);
  EXPECT_LE(update_count, 44);
}

// A holder that received only some deltas serves another one, while the version counter wraps.
TEST(LinkStateDatabaseTest, SecondHandDeltasReproduceTheOriginAcrossVersionWrap) {
  Advertiser advertiser(kContacts[0], {}, 1);
  advertiser.supersede_advert({}, UINT32_MAX - 150);
  LinkStateDatabase first(kContacts[1]);
  LinkStateDatabase second(kContacts[2]);
  const auto fetch_advert = [](LinkStateDatabase& database, const Advert& source) {
    const Advert* stored = database.find_advert(1);
    database.apply_update({}, encode_and_parse(source, stored != nullptr ? stored->header.version : kNoVersion));
  };
  Random random(1);
  size_t comparison_count = 0;
  for (Instant now; now < Instant(20min); now += 2s) {
    LinkMeasurement measurement = make_measurement(2 + random.draw_below(60), random.draw_chance(0.6));
    measurement.delay = random.draw_duration(1ms, 200ms);
    advertiser.record_measurement(now, measurement);
    const auto publication = advertiser.publish_advert(now);
    if (!publication || random.draw_chance(0.5)) continue;
    fetch_advert(first, *publication->advert);
    if (random.draw_chance(0.5)) continue;
    fetch_advert(second, *first.find_advert(1));
    ASSERT_EQ(encode_and_parse(*second.find_advert(1), kNoVersion).links,
              encode_and_parse(*publication->advert, kNoVersion).links);
    ++comparison_count;
  }
  EXPECT_GT(comparison_count, 50);
  EXPECT_LT(second.find_advert(1)->header.version, 1000);
}

// The number of times that an update of relay 1 reaches each relay, and crosses from region r0 to r1.
struct FloodCounts {
  std::map<RelayId, int> receptions;
  int crossing_count = 0;
};

FloodCounts flood_update(const std::function<bool(RelayId, RelayId)>& is_linked) {
  const std::vector<RelayContact> contacts = make_contacts({4, 4});
  FloodCounts counts;
  for (const RelayContact& owner : contacts) {
    LinkStateDatabase database(owner);
    for (const RelayContact& origin : contacts) {
      auto advert = std::make_shared<Advert>(Advert{{origin.id, 0, 1}, std::make_shared<const RelayContact>(origin)});
      for (const RelayContact& other : contacts) {
        if (other.id != origin.id) advert->set_link({other.id, is_linked(origin.id, other.id)}, 1);
      }
      database.store_advert({}, advert);
    }
    database.build_topology({}, std::make_shared<Advert>(*database.find_advert(owner.id)));
    std::vector<RelayId> children;
    EXPECT_TRUE(database.list_children(1, children));
    for (const RelayId child : children) {
      ++counts.receptions[child];
      counts.crossing_count += owner.region != contacts[child - 1].region ? 1 : 0;
    }
  }
  return counts;
}

TEST(LinkStateDatabaseTest, UpdateCrossesARegionPairOnce) {
  const auto is_linked = [](RelayId, RelayId) { return true; };
  const FloodCounts routine = flood_update(is_linked);
  EXPECT_EQ(routine.crossing_count, 1);
  EXPECT_EQ(routine.receptions, (std::map<RelayId, int>{{2, 1}, {3, 1}, {4, 1}, {5, 1}, {6, 1}, {7, 1}, {8, 1}}));
}

TEST(LinkStateDatabaseTest, UpdateReachesRelaysThatTheirRegionCannotReach) {
  const FloodCounts counts = flood_update([](RelayId first, RelayId second) { return first == 1 || second == 1; });
  EXPECT_EQ(counts.crossing_count, 4);
  EXPECT_EQ(counts.receptions.size(), 7);
}

TEST(LinkStateDatabaseTest, TableOfRelaysIsBounded) {
  LinkStateDatabase database(kContacts[0]);
  for (RelayId relay = 2; relay < 2 * kMaxNodeCount; ++relay) database.add_member({}, {relay, "name", "region"}, false);
  EXPECT_EQ(database.get_member_count(), kMaxNodeCount);
}

TEST(RoutingMessageTest, DamagedMessagesAreRefusedOrHarmless) {
  class DiscardingOutput : public RouterOutput {
    void send_routing_message(RelayId /*neighbour*/, Bytes message) override {
      EXPECT_TRUE(parse_routing_message(message));
    }
    void request_neighbour(const RelayContact& /*contact*/) override {}
    void release_neighbour(RelayId /*neighbour*/) override {}
  };
  Advertiser advertiser(kContacts[1], {}, 1);
  for (RelayId neighbour : {1, 3}) advertiser.record_measurement({}, make_measurement(neighbour));
  RoutingMessageWriter writer;
  writer.write_advert(*advertiser.publish_advert({})->advert, kNoVersion, UpdateKind::kUrgent);
  writer.write_record(VersionNotice{3, 7});
  writer.write_record(AdvertRequest{1, kNoVersion});
  writer.write_record(DigestRequest{5});
  writer.write_record(PathRequest{3});

  Router router({kContacts[0], kContacts}, {}, 1);
  router.update_link({}, make_measurement(2));
  DiscardingOutput output;
  Random random(1);
  size_t refused_count = 0;
  for (Instant now; now < Instant(20s); now += 2ms) {
    ByteVector message(writer.get_message().begin(), writer.get_message().end());
    for (int damage = 0; damage < 2; ++damage) message[random.draw_below(message.size())] = random();
    if (random.draw_chance(0.2)) message.resize(random.draw_below(message.size()));
    refused_count += !router.receive_message(now, 2, message);
    ASSERT_GT(router.poll(now, output), now);
  }
  EXPECT_GT(refused_count, 1000);
  EXPECT_LT(refused_count, 10'000);
}

}  // namespace
}  // namespace wovenline
