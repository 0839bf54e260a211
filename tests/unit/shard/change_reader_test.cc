#include "shard/change_reader.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "shard/record.h"
#include "shard/slot_ownership.h"

namespace keelkv::shard {
namespace {

using testing::ElementsAre;

std::string encode_write(store::TableId table, std::string_view name, std::string_view value = "") {
  store::EffectWriter writer;
  writer.write(table, name, store::effect::SetString{value});
  return writer.take_bytes();
}

// Returns the names of the changed keys. The shard starts with the slots 0 and 1.
std::vector<std::string> read_names(const std::vector<std::string>& records) {
  ChangeReader reader(make_slot_set({{0, 1}}));
  std::vector<std::string> names;
  const auto add_name = [&](const store::KeyedEffect& change, ChangeReader::Origin /*origin*/) {
    if (change.table != store::kMetadataTable) names.emplace_back(change.name);
  };
  for (const std::string& record : records)
    EXPECT_TRUE(reader.read_record(record, add_name, [](const ForkKeys&) { return true; }));
  return names;
}

TEST(RecordTest, PrefixAndReceiptAreSeparatedFromTheBody) {
  const std::string commit = encode_group_record(RecordType::kGroupCommit, "effects");
  std::string record = encode_group_record(RecordType::kDigestPrefix, "1234");
  append_receipt(record, {.fence_lsn = 9, .body = "reply"});
  record += commit;
  const DecodedRecord decoded = decode_record(record);
  EXPECT_EQ(decoded.digest_prefix, record.substr(0, kDigestPrefixBytes));
  EXPECT_EQ(decoded.receipt.value_or(Receipt()).body, "reply");
  EXPECT_EQ(std::get<GroupRecord>(decoded.body).get_commit_effects(), "effects");
  EXPECT_FALSE(decode_record("").is_write());
  EXPECT_FALSE(decode_record(encode_group_record(RecordType::kFence, "node")).is_write());
  EXPECT_FALSE(decode_record(encode_group_record(RecordType::kDigest, "12345678")).is_write());
}

TEST(ChangeReaderTest, GroupAppearsOnlyAtItsCommit) {
  const std::string begin = encode_begin_record({.locked = {{0, "large"}}});
  const std::string fragment = encode_fragment_record({.effects = encode_write(0, "large")});
  EXPECT_THAT(
      read_names({begin, fragment, encode_group_record(RecordType::kGroupAbort), begin, fragment,
                  encode_write(0, "between"), encode_group_record(RecordType::kGroupPrepare),
                  encode_group_record(RecordType::kGroupCommit, encode_write(0, "last"))}),
      ElementsAre("between", "large", "last"));
}

TEST(ChangeReaderTest, KeysOfSlotsThatAreNotServedAreOmitted) {
  const std::string state = encode(SlotState{.owned_slots = {{1, 2}}});
  EXPECT_THAT(read_names({encode_write(0, "served"), encode_write(2, "imported"),
                          encode_write(store::kMetadataTable, kSlotStateName, state),
                          encode_write(0, "departed"), encode_write(2, "arrived")}),
              ElementsAre("served", "arrived"));
}

}  // namespace
}  // namespace keelkv::shard
