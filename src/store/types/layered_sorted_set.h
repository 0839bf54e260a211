// This file defines the layered form of SortedSet. sharing.h describes the functions that SortedSet
// lacks.
#pragma once

#include "store/types/shared_base.h"
#include "store/types/sorted_set.h"

namespace keelkv::store {

// The contents are base - removed + added. All three are ordered alike, so a rank is the same sum
// of three ranks.
class LayeredSortedSet {
 public:
  explicit LayeredSortedSet(const SharedBase<SortedSet>& base) : base_(base) {}
  LayeredSortedSet(const LayeredSortedSet& other)
      : base_(other.base_), removed_(other.removed_.clone()), added_(other.added_.clone()) {}

  SharedBase<SortedSet>& get_base() { return base_; }
  bool has_changes() const { return !removed_.empty() || !added_.empty(); }
  std::size_t get_change_bytes() const {
    return removed_.get_memory_bytes() + added_.get_memory_bytes();
  }
  void merge_change(SortedSet& base);

  // Returns how many members `count_members`, which takes a SortedSet, counts in the contents.
  template <typename Counter>
  std::size_t sum_counts(Counter count_members) const {
    return count_members(*base_) - count_members(removed_) + count_members(added_);
  }

  std::size_t size() const { return base_->size() - removed_.size() + added_.size(); }
  std::size_t get_memory_bytes() const { return base_->get_memory_bytes() + get_change_bytes(); }

  std::optional<double> find_score(std::string_view member) const;
  std::optional<RankedScore> find_rank(std::string_view member) const;
  ScoredMember get_at_rank(std::size_t rank) const;

  std::optional<double> set(std::string_view member, double score);
  std::optional<double> erase(std::string_view member);
  void erase_ranks(std::size_t first_rank, std::size_t count);

  // Precondition: `first_rank` < size().
  void visit_members(std::size_t first_rank, bool is_reversed, SortedSet::Visitor visit) const;
  std::uint64_t scan(std::uint64_t cursor, std::size_t count,
                     absl::FunctionRef<void(const ScoredMember&)> visit) const;

  bool release_memory(std::size_t& budget);

 private:
  // A point between two members, as the number of members before it in each layer.
  struct Boundary {
    std::size_t base_count = 0;
    std::size_t removed_count = 0;
    std::size_t added_count = 0;
  };

  bool is_removed(std::string_view member) const {
    return !removed_.empty() && removed_.find_score(member).has_value();
  }
  std::optional<double> remove_from_base(std::string_view member);
  Boundary estimate_boundary(std::size_t member_count) const;
  Boundary find_boundary(std::size_t member_count, bool is_after_removed) const;
  std::optional<std::size_t> visit_until_gap(const Boundary& start, bool is_reversed,
                                             SortedSet::Visitor visit) const;

  SharedBase<SortedSet> base_;
  // The members of the base that were erased or have another score, with their scores in the base.
  SortedSet removed_;
  SortedSet added_;
};

}  // namespace keelkv::store
