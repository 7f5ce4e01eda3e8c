#include "wire/message_codec.h"

#include <gtest/gtest.h>

#include "wire/access_messages.h"

namespace wovenline {
namespace {

struct FirstReleasePart {
  uint8_t level = 4;

  bool operator==(const FirstReleasePart&) const = default;
  auto tie_fields() { return std::tuple(field<1>(level)); }
};

struct FirstReleaseMessage {
  uint32_t count = 0;
  FirstReleasePart part;
  ByteVector unknown_fields;

  auto tie_fields() { return std::tuple(field<1>(count), field<2>(part), UnknownFields{unknown_fields}); }
};

struct SampleMessage {
  uint32_t count = 0;
  FirstReleasePart part;
  bool is_enabled = true;
  int32_t offset = 0;
  Duration delay{};
  std::string name;
  InlineVector<uint16_t, 2> relays;
  std::optional<FirstReleasePart> optional_part;
  std::vector<FirstReleasePart> parts;
  std::optional<uint32_t> optional_count;
  std::array<uint32_t, 2> rates{};
  std::vector<InlineVector<uint16_t, 2>> routes;

  bool operator==(const SampleMessage&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(count), field<2>(part), field<3>(is_enabled), field<4>(offset),
                      field<5, AsMilliseconds>(delay), field<6>(name), field<7>(relays), field<8>(optional_part),
                      field<9>(parts), field<10>(optional_count), field<11>(rates), field<16>(routes));
  }
};

SampleMessage make_sample_message() {
  return {.count = 300,
          .part = {0},
          .is_enabled = false,
          .offset = -2,
          .delay = 7ms,
          .name = "ab",
          .relays = {1, 128},
          .optional_part = FirstReleasePart{},
          .parts = {{}, {5}},
          .optional_count = 0,
          .rates = {0, 9},
          .routes = {{}, {3}}};
}

TEST(MessageCodecTest, EachKindOfFieldHasItsProtobufEncoding) {
  const std::vector<ByteVector> expected_fields{
      {0x08, 0xac, 0x02},  {0x12, 2, 0x08, 0},    {0x18, 0},    {0x20, 3},      {0x28, 7},
      {0x32, 2, 'a', 'b'}, {0x3a, 3, 1, 0x80, 1}, {0x42, 0},    {0x4a, 0},      {0x4a, 2, 0x08, 5},
      {0x50, 0},           {0x5a, 2, 0, 9},       {0x82, 1, 0}, {0x82, 1, 1, 3}};
  ByteVector expected_bytes;
  for (const ByteVector& bytes : expected_fields)
    expected_bytes.insert(expected_bytes.end(), bytes.begin(), bytes.end());
  MessageBuffer buffer;
  EXPECT_EQ(to_text(encode_message(make_sample_message(), buffer)), to_text(expected_bytes));
  EXPECT_EQ(encode_message(make_sample_message()), expected_bytes);
  EXPECT_EQ(decode_message<SampleMessage>(expected_bytes), make_sample_message());
}

TEST(MessageCodecTest, DefaultValuesTakeNoBytes) {
  EXPECT_TRUE(encode_message(SampleMessage{}).empty());
  EXPECT_EQ(decode_message<SampleMessage>({}), SampleMessage{});
}

TEST(MessageCodecTest, EarlierReleaseReadsItsFieldsAndPassesOnTheOthers) {
  auto forwarded = decode_message<FirstReleaseMessage>(encode_message(make_sample_message())).value();
  EXPECT_EQ(forwarded.count, 300);
  SampleMessage expected = make_sample_message();
  expected.count = forwarded.count = 1;
  EXPECT_EQ(decode_message<SampleMessage>(encode_message(forwarded)), expected);
}

TEST(MessageCodecTest, UnknownFieldsOfEachWireTypeAreSkippedInANestedMessage) {
  const ByteVector bytes{0x12, 21, 0x10, 1, 0x19, 1, 2, 3, 4, 5, 6, 7, 8, 0x22, 1, 9, 0x2d, 1, 2, 3, 4, 0x08, 6};
  EXPECT_EQ(decode_message<SampleMessage>(bytes), SampleMessage{.part = {6}});
}

TEST(MessageCodecTest, FixedArrayIgnoresFurtherElements) {
  EXPECT_EQ(decode_message<SampleMessage>(ByteVector{0x5a, 3, 1, 2, 3}), (SampleMessage{.rates = {1, 2}}));
}

TEST(MessageCodecTest, MalformedFieldsAreRefused) {
  const std::vector<std::pair<const char*, ByteVector>> cases{
      {"truncated varint", {0x08, 0x80}},
      {"count above 32 bits", {0x08, 0x80, 0x80, 0x80, 0x80, 0x10}},
      {"Boolean of 2", {0x18, 2}},
      {"bytes for an integer", {0x0a, 0}},
      {"integer for bytes", {0x30, 0}},
      {"length beyond the end", {0x32, 3, 'a'}},
      {"list above its capacity", {0x3a, 3, 1, 2, 3}},
      {"field number 0", {0, 0}},
  };
  for (const auto& [name, bytes] : cases) EXPECT_FALSE(decode_message<SampleMessage>(bytes)) << name;
}

TEST(MessageCodecTest, UnknownTypeIsDistinctFromAMalformedMessage) {
  const ByteVector unknown_message{100};
  const ByteVector malformed_message{0, 0x08};
  EXPECT_FALSE(decode_message<UplinkMessage>(unknown_message));
  EXPECT_TRUE(has_unknown_type<UplinkMessage>(unknown_message));
  EXPECT_FALSE(decode_message<UplinkMessage>(malformed_message));
  EXPECT_FALSE(has_unknown_type<UplinkMessage>(malformed_message));
}

TEST(MessageCodecTest, LongestRelayListFitsAndIsRefusedIfTruncatedInAContact) {
  const SocketAddress address{IpAddress::parse_text("2001:db8::1").value(), 7000};
  const RelayContact contact{
      UINT16_MAX, std::string(kMaxNameSize, 'n'), std::string(kMaxNameSize, 'r'), {address, address}};
  const RelayList list{std::vector(kMaxListedRelays, contact)};
  MessageBuffer buffer;
  const Bytes encoded = encode_message(DownlinkMessage{list}, buffer);
  EXPECT_EQ(std::get<RelayList>(decode_message<DownlinkMessage>(encoded).value()).relays, list.relays);
  const size_t contact_size = (encoded.size() - 1) / kMaxListedRelays;
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(decode_message<DownlinkMessage>(encoded.first(size)).has_value(), size % contact_size == 1) << size;
  }
}

}  // namespace
}  // namespace wovenline
