#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "backup/replay_plan.h"
#include "backup/s3_credentials.h"
#include "backup/timestamps.h"
#include "backup/verifier.h"
#include "base/logging.h"
#include "io/http_server.h"
#include "unit/backup/memory_store.h"

namespace keelkv::backup {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr ShardId kShard = 3;

// The entry at LSN n has one record and the timestamp 10 n.
class ArchiveTest : public ::testing::Test {
 protected:
  void write_entries(Lsn first_lsn, Lsn last_lsn) {
    std::string entries;
    for (Lsn lsn = first_lsn; lsn <= last_lsn; ++lsn) {
      entries += log::encode_entry(1, lsn, 10 * lsn, std::array<std::string_view, 1>{"record"});
    }
    const auto end_time = static_cast<UnixMilliseconds>(10 * last_lsn + 5);
    ASSERT_TRUE(
        archive_.write_entries(kShard, {first_lsn, last_lsn, TimeRange{0, end_time}}, entries));
    std::vector<LogSpan>& spans = get_shard().spans;
    if (spans.empty() || spans.back().end.lsn < first_lsn - 1) spans.push_back({first_lsn - 1});
    spans.back().end = {1, last_lsn};
    spans.back().complete_until = catalog_.complete_until = end_time;
  }

  void add_snapshot(Lsn lsn, UnixMilliseconds time) {
    get_shard().snapshots.push_back({.lsn = lsn, .restorable_since = time, .archive_time = time});
  }

  Result<std::vector<Lsn>> replay(UnixMilliseconds time) {
    KEELKV_ASSIGN_OR_RETURN(const ReplayPlan plan, plan_replay(archive_, catalog_, kShard, time));
    std::vector<Lsn> lsns;
    KEELKV_RETURN_IF_ERROR(visit_entries(archive_, kShard, plan.objects, plan.base.get_lsn(),
                                         plan.cut_lsn,
                                         [&](const log::EntryView& entry, const LogObject&) {
                                           lsns.push_back(entry.header.first_lsn);
                                           return Status();
                                         }));
    return lsns;
  }

  ShardArchive& get_shard() { return catalog_.shards[kShard]; }

  MemoryBucket bucket_;
  Archive archive_{std::make_unique<MemoryStore>(bucket_)};
  Catalog catalog_;
};

TEST_F(ArchiveTest, ReplayStopsAtTheFirstEntrySealedAtOrAfterTheTime) {
  write_entries(1, 2);
  write_entries(3, 4);
  EXPECT_THAT(replay(30).value(), ElementsAre(1, 2));
  EXPECT_THAT(replay(31).value(), ElementsAre(1, 2, 3));
  EXPECT_THAT(replay(46).error().message, HasSubstr("is not archived at"));
}

TEST_F(ArchiveTest, OverlappingObjectsOfAnInterruptedRoundReplayOnce) {
  write_entries(1, 3);
  write_entries(4, 4);
  write_entries(1, 2);
  write_entries(3, 5);
  EXPECT_THAT(replay(55).value(), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(ArchiveTest, CorruptObjectIsSkippedIfAnotherHoldsItsEntries) {
  write_entries(1, 2);
  write_entries(1, 3);
  bucket_.delete_parity();
  bucket_.objects.begin()->second.clear();
  EXPECT_THAT(replay(35).value(), ElementsAre(1, 2, 3));
}

TEST_F(ArchiveTest, TimesOnBothSidesOfAGapAreRestorable) {
  write_entries(1, 3);
  write_entries(7, 8);
  EXPECT_THAT(list_restorable_ranges(catalog_), ElementsAre(TimeRange{1, 35}));
  add_snapshot(6, 66);
  EXPECT_THAT(list_restorable_ranges(catalog_), ElementsAre(TimeRange{1, 35}, TimeRange{66, 85}));

  EXPECT_THAT(replay(30).value(), ElementsAre(1, 2));
  EXPECT_THAT(replay(35).value(), ElementsAre(1, 2, 3));
  EXPECT_EQ(replay(36).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(replay(75).value(), ElementsAre(7));
}

TEST_F(ArchiveTest, PruningKeepsTheObjectThatContinuesTheSnapshot) {
  write_entries(1, 2);
  write_entries(3, 5);
  add_snapshot(3, 36);
  expire_before(catalog_, 36);
  ASSERT_TRUE(archive_.delete_objects_before(kShard, get_shard().pruned_lsn));
  EXPECT_EQ(bucket_.objects.size(), 2U);
  bucket_.objects.erase(bucket_.objects.begin());
  EXPECT_THAT(replay(55).value(), ElementsAre(4, 5)) << "the object has lost its parity";
  archive_.enable_repairs();
  ASSERT_TRUE(replay(55));
  bucket_.delete_parity();
  EXPECT_EQ(bucket_.objects.size(), 1U);
  EXPECT_THAT(replay(55).value(), ElementsAre(4, 5));
  EXPECT_EQ(replay(25).error().code, ErrorCode::kNotFound);
}

TEST_F(ArchiveTest, EveryBitFlipAndTruncationOfAnObjectIsDetected) {
  write_entries(1, 2);
  bucket_.delete_parity();
  std::string& bytes = bucket_.objects.begin()->second;
  const std::string original = bytes;
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    bytes = original;
    bytes[offset] ^= 1;
    EXPECT_EQ(replay(25).error().code, ErrorCode::kCorruption);
    bytes.resize(offset);
    EXPECT_EQ(replay(25).error().code, ErrorCode::kCorruption);
  }
}

// Each section has its own tag, and therefore its own object.
class FakeSnapshot final : public log::SnapshotDownload {
 public:
  explicit FakeSnapshot(std::size_t section_count) {
    for (std::size_t index = 0; index < section_count; ++index)
      index_.sections.push_back({.tag = index, .size_bytes = make_section(index).size()});
  }

  static std::string make_section(std::size_t index) { return fmt::format("{:>{}}", index, index); }
  const log::SnapshotIndex& get_index() const override { return index_; }
  Result<std::string> read_section(std::size_t index) override { return make_section(index); }

 private:
  log::SnapshotIndex index_;
};

class ArchiveParityTest : public ArchiveTest {
 protected:
  static constexpr std::size_t kObjectCount = 40;

  void SetUp() override {
    set_log_level(LogLevel::kError);
    for (Lsn lsn = 1; lsn <= kObjectCount; ++lsn) write_entries(lsn, lsn);
    FakeSnapshot source(kObjectCount);
    get_shard().snapshots = {archive_.write_snapshot(kShard, source, {}).value()};
    ASSERT_TRUE(archive_.write_catalog(catalog_));
  }

  Status read_everything() {
    KEELKV_ASSIGN_OR_RETURN(const Catalog catalog, read_verified_catalog(archive_));
    KEELKV_RETURN_IF_ERROR(check_no_damage(catalog));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<Lsn> lsns, replay(catalog.complete_until));
    EXPECT_EQ(lsns.size(), kObjectCount);
    KEELKV_ASSIGN_OR_RETURN(const auto snapshot,
                            archive_.open_snapshot(kShard, get_shard().snapshots.front()));
    for (std::size_t index = 0; index < kObjectCount; ++index) {
      KEELKV_ASSIGN_OR_RETURN(const std::string section, snapshot->read_section(index));
      EXPECT_EQ(section, FakeSnapshot::make_section(index));
    }
    return {};
  }

  void expect_any_object_is_dispensable() {
    for (const auto& [name, bytes] : std::map(bucket_.objects)) {
      bucket_.objects.erase(name);
      EXPECT_TRUE(read_everything()) << "without " << name;
      EXPECT_FALSE(bucket_.objects.contains(name)) << "a reader has written " << name;
      bucket_.objects[name] = bytes.substr(1);
      EXPECT_TRUE(read_everything()) << "with a corrupt " << name;
      bucket_.objects[name] = bytes;
    }
  }

  void run_verifier() {
    Verifier verifier(archive_);
    for (int step = 0; step < 60; ++step) {
      ++get_shard().spans.back().complete_until;
      ASSERT_TRUE(verifier.run_step(catalog_));
    }
  }
};

TEST_F(ArchiveParityTest, AnyOneObjectMayBeMissingOrCorrupt) {
  // There are three parity objects of each kind, a snapshot index, and two catalogs.
  EXPECT_EQ(bucket_.objects.size(), 2 * kObjectCount + 9);
  expect_any_object_is_dispensable();
}

TEST_F(ArchiveParityTest, VerifierReplacesAnyDamagedObject) {
  archive_.enable_repairs();
  for (const auto& [name, bytes] : std::map(bucket_.objects)) {
    if (!name.starts_with("shard-")) continue;
    bucket_.objects[name].pop_back();
    run_verifier();
    // The members of a snapshot's parity are in the order of their threads.
    EXPECT_TRUE(read_object(*std::make_unique<MemoryStore>(bucket_), name)) << name;
  }
}

TEST_F(ArchiveParityTest, VerifierAddsParityToAnArchiveOfAnEarlierRelease) {
  bucket_.delete_parity();
  run_verifier();
  expect_any_object_is_dispensable();
}

TEST_F(ArchiveParityTest, TwoLostObjectsOfOneGroupAreReported) {
  const auto first = bucket_.objects.lower_bound("shard-3/log/");
  bucket_.objects.erase(first, std::next(first, 2));
  EXPECT_THAT(read_everything().error().message, HasSubstr("lsn 1 to 2 of shard 3"));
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

TEST(S3CredentialsTest, FileMayHaveAByteOrderMarkAndCarriageReturns) {
  ArchiveLocation location{.s3_credentials_file =
                               fmt::format("{}credentials-{}", testing::TempDir(), getpid())};
  std::ofstream(location.s3_credentials_file)
      << "\xEF\xBB\xBF[default]\r\n# Comment\r\n\r\nAWS_ACCESS_KEY_ID = id\r\n"
         "aws_secret_access_key=secret\r\naws_session_token = a/b==\r\n[a.b]\r\nregion = x\r\n";
  EXPECT_EQ(read_s3_credentials(location).value(), (S3Credentials{"id", "secret", "a/b=="}));
  location.s3_profile = "a.b";
  EXPECT_THAT(read_s3_credentials(location).error().message, HasSubstr("needs aws_access_key_id"));
  std::ofstream(location.s3_credentials_file) << "[default]\nsecret\n";
  EXPECT_THAT(read_s3_credentials(location).error().message, HasSubstr(":2: "));
  std::remove(location.s3_credentials_file.c_str());
}

TEST(S3CredentialsTest, RefusesValueWithQuotesCommentOrNoBreakSpace) {
  const ArchiveLocation location{.s3_credentials_file =
                                     fmt::format("{}credentials-{}", testing::TempDir(), getpid())};
  for (const char* value : {"\"xyz\"", "'xyz'", "xyz  # checked", "xyz ; checked", "\u00A0xyz"}) {
    std::ofstream(location.s3_credentials_file)
        << "[default]\naws_access_key_id = id\naws_secret_access_key = " << value;
    const Result<S3Credentials> credentials = read_s3_credentials(location);
    ASSERT_FALSE(credentials) << value;
    EXPECT_THAT(credentials.error().message, HasSubstr("aws_secret_access_key in profile"));
    EXPECT_FALSE(credentials.error().message.contains("xyz"));
  }
  std::remove(location.s3_credentials_file.c_str());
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
