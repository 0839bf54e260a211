#include "store/types/sorted_set.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>
#include <vector>

#include "store/types/layered_sorted_set.h"
#include "unit/store/types/random_workload.h"
#include "unit/store/types/sharing_schedule.h"

namespace keelkv::store {
namespace {

using Pair = std::pair<double, std::string>;

std::vector<Pair> read_range(const SortedSet& set, std::size_t first_rank, std::size_t count,
                             bool is_reversed = false) {
  std::vector<Pair> pairs;
  const auto collect = [&](const ScoredMember& entry) {
    pairs.emplace_back(entry.score, entry.member);
    return pairs.size() < count;
  };
  is_reversed ? set.visit_backward(first_rank, collect) : set.visit_forward(first_rank, collect);
  return pairs;
}

std::vector<std::string> read_contents(const SortedSet& set) {
  std::vector<std::string> contents;
  for (const auto& [score, member] : read_range(set, 0, SIZE_MAX))
    contents.push_back(fmt::format("{} {}", score, member));
  return contents;
}

std::string make_member(std::size_t number) { return fmt::format("p{:011}", number); }

class SortedSetModelTest : public RandomWorkloadTest {
 protected:
  std::optional<double> erase_from_model(const std::string& member) {
    const auto found = scores_.find(member);
    if (found == scores_.end()) return std::nullopt;
    const double score = found->second;
    order_.erase({score, member});
    scores_.erase(found);
    return score;
  }

  void add_to_model(const std::string& member, double score) {
    scores_[member] = score;
    order_.emplace(score, member);
  }

  double draw_score() {
    if (draw_below(50) == 0) return draw_below(2) == 0 ? INFINITY : -INFINITY;
    return draw_below(2) == 0 ? draw_below(4) : static_cast<double>(draw_below(100'000)) - 500;
  }

  void set_random_member() {
    const std::string member = draw_string();
    const std::optional<double> previous = erase_from_model(member);
    const double score =
        previous && draw_below(2) == 0 ? *previous + draw_below(3) - 1 : draw_score();
    add_to_model(member, score);
    ASSERT_EQ(set_.set(member, score), previous);
  }

  void insert_random_batch() {
    const double base = order_.empty() || draw_below(2) == 0 ? 0 : 100'000 + draw_below(10);
    std::set<Pair> batch;
    while (batch.size() < 20) batch.emplace(base + draw_below(50), draw_string());
    std::vector<ScoredMember> entries;
    const std::size_t previous_size = scores_.size();
    for (const auto& [score, member] : batch) {
      entries.push_back({score, member});
      if (!scores_.contains(member)) add_to_model(member, score);
    }
    ASSERT_EQ(set_.insert_missing(entries), scores_.size() - previous_size);
  }

  void erase_random_ranks() {
    const std::size_t first_rank = draw_below(set_.size() + 1);
    const std::size_t count = std::min(set_.size() - first_rank, draw_below(200));
    if (count > 0) {
      for (const Pair& pair : read_range(set_, first_rank, count)) erase_from_model(pair.second);
    }
    set_.erase_ranks(first_rank, count);
  }

  void expect_equal_to_model() {
    const std::vector<Pair> expected(order_.begin(), order_.end());
    ASSERT_EQ(read_range(set_, 0, SIZE_MAX), expected);
    ASSERT_EQ(read_range(set_, set_.size() - 1, SIZE_MAX, true),
              std::vector(expected.rbegin(), expected.rend()));
    for (std::size_t rank = 0; rank < expected.size(); ++rank) {
      const ScoredMember entry{expected[rank].first, expected[rank].second};
      ASSERT_EQ(set_.find_rank(entry.member)->rank, rank);
      ASSERT_EQ(set_.find_score(entry.member), entry.score);
      ASSERT_EQ(set_.get_at_rank(rank), entry);
      ASSERT_EQ(set_.count_before(entry), rank);
      ASSERT_EQ(set_.count_before(entry, true), rank + 1);
    }
    for (int probe = 0; probe < 200; ++probe) {
      const double score = draw_score();
      ASSERT_EQ(set_.count_below_score(score),
                std::ranges::lower_bound(expected, score, {}, &Pair::first) - expected.begin());
      ASSERT_EQ(set_.count_below_score(score, true),
                std::ranges::upper_bound(expected, score, {}, &Pair::first) - expected.begin());
    }
  }

  SortedSet set_;
  SharingSchedule<SortedSet> sharing_{set_, GetParam().sharing_interval, read_contents};
  std::map<std::string, double> scores_;
  absl::btree_set<Pair> order_;
};

TEST_P(SortedSetModelTest, MatchesModel) {
  for (std::size_t step = 0; step < GetParam().operation_count && !HasFailure(); ++step) {
    sharing_.advance();
    const bool is_bulk = draw_below(300) == 0;
    if (draw_insertion(step)) {
      is_bulk ? insert_random_batch() : set_random_member();
    } else if (is_bulk) {
      erase_random_ranks();
    } else {
      const std::string member = draw_string();
      MemberPrefetcher prefetcher;
      prefetcher.add_lookup(set_, member);
      prefetcher.add_lookup(set_, member, 1.0);
      prefetcher.prefetch_all();
      ASSERT_EQ(set_.erase(member), erase_from_model(member));
      ASSERT_FALSE(set_.find_rank(member));
    }
    ASSERT_EQ(set_.size(), scores_.size());
    if (is_checkpoint(step)) expect_equal_to_model();
  }
  expect_incremental_release(set_);
}

TEST_P(SortedSetModelTest, ScanFindsEveryMemberDespiteScoreChanges) {
  for (std::size_t index = 0; index < GetParam().key_count; ++index) set_random_member();
  std::set<std::string> missing;
  for (const auto& [member, score] : scores_) missing.insert(member);
  std::uint64_t cursor = 0;
  do {
    cursor = set_.scan(cursor, 10, [&](const ScoredMember& entry) {
      EXPECT_EQ(scores_.at(std::string(entry.member)), entry.score);
      missing.erase(std::string(entry.member));
    });
    for (int change = 0; change < 10; ++change) {
      sharing_.advance();
      set_random_member();
    }
  } while (cursor != 0);
  EXPECT_TRUE(missing.empty());
}

INSTANTIATE_TEST_SUITE_P(Shapes, SortedSetModelTest, kWorkloadShapes);

TEST(SortedSetTest, LayeredVisitCrossesLongRunsOfRemovedMembers) {
  SortedSet set;
  for (std::size_t number = 0; number < 10'000; ++number) set.set(make_member(number), number);
  SortedSet expected = set.clone();
  const SortedSet view = Sharing<SortedSet>::share(set);
  for (SortedSet* changed : {&set, &expected}) {
    for (const std::size_t first_rank : {8'000, 4'000, 0}) changed->erase_ranks(first_rank, 2'000);
    for (const double score : {1'000, 4'500, 5'500, 9'000})
      changed->set(fmt::to_string(score), score);
  }
  EXPECT_EQ(read_range(set, 0, SIZE_MAX), read_range(expected, 0, SIZE_MAX));
  EXPECT_EQ(read_range(set, set.size() - 1, SIZE_MAX, true),
            read_range(expected, set.size() - 1, SIZE_MAX, true));
  EXPECT_EQ(view.size(), 10'000U);
}

TEST(SortedSetTest, BulkLoadKeepsOrderAndSkipsDuplicates) {
  constexpr std::size_t kCount = 300'000;  // Enough for members with equal 32-bit hashes.
  std::vector<std::string> members;
  members.reserve(kCount);
  for (std::size_t number = 0; number < kCount; ++number) members.push_back(make_member(number));
  std::vector<ScoredMember> entries;
  for (std::size_t number = 0; number < kCount; ++number) {
    entries.push_back({std::floor(number / 100.0), members[number]});
    if (number % 1000 == 999) entries.push_back({entries.back().score + 0.5, members[number - 3]});
  }
  SortedSet set;
  set.reserve(kCount);
  EXPECT_EQ(set.insert_missing(entries), kCount);
  for (std::size_t rank = 0; rank < kCount; ++rank) {
    ASSERT_EQ(set.find_rank(members[rank])->rank, rank);
  }
  set.erase_ranks(1, kCount - 2);
  EXPECT_EQ(read_range(set, 0, SIZE_MAX),
            (std::vector<Pair>{{0, members.front()}, {2999, members.back()}}));
}

TEST(SortedSetTest, MemberOfTwelveBytesTakesAtMost44Bytes) {
  constexpr std::size_t kCount = 100'000;
  std::mt19937_64 generator(1);
  SortedSet set;
  for (std::size_t step = 0; step < 3 * kCount; ++step) {
    set.set(make_member(step % kCount), generator() % 1'000'000);
  }
  EXPECT_LE(set.get_memory_bytes(), 44 * kCount);
}

TEST(SortedSetTest, SlidingWindowUsesConstantMemory) {
  SortedSet set;
  for (std::size_t number = 0; number < 100'000; ++number) {
    set.set(make_member(number), number);
    if (set.size() > 5'000) set.erase_ranks(0, 1);
  }
  EXPECT_LE(set.get_memory_bytes(), 50 * set.size());
  EXPECT_EQ(set.get_at_rank(0).score, 95'000);
}

TEST(SortedSetTest, KeepsTheSignOfZero) {
  SortedSet set;
  set.set("a", 0.0);
  set.set("a", -0.0);
  EXPECT_TRUE(std::signbit(*set.find_score("a")));
}

}  // namespace
}  // namespace keelkv::store
