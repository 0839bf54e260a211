#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <thread>

#include "backup/replay_plan.h"
#include "backup/timestamps.h"
#include "io/http_server.h"

namespace keelkv::backup {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

using Objects = std::map<std::string, std::string>;

constexpr ShardId kShard = 3;

class MemoryStore final : public ObjectStore {
 public:
  explicit MemoryStore(Objects& objects) : objects_(objects) {}

  Status put_object(const std::string& name, std::string_view bytes) override {
    objects_[name] = bytes;
    return {};
  }

  Result<std::string> get_object(const std::string& name) override {
    if (!objects_.contains(name)) return make_error(ErrorCode::kNotFound, "no object {}", name);
    return objects_.at(name);
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    std::vector<std::string> names;
    for (const auto& [name, bytes] : objects_) {
      if (name.starts_with(directory)) names.push_back(name);
    }
    return names;
  }

  Status delete_object(const std::string& name) override {
    objects_.erase(name);
    return {};
  }

 private:
  Objects& objects_;
};

// The entry at LSN n has one record and the timestamp 10 n.
class ArchiveTest : public ::testing::Test {
 protected:
  void write_entries(Lsn first_lsn, Lsn last_lsn) {
    std::string entries;
    for (Lsn lsn = first_lsn; lsn <= last_lsn; ++lsn) {
      entries += log::encode_entry(1, lsn, 10 * lsn, std::array<std::string_view, 1>{"record"});
    }
    ASSERT_TRUE(archive_.write_entries(kShard, {first_lsn, last_lsn}, entries));
    get_shard().end = {1, last_lsn};
    get_shard().complete_until = 10 * last_lsn + 5;
  }

  Result<std::vector<Lsn>> replay(UnixMilliseconds time) {
    KEELKV_ASSIGN_OR_RETURN(const ReplayPlan plan, plan_replay(archive_, catalog_, kShard, time));
    std::vector<Lsn> lsns;
    KEELKV_RETURN_IF_ERROR(replay_entries(archive_, plan, [&](const log::EntryView& entry) {
      lsns.push_back(entry.header.first_lsn);
      return Status();
    }));
    return lsns;
  }

  ShardArchive& get_shard() { return catalog_.shards[kShard]; }

  Objects objects_;
  Archive archive_{std::make_unique<MemoryStore>(objects_)};
  Catalog catalog_;
};

TEST_F(ArchiveTest, ReplayStopsAtTheFirstEntrySealedAtOrAfterTheTime) {
  write_entries(1, 2);
  write_entries(3, 4);
  EXPECT_THAT(replay(30).value(), ElementsAre(1, 2));
  EXPECT_THAT(replay(31).value(), ElementsAre(1, 2, 3));
  EXPECT_THAT(replay(46).error().message, HasSubstr("archived only until"));
}

TEST_F(ArchiveTest, OverlappingObjectsOfAnInterruptedRoundReplayOnce) {
  write_entries(1, 3);
  write_entries(4, 4);
  write_entries(1, 2);
  write_entries(3, 5);
  EXPECT_THAT(replay(55).value(), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(ArchiveTest, TimesOnBothSidesOfAGapAreRestorable) {
  write_entries(1, 3);
  write_entries(7, 8);
  get_shard().gapless_after_lsn = 6;
  EXPECT_EQ(find_restorable_range(catalog_).has_value(), false);
  get_shard().snapshots = {{.lsn = 6, .timestamp = 65}};
  EXPECT_EQ(find_restorable_range(catalog_)->earliest, 66);

  EXPECT_THAT(replay(30).value(), ElementsAre(1, 2));
  EXPECT_THAT(replay(50).error().message, HasSubstr("needs the entries after lsn 3"));
  EXPECT_THAT(replay(75).value(), ElementsAre(7));
}

TEST_F(ArchiveTest, PruningKeepsTheObjectThatContinuesTheSnapshot) {
  write_entries(1, 2);
  write_entries(3, 5);
  get_shard().snapshots = {{.lsn = 3, .timestamp = 35}};
  ASSERT_TRUE(archive_.delete_objects_before(kShard, 3));
  EXPECT_EQ(objects_.size(), 1U);
  EXPECT_THAT(replay(55).value(), ElementsAre(4, 5));
  EXPECT_EQ(replay(25).error().code, ErrorCode::kNotFound);
}

TEST_F(ArchiveTest, EveryBitFlipAndTruncationOfAnObjectIsDetected) {
  write_entries(1, 2);
  std::string& bytes = objects_.begin()->second;
  const std::string original = bytes;
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    bytes = original;
    bytes[offset] ^= 1;
    EXPECT_EQ(replay(25).error().code, ErrorCode::kCorruption);
    bytes.resize(offset);
    EXPECT_EQ(replay(25).error().code, ErrorCode::kCorruption);
  }
}

TEST(TimestampTest, NeedsATimeZone) {
  EXPECT_EQ(parse_timestamp("1970-01-01T02:00:01.2349+02:00"), 1234);
  EXPECT_EQ(format_timestamp(1234), "1970-01-01T00:00:01.234Z");
  EXPECT_FALSE(parse_timestamp("2027-01-07T23:05:54"));
  EXPECT_FALSE(parse_timestamp("infinite-future"));
}

TEST(ObjectStoreTest, MalformedLocationsAreRefused) {
  const auto get_message = [](const ArchiveLocation& location) {
    return open_object_store(location).error().message;
  };
  EXPECT_THAT(get_message({.url = "ftp://archive"}), HasSubstr("neither a directory nor"));
  EXPECT_THAT(get_message({.url = "s3://"}), HasSubstr("names no bucket"));
  EXPECT_THAT(get_message({.url = "s3://bucket"}), HasSubstr("needs --s3-endpoint"));
  EXPECT_THAT(get_message({.url = "s3://bucket", .s3_endpoint = "127.0.0.1:9000"}),
              HasSubstr("needs --s3-endpoint"));
}

TEST(ObjectStoreTest, TruncatedListingWithoutATokenIsAnError) {
  const auto list_objects = [](const io::HttpServer::Responder& respond) {
    respond({.body = "<ListBucketResult><IsTruncated>true</IsTruncated>"
                     "<Contents><Key>log/1</Key></Contents></ListBucketResult>"});
  };
  io::EventLoop loop;
  const auto server =
      io::HttpServer::open(loop, {"127.0.0.1", 0}, {{"/bucket", list_objects}}).value();
  setenv("AWS_ACCESS_KEY_ID", "id", 1);
  setenv("AWS_SECRET_ACCESS_KEY", "secret", 1);
  const std::string endpoint = "http://" + io::format_endpoint(server->get_endpoint());
  const auto store = open_object_store({.url = "s3://bucket", .s3_endpoint = endpoint}).value();

  const std::jthread server_thread([&loop] { loop.run(); });
  const Result<std::vector<std::string>> names = store->list_objects("log/");
  loop.stop();
  ASSERT_FALSE(names);
  EXPECT_THAT(names.error().message, HasSubstr("no new NextContinuationToken"));
}

}  // namespace
}  // namespace keelkv::backup
