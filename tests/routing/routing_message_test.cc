#include "routing/routing_message.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

// Field 100, with a varint.
const ByteVector kUnknownField{0xa0, 0x06, 1};

TEST(RoutingMessageTest, UnknownRecordIsSkippedAndUnknownFieldsOfAnAdvertAreKept) {
  const AdvertHeader header{.origin = 1, .version = 7, .unknown_fields = kUnknownField};
  const Advert advert{header, std::make_shared<const RelayContact>(RelayContact{.id = 1}), 5};
  for (const Version base : {kNoVersion, Version{6}}) {
    RoutingMessageWriter writer;
    writer.write_advert(advert, base, UpdateKind::kRoutine);
    ByteVector message = kUnknownField;
    message.insert(message.end(), writer.get_message().begin(), writer.get_message().end());
    const std::vector<RoutingRecord> records = parse_routing_message(message).value();
    ASSERT_EQ(records.size(), 1);
    EXPECT_EQ(std::get<AdvertUpdate>(records[0]).header, header);
    EXPECT_EQ(std::get<AdvertUpdate>(records[0]).base, base);
  }
}

}  // namespace
}  // namespace wovenline
