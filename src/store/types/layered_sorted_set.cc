#include "store/types/layered_sorted_set.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <ranges>
#include <string>

#include "base/threshold.h"
#include "store/types/sharing.h"

namespace keelkv::store {
namespace {

// After this many consecutive removed members, a visit searches for the next one by rank.
constexpr Threshold kMaxSkippedCount{"skipped_removed_members", 256, 1, 4};

// Returns the number of leading indexes below `count` that satisfy `is_before`. The cost is
// logarithmic in the distance between `estimate` and the result.
template <typename Predicate>
std::size_t find_partition_point(std::size_t count, std::size_t estimate, Predicate is_before) {
  std::size_t low = std::min(estimate, count);
  std::size_t high = low;
  for (std::size_t step = 1; low > 0 && !is_before(low - 1); step *= 2) {
    high = low - 1;
    low -= std::min(low, step);
  }
  for (std::size_t step = 1; high < count && is_before(high); step *= 2) {
    low = high + 1;
    high = std::min(count, high + step);
  }
  const auto indexes = std::views::iota(low, high);
  return low + (std::ranges::partition_point(indexes, is_before) - indexes.begin());
}

// Visits the members of `set` after the first `member_count`, or if `is_reversed` those members.
void visit_from_boundary(const SortedSet& set, std::size_t member_count, bool is_reversed,
                         SortedSet::Visitor visit) {
  is_reversed ? set.visit_backward(member_count - 1, visit)
              : set.visit_forward(member_count, visit);
}

// Returns the members that visit_from_boundary() visits, one at a time.
class MemberCursor {
 public:
  MemberCursor(const SortedSet& set, std::size_t member_count, bool is_reversed)
      : set_(set), member_count_(member_count), is_reversed_(is_reversed) {
    read_batch();
  }

  // Returns null at the end.
  const ScoredMember* get_current() const { return batch_.empty() ? nullptr : &batch_[index_]; }
  void advance() {
    if (++index_ == batch_.size()) read_batch();
  }

 private:
  void read_batch() {
    batch_.clear();
    index_ = 0;
    visit_from_boundary(set_, member_count_, is_reversed_, [this](const ScoredMember& entry) {
      batch_.push_back(entry);
      return batch_.size() < decltype(batch_)::static_capacity;
    });
    member_count_ += is_reversed_ ? -batch_.size() : batch_.size();
  }

  const SortedSet& set_;
  std::size_t member_count_;
  const bool is_reversed_;
  boost::container::static_vector<ScoredMember, 16> batch_;
  std::size_t index_ = 0;
};

}  // namespace

void LayeredSortedSet::merge_change(SortedSet& base) {
  // An added member replaces its removed version, so that goes first or at the same time.
  if (added_.empty()) {
    base.erase(removed_.get_at_rank(removed_.size() - 1).member);
    removed_.erase_ranks(removed_.size() - 1, 1);
    return;
  }
  const ScoredMember entry = added_.get_at_rank(0);
  base.set(entry.member, entry.score);
  removed_.erase(entry.member);
  added_.erase_ranks(0, 1);
}

std::optional<double> LayeredSortedSet::find_score(std::string_view member) const {
  if (!added_.empty()) {
    if (const std::optional<double> score = added_.find_score(member)) return score;
  }
  return is_removed(member) ? std::nullopt : base_->find_score(member);
}

std::optional<RankedScore> LayeredSortedSet::find_rank(std::string_view member) const {
  if (!has_changes()) return base_->find_rank(member);
  std::optional<RankedScore> found = added_.find_rank(member);
  const SortedSet& other_layer = found ? *base_ : added_;
  if (!found && !is_removed(member)) found = base_->find_rank(member);
  if (found) {
    const ScoredMember entry{found->score, member};
    found->rank += other_layer.count_before(entry) - removed_.count_before(entry);
  }
  return found;
}

ScoredMember LayeredSortedSet::get_at_rank(std::size_t rank) const {
  ScoredMember result;
  visit_members(rank, false, [&](const ScoredMember& entry) {
    result = entry;
    return false;
  });
  return result;
}

// Returns the score that `member` had in the base, unless it was absent or already removed.
std::optional<double> LayeredSortedSet::remove_from_base(std::string_view member) {
  const std::optional<double> score = base_->find_score(member);
  return score && !removed_.set(member, *score) ? score : std::nullopt;
}

std::optional<double> LayeredSortedSet::set(std::string_view member, double score) {
  const std::optional<double> previous_score = added_.set(member, score);
  return previous_score ? previous_score : remove_from_base(member);
}

std::optional<double> LayeredSortedSet::erase(std::string_view member) {
  const std::optional<double> previous_score = added_.erase(member);
  return previous_score ? previous_score : remove_from_base(member);
}

void LayeredSortedSet::erase_ranks(std::size_t first_rank, std::size_t count) {
  const Boundary begin = find_boundary(first_rank, /*is_after_removed=*/true);
  const Boundary end = find_boundary(first_rank + count, /*is_after_removed=*/false);
  if (end.added_count > begin.added_count) {
    added_.erase_ranks(begin.added_count, end.added_count - begin.added_count);
  }
  if (end.base_count > begin.base_count) {
    removed_.insert_missing_ranks(*base_, begin.base_count, end.base_count - begin.base_count);
  }
}

// Corrects a rank in the base by the changes before it. Sparse changes make this converge quickly.
auto LayeredSortedSet::estimate_boundary(std::size_t member_count) const -> Boundary {
  constexpr int kIterationCount = 2;
  Boundary estimate;
  for (int iteration = 0; iteration < kIterationCount && !base_->empty(); ++iteration) {
    const std::size_t count = member_count + estimate.removed_count;
    estimate.base_count =
        std::min(count - std::min(count, estimate.added_count), base_->size() - 1);
    const ScoredMember entry = base_->get_at_rank(estimate.base_count);
    estimate.removed_count = removed_.count_before(entry);
    estimate.added_count = added_.count_before(entry);
  }
  return estimate;
}

// Returns a boundary with `member_count` members of the contents before it. `is_after_removed`
// selects on which side of the adjacent removed members it lies.
auto LayeredSortedSet::find_boundary(std::size_t member_count, bool is_after_removed) const
    -> Boundary {
  const Boundary estimate = estimate_boundary(member_count);
  const std::size_t added_count =
      find_partition_point(added_.size(), estimate.added_count, [&](std::size_t rank) {
        const ScoredMember entry = added_.get_at_rank(rank);
        return rank + base_->count_before(entry) - removed_.count_before(entry) < member_count;
      });
  const std::size_t kept_count = member_count - added_count;
  const std::size_t removed_count =
      find_partition_point(removed_.size(), estimate.removed_count, [&](std::size_t rank) {
        return base_->count_before(removed_.get_at_rank(rank)) - rank <
               kept_count + (is_after_removed ? 1 : 0);
      });
  return {kept_count + removed_count, removed_count, added_count};
}

// Returns the number of visited members if a long run of removed ones has interrupted the visit.
std::optional<std::size_t> LayeredSortedSet::visit_until_gap(const Boundary& start,
                                                             bool is_reversed,
                                                             SortedSet::Visitor visit) const {
  MemberCursor added(added_, start.added_count, is_reversed);
  MemberCursor removed(removed_, start.removed_count, is_reversed);
  std::size_t visited_count = 0;
  std::size_t skipped_count = 0;
  bool continues = true;
  const auto visit_added_before = [&](const ScoredMember* limit) {
    for (; continues && added.get_current() != nullptr; added.advance(), ++visited_count) {
      if (limit != nullptr && (*added.get_current() < *limit) == is_reversed) return;
      continues = visit(*added.get_current());
    }
  };
  visit_from_boundary(*base_, start.base_count, is_reversed, [&](const ScoredMember& entry) {
    if (removed.get_current() != nullptr && *removed.get_current() == entry) {
      removed.advance();
      return ++skipped_count < kMaxSkippedCount.get();
    }
    skipped_count = 0;
    visit_added_before(&entry);
    ++visited_count;
    continues = continues && visit(entry);
    return continues;
  });
  if (skipped_count == kMaxSkippedCount.get()) return visited_count;
  visit_added_before(nullptr);
  return std::nullopt;
}

void LayeredSortedSet::visit_members(std::size_t first_rank, bool is_reversed,
                                     SortedSet::Visitor visit) const {
  std::size_t member_count = first_rank + (is_reversed ? 1 : 0);
  if (!has_changes()) return visit_from_boundary(*base_, member_count, is_reversed, visit);
  while (const std::optional<std::size_t> visited_count =
             visit_until_gap(find_boundary(member_count, !is_reversed), is_reversed, visit)) {
    member_count += is_reversed ? -*visited_count : *visited_count;
  }
}

std::uint64_t LayeredSortedSet::scan(std::uint64_t cursor, std::size_t count,
                                     absl::FunctionRef<void(const ScoredMember&)> visit) const {
  return scan_layers(
      *base_, added_, cursor, count, [](const ScoredMember& entry) { return entry.member; },
      [this](std::string_view member) { return is_removed(member); }, visit);
}

bool LayeredSortedSet::release_memory(std::size_t& budget) {
  return added_.release_memory(budget) && removed_.release_memory(budget) &&
         base_.release_memory(budget);
}

}  // namespace keelkv::store
