// Random mutations, job orders, crashes and power losses, checked against a model: recovery must
// give the state after some prefix of the mutations that includes all synced ones.
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <random>

#include "base/logging.h"
#include "log/storage/segment_copy.h"
#include "storage_fixture.h"

namespace keelkv::log {
namespace {

struct ModelLog {
  std::string state;
  Position start;
  Position end;
  Position snapshot;
  std::map<Lsn, std::shared_ptr<const std::string>> entries;  // The key is an entry's last LSN.
};

using Model = std::map<ShardId, ModelLog>;

class CrashSimulation {
 public:
  explicit CrashSimulation(std::uint64_t seed) : random_(seed), node_(seed) {
    node_.options.max_concurrent_syncs = 1 + draw(3);
    if (draw(4) != 0) node_.options.large_entry_bytes = 200 + draw(2000);
    node_.start();
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count && !::testing::Test::HasFailure(); ++step) run_step();
    crash_and_recover();
    check_garbage_is_deleted();
  }

 private:
  std::uint64_t draw(std::uint64_t bound) { return random_() % bound; }

  void run_step() {
    const std::uint64_t choice = draw(1000);
    if (choice < 400) return mutate();
    if (choice < 600) return node_.storage->flush();
    if (choice < 800) return run_job();
    if (choice < 950) return run_completion();
    if (choice < 970) return tick();
    if (choice < 992) return check_random_read();
    if (choice < 996) return node_.disk.fail_after(draw(12));
    crash_and_recover();
  }

  // A tick may write commit hints, which the model does not track.
  void tick() {
    node_.storage->tick();
    record_model();
  }

  void run_job() {
    constexpr std::array kQueues{DiskQueue::kWriteback, DiskQueue::kLargeEntry, DiskQueue::kJournal,
                                 DiskQueue::kJournal};
    const DiskQueue queue = kQueues.at(draw(kQueues.size()));
    if (const std::size_t count = node_.executor.get_job_count(queue)) {
      completions_.push_back(node_.executor.run_job(queue, draw(count)));
    }
    if (node_.disk.has_failed()) crash_and_recover();
  }

  void run_completion() {
    if (completions_.empty()) return;
    std::swap(completions_[draw(completions_.size())], completions_.back());
    DiskExecutor::Task completion = std::move(completions_.back());
    completions_.pop_back();
    completion();
    record_model();
  }

  void mutate() {
    const auto shard = static_cast<ShardId>(draw(3));
    DiskLog* log = node_.storage->find_log(shard);
    if (log == nullptr) {
      node_.storage->create_log(shard, model_[shard].state = std::to_string(random_()));
    } else if (draw(200) == 0) {
      node_.storage->delete_log(shard);
      model_.erase(shard);
    } else if (draw(100) < 82) {
      append_entry(*log, model_.at(shard));
      unsequenced_appends_[shard].push_back(model_.at(shard));
      return record_model();
    } else {
      mutate_log(*log, model_.at(shard));
    }
    record_mutation(shard);
  }

  // Returns the model of the next sequence number, as a copy of the previous one.
  Model& extend_history() {
    const auto& [sequence, model] = *history_.rbegin();
    return history_[sequence + 1] = model;
  }

  bool is_history_complete() const {
    return history_.rbegin()->first >= node_.storage->get_write_sequence();
  }

  void record_appends(ShardId shard, Lsn last_lsn) {
    std::deque<ModelLog>& appends = unsequenced_appends_[shard];
    for (; !appends.empty() && appends.front().end.lsn <= last_lsn; appends.pop_front()) {
      extend_history()[shard] = std::move(appends.front());
    }
  }

  // Records the appends that have been sequenced. One step does that for at most one log.
  void record_model() {
    for (const ShardId shard : node_.storage->list_logs()) {
      record_appends(shard, node_.storage->find_log(shard)->get_sequenced_lsn());
    }
    ASSERT_LE(history_.rbegin()->first, node_.storage->get_write_sequence());
    while (!is_history_complete()) extend_history();
  }

  // Records a mutation other than an append, if there was one. It follows the log's appends.
  void record_mutation(ShardId shard) {
    if (is_history_complete()) return;
    record_appends(shard, std::numeric_limits<Lsn>::max());
    Model& model = extend_history();
    model.erase(shard);
    if (model_.contains(shard)) model[shard] = model_.at(shard);
    ASSERT_EQ(history_.rbegin()->first, node_.storage->get_write_sequence());
  }

  void mutate_log(DiskLog& log, ModelLog& model) {
    const std::uint64_t choice = 82 + draw(18);
    if (choice < 85) return append_segment(log, model);
    if (choice < 90) return log.write_state(model.state = std::to_string(random_()));
    if (choice < 91) return install_snapshot(log, model);
    if (model.entries.empty()) return;
    const Lsn lsn = std::next(model.entries.begin(), draw(model.entries.size()))->first;
    const Position position = parse_entry(*model.entries.at(lsn))->get_end();
    if (choice < 97) return truncate_log(log, model, position);
    trim_log(log, model, position);
  }

  void append_entry(DiskLog& log, ModelLog& model) {
    // One entry in a hundred is larger than the journal.
    const std::size_t record_bytes = draw(100) == 0 ? 70'000 : draw(draw(10) == 0 ? 3000 : 200);
    const auto entry = std::make_shared<std::string>(make_entry(
        model.end.epoch + (draw(10) == 0 ? 1 : 0), model.end.lsn + 1, record_bytes, 1 + draw(3)));
    log.append(*parse_entry(*entry));
    model.end = parse_entry(*entry)->get_end();
    model.entries[model.end.lsn] = entry;
  }

  void append_segment(DiskLog& log, ModelLog& model) {
    ModelLog extended = model;
    std::string entries;
    for (std::uint64_t count = 1 + draw(5); count > 0; --count) {
      const auto entry = std::make_shared<std::string>(
          make_entry(extended.end.epoch + draw(2), extended.end.lsn + 1, draw(2000), 1 + draw(3)));
      extended.end = parse_entry(*entry)->get_end();
      extended.entries[extended.end.lsn] = entry;
      entries += *entry;
    }
    auto writer =
        SegmentFileWriter::create(node_.disk, log.get_contents().get_manifest().shard, random_(),
                                  {.previous = model.end, .end = extended.end});
    if (!writer) return;
    ASSERT_TRUE(writer->add_entries(entries) && writer->is_complete());
    const Result<CopiedSegment> segment = writer->finish();
    if (!segment) return;
    log.append_segment(segment->contents);
    model = std::move(extended);
  }

  static void truncate_log(DiskLog& log, ModelLog& model, Position end) {
    if (end.lsn < log.get_commit_hint() || end == model.end) return;
    log.truncate_after(end.lsn);
    model.entries.erase(model.entries.upper_bound(end.lsn), model.entries.end());
    model.end = end;
  }

  bool store_snapshot(DiskLog& log, ModelLog& model, Position position) {
    if (!log.store_snapshot({.file_id = random_() | 1, .position = position})) return false;
    model.snapshot = position;
    record_mutation(log.get_contents().get_manifest().shard);
    return true;
  }

  void trim_log(DiskLog& log, ModelLog& model, Position start) {
    log.set_commit_hint(start.lsn);
    if (!store_snapshot(log, model, start)) return;
    ASSERT_TRUE(log.trim_to_snapshot());
    model.entries.erase(model.entries.begin(), model.entries.upper_bound(start.lsn));
    model.start = start;
  }

  void install_snapshot(DiskLog& log, ModelLog& model) {
    const Position start{model.end.epoch + 1, model.end.lsn + 1 + draw(50)};
    if (!store_snapshot(log, model, start)) return;
    log.reset(start);
    model.entries.clear();
    model.start = model.end = start;
  }

  void check_random_read() {
    const auto log = model_.find(draw(3));
    if (log == model_.end() || log->second.entries.empty() || node_.disk.has_failed()) return;
    const auto& entries = log->second.entries;
    const std::size_t first_index = draw(entries.size());
    const auto first = std::next(entries.begin(), first_index);
    const auto last = std::next(first, draw(entries.size() - first_index));
    std::string expected;
    for (auto entry = first; entry != std::next(last); ++entry) expected += *entry->second;

    const Result<std::string> bytes = node_.read(
        log->first, parse_entry(*first->second)->header.first_lsn, last->first, draw(5000));
    ASSERT_TRUE(bytes) << bytes.error().message;
    ASSERT_GE(bytes->size(), first->second->size());
    ASSERT_TRUE(expected.starts_with(*bytes));
  }

  // Returns true if the machine was rebooted.
  bool crash() {
    completions_.clear();
    node_.kill_process();
    if (draw(2) == 0) return false;
    node_.lose_power();
    return true;
  }

  void crash_and_recover() {
    const std::uint64_t synced_sequence = node_.storage->get_synced_sequence();
    const Incarnation incarnation = node_.storage->get_incarnation();
    bool was_rebooted = crash();
    if (draw(4) == 0) node_.options.journal_bytes = (8 + draw(16)) * kBlockBytes;
    while (draw(3) == 0) {
      node_.disk.fail_after(draw(25));
      std::ignore = node_.try_start();
      was_rebooted |= crash();
    }
    ASSERT_NE(node_.start(), StartKind::kDamaged);
    ASSERT_FALSE(node_.storage->is_damaged());
    ASSERT_EQ(node_.storage->get_incarnation() != incarnation, was_rebooted);

    const std::uint64_t sequence = node_.storage->get_write_sequence();
    ASSERT_GE(sequence, synced_sequence);
    model_ = history_.at(sequence);
    history_ = {{sequence, model_}};
    unsequenced_appends_.clear();
    ASSERT_EQ(node_.storage->list_logs().size(), model_.size());
    for (const auto& [shard, model] : model_) check_log(shard, model);
  }

  void check_log(ShardId shard, const ModelLog& model) {
    const DiskLog* log = node_.storage->find_log(shard);
    ASSERT_NE(log, nullptr);
    ASSERT_EQ(log->get_state(), model.state);
    ASSERT_EQ(log->get_start(), model.start);
    ASSERT_EQ(log->get_end(), model.end);
    ASSERT_EQ(log->get_snapshot_position(), model.snapshot);
    ASSERT_LE(log->get_commit_hint(), model.end.lsn);
    std::string expected;
    for (const auto& [last_lsn, entry] : model.entries) {
      ASSERT_EQ(log->get_epoch_at(last_lsn), parse_entry(*entry)->header.epoch);
      expected += *entry;
    }
    ASSERT_TRUE(node_.read_all(shard) == expected);
  }

  void check_garbage_is_deleted() {
    for (const ShardId shard : node_.storage->list_logs()) node_.storage->delete_log(shard);
    node_.tick(3);
    EXPECT_EQ(node_.storage->get_synced_sequence(), node_.storage->get_write_sequence());
    EXPECT_EQ(node_.list_files("segment").size(), 0U);
  }

  std::mt19937_64 random_;
  StorageFixture node_;
  std::vector<DiskExecutor::Task> completions_;
  Model model_;
  std::map<std::uint64_t, Model> history_ = {{0, {}}};  // The keys are write sequence numbers.
  // For each log, its state after each append that has no sequence number yet.
  std::map<ShardId, std::deque<ModelLog>> unsequenced_appends_;
};

TEST(StorageCrashTest, RecoveryKeepsAPrefixWithAllSyncedMutations) {
  set_log_level(LogLevel::kError);
  const char* setting = std::getenv("KEELKV_STORAGE_SEEDS");
  const std::uint64_t seed_count = setting != nullptr ? std::stoull(setting) : 200;
  for (std::uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CrashSimulation(seed).run_steps(3000);
  }
}

}  // namespace
}  // namespace keelkv::log
