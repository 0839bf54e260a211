// Restores a ModelCluster in which transfers across shards are under way.
// KEELKV_BACKUP_SEED_COUNT selects more seeds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "backup/archiver.h"
#include "backup/cut_finder.h"
#include "backup/dry_run_target.h"
#include "backup/restore.h"
#include "base/injection.h"
#include "base/logging.h"
#include "log/client/quorum_rules.h"
#include "server/cross_shard/decision_table.h"
#include "store/effects.h"
#include "store/part_locks.h"
#include "unit/backup/memory_store.h"
#include "unit/backup/model_cluster.h"

namespace keelkv::backup {
namespace {

namespace cross_shard = server::cross_shard;

constexpr std::size_t kAccountCount = 12;
constexpr std::size_t kMaxOpenTransferCount = 5;
constexpr int kStepCount = 400;
constexpr UnixMilliseconds kMaxClockErrorMs = 120;

std::string make_account_key(std::size_t index) { return fmt::format("account{}", index); }

// Logs the records of the protocol, one at a time. A transfer takes a coin from each of two parts,
// and gives both to the account on its home, which also counts its transfers.
class ModelTransfers {
 public:
  ModelTransfers(ModelCluster& cluster, ModelRandom& random) : cluster_(cluster), random_(random) {}

  void run_step() {
    if (transfers_.size() < kMaxOpenTransferCount) {
      const std::size_t home = random_.draw_index(kAccountCount);
      const std::size_t payer = home + 1 + random_.draw_index(kAccountCount - 2);
      transfers_.push_back({{++attempt_count_, 1},
                            home,
                            {{{payer % kAccountCount}, {(payer + 1) % kAccountCount}}}});
    }
    const auto transfer =
        std::next(transfers_.begin(), random_.draw_integer(0, std::ssize(transfers_) - 1));
    if (!advance_transfer(*transfer)) transfers_.erase(transfer);
    SlotSet slots;
    for (const std::size_t account : locked_accounts_) slots.set(get_slot(account));
    cluster_.set_locked_slots(slots);
  }

  // Returns how many transfers to `account` have committed before `time`.
  std::int64_t count_commits(std::size_t account, UnixMilliseconds time) const {
    return std::ranges::lower_bound(commit_times_[account], time) - commit_times_[account].begin();
  }

 private:
  struct Part {
    std::size_t account = 0;
    shard::Cause lock_position;
    shard::Cause release_position;
  };

  struct Transfer {
    store::AttemptId attempt;
    std::size_t home = 0;
    std::array<Part, 2> parts;
    int step = 0;
    std::optional<cross_shard::Decision> decision;
  };

  static Slot get_slot(std::size_t account) { return get_key_slot(make_account_key(account)); }

  std::string make_balance_effects(std::size_t account) const {
    store::EffectWriter writer;
    writer.write(get_slot(account), make_account_key(account),
                 store::effect::SetString{std::to_string(balances_[account] - 1)});
    return writer.take_bytes();
  }

  // Returns whether the transfer has further steps.
  bool advance_transfer(Transfer& transfer) {
    const int step = transfer.step++;
    if (step < 2) {
      prepare_part(transfer, step);
    } else if (step == 2) {
      execute_transfer(transfer);
    } else if (step < 5) {
      release_part(transfer, step - 3);
    } else if (transfer.decision) {
      cluster_.write_record(get_slot(transfer.home), [&](store::Transaction& transaction, auto) {
        cross_shard::DecisionTable(transaction, get_slot(transfer.home))
            .remove_decision(transfer.attempt);
        for (const Part& part : transfer.parts) record_cause(transaction, part.release_position);
      });
    }
    return step < 5;
  }

  // The first part has its effects in its lock, and the second in the decision.
  void prepare_part(Transfer& transfer, int index) {
    Part& part = transfer.parts[index];
    if (!locked_accounts_.insert(part.account).second) return;
    const Slot slot = get_slot(part.account);
    store::LockRecord lock{.attempt = transfer.attempt,
                           .home_slot = get_slot(transfer.home),
                           .slot = slot,
                           .keys = {{slot, make_account_key(part.account), true}},
                           .effects = index == 0 ? make_balance_effects(part.account) : ""};
    cluster_.write_record(slot, [&](store::Transaction& transaction, shard::Cause position) {
      store::PartLocks(transaction).add_lock(lock);
      part.lock_position = position;
    });
  }

  void execute_transfer(Transfer& transfer) {
    const auto lacks_lock = [](const Part& part) { return part.lock_position.lsn == 0; };
    if (std::ranges::any_of(transfer.parts, lacks_lock) || locked_accounts_.contains(transfer.home))
      return;
    commit_times_[transfer.home].push_back(cluster_.get_time());
    const Slot slot = get_slot(transfer.home);
    cluster_.write_record(slot, [&](store::Transaction& transaction, shard::Cause position) {
      transfer.decision = {position};
      for (const Part& part : transfer.parts) {
        const bool is_first = transfer.decision->parts.empty();
        transfer.decision->parts.push_back({get_slot(part.account), part.lock_position,
                                            is_first ? "" : make_balance_effects(part.account)});
        --balances_[part.account];
        record_cause(transaction, part.lock_position);
      }
      cross_shard::DecisionTable(transaction, slot)
          .add_decision(transfer.attempt, *transfer.decision);
      const std::string name = make_account_key(transfer.home);
      const std::string count_name = "{" + name + "}count";
      store::Key key = transaction.open(name);
      transaction.set_string(key, std::to_string(balances_[transfer.home] += 2));
      key = transaction.open(count_name);
      transaction.set_string(key, std::to_string(commit_times_[transfer.home].size()));
    });
  }

  void release_part(Transfer& transfer, int index) {
    Part& part = transfer.parts[index];
    if (part.lock_position.lsn == 0) return;
    locked_accounts_.erase(part.account);
    const Slot slot = get_slot(part.account);
    cluster_.write_record(slot, [&](store::Transaction& transaction, shard::Cause position) {
      part.release_position = position;
      store::PartLocks locks(transaction);
      if (!transfer.decision) return locks.abort_lock(transfer.attempt, slot);
      ASSERT_TRUE(
          locks.commit_lock(transfer.attempt, slot, transfer.decision->parts[index].effects));
      record_cause(transaction, transfer.decision->commit_position);
    });
  }

  ModelCluster& cluster_;
  ModelRandom& random_;
  std::uint64_t attempt_count_ = 0;
  std::list<Transfer> transfers_;
  std::set<std::size_t> locked_accounts_;
  std::array<std::int64_t, kAccountCount> balances_{};
  std::array<std::vector<UnixMilliseconds>, kAccountCount> commit_times_;
};

class TransferScenario {
 public:
  explicit TransferScenario(std::uint64_t seed)
      : random_(seed), has_wrong_timestamps_(seed % 3 == 0) {
    cluster_.enable_transactions(kMaxClockErrorMs);
    cluster_.add_shard();
    cluster_.move_slots();
  }

  Status run_scenario() {
    // The archive begins with snapshots of logs that are trimmed already.
    for (int step = random_.draw_chance(70) ? 60 : 0; step > 0; --step) change_cluster();
    for (int count = 0; count < 8; ++count) {
      transfers_.run_step();
      cluster_.take_snapshot();
    }
    Archiver archiver(archive_, cluster_, {ModelCluster::list_addresses(), 0s, 0s});
    for (int step = 0; step < kStepCount; ++step) {
      if (step > 2) change_cluster();
      if (step > 2 && !random_.draw_chance(5)) continue;
      if (random_.draw_chance(70)) cluster_.replicate_logs();
      std::ignore = archiver.run_round();
      archiver.wait_for_background_work();
      const std::vector<TimeRange> ranges = list_restorable_ranges(archiver.get_catalog());
      if (ranges.empty()) continue;
      const auto [earliest, latest] = ranges.back();
      const std::vector<UnixMilliseconds>& moves = cluster_.get_move_times();
      const std::array times{
          latest, latest - random_.draw_integer(0, 500),
          moves.empty() ? earliest : moves.back() + random_.draw_integer(0, 150)};
      if (std::exchange(is_first_check_, false)) KEELKV_RETURN_IF_ERROR(check_restore(earliest));
      KEELKV_RETURN_IF_ERROR(
          check_restore(std::clamp(random_.draw_element(times), earliest, latest)));
    }
    return {};
  }

 private:
  void change_cluster() {
    const std::uint64_t choice = random_.draw_index(100);
    if (choice < 80) return transfers_.run_step();
    if (choice < 86) return cluster_.take_snapshot();
    if (choice < 92) return cluster_.move_slots();
    if (choice < 94) return cluster_.add_shard();
    if (choice < 97) return cluster_.remove_shard();
    cluster_.advance_time(random_.draw_integer(1, 2000));
  }

  Status check_restore(UnixMilliseconds time) {
    std::map<std::string, std::int64_t> values;
    const auto collect_values = [&](store::Transaction& transaction) {
      for (std::size_t index = 0; index < kAccountCount; ++index) {
        const std::string account = make_account_key(index);
        for (const std::string& name : {account, "{" + account + "}count"}) {
          if (const store::Key key = transaction.open(name); key.exists())
            values[name] = std::stoll(std::string(key.get_string()));
        }
      }
    };
    KEELKV_RETURN_IF_ERROR(restore_cluster(
        archive_, {.time = time,
                   .open_target = [&] { return make_dry_run_target(collect_values); },
                   .allows_later_writes = has_wrong_timestamps_}));
    std::int64_t total = 0;
    for (std::size_t index = 0; index < kAccountCount; ++index)
      total += values[make_account_key(index)];
    if (total != 0)
      return make_error(ErrorCode::kCorruption, "half a transfer at {}: total {}", time, total);
    for (std::size_t index = 0; index < kAccountCount; ++index) {
      const std::int64_t count = values["{" + make_account_key(index) + "}count"];
      if (count < transfers_.count_commits(index, time - kClockToleranceMs) ||
          (count > transfers_.count_commits(index, time + kClockToleranceMs) &&
           !has_wrong_timestamps_))
        return make_error(ErrorCode::kCorruption, "wrong transfer count {} at {}", count, time);
    }
    return {};
  }

  ModelRandom random_;
  const bool has_wrong_timestamps_;
  ModelCluster cluster_{random_, has_wrong_timestamps_};
  ModelTransfers transfers_{cluster_, random_};
  MemoryBucket bucket_;
  Archive archive_{std::make_unique<MemoryStore>(bucket_)};
  bool is_first_check_ = true;
};

class TransactionRestoreTest : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override { set_log_level(LogLevel::kError); }
  void TearDown() override { injection_handler = nullptr; }
};

TEST_F(TransactionRestoreTest, ConservesTheTotal) {
  const char* const text = std::getenv("KEELKV_BACKUP_SEED_COUNT");
  for (std::uint64_t seed = 1; seed <= (text != nullptr ? std::stoull(text) : 12); ++seed) {
    const Status status = TransferScenario(seed).run_scenario();
    EXPECT_TRUE(status) << "seed " << seed << ": " << status.error().message;
  }
}

// A record names an LSN that another shard has lost. The key "later" reuses it after `delay_ms`.
// Returns whether a restore to a time between the two has that key.
Result<bool> restore_before_reuse_of_lsn(UnixMilliseconds delay_ms) {
  ModelRandom random(1);
  ModelCluster cluster(random, /*has_wrong_timestamps=*/false);
  cluster.enable_transactions(1);
  cluster.add_shard();
  cluster.move_slots();
  const Slot slot = get_key_slot("later");
  shard::Cause lost_cause;
  cluster.write_record(slot, [&](store::Transaction& transaction, shard::Cause position) {
    store::Key key = transaction.open("{later}old");
    transaction.set_string(key, "1");
    lost_cause = {position.shard, position.lsn + 1};
  });
  Slot other_slot = 0;
  while (cluster.find_owner(other_slot) == lost_cause.shard) ++other_slot;
  cluster.write_record(other_slot, [&](store::Transaction& transaction, shard::Cause) {
    record_cause(transaction, lost_cause);
  });
  cluster.set_epoch(log::make_epoch_from_time(/*recovery_count=*/1, cluster.get_time()));
  cluster.advance_time(5000);
  const UnixMilliseconds time = cluster.get_time();
  cluster.advance_time(delay_ms);
  cluster.write_record(slot, [](store::Transaction& transaction, shard::Cause) {
    store::Key key = transaction.open("later");
    transaction.set_string(key, "1");
  });
  cluster.replicate_logs();
  MemoryBucket bucket;
  Archive archive(std::make_unique<MemoryStore>(bucket));
  Archiver archiver(archive, cluster, {ModelCluster::list_addresses(), 0s, 0s});
  for (int round = 0; round < 3; ++round) {
    KEELKV_RETURN_IF_ERROR(archiver.run_round());
    archiver.wait_for_background_work();
  }
  bool has_key = false;
  const auto find_key = [&](store::Transaction& transaction) {
    has_key |= transaction.open("later").exists();
  };
  KEELKV_RETURN_IF_ERROR(restore_cluster(
      archive, {.time = time, .open_target = [&] { return make_dry_run_target(find_key); }}));
  return has_key;
}

TEST_F(TransactionRestoreTest, RecordThatReusesTheLsnOfALostCauseIsNoCause) {
  for (const UnixMilliseconds delay_ms : {500, 5000}) {
    const Result<bool> has_later_key = restore_before_reuse_of_lsn(delay_ms);
    ASSERT_TRUE(has_later_key) << has_later_key.error().message;
    EXPECT_FALSE(*has_later_key);
  }
  injection_handler = [](std::string_view name) { return name == "bug_restore_takes_reused_lsn"; };
  EXPECT_TRUE(restore_before_reuse_of_lsn(500).value_or(false));
}

TEST_P(TransactionRestoreTest, CatchesBug) {
  injection_handler = [](std::string_view name) { return name == GetParam(); };
  // The rarest bug needs this seed.
  for (std::uint64_t seed = 29; seed <= 200; ++seed) {
    const Status status = TransferScenario(seed).run_scenario();
    if (status) continue;
    RecordProperty("seed", std::to_string(seed));
    EXPECT_THAT(status.error().message, ::testing::HasSubstr("half a transfer"));
    return;
  }
  FAIL() << "no seed catches the bug";
}

INSTANTIATE_TEST_SUITE_P(, TransactionRestoreTest,
                         ::testing::Values("bug_restore_ignores_causes",
                                           "bug_restore_ignores_snapshot_causes",
                                           "bug_restore_without_roll_forward"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace keelkv::backup
