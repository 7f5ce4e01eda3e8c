// Tickets, grants and load reports survive a round trip, and any damage is rejected.
#include <gmock/gmock.h>

#include "common/input_error.h"
#include "wire/load_report_codec.h"

namespace wovenline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class TicketPropertyTest : public testing::TestWithParam<uint64_t> {
 protected:
  template <typename Container>
  Container fill_randomly(Container bytes) {
    for (auto& byte : bytes) byte = random_();
    return bytes;
  }
  std::string draw_name(bool is_longest = false) {
    return fill_randomly(std::string(is_longest ? kMaxNameSize : random_.draw_below(kMaxNameSize), ' '));
  }

  RelayContact draw_contact(bool is_largest = false) {
    RelayContact contact{static_cast<RelayId>(random_() | 1), draw_name(is_largest), draw_name(is_largest)};
    for (int count = 0; count < 2; ++count) {
      const IpAddress ip = is_largest || random_.draw_chance(0.5) ? IpAddress{fill_randomly(IpAddress().bytes)}
                                                                  : IpAddress::from_ipv4(random_());
      contact.addresses.push_back({ip, static_cast<uint16_t>(random_())});
    }
    return contact;
  }

  Ticket draw_ticket(bool is_largest = false) {
    Ticket ticket{random_(),
                  static_cast<ParticipantIndex>(random_() % 2),
                  fill_randomly(LayerRates()),
                  fill_randomly(ByteVector(is_largest ? kMaxSealedGrantSize : random_.draw_below(kMaxSealedGrantSize))),
                  fill_randomly(SecretKey()),
                  fill_randomly(SecretKey()),
                  draw_name(is_largest)};
    for (size_t count = is_largest ? kMaxTicketRelayCount : 1 + random_.draw_below(kMaxTicketRelayCount); count > 0;
         --count) {
      ticket.relays.push_back(draw_contact(is_largest));
      ticket.peer_relays.push_back(random_());
    }
    return ticket;
  }

  // Every truncation and one flipped bit in every byte.
  template <typename Open>
  void expect_damage_rejected(const ByteVector& sealed, Open open_bytes) {
    for (size_t offset = 0; offset < sealed.size(); ++offset) {
      ByteVector damaged = sealed;
      damaged[offset] ^= 1 << random_.draw_below(8);
      ASSERT_FALSE(open_bytes(damaged, keys_)) << offset;
      ASSERT_FALSE(open_bytes(Bytes(sealed).first(offset), keys_)) << offset;
    }
    EXPECT_FALSE(open_bytes(sealed, MeshKeys{{keys_.keys[1]}}));
    EXPECT_FALSE(open_bytes(sealed, MeshKeys{{{keys_.keys[0].id, keys_.keys[1].secret}}}));
    EXPECT_TRUE(open_bytes(sealed, MeshKeys{{keys_.keys[1], keys_.keys[0]}}));
  }

  Random random_{GetParam()};
  MeshKeys keys_{{{7, fill_randomly(SecretKey())}, {9, fill_randomly(SecretKey())}}};
};

TEST_P(TicketPropertyTest, TicketSurvivesEncodingAndSavingToAFile) {
  for (int count = 0; count < 200; ++count) {
    const Ticket ticket = draw_ticket(count == 0);
    const std::string text = encode_ticket(ticket);
    ASSERT_EQ(encode_ticket(ticket).find_first_of("+/= \n"), std::string::npos);
    ASSERT_TRUE(decode_ticket(text) == ticket);
    ASSERT_TRUE(decode_ticket("\xef\xbb\xbf " + text + "\r\n") == ticket);
  }
}

TEST_P(TicketPropertyTest, TruncatedOrMistypedTicketIsRejectedWithItsCause) {
  const std::string text = encode_ticket(draw_ticket());
  for (size_t offset = 0; offset < text.size(); ++offset) {
    std::string mistyped = text;
    mistyped[offset] = static_cast<char>(mistyped[offset] + 1 + random_.draw_below(255));
    ASSERT_THROW(decode_ticket(mistyped), InputError) << offset;
    ASSERT_THROW(decode_ticket(text.substr(0, offset)), InputError) << offset;
  }
  EXPECT_THAT([] { decode_ticket(" \n"); }, ThrowsMessage<InputError>(HasSubstr("empty")));
  EXPECT_THAT([&] { decode_ticket("wvl1" + text.substr(4)); }, ThrowsMessage<InputError>(HasSubstr("upgrade")));
  EXPECT_THAT([&] { decode_ticket("wvl2" + text.substr(4)); }, ThrowsMessage<InputError>(HasSubstr("version 2, but")));
  EXPECT_THAT([&] { decode_ticket("wvl4" + text.substr(4)); }, ThrowsMessage<InputError>(HasSubstr("version")));
  EXPECT_THAT([&] { decode_ticket(text.substr(0, 105)); }, ThrowsMessage<InputError>(HasSubstr("truncated")));
  EXPECT_THAT([&] { decode_ticket(text + std::string(5000, 'A')); }, ThrowsMessage<InputError>(HasSubstr("longer")));
}

TEST_P(TicketPropertyTest, GrantIsDeterministicHidesItsKeyAndOpensOnlyIntact) {
  const Grant grant{random_(),
                    1,
                    static_cast<uint16_t>(random_()),
                    fill_randomly(LayerRates()),
                    MeshTime{Duration(random_() >> 1)},
                    fill_randomly(SecretKey())};
  const ByteVector sealed = seal_grant(grant, keys_.keys[0]);
  EXPECT_EQ(seal_grant(grant, keys_.keys[0]), sealed);
  EXPECT_EQ(open_grant(sealed, keys_), grant);
  EXPECT_EQ(to_text(sealed).find(to_text(grant.proof_key)), std::string_view::npos);
  expect_damage_rejected(sealed, open_grant);
}

TEST_P(TicketPropertyTest, LoadReportAndUpdateSurviveSealingAndOpenOnlyIntact) {
  LoadReport report{.contact = draw_contact(),
                    .incarnation = random_(),
                    .ready = true,
                    .capacity_callers = 100,
                    .primary_caller_count = 7,
                    .cpu_load = 0.5,
                    .links = {{2, true, 30ms, 61ms, 0.25, DataRate::from_kbit_s(900), DataRate::from_kbit_s(80),
                               DataRate::from_mbit_s(12), 300},
                              {.neighbour = 3, .displayed_loss_fraction = 0.1}},
                    .routes = {{{1, 2, 3}, 5}},
                    .expected_packets = {1, 2, 3, 4},
                    .degraded_caller_count = 2,
                    .slice_index = 15,
                    .active_calls = {{random_(), 3, 77}, {random_()}},
                    .membership_version = 5,
                    .ended_calls = {{random_(), 1, {{9, 8}, {7, 6}, {2}, 120, 1}, {}, 11, 12}},
                    .slice_count = 3,
                    .ticket_time = MeshTime{1'800'000'000s},
                    .moved_caller_count = 4,
                    .former_neighbours = {{9, 20ms}},
                    .send_time = Instant{5s},
                    .silent_caller_count = 6,
                    .dialled_neighbours = {9, 300}};
  const ByteVector sealed = seal_load_report(report, keys_);
  const LoadReport opened = open_load_report(sealed, keys_).value();
  EXPECT_EQ(seal_load_report(opened, keys_), sealed);
  EXPECT_EQ(opened.contact, report.contact);
  EXPECT_EQ(opened.ended_calls, report.ended_calls);
  EXPECT_EQ(opened.links[0].capacity, report.links[0].capacity);
  EXPECT_EQ(opened.active_calls, report.active_calls);
  EXPECT_EQ(opened.slice_count, 3);
  EXPECT_EQ(opened.ticket_time, report.ticket_time);
  EXPECT_EQ(opened.send_time, report.send_time);
  EXPECT_EQ(opened.silent_caller_count, 6);
  EXPECT_EQ(opened.dialled_neighbours, report.dialled_neighbours);
  EXPECT_EQ(opened.links[0].displayed_loss_fraction, std::nullopt);
  EXPECT_NEAR(opened.links[1].get_displayed_loss_fraction(), 0.1, 1e-4);
  EXPECT_EQ(opened.moved_caller_count, 4);
  EXPECT_EQ(opened.former_neighbours.at(0).delay, 20ms);
  EXPECT_EQ(opened.links[1].capacity, std::nullopt);
  EXPECT_NEAR(opened.links[0].loss_fraction, 0.25, 1e-4);
  expect_damage_rejected(sealed, open_load_report);
  EXPECT_FALSE(open_control_update(sealed, keys_));
  report.active_calls.resize(100'000);
  EXPECT_EQ(open_load_report(seal_load_report(report, keys_), keys_).value().active_calls.size(), 100'000);

  const ControlUpdate update{{random_()}, {{random_(), 2, {{{1, 2}, {3, 4}}}}}, random_(), {draw_contact()}};
  const ControlUpdate opened_update = open_control_update(seal_control_update(update, keys_), keys_).value();
  EXPECT_EQ(opened_update.revoked_calls, update.revoked_calls);
  EXPECT_EQ(opened_update.rate_updates.at(0).rates_kbit_s, update.rate_updates[0].rates_kbit_s);
  EXPECT_EQ(opened_update.members, update.members);
  expect_damage_rejected(seal_control_update(update, keys_), open_control_update);
}

TEST(LoadReportCodecTest, Version2ReportNamesOnlyAnAuthenticSender) {
  const MeshKeys keys{{{.id = 1, .secret = {1}}}};
  ByteVector sealed(100);
  ByteWriter writer(sealed);
  writer.write<uint8_t>(2);
  writer.write<KeyId>(1);
  write_contact(writer, {.id = 7, .name = "a-0", .region = "a"});
  const SecretKey mac = derive_key(keys.get_active_key().secret, "load report", {sealed});
  sealed.insert(sealed.end(), mac.begin(), mac.end());
  EXPECT_FALSE(open_load_report(sealed, keys));
  EXPECT_EQ(find_version_2_sender(sealed, keys), 7);
  EXPECT_FALSE(find_version_2_sender(sealed, {{{.id = 1, .secret = {2}}}}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TicketPropertyTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace wovenline
