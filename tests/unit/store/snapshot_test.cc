#include <gtest/gtest.h>

#include "store/defragmenter.h"
#include "store/effect_applier.h"
#include "store/snapshot/slot_exporter.h"
#include "store/snapshot/snapshot_verifier.h"
#include "store/snapshot/snapshot_writer.h"
#include "store/types/key_hash.h"
#include "unit/store/database_model.h"

namespace keelkv::store {
namespace {

std::vector<SnapshotSection> take_sections(SnapshotWriter& writer) {
  std::vector<SnapshotSection> sections;
  while (auto section = writer.take_section()) sections.push_back(*std::move(section));
  return sections;
}

// Loads each partition into its own database, as the parallel loader does.
void load_sections(const std::vector<SnapshotSection>& sections, const SnapshotDigests& digests,
                   Database& database) {
  std::map<std::size_t, Database> partitions;
  SnapshotVerifier verifier;
  for (const SnapshotSection& section : sections) {
    const Status loaded = partitions[section.partition].load_snapshot_section(section.effects);
    ASSERT_TRUE(loaded) << loaded.error().message;
    const Status verified = verifier.add_section(section);
    ASSERT_TRUE(verified) << verified.error().message;
  }
  for (auto& [index, partition] : partitions) ASSERT_TRUE(database.merge_from(partition));
  EXPECT_TRUE(verifier.finish(digests));
  EXPECT_EQ(database.get_digest(), digests.unordered);
  EXPECT_EQ(database.get_ordered_digest(), digests.ordered);
}

class ConcurrentWritesTest : public testing::TestWithParam<int> {
 protected:
  static WorkloadOptions get_options() {
    if (GetParam() % 2 == 0) return {.key_count = 6000, .bulk_size = 4, .clears_tables = false};
    return {.key_count = 12,
            .member_count = 6000,
            .bulk_size = 8000,
            .clears_tables = false,
            .replacement_percent = GetParam() % 4 == 1 ? 0U : 2U};
  }

  void SetUp() override { write(get_options().key_count + 100); }

  void write(std::size_t transaction_count) {
    for (; transaction_count > 0; --transaction_count) {
      Transaction& transaction = source_.begin({.now_ms = 1000 + lsn_ / 50, .lsn = Lsn(++lsn_)});
      workload_.write(transaction, model_);
      std::ignore = transaction.finish();
      if (lsn_ % 16 == 0) source_.mark_committed(lsn_);
      if (lsn_ % 3 == 0) defragmenter_.run_step(source_);
    }
  }

  void write_and_roll_back() {
    Model discarded = model_;
    Transaction& transaction = source_.begin({.now_ms = 1000 + lsn_ / 50, .lsn = Lsn(++lsn_)});
    for (int index = 0; index < 10; ++index) workload_.write(transaction, discarded);
    transaction.roll_back();
    std::ignore = transaction.finish();
  }

  RandomWorkload workload_{static_cast<std::uint64_t>(GetParam()), get_options()};
  Database source_;
  Defragmenter defragmenter_{Relocator::Policy::kEverything};
  Model model_;
  std::int64_t lsn_ = 0;
};

TEST_P(ConcurrentWritesTest, SnapshotHoldsStateAtItsCut) {
  const Model expected = model_;
  SnapshotWriter writer(source_, {.partition_count = 1 + workload_.draw(4),
                                  .section_bytes = 1 + workload_.draw(2000),
                                  .max_immediate_value_bytes = workload_.draw(400)});
  while (!writer.is_complete()) {
    ASSERT_FALSE(writer.is_aborted());
    write(workload_.draw(30));
    if (workload_.draw(40) == 0) write_and_roll_back();
    writer.run_step();
  }
  Database loaded;
  load_sections(take_sections(writer), writer.get_digests(), loaded);
  EXPECT_TRUE(workload_.read_all(loaded) == expected);
  EXPECT_TRUE(workload_.read_all(source_) == model_);
}

TEST_P(ConcurrentWritesTest, ExportReproducesCurrentStateOfItsSlots) {
  SlotSet slots;
  slots.set(get_key_slot("0")).set(get_key_slot("2"));
  Database target;
  Database target_replica;
  SlotExporter exporter(source_, slots);
  Lsn target_lsn = 0;
  for (int final_step_count = 5; final_step_count > 0;) {
    write(workload_.draw(30));
    if (workload_.draw(10) == 0) write_and_roll_back();
    exporter.run_step();
    if (exporter.is_scan_complete()) --final_step_count;
    ASSERT_FALSE(exporter.is_invalid());
    while (exporter.get_pending_bytes() > 0) {
      Transaction& transaction = target.begin({.now_ms = INT64_MAX, .lsn = ++target_lsn});
      ASSERT_TRUE(EffectApplier(transaction).import_effects(exporter.take_chunk()));
      ASSERT_TRUE(target_replica.apply_record(transaction.finish().effects));
    }
  }
  std::erase_if(model_, [&](const auto& entry) { return !slots[get_key_slot(entry.first)]; });
  EXPECT_TRUE(workload_.read_all(target) == model_);
  EXPECT_EQ(target.get_ordered_digest(), source_.get_ordered_digest(slots));
  EXPECT_EQ(target_replica.get_digest(), target.get_digest());
  target.roll_back_to(0);
  EXPECT_EQ(target.get_digest(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConcurrentWritesTest, testing::Range(0, 24));

class SnapshotTest : public testing::Test {
 protected:
  void set_strings(int first, int count, std::string_view bytes) {
    Transaction& transaction = database_->begin({.lsn = ++lsn_});
    for (int index = first; index < first + count; ++index) {
      const std::string name = fmt::format("{{tag}}{}", index);
      Key key = transaction.open(name);
      if (bytes.empty()) {
        transaction.delete_key(key);
      } else {
        transaction.set_string(key, bytes);
      }
    }
    std::ignore = transaction.finish();
  }

  std::unique_ptr<Database> database_ = std::make_unique<Database>();
  Lsn lsn_ = 0;
};

// The refilled table has one segment, whose scan positions have only 18 bits.
TEST_F(SnapshotTest, SkipsNewKeyJustBehindScanInTableThatWasEmptiedAndRefilled) {
  constexpr int kKeyCount = 20'000;
  const auto get_hash = [](int index) { return compute_key_hash(fmt::format("{{tag}}{}", index)); };
  std::vector<std::uint64_t> hashes(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) hashes[index] = get_hash(index);
  std::ranges::sort(hashes);
  set_strings(0, kKeyCount, "old");

  SnapshotWriter writer(*database_, {.section_bytes = 1});
  Database loaded;
  const auto step_and_load = [&] {
    writer.run_step();
    for (const SnapshotSection& section : take_sections(writer)) {
      ASSERT_TRUE(loaded.load_snapshot_section(section.effects));
    }
  };
  const auto get_next_hash = [&] { return hashes.at(loaded.get_statistics().key_count); };
  do {
    step_and_load();
  } while ((get_next_hash() >> 45) % 2 == 0);
  int new_index = kKeyCount;
  while (get_hash(new_index) >> 45 != (get_next_hash() >> 45) - 1) ++new_index;

  set_strings(0, kKeyCount, "");
  set_strings(new_index, 1, "new");
  while (!writer.is_complete()) step_and_load();
  EXPECT_EQ(loaded.get_digest(), writer.get_digests().unordered);
}

TEST_F(SnapshotTest, UndoOfWriteBeforeCutAborts) {
  set_strings(0, 10, "value");
  SnapshotWriter writer(*database_, {});
  set_strings(0, 10, "later");
  database_->roll_back_to(1);
  writer.run_step();
  EXPECT_TRUE(writer.is_complete());
  database_->roll_back_to(0);
  EXPECT_TRUE(writer.is_aborted());
  EXPECT_FALSE(writer.is_complete());
}

TEST_F(SnapshotTest, DeletingAllKeysAborts) {
  set_strings(0, 10, "value");
  SnapshotWriter writer(*database_, {});
  Transaction& transaction = database_->begin({.lsn = 2});
  transaction.delete_all_keys();
  std::ignore = transaction.finish();
  EXPECT_TRUE(writer.is_aborted());
}

TEST_F(SnapshotTest, WriterAndExporterMayOutliveDatabase) {
  set_strings(0, 3, std::string(500'000, 'x'));
  SnapshotWriter writer(*database_, {});
  SlotExporter exporter(*database_, SlotSet().set());
  writer.run_step();
  database_.reset();
  writer.run_step();
  EXPECT_TRUE(writer.is_aborted());
  EXPECT_TRUE(exporter.is_invalid());
}

TEST_F(SnapshotTest, VerifierDetectsAnotherListOrder) {
  Transaction& transaction = database_->begin({.lsn = 1});
  Key key = transaction.open("list");
  for (const char* element : {"a", "b", "c"})
    transaction.push_element(key, ListEnd::kBack, element);
  std::ignore = transaction.finish();
  const SnapshotDigests digests = SnapshotWriter(*database_, {}).get_digests();

  struct Insertion {
    std::size_t final_index;
    effect::InsertElement effect;
  };
  const auto is_accepted = [&](const std::vector<Insertion>& insertions) {
    SectionQueue queue;
    SectionBuilder builder(0, /*section_bytes=*/1, queue);
    const TableId table = get_key_slot("list");
    builder.write(table, "list", effect::CreateValue{ValueType::kList, 3});
    for (const auto& [final_index, effect] : insertions) {
      builder.begin_list_run(final_index);
      builder.write(table, "list", effect);
    }
    builder.finish_section();
    SnapshotVerifier verifier;
    const auto add_section = [&](const auto& section) {
      return verifier.add_section(section).has_value();
    };
    return std::ranges::all_of(queue.sections, add_section) && verifier.finish(digests);
  };
  EXPECT_TRUE(is_accepted({{2, {0, "c"}}, {0, {0, "a"}}, {1, {1, "b"}}}));
  EXPECT_FALSE(is_accepted({{0, {0, "a"}}, {1, {1, "c"}}, {2, {2, "b"}}}));
  EXPECT_FALSE(is_accepted({{2, {0, "c"}}, {0, {0, "a"}}, {1, {2, "b"}}}));
}

TEST_F(SnapshotTest, VerifierDetectsCorruptedMemory) {
  set_strings(0, 10, "value");
  Transaction& transaction = database_->begin({.mode = TransactionMode::kReplica});
  const_cast<char&>(transaction.open("{tag}3").get_string()[0]) ^= 1;
  std::ignore = transaction.finish();

  SnapshotWriter writer(*database_, {});
  writer.run_step();
  SnapshotVerifier verifier;
  EXPECT_TRUE(verifier.add_section(*writer.take_section()));
  EXPECT_FALSE(verifier.finish(writer.get_digests()));
}

}  // namespace
}  // namespace keelkv::store
