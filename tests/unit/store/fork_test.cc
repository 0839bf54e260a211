#include "store/fork.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/injection.h"
#include "base/work_monitor.h"
#include "store/database_state.h"
#include "store/defragmenter.h"
#include "store/types/sorted_set.h"
#include "unit/store/database_model.h"

namespace keelkv::store {
namespace {

// It precedes every deadline of the workload, so nothing expires.
constexpr UnixMilliseconds kNowMs = 1;

KeyName make_key_name(const std::string& name) {
  if (name.starts_with("metadata")) return {kMetadataTable, name};
  return {static_cast<TableId>(name.starts_with("token") ? kFirstTokenTable + get_key_slot(name)
                                                         : get_key_slot(name)),
          name};
}

void finish_background_work(Database& database) {
  database.resume_merging();
  while (database.has_background_work()) database.run_background_step();
}

bool is_layered(Database& database, std::string_view name) {
  return database.get_state().keyspace.find(locate_key(name))->get_value()->is_layered();
}

class ForkTest : public testing::TestWithParam<int> {
 protected:
  ForkTest() {
    injection_handler = [](std::string_view name) { return name == "store_share_small_value"; };
    for (const std::string& name : workload_.get_names()) keys_.push_back(make_key_name(name));
    write_randomly(200);
  }
  ~ForkTest() override { injection_handler = nullptr; }

  void write_randomly(std::size_t write_count) {
    for (; write_count > 0; --write_count) {
      Transaction& transaction = primary_.begin({.now_ms = kNowMs, .lsn = ++lsn_});
      workload_.write(transaction, model_);
      ASSERT_TRUE(replica_.apply_record(transaction.finish().effects));
      primary_.mark_committed(lsn_);
      if (workload_.draw(4) == 0) primary_.run_background_step();
      defragmenter_.run_step(primary_);
    }
  }

  const WorkloadOptions options_{.member_count = 3000, .bulk_size = 1500, .clears_tables = false};
  RandomWorkload workload_{static_cast<std::uint64_t>(GetParam()), options_};
  std::vector<KeyName> keys_;
  Model model_;
  Database primary_;
  Database replica_;
  Defragmenter defragmenter_{Relocator::Policy::kEverything};
  Lsn lsn_ = 0;
};

TEST_P(ForkTest, OriginAndForkAreWrittenIndependentlyOnTwoThreads) {
  for (int round = 0; round < 3; ++round) {
    Fork fork(primary_, keys_);
    const std::jthread thread([&fork, this, model = model_, seed = lsn_]() mutable {
      RandomWorkload workload(seed, options_);
      Transaction& transaction = fork.begin_transaction();
      for (int index = 0; index < 50; ++index) workload.write(transaction, model);
      for (const std::string& name : workload.get_names()) {
        EXPECT_EQ(read_model_value(open_model_key(transaction, name)), model[name]) << name;
      }
    });
    write_randomly(100);
  }
  EXPECT_EQ(workload_.read_all(primary_), model_);
  finish_background_work(primary_);
  EXPECT_EQ(workload_.read_all(primary_), model_);
  EXPECT_EQ(workload_.read_all(replica_), model_);
}

TEST_P(ForkTest, FragmentsReproduceTheChangesAndAnInstallationCanBeRepeated) {
  const Model previous_model = model_;
  Fork primary_fork(primary_, keys_, /*fragment_bytes=*/500);
  Fork replica_fork(replica_, keys_);
  Transaction& forked = primary_fork.begin_transaction();
  for (int index = 0; index < 30; ++index) {
    const Transaction::Savepoint savepoint = forked.get_savepoint();
    Model model = model_;
    workload_.write(forked, model);
    workload_.draw(4) == 0 ? forked.roll_back(savepoint) : model_.swap(model);
  }
  ASSERT_TRUE(primary_fork.finish_transaction());
  while (const auto fragment = primary_fork.take_fragment()) {
    ASSERT_TRUE(replica_fork.apply_fragment(*fragment));
  }
  StagedChanges(replica_, replica_fork).install_committed();
  EXPECT_EQ(workload_.read_all(replica_), model_);

  const StagedChanges changes(primary_, primary_fork);
  Transaction& transaction = primary_.begin({.now_ms = kNowMs, .lsn = lsn_ + 1});
  changes.install(transaction);
  EXPECT_EQ(primary_.get_ordered_digest(), replica_.get_ordered_digest());
  Model undone_model = model_;
  for (int index = 0; index < 30; ++index) workload_.write(transaction, undone_model);
  std::ignore = transaction.finish();
  primary_.roll_back_to(lsn_);
  EXPECT_EQ(workload_.read_all(primary_), previous_model);
  changes.install_committed();
  EXPECT_EQ(workload_.read_all(primary_), model_);
  EXPECT_EQ(primary_.get_ordered_digest(), replica_.get_ordered_digest());
}

TEST_P(ForkTest, PagesShowEachKeyAsOfItsFirstPage) {
  for (const KeyName& key : keys_) {
    if (key.table >= kSlotCount || !model_.contains(key.name)) continue;
    const ModelValue expected = model_.at(key.name);
    Database loaded;
    std::uint64_t cursor = 0;
    do {
      Transaction& transaction = primary_.begin({.now_ms = kNowMs});
      const ValuePage page =
          (cursor == 0 ? transaction.open_value_cursor(transaction.open(key.name), 1)
                       : transaction.read_value_page(key.name, cursor))
              .value();
      std::ignore = transaction.finish();
      ASSERT_TRUE(loaded.load_snapshot_section(page.effects));
      cursor = page.next_cursor;
      write_randomly(10);
    } while (cursor != 0);
    EXPECT_EQ(workload_.read_all(loaded), (Model{{key.name, expected}}));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkTest, testing::Range(0, 8));

void push_elements(Transaction& transaction, std::size_t count) {
  Key key = transaction.open("list");
  for (; count > 0; --count) transaction.push_element(key, ListEnd::kBack, std::string(100, 'x'));
}

TEST(ForkMemoryTest, TwoVersionsOfAKeyCountTheirCommonBaseOnce) {
  Database database;
  Transaction& transaction = database.begin({.lsn = 1});
  push_elements(transaction, 100'000);
  std::ignore = transaction.finish();
  database.mark_committed(1);
  const std::size_t old_bytes = database.get_memory_bytes();
  {
    const KeyName key_name = make_key_name("list");
    Fork fork(database, {&key_name, 1});
    push_elements(fork.begin_transaction(), 1);
    ASSERT_TRUE(fork.finish_transaction());
    const StagedChanges changes(database, fork);
    EXPECT_NEAR(database.get_memory_bytes(), old_bytes, 64 * kKiB);
    changes.install_committed();
    EXPECT_NEAR(database.get_memory_bytes(), old_bytes, 64 * kKiB);
  }
  finish_background_work(database);
  EXPECT_NEAR(database.get_memory_bytes(), old_bytes, 64 * kKiB);
}

TEST(ForkMemoryTest, VersionWithAnAddedLayerCountsTheCommonBaseOnce) {
  Database database;
  Transaction& transaction = database.begin({.lsn = 1});
  push_elements(transaction, 1'000'000);
  std::ignore = transaction.finish();
  database.mark_committed(1);
  const std::size_t old_bytes = database.get_memory_bytes();
  const KeyName key_name = make_key_name("list");
  Fork fork(database, {&key_name, 1});
  Transaction& forked = fork.begin_transaction();
  push_elements(forked, 300'000);
  Key source = forked.open("list");
  Key copy = forked.open("{list}copy");
  forked.copy_key(source, copy);
  forked.delete_key(copy);
  ASSERT_TRUE(fork.finish_transaction());
  const StagedChanges changes(database, fork);
  EXPECT_LT(database.get_memory_bytes(), old_bytes * 3 / 2);
}

TEST(ForkExpiryTest, CommitRaisesTheWatermarkAboveADeadlineThatTheForkFoundPassed) {
  Database database;
  std::ignore = database.begin({.now_ms = 2000, .lsn = 1}).finish();
  for (const UnixMilliseconds deadline : {3000, 1000}) {
    Fork fork(database, {});
    const bool has_passed = fork.begin_transaction().has_reached(deadline);
    ASSERT_TRUE(fork.finish_transaction());
    Transaction& commit = database.begin({.now_ms = 2000, .lsn = 1});
    fork.log_passed_deadlines(commit);
    EXPECT_EQ(commit.finish().effects.empty(), !has_passed);
    EXPECT_EQ(database.get_expiry_watermark(), has_passed ? 2000 : 0);
  }
}

TEST(ForkMemoryTest, GrowthOfTheUndoLogIsAnnounced) {
  struct AllocationRecorder final : WorkMonitor {
    void check_work(std::size_t byte_count) override {
      max_bytes = std::max(max_bytes, byte_count);
    }
    void record_remote_free(std::size_t /*byte_count*/) override {}
    std::size_t max_bytes = 0;
  } recorder;
  const WorkMonitor::Scope scope(&recorder);
  Database database;
  push_elements(database.begin({.lsn = 1}), 100'000);
  EXPECT_GE(recorder.max_bytes, 100'000 * sizeof(UndoRecord));
}

TEST(ForkStreamTest, BuildingBlocksUntilItsFragmentsAreTakenOrAbandoned) {
  constexpr std::size_t kMemberCount = 100;
  Database database;
  const KeyName key_name = make_key_name("result");
  Fork fork(database, {&key_name, 1});
  const std::string bytes(1 * kMiB + kMemberCount, 'm');
  const std::jthread thread([&] {
    Transaction& transaction = fork.begin_transaction();
    Key key = transaction.open(key_name.name);
    transaction.build_sorted_set(key, kMemberCount, [&](SortedSet::Visitor visit) {
      for (std::size_t index = 0; index < kMemberCount; ++index) {
        visit({static_cast<double>(index), std::string_view(bytes).substr(index)});
      }
    });
  });

  // Each member fills one fragment, and 64 MiB of fragments may wait.
  for (std::size_t expected_count = 64; expected_count < 70; ++expected_count) {
    while (fork.get_streamed_count() < expected_count) std::this_thread::yield();
    std::this_thread::sleep_for(10ms);
    EXPECT_EQ(fork.get_streamed_count(), expected_count);
    EXPECT_TRUE(fork.take_fragment());
  }
  fork.abandon_fragments();
}

TEST(LayerMergerTest, WrittenCopyGetsItsOwnBaseFromOneTask) {
  Database database;
  std::vector<BackgroundTask> tasks;
  database.set_task_runner([&](BackgroundTask task) { tasks.push_back(std::move(task)); });
  const auto set_all_scores = [](Transaction& transaction, Key& key, double factor) {
    for (int index = 0; index < 30'000; ++index) {
      transaction.set_score(key, std::to_string(index), factor * index);
    }
  };
  Transaction& transaction = database.begin({.lsn = 1});
  Key source = transaction.open("source");
  Key copy = transaction.open("copy");
  set_all_scores(transaction, source, 1);
  const std::size_t plain_bytes = source.get_memory_bytes();
  transaction.copy_key(source, copy);
  set_all_scores(transaction, source, 2);
  std::ignore = transaction.finish();
  database.mark_committed(1);

  finish_background_work(database);
  EXPECT_TRUE(is_layered(database, "source"));
  ASSERT_EQ(tasks.size(), 1U);
  tasks[0]();
  finish_background_work(database);
  EXPECT_FALSE(is_layered(database, "source"));
  EXPECT_LT(source.get_memory_bytes(), 3 * plain_bytes / 2);
  EXPECT_EQ(source.get_sorted_set()->find_score("21"), 42);
  EXPECT_EQ(copy.get_sorted_set()->find_score("21"), 21);
}

TEST(LayerMergerTest, CopiesShareManyChangesUpToTheLayerLimit) {
  constexpr std::size_t kMembersPerCopy = 30'000;
  Database database;
  std::deque<BackgroundTask> tasks;
  database.set_task_runner([&](BackgroundTask task) { tasks.push_back(std::move(task)); });
  std::size_t member_count = 0;
  Lsn lsn{};
  for (const std::string_view name : {"first", "second", "third", "fourth"}) {
    Transaction& transaction = database.begin({.lsn = ++lsn});
    Key source = transaction.open("source");
    for (std::size_t index = 0; index < kMembersPerCopy; ++index)
      transaction.set_score(source, fmt::format("{:030}", member_count++), 1);
    EXPECT_EQ(source.get_bytes_cloned_by_copy() > 0, name == "fourth");
    Key copy = transaction.open(name);
    transaction.copy_key(source, copy);
    // The newest member exists once in memory.
    const auto get_address = [&](const Key& key) -> const void* {
      return key.get_sorted_set()->get_at_rank(member_count - 1).member.data();
    };
    EXPECT_EQ(get_address(copy), get_address(source)) << name;
    std::ignore = transaction.finish();
    database.mark_committed(lsn);
    // This starts a clone of a base, which the next layer then covers.
    finish_background_work(database);
  }

  for (; !tasks.empty(); tasks.pop_front()) {
    tasks.front()();
    finish_background_work(database);
  }
  for (std::size_t expected_count = 0;
       const char* name : {"first", "second", "third", "fourth", "source"}) {
    expected_count = std::min(expected_count + kMembersPerCopy, member_count);
    EXPECT_EQ(database.begin({}).open(name).get_sorted_set()->size(), expected_count) << name;
  }
  EXPECT_FALSE(is_layered(database, "source"));
}

// Its parameter adds one element to a key of each container type.
class CopiedLayerTest
    : public testing::TestWithParam<void (*)(Transaction&, Key&, const std::string&)> {};

TEST_P(CopiedLayerTest, CopyThatIsNeverWrittenIsMergedOnPrimaryAndReplica) {
  Database primary;
  Database replica;
  Transaction& transaction = primary.begin({.lsn = 1});
  Key source = transaction.open("source");
  int element_count = 0;
  // The second copy inherits the changes that the source has collected since the first.
  for (const char* name : {"first", "second"}) {
    for (int index = 0; index < 20'000; ++index)
      GetParam()(transaction, source, fmt::format("{:050}", element_count++));
    Key copy = transaction.open(name);
    transaction.copy_key(source, copy);
  }
  ASSERT_TRUE(replica.apply_record(transaction.finish().effects));
  primary.mark_committed(1);

  for (Database* database : {&primary, &replica}) {
    finish_background_work(*database);
    EXPECT_FALSE(is_layered(*database, "second"));
  }
}

INSTANTIATE_TEST_SUITE_P(Types, CopiedLayerTest,
                         testing::Values(
                             +[](Transaction& transaction, Key& key, const std::string& name) {
                               transaction.set_score(key, name, 1);
                             },
                             +[](Transaction& transaction, Key& key, const std::string& name) {
                               transaction.set_field(key, name, "1");
                             },
                             +[](Transaction& transaction, Key& key, const std::string& name) {
                               transaction.add_member(key, name);
                             },
                             +[](Transaction& transaction, Key& key, const std::string& name) {
                               transaction.push_element(key, ListEnd::kBack, name);
                             }));

TEST(StagedChangesTest, CommittedReadWaitsForAnUncommittedResultEvenIfItIsOverwritten) {
  Database database;
  const auto set_string = [](Transaction& transaction, const char* name, const char* bytes) {
    Key key = transaction.open(name);
    transaction.set_string(key, bytes);
  };
  Transaction& transaction = database.begin({.lsn = 1});
  for (const char* name : {"replaced", "deleted", "overwritten"})
    set_string(transaction, name, "old");
  std::ignore = transaction.finish();
  database.mark_committed(1);

  const std::array keys{make_key_name("created"), make_key_name("replaced"),
                        make_key_name("deleted"), make_key_name("overwritten")};
  Fork fork(database, keys);
  Transaction& forked = fork.begin_transaction();
  for (const char* name : {"created", "replaced", "overwritten"}) set_string(forked, name, "new");
  Key deleted = forked.open("deleted");
  forked.delete_key(deleted);
  ASSERT_TRUE(fork.finish_transaction());
  const StagedChanges changes(database, fork);
  changes.install(database.begin({.lsn = 2}));
  std::ignore = transaction.finish();
  set_string(database.begin({.lsn = 3}), "overwritten", "newer");
  std::ignore = transaction.finish();

  for (const KeyName& key : keys) {
    database.begin({.mode = TransactionMode::kCommitted, .lsn = 4});
    EXPECT_NE(transaction.open_string(key.name).get_string(), "old") << key.name;
    EXPECT_GE(transaction.finish().dependency_lsn, 2U) << key.name;
  }
}

}  // namespace
}  // namespace keelkv::store
