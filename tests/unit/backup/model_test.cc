// Runs the archiver, retention, verification and restore against ModelCluster, under seeded faults.
// KEELKV_BACKUP_FIRST_SEED and KEELKV_BACKUP_SEED_COUNT select other seeds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/icl/interval_set.hpp>

#include "backup/archiver.h"
#include "backup/dry_run_target.h"
#include "backup/restore.h"
#include "base/injection.h"
#include "base/logging.h"
#include "unit/backup/memory_store.h"
#include "unit/backup/model_cluster.h"

namespace keelkv::backup {
namespace {

using TimeSet = boost::icl::interval_set<UnixMilliseconds>;
using Keys = std::map<std::string, std::string>;

constexpr int kStepCount = 150;
constexpr std::uint64_t kSeedCount = 30;
// The archiver without faults runs at least this often, which keeps its trim hold in force.
constexpr UnixMilliseconds kMaxIntervalMs = 25'000;

template <typename... Arguments>
std::unexpected<Error> report_violation(fmt::format_string<Arguments...> format,
                                        Arguments&&... arguments) {
  return make_error(ErrorCode::kCorruption, format, std::forward<Arguments>(arguments)...);
}

TimeSet::interval_type make_interval(UnixMilliseconds earliest, UnixMilliseconds latest) {
  return TimeSet::interval_type::closed(earliest, latest);
}

// Represents one archive, its archiver, and everything that it has ever reported.
class CheckedBackup {
 public:
  CheckedBackup(ModelCluster& cluster, ModelRandom& random, bool has_wrong_timestamps)
      : cluster_(cluster),
        random_(random),
        has_wrong_timestamps_(has_wrong_timestamps),
        options_{ModelCluster::list_addresses(),
                 random.draw_chance(50) ? 1s * random.draw_integer(1, 30) : 0s,
                 random.draw_chance(60) ? 1s * random.draw_integer(1, 90) : 0s} {
    archiver_.emplace(archive_, cluster_, options_);
  }

  std::size_t count_gaps() const { return std::max<std::size_t>(ranges_.size(), 1) - 1; }

  Status run_round(std::uint64_t failure_percent = 0) {
    std::ignore = run_unchecked_round(failure_percent);
    return check_claims();
  }

  // A crashed archiver does not release its trim hold.
  void restart_archiver(bool is_crash) {
    cluster_.set_reachable(!is_crash);
    archiver_.emplace(archive_, cluster_, options_);
    cluster_.set_reachable(true);
  }

  // Once the faults have ended, the present must become restorable.
  Status check_recovery() {
    cluster_.restore_clock_majority();
    cluster_.replicate_logs();
    Status status;
    for (int round = 0; round < 4; ++round) {
      cluster_.advance_time(5);
      status = run_unchecked_round();
      KEELKV_RETURN_IF_ERROR(check_claims());
    }
    if (!status) return report_violation("no recovery: {}", status.error().message);
    if (ranges_.empty() || ranges_.back().latest != cluster_.get_time()) {
      return report_violation("no recovery: the present is not restorable");
    }
    return check_restore(std::nullopt);
  }

  // Prefers the times at which a result changes.
  Status check_random_restore() {
    if (ranges_.empty()) return {};
    const TimeRange range = random_.draw_element(ranges_);
    const auto& versions = random_.draw_element(cluster_.get_history()).second;
    std::vector times{range.earliest, range.latest,
                      random_.draw_integer(range.earliest, range.latest),
                      random_.draw_element(reports_).first,
                      random_.draw_element(versions).time + random_.draw_integer(0, 2)};
    if (!cluster_.get_move_times().empty())
      times.push_back(random_.draw_element(cluster_.get_move_times()));
    return check_restore(std::clamp(random_.draw_element(times), range.earliest, range.latest));
  }

  Status check_restore_of_last_move() {
    if (cluster_.get_move_times().empty()) return {};
    const auto [earliest, latest] = ranges_.back();
    return check_restore(std::clamp(cluster_.get_move_times().back(), earliest, latest));
  }

  // Damages an object, which must cost no time. Then damages it together with all parity, and puts
  // it back after the archiver has had time to notice.
  Status check_damage_detection() {
    if (bucket_.objects.empty()) return {};
    const auto [name, bytes] = random_.draw_element(bucket_.objects);
    const bool is_deleted = random_.draw_chance(50);
    const auto damage_object = [&] {
      bucket_.objects[name] = bytes;
      bucket_.objects[name][bytes.size() / 2] ^= 1;
      if (is_deleted) bucket_.objects.erase(name);
    };
    damage_object();
    KEELKV_RETURN_IF_ERROR(check_claims());
    if (!ranges_.empty()) KEELKV_RETURN_IF_ERROR(check_restore(ranges_.back().latest));
    bucket_.objects[name] = bytes;
    if (!name.starts_with("shard-") || name.contains("/parity-")) return {};
    damage_object();
    bucket_.delete_parity();
    run_full_verification();
    for (const TimeRange& range : list_restorable_ranges(archiver_->get_catalog())) {
      for (const UnixMilliseconds time : {range.earliest, range.latest}) {
        const Status status = check_restore(time);
        if (!status)
          return report_violation("unreported damage of {}: {}", name, status.error().message);
      }
    }
    bucket_.objects[name] = bytes;
    run_full_verification();
    return check_claims();
  }

 private:
  Status run_unchecked_round(std::uint64_t failure_percent = 0) {
    bucket_.failure_percent = failure_percent;
    bucket_.failure_seed = random_.draw_index(1'000'000);
    const Status status = archiver_->run_round();
    archiver_->wait_for_background_work();
    bucket_.failure_percent = 0;
    return status;
  }

  void run_full_verification() {
    std::ignore = run_unchecked_round();
    const std::size_t turn_count = bucket_.objects.size() / 16 + 2;
    for (std::size_t round = 0; round < turn_count * archiver_->get_catalog().shards.size();
         ++round) {
      std::ignore = run_unchecked_round();
    }
  }

  // Every time that was ever reported must still be, unless it is older than the retention.
  Status check_claims() {
    const Result<Catalog> catalog = read_verified_catalog(archive_);
    if (!catalog) return claimed_times_.empty() ? Status() : std::unexpected(catalog.error());
    KEELKV_RETURN_IF_ERROR(check_no_damage(*catalog));
    ranges_ = list_restorable_ranges(*catalog);
    TimeSet times;
    for (const TimeRange& range : ranges_) times += make_interval(range.earliest, range.latest);
    TimeSet lost_times = claimed_times_ - times;
    if (options_.retention > 0s) {
      lost_times -= make_interval(0, cluster_.get_time() - options_.retention / 1ms - 1);
    }
    if (!lost_times.empty()) {
      return report_violation("time {} is no longer restorable", boost::icl::first(lost_times));
    }
    claimed_times_ += times;
    if (ranges_.empty()) return {};
    reports_.try_emplace(ranges_.back().latest, cluster_.get_time());
    if (ranges_.back().latest <= cluster_.get_time()) return {};
    return report_violation("the future time {} is reported as restorable", ranges_.back().latest);
  }

  Status check_restore(std::optional<UnixMilliseconds> time) {
    Keys keys;
    const auto collect_keys = [&](store::Transaction& transaction) {
      for (const auto& [name, versions] : cluster_.get_history()) {
        if (const store::Key key = transaction.open(name); key.exists())
          keys[name] = key.get_string();
      }
    };
    RestoreOptions options{.time = time,
                           .open_target = [&] { return make_dry_run_target(collect_keys); }};
    Result<RestoreSummary> summary = restore_cluster(archive_, options);
    if (!summary && is_allowed_refusal(summary.error().message)) {
      options.allows_later_writes = true;
      summary = restore_cluster(archive_, options);
    }
    if (!summary) {
      return report_violation("the restore to {} fails: {}", time.value_or(0),
                              summary.error().message);
    }
    if (summary->key_count != keys.size()) return report_violation("a key was restored twice");
    return check_keys(keys, summary->time,
                      has_wrong_timestamps_ && (options.allows_later_writes || !time));
  }

  bool is_allowed_refusal(std::string_view message) const {
    if (message.contains("trust their timestamps with --allow-later-writes"))
      return !cluster_.has_digest_prefixes();
    return has_wrong_timestamps_ && message.contains("--allow-later-writes");
  }

  // Wrong timestamps may add the writes until `time` was first reported, and never remove one.
  Status check_keys(const Keys& keys, UnixMilliseconds time, bool allows_later_writes) const {
    const auto report = reports_.lower_bound(time);
    const UnixMilliseconds report_time =
        report == reports_.end() ? cluster_.get_time() : report->second;
    const UnixMilliseconds max_time = allows_later_writes ? report_time : time;
    for (const auto& [name, versions] : cluster_.get_history()) {
      const auto key = keys.find(name);
      const auto value = key == keys.end() ? std::nullopt : std::optional(key->second);
      const auto get_time = &ModelCluster::KeyVersion::time;
      const auto first = std::prev(std::ranges::lower_bound(versions, time - 1, {}, get_time));
      const auto end = std::ranges::lower_bound(versions, max_time, {}, get_time);
      if (std::ranges::count(first, end, value, &ModelCluster::KeyVersion::value) > 0) continue;
      return report_violation("wrong value of {} at {}: got {}, expected {}", name, time,
                              value.value_or("none"), first->value.value_or("none"));
    }
    return {};
  }

  ModelCluster& cluster_;
  ModelRandom& random_;
  const bool has_wrong_timestamps_;
  const ArchiverOptions options_;
  MemoryBucket bucket_;
  Archive archive_{std::make_unique<MemoryStore>(bucket_)};
  std::optional<Archiver> archiver_;
  std::vector<TimeRange> ranges_;
  TimeSet claimed_times_;
  // Maps each latest restorable time to the time at which it was first reported.
  std::map<UnixMilliseconds, UnixMilliseconds> reports_;
};

struct ScenarioOptions {
  bool reports_cluster_id = true;
  bool has_digest_prefixes = true;
};

// Represents two backups of one cluster. One has faults of its own; the other must never have a
// gap.
class Scenario {
 public:
  explicit Scenario(std::uint64_t seed, ScenarioOptions options = {})
      : random_(seed),
        has_wrong_timestamps_(seed % 2 == 0),
        cluster_(random_, has_wrong_timestamps_),
        healthy_(cluster_, random_, has_wrong_timestamps_),
        faulty_(cluster_, random_, has_wrong_timestamps_) {
    if (!options.reports_cluster_id) cluster_.omit_cluster_id();
    if (!options.has_digest_prefixes) cluster_.omit_digest_prefixes();
  }

  std::size_t count_gaps() const { return faulty_.count_gaps(); }

  Status run_scenario() {
    KEELKV_RETURN_IF_ERROR(healthy_.check_recovery());
    if (random_.draw_chance(50)) KEELKV_RETURN_IF_ERROR(faulty_.run_round());
    for (int step = 0; step < kStepCount; ++step) {
      KEELKV_RETURN_IF_ERROR(random_.draw_chance(70) ? change_cluster() : exercise_backups());
      if (healthy_.count_gaps() > 0) return report_violation("the backup without faults has a gap");
    }
    KEELKV_RETURN_IF_ERROR(healthy_.check_recovery());
    KEELKV_RETURN_IF_ERROR(faulty_.check_recovery());
    return faulty_.check_damage_detection();
  }

 private:
  Status change_cluster() {
    const std::uint64_t choice = random_.draw_index(100);
    if (choice < 52) {
      cluster_.write_key();
    } else if (choice < 55) {
      cluster_.add_shard();
      for (int count = 0; count < 3; ++count) cluster_.move_slots();
      for (int count = 0; count < 5; ++count) cluster_.write_key();
      cluster_.remove_shard();
    } else if (choice < 70) {
      cluster_.take_snapshot();
    } else if (choice < 75) {
      return check_move();
    } else if (choice < 79) {
      cluster_.add_shard();
    } else if (choice < 83) {
      cluster_.remove_shard();
    } else if (choice < 86) {
      const std::size_t clock_index = random_.draw_index(ModelCluster::kNodeCount + 1);
      cluster_.set_wrong_clock(clock_index, random_.draw_integer(-1, 1) * ModelCluster::kHourMs);
    } else if (choice < 89) {
      cluster_.set_stopped_node(random_.draw_index(ModelCluster::kNodeCount + 1));
      return healthy_.run_round();
    } else {
      cluster_.advance_time(random_.draw_integer(1, kMaxIntervalMs));
      return healthy_.run_round();
    }
    return {};
  }

  // Snapshots directly after a move hide its records from a restore.
  Status check_move() {
    cluster_.move_slots();
    for (std::uint64_t count = random_.draw_index(5); count > 0; --count) cluster_.take_snapshot();
    KEELKV_RETURN_IF_ERROR(healthy_.run_round());
    KEELKV_RETURN_IF_ERROR(healthy_.run_round());
    return healthy_.check_restore_of_last_move();
  }

  Status exercise_backups() {
    const std::uint64_t choice = random_.draw_index(100);
    if (choice < 15) return healthy_.check_random_restore();
    if (choice < 35) return faulty_.check_random_restore();
    if (choice < 45) {
      faulty_.restart_archiver(/*is_crash=*/random_.draw_chance(50));
      is_faulty_stopped_ = !is_faulty_stopped_ && random_.draw_chance(70);
    }
    if (is_faulty_stopped_) return {};
    if (choice < 98) return faulty_.run_round(random_.draw_chance(40) ? random_.draw_index(50) : 0);
    return faulty_.check_damage_detection();
  }

  ModelRandom random_;
  const bool has_wrong_timestamps_;
  ModelCluster cluster_;
  CheckedBackup healthy_;
  CheckedBackup faulty_;
  bool is_faulty_stopped_ = false;
};

class BackupModelTest : public ::testing::Test {
 protected:
  void SetUp() override { set_log_level(LogLevel::kError); }
  void TearDown() override { injection_handler = nullptr; }
};

void run_seeds(ScenarioOptions options, std::uint64_t default_seed_count = kSeedCount) {
  const auto read_variable = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
    const char* text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  const std::uint64_t first_seed = read_variable("KEELKV_BACKUP_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_variable("KEELKV_BACKUP_SEED_COUNT", default_seed_count);
  std::size_t gap_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    Scenario scenario(seed, options);
    const Status status = scenario.run_scenario();
    EXPECT_TRUE(status) << "seed " << seed << ": " << status.error().message;
    gap_count += scenario.count_gaps();
  }
  EXPECT_GT(gap_count, 0U);
}

TEST_F(BackupModelTest, ReportedTimesStayRestorable) { run_seeds({}); }

TEST_F(BackupModelTest, ReportedTimesStayRestorableWithoutClusterIds) {
  run_seeds({.reports_cluster_id = false});
}

TEST_F(BackupModelTest, ReportedTimesStayRestorableWithoutDigestPrefixes) {
  run_seeds({.has_digest_prefixes = false}, /*default_seed_count=*/10);
}

// The cluster's creation time is unknown, and an entry of the first object is an hour early.
TEST_F(BackupModelTest, EarlyEntryIsDistrustedWithoutCreationTime) {
  const Status status = Scenario(52).run_scenario();
  EXPECT_TRUE(status) << status.error().message;
}

// The archiver restarts while one node is down and the clocks of the other two differ.
TEST_F(BackupModelTest, RestartedArchiverVerifiesWithoutAClockMajority) {
  const Status status = Scenario(151).run_scenario();
  EXPECT_TRUE(status) << status.error().message;
}

TEST(ArchiverTest, RemovedShardIsHeldWhileItsUploadsFail) {
  ModelRandom random(1);
  ModelCluster cluster(random, /*has_wrong_timestamps=*/false);
  MemoryBucket bucket;
  Archive archive(std::make_unique<MemoryStore>(bucket));
  Archiver archiver(archive, cluster, {ModelCluster::list_addresses(), 0s, 0s});
  const auto run_round = [&] {
    cluster.advance_time(10'000);
    cluster.replicate_logs();
    return archiver.run_round();
  };
  cluster.add_shard();
  ASSERT_TRUE(run_round());
  for (int step = 0; step < 20; ++step) {
    cluster.advance_time(1000);
    cluster.move_slots();
    cluster.write_key();
  }
  bucket.refuses_shard_objects = true;
  cluster.remove_shard();
  for (int round = 0; round < 10; ++round) EXPECT_FALSE(run_round());
  cluster.take_snapshot();
  bucket.refuses_shard_objects = false;
  ASSERT_TRUE(run_round());
  EXPECT_EQ(list_restorable_ranges(archiver.get_catalog()).size(), 1U);
}

TEST(LogExtentsTest, LatestEpochIsAdoptedRatherThanLongestLog) {
  LogExtents extents{{{{"0", "a"}, {.commit_lsn = 3, .last_lsn = 9, .last_epoch = 1}}}};
  adopt_latest_log(extents);
  EXPECT_EQ(extents.get_commit_lsn(), 3U);
  extents.members.push_back({{"1", "b"}, {.commit_lsn = 5, .last_lsn = 7, .last_epoch = 2}});
  adopt_latest_log(extents);
  EXPECT_EQ(extents.members[0].extent.commit_lsn, 3U);
  EXPECT_EQ(extents.get_commit_lsn(), 7U);
  EXPECT_EQ(extents.find_acknowledged_bound(), 7U);
}

TEST(LogExtentsTest, TailOfAnOlderEpochIsNotAwaited) {
  LogExtents extents{{{{"0", "a"}, {.last_lsn = 9, .last_epoch = 1}},
                      {{"1", "b"}, {.last_lsn = 7, .last_epoch = 2}}}};
  EXPECT_EQ(extents.find_acknowledged_bound(), 7U);
}

TEST(LogExtentsTest, ArchivedPositionIsComparedWithItsEpoch) {
  const LogExtents extents{{{{"0", "a"}, {.last_lsn = 9, .last_epoch = 1}},
                            {{"1", "b"}, {.last_lsn = 7, .last_epoch = 2}}}};
  EXPECT_TRUE(extents.may_contain({2, 7}));
  EXPECT_TRUE(extents.may_contain({1, 6}));
  EXPECT_FALSE(extents.may_contain({1, 7}));
  EXPECT_FALSE(extents.may_contain({1, 9}));
}

TEST(LogObjectTest, InvertedWindowExcludesNoTime) {
  const TimeRange window = LogObject{1, 2, TimeRange{9000, 5000}}.get_window({});
  EXPECT_TRUE(window.contains(1) && window.contains(7000) && window.contains(2'000'000'000'000));
}

struct DeliberateBug {
  std::string name;
  std::string expected_violation;  // This is a regular expression.
};

class BackupBugTest : public BackupModelTest,
                      public ::testing::WithParamInterface<DeliberateBug> {};

TEST_P(BackupBugTest, IsCaught) {
  injection_handler = [](std::string_view name) { return name == GetParam().name; };
  for (std::uint64_t seed = 1; seed <= 10 * kSeedCount; ++seed) {
    const Status status = Scenario(seed).run_scenario();
    if (status) continue;
    RecordProperty("seed", std::to_string(seed));
    EXPECT_THAT(status.error().message, ::testing::ContainsRegex(GetParam().expected_violation));
    return;
  }
  FAIL() << "no seed catches the bug";
}

INSTANTIATE_TEST_SUITE_P(
    , BackupBugTest,
    ::testing::Values(DeliberateBug{"bug_forget_span_before_gap", "no longer restorable"},
                      DeliberateBug{"bug_expire_by_snapshot_timestamp", "no longer restorable"},
                      DeliberateBug{"bug_prune_straddling_object", "missing or corrupt objects"},
                      DeliberateBug{"bug_trust_entry_timestamps", "wrong value"},
                      DeliberateBug{"bug_trust_archiver_clock", "restorable|wrong value"},
                      DeliberateBug{"bug_complete_at_commit_lsn",
                                    "wrong value|restore to .* fails"},
                      DeliberateBug{"bug_wait_for_commits_of_removed_shard", "has a gap"},
                      DeliberateBug{"bug_share_one_trim_hold", "has a gap"},
                      DeliberateBug{"bug_ignore_unseen_shard", "wrong value|restore to .* fails"},
                      DeliberateBug{"bug_restore_superseded_departure", "wrong value"},
                      DeliberateBug{"bug_skip_archive_verification", "unreported damage"}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace keelkv::backup
