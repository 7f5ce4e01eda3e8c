// The ledger against a plain map, with random changes, leader changes and truncation.
#include "control/ledger.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

struct LedgerModel {
  std::map<std::string, CallRecord> calls;
  RelayDirectory relays;
};

CallRecord draw_record(Random& random, std::string name) {
  CallRecord record{.call_id = random(),
                    .call_name = std::move(name),
                    .secret = {static_cast<uint8_t>(random())},
                    .revision = static_cast<uint16_t>(random()),
                    .expiry_time = MeshTime{std::chrono::seconds(random.draw_below(UINT32_MAX))},
                    .request_hash = random()};
  for (size_t index = 0; index < 2; ++index) {
    record.participants[index] = {std::string(1 + random.draw_below(kMaxParticipantIdSize), 'p'),
                                  std::string(1 + random.draw_below(kMaxNameSize), 'r'),
                                  {static_cast<uint32_t>(1 + random.draw_below(kMaxAudioKbitS)), kMaxVideoKbitS}};
    for (size_t count = 1 + random.draw_below(6); count > 0; --count)
      record.placement[index].push_back(1 + random.draw_below(8));
  }
  return record;
}

void apply_random_change(Random& random, Ledger& ledger, LedgerModel& model) {
  const std::string name = "call-" + std::to_string(random.draw_below(300));
  const auto relay = static_cast<RelayId>(1 + random.draw_below(8));
  const CallEntry* entry = ledger.get_calls().find_by_name(name);
  if (random.draw_chance(0.002)) {
    ledger.put_relay(model.relays[relay] = {relay, name, "region"});
  } else if (random.draw_chance(0.001)) {
    ledger.delete_relay(relay);
    model.relays.erase(relay);
  } else if (entry != nullptr && random.draw_chance(0.6)) {
    ledger.delete_call(*entry);
    model.calls.erase(name);
  } else {
    CallRecord record = draw_record(random, name);
    if (entry != nullptr) record.call_id = entry->call_id;
    ledger.put_call(model.calls[name] = record);
  }
}

void expect_equal_state(const Ledger& ledger, const LedgerModel& model) {
  std::map<std::string, CallRecord> calls;
  for (const CallEntry* entry : ledger.get_calls().list_entries("", SIZE_MAX)) {
    calls[std::string(entry->get_name())] = entry->get_record();
    ASSERT_EQ(ledger.get_calls().find_by_id(entry->call_id), entry);
  }
  ASSERT_TRUE(calls == model.calls);
  ASSERT_EQ(ledger.get_calls().get_call_count(), model.calls.size());
  ASSERT_EQ(*ledger.get_directory(), model.relays);
  std::array<uint32_t, 9> caller_counts{};
  int64_t expected_kbit_s = 0;
  for (const auto& [name, record] : model.calls) {
    for (const RelayList& relays : record.placement) ++caller_counts[relays.front()];
    for (const Participant& participant : record.participants)
      expected_kbit_s += get_reserved_audio_kbit_s(participant);
  }
  for (RelayId relay = 1; relay <= 8; ++relay)
    ASSERT_EQ(ledger.get_reservations().get_caller_count(relay), caller_counts[relay]);
  ledger.get_reservations().visit_audio_rates([&](auto, auto, int64_t kbit_s) { expected_kbit_s -= kbit_s; });
  ASSERT_EQ(expected_kbit_s, 0);
}

class LedgerPropertyTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LedgerPropertyTest, TruncatedLogAlwaysRebuildsTheConfirmedState) {
  Random random(GetParam());
  std::map<uint64_t, ByteVector> log;
  LedgerModel stored;
  auto leader = std::make_unique<Ledger>();
  // These are never changed again, so only checkpoints keep them in the log.
  for (int index = 0; index < 200; ++index) {
    const std::string name = "lasting-" + std::to_string(index);
    leader->put_call(stored.calls[name] = draw_record(random, name));
  }
  leader->put_relay(stored.relays[9] = {9, "lasting", "region"});
  log[1] = leader->take_batch().bytes;
  leader->confirm_batch();

  for (int step = 0; step < 500; ++step) {
    LedgerModel changed = stored;
    for (size_t count = random.draw_below(100); count > 0; --count) apply_random_change(random, *leader, changed);
    const LedgerBatch batch = leader->take_batch();
    const bool is_confirmed = random.draw_chance(0.95);
    if (is_confirmed || random.draw_chance(0.5)) {
      log[batch.sequence] = batch.bytes;
      log.erase(log.begin(), log.lower_bound(batch.first_needed_sequence));
      stored = changed;
    }
    if (is_confirmed) {
      leader->confirm_batch();
      continue;
    }
    apply_random_change(random, *leader, changed);
    leader->revert_unconfirmed_changes();
    if (random.draw_chance(0.4)) leader = std::make_unique<Ledger>();
    for (auto entry = log.upper_bound(leader->get_applied_sequence()); entry != log.end(); ++entry)
      ASSERT_TRUE(leader->apply_batch(entry->second));
    ASSERT_NO_FATAL_FAILURE(expect_equal_state(*leader, stored)) << "step " << step;
  }
  EXPECT_GT(log.begin()->first, 200);
  EXPECT_LT(log.size(), 300);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LedgerPropertyTest, testing::Values(1, 2, 3));

TEST(LedgerTest, DamagedTruncatedOrMisorderedBatchChangesNothing) {
  Random random(1);
  Ledger leader;
  std::vector<ByteVector> batches;
  for (const char* name : {"first", "second", "third"}) {
    leader.put_call(draw_record(random, name));
    batches.push_back(leader.take_batch().bytes);
    leader.confirm_batch();
  }
  Ledger follower;
  ASSERT_TRUE(follower.apply_batch(batches[0]));
  EXPECT_FALSE(follower.apply_batch(batches[0]));
  EXPECT_FALSE(follower.apply_batch(batches[2]));
  for (size_t offset = 0; offset < batches[1].size(); ++offset) {
    ByteVector damaged = batches[1];
    damaged[offset] ^= 1 << random.draw_below(8);
    EXPECT_FALSE(follower.apply_batch(damaged));
    EXPECT_FALSE(follower.apply_batch(Bytes(batches[1]).first(offset)));
  }
  EXPECT_EQ(follower.get_calls().get_call_count(), 1);
  EXPECT_TRUE(follower.apply_batch(batches[1]));
}

TEST(LedgerTest, OversizedShardIsCheckpointedInBatchesThatEtcdAccepts) {
  constexpr size_t kEtcdRequestLimit = 8 << 20;
  Random random(1);
  Ledger leader;
  LedgerModel model;
  std::map<uint64_t, ByteVector> log;
  for (uint64_t number = 0; leader.get_calls().get_shard_byte_count(0) <= kEtcdRequestLimit; ++number) {
    const std::string_view name(reinterpret_cast<const char*>(&number), sizeof number);
    if (CallTable::get_shard_index(name) != 0) continue;
    CallRecord record = draw_record(random, std::string(name));
    for (Participant& participant : record.participants) {
      participant.id.resize(kMaxParticipantIdSize, 'p');
      participant.region.resize(kMaxNameSize, 'r');
    }
    leader.put_call(model.calls[record.call_name] = record);
  }
  log[1] = leader.take_batch().bytes;
  leader.confirm_batch();

  // Overwriting one call earns the credit for checkpoints. The second part of the first checkpoint is lost.
  const CallRecord changed = model.calls.begin()->second;
  std::vector<uint64_t> part_sequences;
  while (part_sequences.size() < 4 || log.begin()->first <= part_sequences[3] + 1) {
    for (int count = 0; count < 1000; ++count) leader.put_call(changed);
    const LedgerBatch batch = leader.take_batch();
    ASSERT_LT(batch.bytes.size(), kEtcdRequestLimit);
    ASSERT_LT(batch.sequence, 200);
    if (batch.bytes.size() > 1 << 20) part_sequences.push_back(batch.sequence);
    if (batch.bytes.size() > 1 << 20 && part_sequences.size() == 2) {
      leader.revert_unconfirmed_changes();
      continue;
    }
    leader.confirm_batch();
    log[batch.sequence] = batch.bytes;
    const auto is_truncated = [&](uint64_t sequence) {
      return log.contains(sequence) && sequence < batch.first_needed_sequence;
    };
    const bool truncates_part = std::ranges::any_of(part_sequences, is_truncated);
    log.erase(log.begin(), log.lower_bound(batch.first_needed_sequence));
    if (!truncates_part) continue;
    Ledger follower;
    for (const auto& [sequence, bytes] : log) ASSERT_TRUE(follower.apply_batch(bytes));
    ASSERT_NO_FATAL_FAILURE(expect_equal_state(follower, model));
  }
}

// No leader's term makes as many bytes obsolete as shard 0 holds.
TEST(LedgerTest, LogIsTruncatedPastALargeShardWhileLeadersRestart) {
  Random random(1);
  LedgerModel model;
  for (int number = 0; model.calls.size() < 200; ++number) {
    const std::string name = std::to_string(number);
    if (CallTable::get_shard_index(name) == 0) model.calls[name] = draw_record(random, name);
  }
  std::map<uint64_t, ByteVector> log;
  for (int term = 0; term < 200; ++term) {
    Ledger leader;
    for (const auto& [sequence, bytes] : log) ASSERT_TRUE(leader.apply_batch(bytes));
    if (term > 0) expect_equal_state(leader, model);
    for (auto& [name, record] : model.calls) {
      if (term > 0 && random.draw_chance(0.5)) continue;
      ++record.revision;
      leader.put_call(record);
    }
    const LedgerBatch batch = leader.take_batch();
    leader.confirm_batch();
    log[batch.sequence] = batch.bytes;
    log.erase(log.begin(), log.lower_bound(batch.first_needed_sequence));
  }
  EXPECT_GT(log.begin()->first, 100);
}

TEST(LedgerTest, ListingUnderChurnShowsEachLastingCallOnce) {
  Random random(1);
  Ledger ledger;
  LedgerModel model;
  for (int index = 0; index < 5000; ++index) ledger.put_call(draw_record(random, "lasting-" + std::to_string(index)));
  std::multiset<std::string> listed;
  for (std::string cursor;;) {
    const std::vector<const CallEntry*> page = ledger.get_calls().list_entries(cursor, 7);
    if (page.empty()) break;
    for (const CallEntry* entry : page) listed.emplace(entry->get_name());
    cursor = page.back()->get_name();
    apply_random_change(random, ledger, model);
  }
  for (int index = 0; index < 5000; ++index) ASSERT_EQ(listed.count("lasting-" + std::to_string(index)), 1);
}

}  // namespace
}  // namespace wovenline
