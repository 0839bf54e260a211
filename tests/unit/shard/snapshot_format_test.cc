#include "shard/snapshot_format.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "store/key_expirer.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::shard {
namespace {

using testing::HasSubstr;

constexpr std::size_t kKeyCount = 20'000;

class SnapshotFormatTest : public testing::Test, public log::SnapshotDownload {
 protected:
  SnapshotFormatTest() {
    // Random values, so that the snapshot is large enough for several threads.
    std::mt19937_64 random(1);
    store::Transaction& transaction = source_.begin({.lsn = 1});
    for (std::size_t index = 0; index < kKeyCount; ++index) {
      const std::string name = std::to_string(index);
      std::string value(200, '\0');
      for (char& byte : value) byte = static_cast<char>(random());
      store::Key key = transaction.open(name);
      transaction.set_string(key, value, index % 2 == 0 ? 1000 : store::kNoDeadline);
    }
    std::ignore = transaction.finish();

    store::SnapshotWriter writer(
        source_, {.partition_count = kSnapshotPartitionCount, .section_bytes = 50'000});
    while (!writer.is_complete()) writer.run_step();
    while (const auto section = writer.take_section()) {
      compress_section(section->effects, sections_.emplace_back());
      index_.sections.push_back({.tag = section->partition, .size_bytes = sections_.back().size()});
    }
    index_.description.metadata = encode_snapshot_metadata(writer.get_digests());
  }

  const log::SnapshotIndex& get_index() const override { return index_; }

  Result<std::string> read_section(std::size_t section_index) override {
    if (section_index >= sections_.size()) return make_error(ErrorCode::kUnavailable, "no member");
    return sections_[section_index];
  }

  Result<std::unique_ptr<store::Database>> load() {
    return load_database(*this, 4, percent_, stop_source_.get_token());
  }

  std::string get_load_error() {
    const auto loaded = load();
    return loaded ? "" : loaded.error().message;
  }

  store::Database source_;
  log::SnapshotIndex index_;
  std::vector<std::string> sections_;
  std::atomic<std::uint32_t> percent_ = 0;
  std::stop_source stop_source_;
};

TEST_F(SnapshotFormatTest, ParallelLoadRestoresKeysAndTheirExpiry) {
  const auto loaded = load();
  ASSERT_TRUE(loaded) << loaded.error().message;
  store::Database& database = **loaded;
  EXPECT_EQ(database.get_digest(), source_.get_digest());
  EXPECT_EQ(database.get_statistics().key_count, kKeyCount);
  EXPECT_GT(percent_, 0);
  for (Lsn lsn = 1; database.may_have_expired_keys(2000); ++lsn) {
    store::Transaction& transaction = database.begin({.now_ms = 2000, .lsn = lsn});
    store::KeyExpirer(transaction).expire_keys();
    std::ignore = transaction.finish();
  }
  EXPECT_EQ(database.get_statistics().key_count, kKeyCount / 2);
}

TEST_F(SnapshotFormatTest, MissingSectionFailsDigestCheck) {
  index_.sections.pop_back();
  EXPECT_THAT(get_load_error(), HasSubstr("digest"));
}

TEST_F(SnapshotFormatTest, OrderedDigestIsCheckedIfItIsStored) {
  index_.description.metadata = encode_snapshot_metadata({source_.get_digest()});
  EXPECT_EQ(get_load_error(), "");
  index_.description.metadata =
      encode_snapshot_metadata({source_.get_digest(), source_.get_ordered_digest() + 1});
  EXPECT_THAT(get_load_error(), HasSubstr("ordered digest"));
}

TEST_F(SnapshotFormatTest, FlippedBitIsRefused) {
  sections_[3][1000] ^= 1;
  EXPECT_THAT(get_load_error(), HasSubstr("cannot decompress"));
}

TEST_F(SnapshotFormatTest, UnreadableSectionReportsItsCause) {
  sections_.pop_back();
  EXPECT_EQ(get_load_error(), "no member");
}

TEST_F(SnapshotFormatTest, NewerVersionIsRefused) {
  index_.description.metadata[0] = 2;
  EXPECT_EQ(get_load_error(), "snapshot has format version 2, expected 1");
}

TEST_F(SnapshotFormatTest, StopRequestCancelsLoad) {
  stop_source_.request_stop();
  EXPECT_EQ(get_load_error(), "cancelled");
}

}  // namespace
}  // namespace keelkv::shard
