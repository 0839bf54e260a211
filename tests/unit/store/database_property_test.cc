// Random histories of writes, commits and rollbacks, checked against a model.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/injection.h"
#include "store/database_state.h"
#include "store/defragmenter.h"
#include "store/key_expirer.h"
#include "unit/store/database_model.h"

namespace keelkv::store {
namespace {

class HistoryTest : public testing::TestWithParam<int> {
 protected:
  struct PendingRecord {
    std::string effects;
    Model model;
    std::uint64_t digest = 0;
  };

  // From here on the seeds repeat, and every value is compressed as soon as it has committed.
  static constexpr int kFirstCompressingSeed = 16;

  HistoryTest() {
    if (GetParam() < kFirstCompressingSeed) return;
    injection_handler = [](std::string_view name) { return name == "store_compress_everything"; };
  }
  ~HistoryTest() override {
    injection_handler = nullptr;
    EXPECT_EQ(primary_.get_statistics().decompression_count > 0,
              GetParam() >= kFirstCompressingSeed);
  }

  Transaction& begin(TransactionMode mode) {
    now_ms_ += static_cast<UnixMilliseconds>(workload_.draw(2));
    return primary_.begin({.mode = mode, .now_ms = now_ms_, .lsn = get_last_lsn() + 1});
  }

  Lsn get_last_lsn() const { return commit_lsn_ + pending_.size(); }

  const Model& get_model_at(Lsn lsn) const {
    return lsn <= commit_lsn_ ? committed_model_ : pending_.at(lsn - commit_lsn_ - 1).model;
  }

  // Takes the state after the transaction from the database, for reads that may expire keys.
  TransactionResult finish(Transaction& transaction) {
    const TransactionResult result = transaction.finish();
    EXPECT_LE(result.dependency_lsn, get_last_lsn() + (result.effects.empty() ? 0 : 1));
    if (!result.effects.empty()) {
      std::string effects(result.effects);
      pending_.push_back(
          {std::move(effects), workload_.read_all(primary_), primary_.get_ordered_digest()});
    }
    return result;
  }

  void write() {
    Model model = get_model_at(get_last_lsn());
    Transaction& transaction = begin(TransactionMode::kLatest);
    for (std::size_t count = 1 + workload_.draw(4); count > 0; --count) {
      if (workload_.draw(8) == 0) {
        const Transaction::Savepoint savepoint = transaction.get_savepoint();
        Model discarded = model;
        for (int index = 0; index < 3; ++index) workload_.write(transaction, discarded);
        transaction.roll_back(savepoint);
      }
      workload_.write(transaction, model);
    }
    finish(transaction);
    ASSERT_TRUE(get_model_at(get_last_lsn()) == model);
    ASSERT_TRUE(workload_.read_all(primary_) == model);
  }

  void commit() {
    for (std::size_t count = workload_.draw(pending_.size() + 1); count > 0; --count) {
      const Status status = replica_.apply_record(pending_.front().effects);
      ASSERT_TRUE(status) << status.error().message;
      ASSERT_EQ(replica_.get_ordered_digest(), pending_.front().digest);
      committed_model_ = std::move(pending_.front().model);
      pending_.pop_front();
      ++commit_lsn_;
    }
    primary_.mark_committed(commit_lsn_);
    ASSERT_TRUE(workload_.read_all(replica_) == committed_model_);
  }

  void roll_back() {
    pending_.resize(workload_.draw(pending_.size() + 1));
    primary_.roll_back_to(get_last_lsn());
    ASSERT_EQ(primary_.find_committed_digest(), replica_.get_ordered_digest());
    ASSERT_TRUE(workload_.read_all(primary_) == get_model_at(get_last_lsn()));
    ASSERT_EQ(primary_.get_ordered_digest(),
              pending_.empty() ? replica_.get_ordered_digest() : pending_.back().digest);
  }

  void expire_keys() {
    for (bool has_more = true; has_more;) {
      Transaction& transaction = begin(TransactionMode::kLatest);
      KeyExpirer(transaction).expire_keys();
      finish(transaction);
      has_more = primary_.may_have_expired_keys(now_ms_);
    }
    for (const auto& [name, value] : get_model_at(get_last_lsn())) {
      EXPECT_TRUE(value.deadline == kNoDeadline || value.deadline >= now_ms_) << name;
      for (const auto& [field_name, field] : value.fields) {
        EXPECT_TRUE(field.deadline == kNoDeadline || field.deadline >= now_ms_) << field_name;
      }
    }
  }

  void check_statistics() {
    DatabaseStatistics expected;
    std::size_t token_count = 0;
    for (const auto& [name, value] : get_model_at(get_last_lsn())) {
      if (name.starts_with("token")) ++token_count;
      if (!name.starts_with('{')) continue;
      ++expected.key_count;
      expected.key_with_deadline_count += value.deadline != kNoDeadline ? 1 : 0;
      const auto has_deadline = [](const auto& field) {
        return field.second.deadline != kNoDeadline;
      };
      expected.key_with_field_deadline_count +=
          std::ranges::any_of(value.fields, has_deadline) ? 1 : 0;
    }
    const DatabaseStatistics actual = primary_.get_statistics();
    ASSERT_EQ(primary_.get_state().keyspace.get_token_totals().count, token_count);
    ASSERT_EQ(actual.key_count, expected.key_count);
    ASSERT_EQ(actual.key_with_deadline_count, expected.key_with_deadline_count);
    ASSERT_EQ(actual.key_with_field_deadline_count, expected.key_with_field_deadline_count);
  }

  // Whatever a read sees must be the state at the LSN for which its reply waits.
  void read_key() {
    const std::string& name = workload_.get_names()[workload_.draw(workload_.get_names().size())];
    Transaction& transaction =
        begin(workload_.draw(2) == 0 ? TransactionMode::kLatest : TransactionMode::kCommitted);
    const ModelValue actual = read_model_value(open_model_key(transaction, name));
    const Model& model = get_model_at(finish(transaction).dependency_lsn);
    ASSERT_TRUE(actual == (model.contains(name) ? model.at(name) : ModelValue{})) << name;
  }

  ModelValue read_hash_view(const HashView& view) {
    ModelValue value;
    view.visit_fields([&](std::string_view field, std::string_view bytes) {
      EXPECT_TRUE(value.fields.emplace(field, ModelField{std::string(bytes)}).second);
    });
    EXPECT_EQ(view.get_size(), value.fields.size());
    for (int index = 0; index < 10; ++index) {
      const std::string field = workload_.draw_member();
      std::optional<std::string_view> expected;
      if (value.fields.contains(field)) expected = value.fields[field].value;
      EXPECT_EQ(view.find_value(field), expected);
    }
    return value;
  }

  ModelValue read_sorted_set_view(const SortedSetView& view) {
    ModelValue value;
    view.visit_ranks(0, view.get_size(), false, [&](std::string_view member, double score) {
      EXPECT_TRUE(value.scores.emplace(member, score).second);
    });
    const auto ranked = value.get_ranked_members();
    for (int index = 0; index < 10; ++index) {
      const std::string member = workload_.draw_member();
      const auto found = view.find_rank(member);
      EXPECT_EQ(found.has_value(), value.scores.contains(member));
      EXPECT_EQ(view.find_score(member), found ? std::optional(found->score) : std::nullopt);
      if (!found) continue;
      EXPECT_EQ(ranked.at(found->rank), std::pair(found->score, member));
      EXPECT_EQ(view.count_below_score(found->score, true),
                std::ranges::count_if(
                    ranked, [&](const auto& other) { return other.first <= found->score; }));
      const std::size_t count =
          workload_.draw(std::min<std::size_t>(ranked.size() - found->rank, 5) + 1);
      std::size_t rank = found->rank + count;
      view.visit_ranks(found->rank, count, true, [&](std::string_view other, double score) {
        EXPECT_EQ(ranked.at(--rank), std::pair(score, std::string(other)));
      });
      EXPECT_EQ(rank, found->rank);
    }
    return value;
  }

  void read_view() {
    const std::string& name =
        workload_.get_names()[3 + workload_.draw(workload_.get_names().size() - 3)];
    const ValueType type =
        std::array{ValueType::kString, ValueType::kHash, ValueType::kSortedSet}[workload_.draw(3)];
    Transaction& transaction = begin(TransactionMode::kCommitted);
    ModelValue actual;
    ViewBase base;
    if (type == ValueType::kString) {
      const StringView view = transaction.open_string(name);
      actual.bytes = view.get_string();
      base = static_cast<const ViewBase&>(view);
    } else if (type == ValueType::kHash) {
      const HashView view = transaction.open_hash(name);
      actual = read_hash_view(view);
      base = static_cast<const ViewBase&>(view);
    } else {
      const SortedSetView view = transaction.open_sorted_set(name);
      actual = read_sorted_set_view(view);
      base = static_cast<const ViewBase&>(view);
    }
    const Model& model = get_model_at(finish(transaction).dependency_lsn);
    ASSERT_EQ(base.exists(), model.contains(name));
    if (!base.exists()) return;
    ModelValue expected = model.at(name);
    ASSERT_TRUE(expected.deadline == kNoDeadline || expected.deadline >= now_ms_);
    ASSERT_EQ(base.has_wrong_type(), expected.type != type);
    if (base.has_wrong_type()) return;
    for (auto& [field_name, field] : expected.fields) {
      ASSERT_TRUE(field.deadline == kNoDeadline || field.deadline >= now_ms_);
      field.deadline = kNoDeadline;
    }
    actual.type = type;
    actual.deadline = expected.deadline;
    ASSERT_TRUE(actual == expected) << name;
  }

  void defragment() {
    const std::size_t memory_bytes = primary_.get_memory_bytes();
    primary_defragmenter_.run_step(primary_);
    replica_defragmenter_.run_step(replica_);
    ASSERT_EQ(primary_.get_memory_bytes(), memory_bytes);
  }

  static WorkloadOptions get_options() {
    if (GetParam() % 2 == 0) return {};
    return {.key_count = 6, .member_count = 150, .bulk_size = 200, .replacement_percent = 3};
  }

  RandomWorkload workload_{static_cast<std::uint64_t>(GetParam()), get_options()};
  Database primary_;
  Database replica_;
  Defragmenter primary_defragmenter_{Relocator::Policy::kEverything, /*step_budget=*/50};
  Defragmenter replica_defragmenter_{Relocator::Policy::kEverything, /*step_budget=*/50};
  Model committed_model_;
  std::deque<PendingRecord> pending_;
  Lsn commit_lsn_ = 0;
  UnixMilliseconds now_ms_ = 1000;
};

TEST_P(HistoryTest, PrimaryReplicaUndoAndReadsAgreeWithModel) {
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const std::size_t choice = workload_.draw(100);
    if (choice < 40) {
      write();
    } else if (choice < 44) {
      commit();
    } else if (choice < 45) {
      roll_back();
    } else if (choice < 46) {
      expire_keys();
    } else if (choice < 60) {
      read_key();
    } else {
      read_view();
    }
    check_statistics();
    defragment();
  }
  EXPECT_GT(primary_defragmenter_.take_moved_bytes(), 0);
}

TEST_P(HistoryTest, DeletingEverythingReturnsAllCountedMemory) {
  for (int step = 0; step < 300; ++step) {
    write();
    if (step % 10 == 0) commit();
    if (step % 25 == 0) roll_back();
  }
  DatabaseState& state = primary_.get_state();
  Transaction& transaction = begin(TransactionMode::kLatest);
  transaction.delete_slots({0, kSlotCount - 1});
  Key metadata = transaction.open_metadata("metadata");
  transaction.delete_key(metadata);
  finish(transaction);
  primary_.mark_committed(get_last_lsn());
  while (primary_.has_background_work()) primary_.run_background_step();

  EXPECT_EQ(state.allocator.get_memory_bytes(), 0);
  EXPECT_EQ(state.keyspace.get_token_totals().memory_bytes, 0);
  EXPECT_EQ(primary_.get_ordered_digest(), 0);
  EXPECT_EQ(primary_.get_statistics().compressed_bytes, 0);
  EXPECT_EQ(primary_.get_statistics().key_count, 0);
  EXPECT_EQ(primary_.get_statistics().key_with_deadline_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HistoryTest, testing::Range(0, 20));

}  // namespace
}  // namespace keelkv::store
