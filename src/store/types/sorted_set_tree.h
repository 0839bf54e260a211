// This file defines the large form of SortedSet. Only sorted_set.cc uses it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "store/types/cell_table.h"
#include "store/types/leaf_directory.h"
#include "store/types/sorted_set.h"

namespace keelkv::store {

// Members are stored once, inside the leaves. The member index maps 32 bits of a member's hash to
// its leaf, so a rank is found from the leaf upward, with no comparison of keys.
class SortedSetTree : public DataAllocated {
 public:
  SortedSetTree() = default;
  SortedSetTree(SortedSetTree&&) = default;
  SortedSetTree& operator=(const SortedSetTree&) = delete;
  ~SortedSetTree();

  std::size_t size() const { return index_.size(); }
  std::size_t get_memory_bytes() const;

  std::optional<double> find_score(std::string_view member) const;
  std::optional<RankedScore> find_rank(std::string_view member) const;
  ScoredMember get_at_rank(std::size_t rank) const;
  std::size_t count_before(const leaf::Bound& bound) const;

  std::optional<double> set(const ScoredMember& entry);
  std::optional<double> erase(std::string_view member);
  void erase_ranks(std::size_t first_rank, std::size_t count);

  void visit_forward(std::size_t first_rank, SortedSet::Visitor visit) const;
  void visit_backward(std::size_t first_rank, SortedSet::Visitor visit) const;
  std::uint64_t scan(std::uint64_t cursor, std::size_t count,
                     absl::FunctionRef<void(const ScoredMember&)> visit) const;

  void reserve(std::size_t member_count) { index_.reserve(member_count); }
  void insert_missing(std::span<const ScoredMember> entries);
  bool release_memory(std::size_t& budget);
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

  // These prefetch the levels of a lookup by member. Each reads what the previous one has
  // prefetched.
  void prefetch_cell(std::uint64_t hash) const { index_.prefetch(hash); }
  std::optional<LeafId> prefetch_leaf_identifier(std::uint64_t hash) const;
  void prefetch_leaf_table(LeafId id) const;
  void prefetch_record(LeafId id, std::uint64_t hash) const;
  void prefetch_leaf(LeafId id) const;
  const LeafDirectory& get_directory() const { return leaves_; }

 private:
  using MemberIndex = CellTable<32>;

  // `cell` is null if the member is absent.
  struct Match {
    MemberIndex::Cell* cell = nullptr;
    LeafId leaf = 0;
    std::size_t index = 0;
  };

  Match find_member(std::string_view member, std::uint64_t hash) const;
  LeafId find_target_leaf(const ScoredMember& entry) const;
  MemberIndex::Cell* find_cell(std::uint64_t hash, LeafId id) const;
  template <typename Visitor>
  void visit_cells(LeafId id, std::size_t first_index, std::size_t count, Visitor&& visit) const;

  void add_to_index(std::uint64_t hash, LeafId id);
  void insert_record(LeafId id, const ScoredMember& entry, std::uint64_t hash);
  void erase_records(LeafId id, std::size_t first_index, std::size_t count);
  std::size_t release_external_members(const PackedArray& records, std::size_t first_index,
                                       std::size_t count);
  void move_records(LeafId source, std::size_t first_index, LeafId destination,
                    std::size_t destination_index);
  void split_leaf(LeafId id, std::size_t kept_count);
  void merge_if_sparse(LeafId id);
  std::size_t append_ascending(std::span<const ScoredMember> entries, const std::uint64_t* hashes);

  MemberIndex index_;
  LeafDirectory leaves_;
  std::size_t record_bytes_ = 0;
};

}  // namespace keelkv::store
