#include "base/protobuf_conversion.h"

#include <gtest/gtest.h>

#include "base/protobuf_mappings.h"

namespace keelkv {

struct ReversedSlotRange {
  std::uint64_t last = 0;
  std::uint64_t first = 0;
};

KEELKV_MAP_STRUCT(ReversedSlotRange, SlotRange, last, first);

namespace {

TEST(ProtobufConversionTest, OrderOfMembersDoesNotChangeTheBytes) {
  const std::string expected_bytes = "\x08\x01\x10\x02";
  EXPECT_EQ(ProtobufCodec<SlotRange>::encode({.first = 1, .last = 2}), expected_bytes);
  EXPECT_EQ(ProtobufCodec<ReversedSlotRange>::encode({.last = 2, .first = 1}), expected_bytes);
  EXPECT_EQ(ProtobufCodec<ReversedSlotRange>::decode(expected_bytes).value().first, 1U);
}

TEST(ProtobufConversionTest, RejectsTruncatedMessageAndIntegerThatExceedsItsMember) {
  EXPECT_EQ(ProtobufCodec<SlotRange>::decode("\x08").error().code, ErrorCode::kCorruption);
  const std::string slot_70000 = "\x08\xf0\xa2\x04";
  EXPECT_EQ(ProtobufCodec<SlotRange>::decode(slot_70000).error().message,
            "malformed keelkv.schema.SlotRange of 4 bytes");
}

TEST(ProtobufConversionDeathTest, AbortsIfAMemberExceedsItsField) {
  EXPECT_DEATH(ProtobufCodec<ReversedSlotRange>::encode({.last = std::uint64_t{1} << 32}),
               "4294967296 does not fit");
}

}  // namespace
}  // namespace keelkv
