#include "shard/change_reader.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "shard/record.h"
#include "shard/slot_ownership.h"

namespace keelkv::shard {
namespace {

using testing::ElementsAre;

std::string encode_write(store::TableId table, std::string_view name, std::string_view value) {
  store::EffectWriter writer;
  writer.write(table, name, store::effect::SetString{value});
  return writer.take_bytes();
}

std::string encode_write(std::string_view name) {
  return encode_write(get_key_slot(name), name, "");
}

SlotRange get_slot_range(std::string_view name) { return {get_key_slot(name), get_key_slot(name)}; }

// Returns the names of the changed keys. The shard starts with the slot of the hash tag "a".
std::vector<std::string> read_names(const std::vector<std::string>& records) {
  ChangeReader reader(make_slot_set({get_slot_range("a")}));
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
  const std::string begin = encode_begin_record({.locked = {{get_key_slot("a"), "{a}large"}}});
  const std::string fragment = encode_fragment_record({.effects = encode_write("{a}large")});
  EXPECT_THAT(
      read_names({begin, fragment, encode_group_record(RecordType::kGroupAbort), begin, fragment,
                  encode_write("{a}between"), encode_group_record(RecordType::kGroupPrepare),
                  encode_group_record(RecordType::kGroupCommit, encode_write("{a}last"))}),
      ElementsAre("{a}between", "{a}large", "{a}last"));
}

TEST(ChangeReaderTest, KeysOfSlotsThatAreNotServedAreOmitted) {
  const std::string state = encode(SlotState{.owned_slots = {get_slot_range("b")}});
  EXPECT_THAT(read_names({encode_write("{a}served"), encode_write("{b}imported"),
                          encode_write(store::kMetadataTable, kSlotStateName, state),
                          encode_write("{a}departed"), encode_write("{b}arrived")}),
              ElementsAre("{a}served", "{b}arrived"));
}

}  // namespace
}  // namespace keelkv::shard
