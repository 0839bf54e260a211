// The inner nodes of a sorted set's counted B+tree, and the identifiers of its leaves.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/types/packed_array.h"
#include "store/types/sorted_set_leaf.h"

namespace keelkv::store {

using LeafId = std::uint32_t;

// Keeps leaves in order, and finds them by key, by rank and by identifier. It owns each leaf's
// PackedArray but never reads it: the caller reports size changes. There is always one leaf.
class LeafDirectory {
 public:
  struct Location {
    LeafId leaf;
    std::size_t index;
  };

  struct Node;

  LeafDirectory();
  // Leaves `other` in the state after the last release_node().
  LeafDirectory(LeafDirectory&& other) noexcept;
  LeafDirectory& operator=(const LeafDirectory&) = delete;
  ~LeafDirectory();

  // Excludes the leaves' records.
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  // The reference is valid until the next insert_leaf_after().
  PackedArray& get_records(LeafId id) { return get_leaf(id).records; }
  const PackedArray& get_records(LeafId id) const { return get_leaf(id).records; }

  // Returns the leaf that contains `bound`. A new member with the bound's key belongs there.
  LeafId find_leaf(const leaf::Bound& bound) const {
    return find_child_leaf(*find_leaf_parent(bound), bound);
  }
  // The two steps of find_leaf(). The first prefetches its result.
  const Node* find_leaf_parent(const leaf::Bound& bound) const;
  static LeafId find_child_leaf(const Node& parent, const leaf::Bound& bound);
  // Precondition: `rank` is below the sum of all sizes.
  Location find_rank(std::size_t rank) const;
  // Returns the sum of the sizes of all earlier leaves.
  std::size_t get_first_rank(LeafId id) const;
  LeafId get_last_leaf() const;
  // `direction` is 1 for the next leaf or -1 for the previous one.
  std::optional<LeafId> find_adjacent_leaf(LeafId id, int direction) const;
  // Works like find_adjacent_leaf(), but only under the same parent, and if it has `max_size` at
  // most.
  std::optional<LeafId> find_small_sibling(LeafId id, int direction, std::size_t max_size) const;

  void add_to_size(LeafId id, std::int64_t delta);
  // Adds a leaf of size 0 that takes over the keys from `separator` on.
  LeafId insert_leaf_after(LeafId id, const ScoredMember& separator);
  // Removes a leaf of size 0, unless it is the only one. Its keys pass to the next sibling if
  // `extends_next_sibling`, or else to either adjacent leaf, preferring the previous sibling.
  void remove_leaf(LeafId id, bool extends_next_sibling);

  void prefetch_identifier(LeafId id) const { prefetch_line(&get_leaf(id)); }
  void prefetch_parent(LeafId id) const {
    prefetch_bytes(get_leaf(id).link.get_parent(), offsetof(Node, children));
  }

  // Works like a container's relocate(), and includes the leaves' records and external members.
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

  // Frees one node without child nodes, after passing its leaves' records to `release_records`.
  // Returns whether nothing is left. Afterwards only this function may be called.
  bool release_node(absl::FunctionRef<void(PackedArray&)> release_records);

 private:
  static constexpr std::size_t kMaxChildCount = 32;
  static constexpr std::size_t kLeavesPerPage = 4096;

  // Describes where a leaf or a node is in its parent. The root has a null parent.
  class Link {
   public:
    Link() = default;
    Link(Node* parent, std::size_t index)
        : word_(reinterpret_cast<std::uintptr_t>(parent) << 8 | index) {}
    Node* get_parent() const { return reinterpret_cast<Node*>(word_ >> 8); }
    std::size_t get_index() const { return word_ & 0xFF; }

   private:
    std::uintptr_t word_ = 0;
  };

  struct Leaf {
    PackedArray records;
    Link link;
  };

  using Page = std::vector<Leaf, DataAllocator<Leaf>>;

  // Represents a LeafId or a Node pointer.
  using Child = std::uintptr_t;

 public:
  // The keys of child i are at or after separator i, and before separator i + 1. Separator 0 is
  // unused. The arrays are in the order of how often they are read.
  struct alignas(kCacheLineBytes) Node : DataAllocated {
    Link link;
    std::uint32_t child_count = 0;
    bool has_leaf_children = true;
    std::array<std::uint32_t, kMaxChildCount> sizes;
    std::array<Child, kMaxChildCount> children;
    std::array<double, kMaxChildCount> separator_scores;
    std::array<std::string, kMaxChildCount> separator_members;
  };

 private:
  // Represents one child with its size and separator, outside a node.
  struct Branch {
    Child child = 0;
    std::uint32_t size = 0;
    double separator_score = 0;
    std::string separator_member;
  };

  static Child find_child(const Node& node, const leaf::Bound& bound);
  static Node* to_node(Child child) { return reinterpret_cast<Node*>(child); }
  static std::uint32_t sum_sizes(const Node& node, std::size_t child_count);

  Leaf& get_leaf(LeafId id) { return pages_[id / kLeavesPerPage][id % kLeavesPerPage]; }
  const Leaf& get_leaf(LeafId id) const { return pages_[id / kLeavesPerPage][id % kLeavesPerPage]; }
  LeafId allocate_leaf();
  Node* create_node(bool has_leaf_children);
  void destroy_node(Node* node);
  Link& get_child_link(const Node& node, std::size_t index);
  Node* move_node(Node* node);

  Branch take_branch(Node& node, std::size_t index);
  void put_branch(Node& node, std::size_t index, Branch branch);
  void insert_branch(Node* node, std::size_t index, Branch branch);
  void remove_branch(Node* node, std::size_t index);
  Node* split_node(Node* node, std::size_t kept_count);
  void merge_with_next(Node* parent, std::size_t index);

  Node* root_ = nullptr;
  std::size_t height_ = 1;  // The height counts nodes.
  // Pages, so that growth never copies more than one of them.
  std::vector<Page, DataAllocator<Page>> pages_;
  // Unused identifiers form a list: each one's link holds the next, in the position of the parent.
  std::optional<LeafId> first_free_leaf_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace keelkv::store
