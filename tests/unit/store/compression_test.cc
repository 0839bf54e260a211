#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/injection.h"
#include "store/compression/compression_context.h"
#include "store/compression/key_pattern.h"
#include "store/database_state.h"
#include "store/defragmenter.h"
#include "store/effect_applier.h"
#include "store/fork.h"
#include "store/key_expirer.h"
#include "store/snapshot/slot_exporter.h"
#include "store/snapshot/snapshot_verifier.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kKeyCount = 2000;

std::string make_random_bytes(std::uint64_t seed, std::size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::minstd_rand(seed + 1));
  return bytes;
}

// It compresses little by itself, and well with a dictionary for `schema`.
std::string make_record(std::size_t index, std::uint64_t schema = 0) {
  return make_random_bytes(1'000'000 + schema, 600) + std::string(400, ' ') +
         make_random_bytes(index, 20);
}

std::string make_name(std::size_t index) { return fmt::format("player:{}", index); }

class CompressionTest : public testing::Test {
 protected:
  CompressionTest() { database_->get_compressor().set_context(*context_); }
  ~CompressionTest() override { injection_handler = nullptr; }

  void execute(std::string_view name, const std::function<void(Transaction&, Key&)>& command) {
    Transaction& transaction = database_->begin({.lsn = ++lsn_});
    Key key = transaction.open(name);
    command(transaction, key);
    std::ignore = transaction.finish();
    database_->mark_committed(lsn_);
  }

  void write_string(std::string_view name, std::string_view bytes) {
    execute(name, [&](Transaction& transaction, Key& key) { transaction.set_string(key, bytes); });
  }

  void write_records(std::uint64_t schema = 0) {
    for (std::size_t index = 0; index < kKeyCount; ++index)
      write_string(make_name(index), make_record(index, schema));
  }

  void check_records(std::size_t count = kKeyCount) {
    for (std::size_t index = 0; index < count; ++index) {
      execute(make_name(index),
              [&](Transaction&, Key& key) { ASSERT_EQ(key.get_string(), make_record(index)); });
    }
  }

  // Returns at the first task, unless `runs_tasks`.
  void advance_time(Duration duration, bool runs_tasks = true) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      if (!runs_tasks && !tasks_.empty()) return;
      for (BackgroundTask& task : std::exchange(tasks_, {})) task();
      if (database_->get_compressor().run_step(now_) == KeyCompressor::Progress::kIdle)
        now_ += 50ms;
    }
  }

  std::size_t count_compressed_keys() const {
    return database_->get_statistics().compressed_key_count;
  }

  // Destroys the database and its dictionaries.
  std::vector<SnapshotSection> take_snapshot() {
    std::vector<SnapshotSection> sections;
    SnapshotWriter writer(*database_, {.partition_count = 2});
    while (!writer.is_complete()) writer.run_step();
    while (auto section = writer.take_section()) sections.push_back(*std::move(section));
    database_ = std::make_unique<Database>();
    context_.reset();
    return sections;
  }

  std::string swap_elements_during_compression() {
    execute("list", [](Transaction& transaction, Key& key) {
      transaction.delete_key(key);
      for (const char letter : {'a', 'b'})
        transaction.push_element(key, ListEnd::kBack, std::string(300, letter));
    });
    advance_time(2min, /*runs_tasks=*/false);
    execute("list", [](Transaction& transaction, Key& key) {
      transaction.set_element(key, 0, std::string(300, 'b'));
      transaction.set_element(key, 1, std::string(300, 'a'));
    });
    advance_time(1s);
    std::string first_element;
    execute("list",
            [&](Transaction&, Key& key) { first_element = key.get_list()->get_element(0); });
    return first_element;
  }

  std::vector<BackgroundTask> tasks_;
  std::size_t task_count_ = 0;
  std::unique_ptr<CompressionContext> context_{
      new CompressionContext{.idle_duration = 30s, .run_task = [this](BackgroundTask task) {
                               ++task_count_;
                               tasks_.push_back(std::move(task));
                             }}};
  std::unique_ptr<Database> database_ = std::make_unique<Database>();
  Lsn lsn_ = 0;
  MonotonicTime now_;
};

TEST_F(CompressionTest, OnlyIdleKeysThatShrinkAreCompressed) {
  write_records();
  write_string("random", make_random_bytes(0, 5000));
  write_string("short", std::string(100, 'x'));
  advance_time(29s);
  EXPECT_EQ(count_compressed_keys(), 0);
  check_records(10);
  advance_time(17s);
  EXPECT_EQ(count_compressed_keys(), kKeyCount - 10);
}

TEST_F(CompressionTest, SmallGainIsTakenOnlyWhenMemoryIsShort) {
  write_string("large gain", std::string(500, 'x'));
  write_string("small gain", make_random_bytes(0, 700) + std::string(300, 'x'));
  advance_time(2min);
  EXPECT_EQ(count_compressed_keys(), 1);
  context_->pressure = MemoryPressure::kHigh;
  advance_time(5s);
  EXPECT_EQ(count_compressed_keys(), 2);
}

TEST_F(CompressionTest, PatternThatDoesNotShrinkIsOnlySampledUntilItDoes) {
  constexpr std::size_t kValueCount = 20'000;
  const auto count_tasks_for_values =
      [&](const std::function<std::string(std::size_t)>& make_value) {
        for (std::size_t index = 0; index < kValueCount; ++index)
          write_string(make_name(index), make_value(index));
        task_count_ = 0;
        advance_time(8s);
        return task_count_;
      };
  context_->idle_duration = 2s;
  const std::size_t sampling_task_count = count_tasks_for_values([](std::size_t index) {
    return make_random_bytes(compute_checksum(make_name(index)), 1000);
  });
  EXPECT_EQ(count_compressed_keys(), 0);
  const std::size_t full_task_count =
      count_tasks_for_values([](std::size_t) { return std::string(1000, 'x'); });
  EXPECT_EQ(count_compressed_keys(), kValueCount);
  EXPECT_LT(sampling_task_count, full_task_count / 5);
}

TEST_F(CompressionTest, KeyKeepsItsBlockThroughARenameAndCanBeExpandedBeforeTheRollback) {
  write_string("{a}source", make_record(0));
  advance_time(1min);
  const std::uint64_t digest = database_->get_digest();
  Transaction& transaction = database_->begin({.lsn = lsn_ + 1});
  for (const UnixMilliseconds deadline : {1000, 2000}) {
    Key source = transaction.open_without_value("{a}source");
    Key destination = transaction.open_without_value("{a}destination");
    transaction.set_deadline(source, 500);
    transaction.rename_key(source, destination);
    transaction.set_deadline(destination, deadline);
    const std::uint64_t decompression_count = database_->get_statistics().decompression_count;
    EXPECT_EQ(transaction.open("{a}destination").get_string(), make_record(0));
    EXPECT_EQ(database_->get_statistics().decompression_count, decompression_count + 1);
    transaction.roll_back();
  }
  EXPECT_EQ(transaction.open("{a}source").get_string(), make_record(0));
  std::ignore = transaction.finish();
  EXPECT_EQ(database_->get_digest(), digest);
  EXPECT_EQ(count_compressed_keys(), 1);
  execute("{a}source", [](Transaction&, Key& key) { EXPECT_EQ(key.get_deadline(), kNoDeadline); });
}

TEST_F(CompressionTest, SlotMoveExportsTheValueOfAKeyThatWasCopiedCompressed) {
  write_string("source", make_record(0));
  advance_time(1min);
  SlotSet slots;
  slots.set(get_key_slot("destination"));
  SlotExporter exporter(*database_, slots);
  execute("destination", [](Transaction& transaction, Key& key) {
    transaction.copy_key(transaction.open_without_value("source"), key);
  });
  ASSERT_EQ(count_compressed_keys(), 2);
  Database target;
  ASSERT_TRUE(target.apply_record(exporter.take_chunk()));
  EXPECT_EQ(target.get_digest(), database_->get_digest(slots));
}

TEST_F(CompressionTest, UncommittedWritesToCompressedKeysFillABacklog) {
  write_records();
  write_string("large", std::string(300'000, 'x'));
  advance_time(1min);
  const auto append_byte = [&](std::string_view name) {
    Transaction& transaction = database_->begin({.lsn = ++lsn_});
    Key key = transaction.open(name);
    transaction.write_string_range(key, key.get_string().size(), "y");
    std::ignore = transaction.finish();
  };
  append_byte("large");
  EXPECT_FALSE(database_->is_expansion_backlog_full(/*is_pipelined=*/true));
  for (std::size_t index = 0; index < kKeyCount; ++index) append_byte(make_name(index));
  EXPECT_TRUE(database_->is_expansion_backlog_full(/*is_pipelined=*/true));
  EXPECT_FALSE(database_->is_expansion_backlog_full(/*is_pipelined=*/false));
  database_->mark_committed(lsn_ - (kKeyCount / 2));
  EXPECT_FALSE(database_->is_expansion_backlog_full(/*is_pipelined=*/true));
}

TEST_F(CompressionTest, ReplayLeavesTheWorkerOnceManyRecordsHaveExpandedKeys) {
  constexpr std::size_t kRecordCount = 100;
  for (std::size_t index = 0; index < kRecordCount; ++index)
    write_string(make_name(index), std::string(300'000, 'x'));
  advance_time(1min);
  const auto count_slow_records = [&](const auto& effect) {
    std::vector<std::string> slow_records;
    database_->reset_replay_work();
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      EffectWriter record;
      record.write(get_key_slot(make_name(index)), make_name(index), effect);
      EXPECT_TRUE(database_->apply_records(std::array{record.get_bytes()}, &slow_records));
    }
    return slow_records.size();
  };
  EXPECT_EQ(count_slow_records(effect::SetDeadline{1000}), 0);
  EXPECT_EQ(count_compressed_keys(), kRecordCount);
  EXPECT_GT(count_slow_records(effect::WriteRange{0, "y"}), 80);
}

TEST_F(CompressionTest, FieldsOfCompressedHashesExpire) {
  for (const std::string_view name : {"partly", "wholly"}) {
    execute(name, [&](Transaction& transaction, Key& key) {
      transaction.set_field(key, "early", "", 1000);
      transaction.set_field(key, "late", std::string(5000, 'x'),
                            name == "wholly" ? 2000 : kNoDeadline);
    });
  }
  const auto expire_keys = [&](UnixMilliseconds now_ms) {
    advance_time(1min);
    EXPECT_EQ(count_compressed_keys(), 2);
    for (int step = 0; step < 10; ++step) {
      Transaction& transaction = database_->begin({.now_ms = now_ms, .lsn = ++lsn_});
      KeyExpirer(transaction).expire_keys();
      std::ignore = transaction.finish();
      database_->mark_committed(lsn_);
    }
    return database_->get_statistics();
  };
  DatabaseStatistics statistics = expire_keys(999);
  EXPECT_EQ(statistics.decompression_count, 0);
  EXPECT_EQ(statistics.key_with_field_deadline_count, 2);
  statistics = expire_keys(1001);
  EXPECT_EQ(statistics.expired_field_count, 2);
  EXPECT_EQ(statistics.key_with_field_deadline_count, 1);
  statistics = expire_keys(2001);
  EXPECT_EQ(statistics.expired_field_count, 3);
  EXPECT_EQ(statistics.key_count, 1);
}

TEST_F(CompressionTest, ScanCostsNoMemoryAndRepeatedReadsExpandALimitedShare) {
  write_records();
  advance_time(61s);
  const std::size_t memory_bytes = database_->get_memory_bytes();
  check_records();
  EXPECT_EQ(database_->get_memory_bytes(), memory_bytes);
  check_records();
  check_records();
  EXPECT_NEAR(count_compressed_keys(), kKeyCount * 0.875, 2);
}

TEST_F(CompressionTest, BlocksOfEverySizeWasteLittleAndSurviveDefragmentation) {
  for (std::size_t size = 1; size < 5000; size += 7) {
    const std::string value = make_random_bytes(size, size) + std::string(5000, ' ');
    write_string("key", value);
    database_->get_compressor().compress_all_keys();
    Defragmenter(Relocator::Policy::kEverything).run_step(*database_);
    ASSERT_EQ(count_compressed_keys(), 1);
    ASSERT_LT(database_->get_statistics().compressed_bytes, 100 + (size * 1.05));
    execute("key", [&](Transaction& transaction, Key& key) {
      EXPECT_EQ(key.get_string(), value);
      transaction.delete_key(key);
    });
    ASSERT_EQ(database_->get_state().allocator.get_memory_bytes(), 0);
  }
}

TEST_F(CompressionTest, ResultForAKeyThatHasChangedIsDiscarded) {
  EXPECT_EQ(swap_elements_during_compression(), std::string(300, 'b'));
  injection_handler = [](std::string_view name) { return name == "bug_compress_changed_key"; };
  EXPECT_EQ(swap_elements_during_compression(), std::string(300, 'a'));
}

TEST_F(CompressionTest, KeyWhoseWriteAForkHasUndoneCanBeReadAndRolledBack) {
  const std::string name = make_name(0);
  write_string(name, make_record(0));
  advance_time(1min);
  const std::array keys{KeyName{get_key_slot(name), name}};
  Fork fork(*database_, keys, kKiB);
  Transaction& forked = fork.begin_transaction();
  Key key = forked.open(name);
  forked.set_string(key, "undone");
  forked.roll_back();
  ASSERT_TRUE(fork.finish_transaction());
  Transaction& transaction = database_->begin({.lsn = lsn_ + 1});
  StagedChanges(*database_, fork).install(transaction);
  EXPECT_EQ(transaction.open(name).get_string(), make_record(0));
  std::ignore = transaction.finish();
  database_->roll_back_to(lsn_);
  check_records(1);
}

TEST_F(CompressionTest, ReplayAtTheMemoryLimitCompressesWithoutBackgroundThreads) {
  context_->pressure = MemoryPressure::kCritical;
  constexpr std::size_t kValueBytes = 20'000;
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    const std::string name = fmt::format("{{a}}{}", index);
    EffectWriter record;
    record.write(get_key_slot(name), name, effect::SetString{std::string(kValueBytes, 'x')});
    ASSERT_TRUE(database_->apply_record(record.get_bytes()));
    ASSERT_LT(database_->get_memory_bytes(), kKeyCount * kValueBytes / 50);
  }
}

TEST_F(CompressionTest, EagerReplayCompressesEachChangedKeyAndScansFewOthers) {
  write_records();
  injection_handler = [](std::string_view name) { return name == "store_compress_everything"; };
  for (std::size_t index = 0; index < 20; index += 2) {
    const std::array names{make_name(index), make_name(index + 1)};
    EffectWriter record;
    for (const std::string& name : names)
      record.write(get_key_slot(name), name, effect::WriteRange{0, "y"});
    ASSERT_TRUE(database_->apply_records(std::array{record.get_bytes()}, nullptr));
    for (const std::string& name : names)
      EXPECT_TRUE(database_->get_state().keyspace.find(locate_key(name))->is_compressed()) << name;
  }
  EXPECT_LT(count_compressed_keys(), 100);
}

TEST_F(CompressionTest, ExpansionsRaiseThePressureWithoutAMeasurement) {
  constexpr std::size_t kValueBytes = 20'000;
  const auto replay_for_all_keys = [&](const auto& change) {
    std::size_t peak_bytes = 0;
    for (std::size_t index = 0; index < kKeyCount; ++index) {
      const std::string name = fmt::format("{{a}}{}", index);
      EffectWriter record;
      record.write(get_key_slot(name), name, change);
      EXPECT_TRUE(database_->apply_record(record.get_bytes()));
      peak_bytes = std::max(peak_bytes, database_->get_memory_bytes());
    }
    return peak_bytes;
  };
  context_->pressure = MemoryPressure::kCritical;
  replay_for_all_keys(effect::SetString{std::string(kValueBytes, 'x')});
  context_->pressure = MemoryPressure::kNone;
  context_->bytes_until_pressure = kMiB;
  EXPECT_LT(replay_for_all_keys(effect::WriteRange{0, "y"}), kKeyCount * kValueBytes / 4);
}

TEST_F(CompressionTest, DictionaryFollowsAChangeOfTheSchemaAndTheOldOneIsFreed) {
  for (std::uint64_t round = 0; round < 40; ++round) {
    write_records(/*schema=*/round < 2 ? 0 : 1);
    database_->get_compressor().compress_all_keys();
    const std::size_t bytes_per_key = database_->get_statistics().compressed_bytes / kKeyCount;
    if (round == 1 || round == 2 || round == 39) {
      EXPECT_EQ(bytes_per_key < 300, round != 2) << bytes_per_key << " in round " << round;
    }
  }
  EXPECT_EQ(Dictionary::get_count(), 1);
}

TEST_F(CompressionTest, ExpiredDictionaryIsReplacedWithoutLosingAWriteOrTheGain) {
  constexpr std::int64_t kDayMs = 86'400'000;
  const auto get_dictionary = [this] {
    const Entry* entry = database_->get_state().keyspace.find(locate_key(make_name(0)));
    return DictionaryPointer(CompressedPayload::parse(*entry).dictionary);
  };
  context_->trainer.set_time(20'000 * kDayMs);
  for (int round = 0; round < 2; ++round) {
    write_records(/*schema=*/1);
    database_->get_compressor().compress_all_keys();
  }
  const std::uint64_t old_id = get_dictionary()->get_id();
  context_->trainer.set_time(20'008 * kDayMs);
  advance_time(1min);
  EXPECT_NE(get_dictionary()->get_id(), old_id);
  context_->trainer.set_time(20'009 * kDayMs);
  EXPECT_EQ(Dictionary::get_count(), 1);
  EXPECT_LT(database_->get_statistics().compressed_bytes / kKeyCount, 300);

  context_->trainer.set_time(20'016 * kDayMs);
  // The writes must overtake results of the successor, not samples.
  for (int step = 0; step < 10'000 && Dictionary::get_count() == 1; ++step) advance_time(50ms);
  advance_time(1min, /*runs_tasks=*/false);
  ASSERT_FALSE(tasks_.empty());
  write_records();
  database_->get_compressor().compress_all_keys();
  advance_time(1min);
  check_records();
}

TEST_F(CompressionTest, EachDictionaryOfAPatternGetsItsOwnSuccessor) {
  constexpr std::int64_t kDayMs = 86'400'000;
  constexpr std::size_t kSchemaCount = 6;
  for (std::size_t schema = 0; schema < kSchemaCount; ++schema) {
    CompressionContext earlier_context;
    earlier_context.trainer.set_time(20'000 * kDayMs);
    database_->get_compressor().set_context(earlier_context);
    for (int round = 0; round < 2; ++round) {
      for (std::size_t index = 0; index < kKeyCount; ++index) {
        write_string(make_name((schema * kKeyCount) + index),
                     make_random_bytes((12 * schema) + (index % 12), 3000));
      }
      database_->get_compressor().compress_all_keys();
    }
    database_->get_compressor().set_context(*context_);
  }
  const std::size_t old_bytes = database_->get_statistics().compressed_bytes;
  for (std::int64_t minute = 0; minute < 3; ++minute) {
    context_->trainer.set_time((20'008 * kDayMs) + (minute * 60'000));
    advance_time(1min);
  }
  EXPECT_LT(database_->get_statistics().compressed_bytes, old_bytes + kMiB);
  for (std::size_t index = 0; index < kSchemaCount * kKeyCount; ++index) {
    const Entry* entry = database_->get_state().keyspace.find(locate_key(make_name(index)));
    const Dictionary* dictionary = CompressedPayload::parse(*entry).dictionary;
    ASSERT_TRUE(dictionary != nullptr && dictionary->get_sample_time_s() >= 20'008 * kDayMs / 1000);
  }
}

TEST_F(CompressionTest, SnapshotLoadsWithoutExpandingAndBeforeItsDictionary) {
  write_records();
  advance_time(1min);
  const std::uint64_t digest = database_->get_digest();
  const std::vector<SnapshotSection> sections = take_snapshot();
  ASSERT_EQ(Dictionary::get_count(), 0);
  SnapshotVerifier verifier;
  for (const std::size_t partition : {1, 0}) {
    for (const SnapshotSection& section : sections) {
      if (section.partition != partition) continue;
      ASSERT_TRUE(verifier.add_section(section));
      ASSERT_TRUE(database_->load_snapshot_section(section.effects));
    }
    EXPECT_EQ(database_->finish_loading().has_value(), partition == 0);
  }
  EXPECT_TRUE(verifier.finish({digest}));
  EXPECT_EQ(database_->get_digest(), digest);
  EXPECT_EQ(count_compressed_keys(), kKeyCount);
  EXPECT_EQ(database_->get_statistics().decompression_count, 0);
  check_records();
}

TEST_F(CompressionTest, KeysThatChangeDuringASnapshotOrMoveAreCompressedAgain) {
  constexpr std::size_t kHashCount = 50;
  constexpr std::size_t kFieldBytes = 63'000;
  const auto write_hashes = [this](char letter) {
    for (std::size_t index = 0; index < kHashCount; ++index) {
      execute(fmt::format("hash{}", index), [&](Transaction& transaction, Key& key) {
        transaction.set_field(key, "field", std::string(kFieldBytes, letter), kNoDeadline);
      });
    }
    database_->get_compressor().compress_all_keys();
  };
  for (const bool is_move : {false, true}) {
    SCOPED_TRACE(is_move);
    write_hashes('a');
    ASSERT_EQ(count_compressed_keys(), kHashCount);
    SnapshotOptions options;
    if (is_move) options.slots = SlotSet().set();
    SnapshotWriter writer(*database_, options);
    write_hashes('b');
    EXPECT_LT(database_->get_memory_bytes() + writer.get_pending_bytes(),
              kHashCount * kFieldBytes / 4);
    SnapshotVerifier verifier;
    while (!writer.is_complete()) writer.run_step();
    while (const auto section = writer.take_section()) ASSERT_TRUE(verifier.add_section(*section));
    EXPECT_TRUE(verifier.finish(writer.get_digests()));
  }
}

TEST_F(CompressionTest, ListOrderSurvivesCompressionAndASnapshot) {
  const auto write_list = [this](std::string_view letters) {
    execute("list", [&](Transaction& transaction, Key& key) {
      transaction.delete_key(key);
      for (const char letter : letters)
        transaction.push_element(key, ListEnd::kBack, std::string(5000, letter));
    });
    return database_->get_ordered_digest();
  };
  const std::set digests{write_list("abc"), write_list("bca"), write_list("cba")};
  EXPECT_EQ(digests.size(), 3);
  const std::uint64_t digest = database_->get_ordered_digest();
  advance_time(2min);
  ASSERT_EQ(count_compressed_keys(), 1);
  for (const SnapshotSection& section : take_snapshot())
    ASSERT_TRUE(database_->load_snapshot_section(section.effects));
  ASSERT_TRUE(database_->finish_loading());
  EXPECT_EQ(count_compressed_keys(), 1);
  EXPECT_EQ(database_->get_ordered_digest(), digest);
  EXPECT_EQ(write_list(""), 0);
}

TEST_F(CompressionTest, DamagedBlockFailsVerificationAndLoading) {
  write_string("key", make_record(0));
  advance_time(1min);
  const std::uint64_t digest = database_->get_digest();
  std::string effects = take_snapshot().at(0).effects;
  effects[effects.size() / 2] ^= 1;
  SnapshotVerifier verifier;
  ASSERT_TRUE(verifier.add_section({.effects = std::string(effects)}));
  EXPECT_FALSE(verifier.finish({digest}));
  ASSERT_TRUE(database_->load_snapshot_section(effects));
  EXPECT_EQ(count_compressed_keys(), 1);
  EXPECT_NE(database_->get_digest(), digest);
  EXPECT_FALSE(Database().apply_record(effects));
}

TEST(KeyPattern, ReplacesIdentifiers) {
  EXPECT_EQ(derive_key_pattern("player:{alice}:hero:17"), "player:{*}:hero:*");
  EXPECT_EQ(derive_key_pattern("match_550e8400-e29b-41d4/end-result"), "match_*/end-result");
  EXPECT_EQ(derive_key_pattern("a:\r\n\xFF"), "a:*");
  EXPECT_EQ(derive_key_pattern(std::string(1000, 'a')).size(), 64);
}

}  // namespace
}  // namespace keelkv::store
