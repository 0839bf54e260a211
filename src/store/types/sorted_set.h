// Members ordered by (score, member). README.md has the common container rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "store/types/packed_or_large.h"

namespace keelkv::store {

// The default comparison is the order of the set. A score is never NaN.
struct ScoredMember {
  double score = 0;
  std::string_view member;

  friend auto operator<=>(const ScoredMember&, const ScoredMember&) = default;
};

struct RankedScore {
  std::size_t rank = 0;
  double score = 0;
};

class LayeredSortedSet;
class SortedSetTree;

// One packed leaf, then a counted B+tree of leaves with an index from member hash to leaf. A rank
// is a zero-based index in ascending order. Single-member operations take logarithmic time.
class SortedSet {
 public:
  // Returns whether to continue.
  using Visitor = absl::FunctionRef<bool(const ScoredMember&)>;

  // `members` are distinct, and in the order of their ranks.
  static SortedSet from_ranked_members(std::span<const ScoredMember> members);

  SortedSet();
  SortedSet(SortedSet&& other) noexcept;
  SortedSet& operator=(SortedSet&& other) noexcept;
  ~SortedSet();

  std::size_t size() const;
  bool empty() const { return size() == 0; }
  bool is_packed() const { return storage_.is_packed(); }
  std::size_t get_memory_bytes() const;

  std::optional<double> find_score(std::string_view member) const;
  std::optional<RankedScore> find_rank(std::string_view member) const;
  // Precondition: `rank` < size().
  ScoredMember get_at_rank(std::size_t rank) const;

  // Return the number of members that order before `key` (which need not exist), or that have a
  // score below `score`. `inclusive` also counts the equal ones.
  std::size_t count_before(const ScoredMember& key, bool inclusive = false) const;
  std::size_t count_below_score(double score, bool inclusive = false) const;

  // These return the member's previous score.
  std::optional<double> set(std::string_view member, double score);
  std::optional<double> erase(std::string_view member);
  // Precondition: `first_rank` + `count` <= size().
  void erase_ranks(std::size_t first_rank, std::size_t count);

  // Visit `first_rank` and the members after or before it; nothing if it is out of range. To resume
  // after modifications, continue at count_before(last visited, true).
  void visit_forward(std::size_t first_rank, Visitor visit) const;
  void visit_backward(std::size_t first_rank, Visitor visit) const;

  // Visits in hash order, so that a score change cannot hide a member. May repeat a member.
  std::uint64_t scan(std::uint64_t cursor, std::size_t count,
                     absl::FunctionRef<void(const ScoredMember&)> visit) const;

  // Bulk load: reserve() on the empty set, then insert_missing() with batches of members. It skips
  // members that exist and returns the number inserted. Ascending order is several times faster.
  void reserve(std::size_t member_count);
  std::size_t insert_missing(std::span<const ScoredMember> members);
  // The same for `count` members of `source`, from `first_rank` on, which must exist.
  void insert_missing_ranks(const SortedSet& source, std::size_t first_rank, std::size_t count);
  // Precondition: `first_rank` + `count` <= size().
  SortedSet copy_without_ranks(std::size_t first_rank, std::size_t count) const;
  SortedSet clone() const;

  void prefetch() const { storage_.prefetch(4 * kCacheLineBytes); }
  bool release_memory(std::size_t& budget);
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

 private:
  friend class MemberPrefetcher;
  friend class Sharing<SortedSet>;

  void convert_to_tree();

  PackedOrLarge<SortedSetTree, LayeredSortedSet> storage_;
};

// Overlaps the cache misses of several lookups by member, one level of the lookups at a time.
class MemberPrefetcher {
 public:
  static constexpr std::size_t kMaxLookupCount = 32;

  // Ignores lookups beyond kMaxLookupCount. `set` must not change before prefetch_all().
  // With `new_score`, prepares for set() instead of a read.
  void add_lookup(const SortedSet& set, std::string_view member,
                  std::optional<double> new_score = std::nullopt);
  void prefetch_all();

 private:
  struct Lookup {
    const SortedSetTree* tree;
    std::uint64_t hash;
    std::uint32_t leaf;
    bool is_update;
  };
  struct Insertion {
    const SortedSetTree* tree;
    ScoredMember entry;
  };

  void prefetch_insertions();

  std::array<Lookup, kMaxLookupCount> lookups_;
  std::size_t count_ = 0;
  boost::container::static_vector<Insertion, kMaxLookupCount> insertions_;
};

}  // namespace keelkv::store
