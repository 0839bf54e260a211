#include "store/types/hash.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "store/types/layered_hash.h"
#include "unit/store/types/random_workload.h"
#include "unit/store/types/sharing_schedule.h"

namespace keelkv::store {
namespace {

// Represents a value and its deadline.
using Content = std::pair<std::string, std::int64_t>;

Content get_content(const HashField& field) {
  return {std::string(field.value), field.deadline_ms};
}

std::vector<std::string> read_contents(const Hash& hash) {
  constexpr std::int64_t kTimeMs = 10;
  std::vector<std::string> contents{fmt::format("{} expired, final deadline {}",
                                                hash.count_deadlines_before(kTimeMs),
                                                hash.find_final_deadline().value_or(0))};
  const auto add_field = [&](const HashField& field) {
    contents.push_back(fmt::format("{} {} {}", field.name, field.value, field.deadline_ms));
    return true;
  };
  hash.for_each(add_field);
  hash.for_each_unexpired(kTimeMs, add_field);
  std::ranges::sort(contents);
  hash.for_each_by_deadline(add_field, kTimeMs);
  return contents;
}

class HashModelTest : public RandomWorkloadTest {
 protected:
  void expect_equal_to_model() {
    std::multimap<std::string, Content> fields;
    hash_.for_each([&](const HashField& field) { fields.emplace(field.name, get_content(field)); });
    ASSERT_EQ(fields, model_);

    std::set<std::pair<std::int64_t, std::string>> expected;
    for (const auto& [name, content] : model_) {
      if (content.second != 0) expected.emplace(content.second, name);
    }
    std::vector<std::pair<std::int64_t, std::string>> deadlines;
    hash_.for_each_by_deadline([&](const HashField& field) {
      deadlines.emplace_back(field.deadline_ms, field.name);
      return true;
    });
    ASSERT_EQ(deadlines, std::vector(expected.begin(), expected.end()));
    ASSERT_EQ(hash_.get_deadline_count(), expected.size());
    ASSERT_EQ(hash_.find_earliest_deadline().has_value(), !expected.empty());
  }

  Hash hash_;
  SharingSchedule<Hash> sharing_{hash_, GetParam().sharing_interval, read_contents};
  std::multimap<std::string, Content> model_;
};

TEST_P(HashModelTest, MatchesModel) {
  for (std::size_t step = 0; step < GetParam().operation_count && !HasFailure(); ++step) {
    sharing_.advance();
    const std::string name = draw_string();
    std::optional<Content> expected;
    if (auto node = model_.extract(name)) expected = node.mapped();
    ASSERT_EQ(hash_.find(name).transform(get_content), expected);

    std::optional<Content> previous;
    const auto keep_previous = [&](const HashField& field) { previous = get_content(field); };
    if (draw_insertion(step)) {
      const bool has_deadline = step > GetParam().operation_count / 2 && draw_below(3) == 0;
      const Content content{draw_string(), has_deadline ? 1 + draw_below(20) : 0};
      ASSERT_EQ(hash_.set({name, content.first, content.second}, keep_previous), !expected);
      model_.emplace(name, content);
      ASSERT_TRUE(model_.contains(std::string(hash_.select_field(generator_()).name)));
    } else {
      ASSERT_EQ(hash_.erase(name, keep_previous), expected.has_value());
    }
    ASSERT_EQ(previous, expected);
    ASSERT_EQ(hash_.size(), model_.size());
    if (is_checkpoint(step)) expect_equal_to_model();
  }
  expect_incremental_release(hash_);
}

INSTANTIATE_TEST_SUITE_P(Shapes, HashModelTest, kWorkloadShapes);

std::vector<Hash> make_inventories(std::string_view prefix) {
  std::vector<Hash> hashes(100);
  for (Hash& hash : hashes) {
    for (int item = 0; item < 20; ++item) {
      hash.set({fmt::format("{}:{:03}", prefix, item), "0123456789"});
    }
  }
  return hashes;
}

TEST(HashTest, CommonFieldNamesAreStoredOnce) {
  std::vector<Hash> hashes = make_inventories("item");
  EXPECT_EQ(hashes.front().get_memory_bytes(), 512U);
  EXPECT_EQ(hashes.back().get_memory_bytes(), 320U);
  EXPECT_FALSE(hashes.front().set({"item:007", "new"}));
  EXPECT_EQ(hashes.front().find("item:007")->value, "new");
}

TEST(HashTest, ThreadsShareFieldNames) {
  std::vector<std::vector<Hash>> results(4);
  {
    std::vector<std::jthread> threads;
    threads.reserve(results.size());
    for (auto& result : results) threads.emplace_back([&] { result = make_inventories("slot"); });
  }
  for (const auto& hashes : results) {
    for (const Hash& hash : hashes) EXPECT_TRUE(hash.find("slot:019"));
  }
}

TEST(HashTest, GrowingValuesLeaveThePackedForm) {
  Hash hash;
  for (const std::size_t value_bytes : {1, 1000}) {
    for (int item = 0; item < 500; ++item) {
      hash.set({std::to_string(item), std::string(value_bytes, 'v')});
    }
    EXPECT_EQ(hash.is_packed(), value_bytes == 1);
  }
  EXPECT_EQ(hash.size(), 500U);
}

// Each record has the size of its name, the name and the value.
std::string encode_records(const std::vector<std::string>& records) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(static_cast<std::uint16_t>(records.size()));
  for (const std::string& record : records)
    writer.write_fixed(static_cast<std::uint16_t>(record.size()));
  for (const std::string& record : records) writer.write_bytes(record);
  return bytes;
}

TEST(PackedFieldsTest, DecodedHashHasTheSameFieldsInTheSameOrder) {
  const std::vector<std::pair<std::string, std::string>> fields{
      {"gold", "10"}, {"", "empty name"}, {"empty value", ""}, {std::string(255, 'n'), "x"}};
  // The short names become shared in one of the rounds.
  for (int round = 0; round < 20; ++round) {
    Hash hash;
    for (const auto& [name, value] : fields) hash.set({name, value});
    const std::string bytes = hash.encode_packed_fields();
    Hash decoded = Hash::decode_packed_fields(bytes).value();
    EXPECT_EQ(read_contents(decoded), read_contents(hash));
    EXPECT_EQ(decoded.encode_packed_fields(), bytes);
    for (const auto& [name, value] : fields) EXPECT_FALSE(decoded.set({name, "new"}));
  }
}

TEST(PackedFieldsTest, HashThatDoesNotFitIsNotEncoded) {
  Hash hash;
  hash.set({"field", "value", /*deadline_ms=*/1});
  EXPECT_EQ(hash.encode_packed_fields(), "");
  // It is packed only while its names are shared.
  for (int round = 0; round < 40; ++round) {
    hash = {};
    for (int index = 0; index < 2000; ++index) hash.set({fmt::format("{:031}", index), "1"});
  }
  ASSERT_TRUE(hash.is_packed());
  EXPECT_EQ(hash.encode_packed_fields(), "");
}

TEST(PackedFieldsTest, ValueThatIsTooLongToPackIsDecoded) {
  const std::string value(2000, 'v');
  const Hash hash = Hash::decode_packed_fields(encode_records({"\1x" + value, "\1y2"})).value();
  EXPECT_EQ(hash.find("x").value().value, value);
  EXPECT_EQ(hash.size(), 2);
}

TEST(PackedFieldsTest, MalformedBytesAreRejected) {
  const std::string bytes = encode_records({"\1x1", "\1y2"});
  ASSERT_TRUE(Hash::decode_packed_fields(bytes));
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(Hash::decode_packed_fields(bytes.substr(0, size))) << size;
  EXPECT_FALSE(Hash::decode_packed_fields(bytes + "x"));
  for (const std::vector<std::string>& records : std::vector<std::vector<std::string>>{
           {}, {""}, {"\2x"}, {"\1x1", "\1x2"}, {"\1x" + std::string(60'000, 'v')}}) {
    EXPECT_FALSE(Hash::decode_packed_fields(encode_records(records)));
  }
}

}  // namespace
}  // namespace keelkv::store
