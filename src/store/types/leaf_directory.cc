#include "store/types/leaf_directory.h"

#include <algorithm>
#include <utility>

namespace keelkv::store {
namespace {

// Separators that fit inside the std::string object cost nothing more.
std::size_t get_heap_bytes(const std::string& text) {
  return text.size() > std::string().capacity() ? get_size_class(text.size() + 1) : 0;
}

// Keeps the capacity, which the directory has counted.
template <typename Vector>
void relocate_vector(Vector& vector, Relocator& relocator) {
  relocator.rebuild_object(vector.data(), std::span(vector).size_bytes(), [&] {
    Vector moved;
    moved.reserve(vector.capacity());
    std::ranges::move(vector, std::back_inserter(moved));
    vector.swap(moved);
  });
}

}  // namespace

LeafDirectory::LeafDirectory(LeafDirectory&& other) noexcept
    : root_(std::exchange(other.root_, nullptr)),
      height_(other.height_),
      pages_(std::move(other.pages_)),
      first_free_leaf_(other.first_free_leaf_),
      memory_bytes_(other.memory_bytes_) {}

LeafDirectory::LeafDirectory() {
  root_ = create_node(true);
  insert_branch(root_, 0, {.child = allocate_leaf()});
}

LeafDirectory::~LeafDirectory() {
  while (!release_node([](PackedArray&) {})) {
  }
}

std::uint32_t LeafDirectory::sum_sizes(const Node& node, std::size_t child_count) {
  // A fixed trip count lets the compiler vectorize the loop, with no branch to mispredict.
  const auto end = static_cast<std::int32_t>(child_count);
  std::uint32_t sum = 0;
  for (std::int32_t index = 0; index < std::int32_t{kMaxChildCount}; ++index) {
    sum += node.sizes[index] & -static_cast<std::uint32_t>(index < end);
  }
  return sum;
}

LeafDirectory::Child LeafDirectory::find_child(const Node& node, const leaf::Bound& bound) {
  // A member that equals a separator is in the later child.
  leaf::Bound inclusive = bound;
  if (bound.kind == leaf::Bound::Kind::kBeforeKey) inclusive.kind = leaf::Bound::Kind::kAfterKey;
  return node.children[leaf::count_leading(node.child_count - 1, [&](std::size_t before) {
    return inclusive.is_after(node.separator_scores[before + 1],
                              [&] { return std::string_view(node.separator_members[before + 1]); });
  })];
}

const LeafDirectory::Node* LeafDirectory::find_leaf_parent(const leaf::Bound& bound) const {
  const Node* node = root_;
  // Counting the levels leaves the last node unread, so that its cache misses can overlap others.
  for (std::size_t level = 1; level < height_; ++level) {
    node = to_node(find_child(*node, bound));
    prefetch_bytes(node, offsetof(Node, separator_members));
  }
  return node;
}

LeafId LeafDirectory::find_child_leaf(const Node& parent, const leaf::Bound& bound) {
  return find_child(parent, bound);
}

LeafDirectory::Location LeafDirectory::find_rank(std::size_t rank) const {
  for (const Node* node = root_;;) {
    prefetch_bytes(node, offsetof(Node, separator_scores));
    std::size_t index = 0;
    while (rank >= node->sizes[index]) rank -= node->sizes[index++];
    if (node->has_leaf_children) return {static_cast<LeafId>(node->children[index]), rank};
    node = to_node(node->children[index]);
  }
}

std::size_t LeafDirectory::get_first_rank(LeafId id) const {
  std::size_t rank = 0;
  for (Link link = get_leaf(id).link; link.get_parent() != nullptr;
       link = link.get_parent()->link) {
    rank += sum_sizes(*link.get_parent(), link.get_index());
  }
  return rank;
}

LeafId LeafDirectory::get_last_leaf() const {
  const Node* node = root_;
  while (!node->has_leaf_children) node = to_node(node->children[node->child_count - 1]);
  return node->children[node->child_count - 1];
}

std::optional<LeafId> LeafDirectory::find_adjacent_leaf(LeafId id, int direction) const {
  for (Link link = get_leaf(id).link; link.get_parent() != nullptr;
       link = link.get_parent()->link) {
    const Node* node = link.get_parent();
    std::size_t index = link.get_index() + direction;
    if (index >= node->child_count) continue;
    while (!node->has_leaf_children) {
      node = to_node(node->children[index]);
      index = direction > 0 ? 0 : node->child_count - 1;
    }
    return node->children[index];
  }
  return std::nullopt;
}

std::optional<LeafId> LeafDirectory::find_small_sibling(LeafId id, int direction,
                                                        std::size_t max_size) const {
  const Link link = get_leaf(id).link;
  const Node& parent = *link.get_parent();
  const std::size_t index = link.get_index() + direction;
  if (index >= parent.child_count || parent.sizes[index] > max_size) return std::nullopt;
  return parent.children[index];
}

void LeafDirectory::add_to_size(LeafId id, std::int64_t delta) {
  for (Link link = get_leaf(id).link; link.get_parent() != nullptr;
       link = link.get_parent()->link) {
    link.get_parent()->sizes[link.get_index()] += delta;
  }
}

LeafId LeafDirectory::allocate_leaf() {
  if (first_free_leaf_) {
    const LeafId id = *first_free_leaf_;
    const auto next = static_cast<LeafId>(reinterpret_cast<Child>(get_leaf(id).link.get_parent()));
    first_free_leaf_ = next != id ? std::optional(next) : std::nullopt;
    return id;
  }
  if (pages_.empty() || pages_.back().size() == kLeavesPerPage) pages_.emplace_back();
  Page& page = pages_.back();
  memory_bytes_ -= page.capacity() * sizeof(Leaf);
  page.emplace_back();
  memory_bytes_ += page.capacity() * sizeof(Leaf);
  return (pages_.size() - 1) * kLeavesPerPage + page.size() - 1;
}

LeafDirectory::Node* LeafDirectory::create_node(bool has_leaf_children) {
  memory_bytes_ += get_size_class(sizeof(Node));
  return new Node{.has_leaf_children = has_leaf_children};
}

void LeafDirectory::destroy_node(Node* node) {
  memory_bytes_ -= get_size_class(sizeof(Node));
  delete node;
}

LeafDirectory::Branch LeafDirectory::take_branch(Node& node, std::size_t index) {
  memory_bytes_ -= get_heap_bytes(node.separator_members[index]);
  return {node.children[index], node.sizes[index], node.separator_scores[index],
          std::exchange(node.separator_members[index], {})};
}

void LeafDirectory::put_branch(Node& node, std::size_t index, Branch branch) {
  memory_bytes_ += get_heap_bytes(branch.separator_member);
  node.children[index] = branch.child;
  node.sizes[index] = branch.size;
  node.separator_scores[index] = branch.separator_score;
  node.separator_members[index] = std::move(branch.separator_member);
  get_child_link(node, index) = Link(&node, index);
}

LeafDirectory::Link& LeafDirectory::get_child_link(const Node& node, std::size_t index) {
  const Child child = node.children[index];
  return node.has_leaf_children ? get_leaf(child).link : to_node(child)->link;
}

// Moves the children from `kept_count` on to a new next sibling of `node`, and returns it.
LeafDirectory::Node* LeafDirectory::split_node(Node* node, std::size_t kept_count) {
  if (node == root_) {
    root_ = create_node(false);
    ++height_;
    insert_branch(root_, 0, {reinterpret_cast<Child>(node), sum_sizes(*node, node->child_count)});
  }
  Node* const sibling = create_node(node->has_leaf_children);
  insert_branch(node->link.get_parent(), node->link.get_index() + 1,
                {reinterpret_cast<Child>(sibling), 0, node->separator_scores[kept_count],
                 node->separator_members[kept_count]});
  for (std::size_t index = kept_count; index < node->child_count; ++index) {
    put_branch(*sibling, sibling->child_count++, take_branch(*node, index));
  }
  node->child_count = kept_count;

  // insert_branch() keeps the new branch under the same parent as its predecessor.
  Node& parent = *node->link.get_parent();
  const std::uint32_t moved_size = sum_sizes(*sibling, sibling->child_count);
  parent.sizes[node->link.get_index()] -= moved_size;
  parent.sizes[sibling->link.get_index()] = moved_size;
  return sibling;
}

// Inserts `branch` into the node that holds child `index` - 1. The ancestors' sizes are unchanged.
void LeafDirectory::insert_branch(Node* node, std::size_t index, Branch branch) {
  if (node->child_count == kMaxChildCount) {
    // Ascending insertions leave nodes three quarters full instead of half.
    const std::size_t kept_count = kMaxChildCount * (index == kMaxChildCount ? 3 : 2) / 4;
    Node* const sibling = split_node(node, kept_count);
    if (index > kept_count) {
      node = sibling;
      index -= kept_count;
    }
  }
  for (std::size_t target = node->child_count++; target > index; --target) {
    put_branch(*node, target, take_branch(*node, target - 1));
  }
  put_branch(*node, index, std::move(branch));
}

LeafId LeafDirectory::insert_leaf_after(LeafId id, const ScoredMember& separator) {
  Branch branch{.separator_score = separator.score,
                .separator_member = std::string(separator.member)};
  const LeafId new_id = allocate_leaf();
  branch.child = new_id;
  const Link link = get_leaf(id).link;
  insert_branch(link.get_parent(), link.get_index() + 1, std::move(branch));
  return new_id;
}

// Moves the children of child `index` + 1 of `parent` to child `index`, and removes it.
void LeafDirectory::merge_with_next(Node* parent, std::size_t index) {
  Node& left = *to_node(parent->children[index]);
  Node* const right = to_node(parent->children[index + 1]);
  for (std::size_t source = 0; source < right->child_count; ++source) {
    Branch branch = take_branch(*right, source);
    if (source == 0) {
      branch.separator_score = parent->separator_scores[index + 1];
      branch.separator_member = parent->separator_members[index + 1];
    }
    put_branch(left, left.child_count++, std::move(branch));
  }
  parent->sizes[index] += parent->sizes[index + 1];
  destroy_node(right);
  remove_branch(parent, index + 1);
}

void LeafDirectory::remove_branch(Node* node, std::size_t index) {
  take_branch(*node, index);
  for (--node->child_count; index < node->child_count; ++index) {
    put_branch(*node, index, take_branch(*node, index + 1));
  }
  Node* const parent = node->link.get_parent();
  if (parent == nullptr) {
    while (!root_->has_leaf_children && root_->child_count == 1) {
      Node* const child = to_node(take_branch(*root_, 0).child);
      destroy_node(std::exchange(root_, child));
      root_->link = Link();
      --height_;
    }
    return;
  }
  const std::size_t own_index = node->link.get_index();
  const auto can_merge = [&](std::size_t sibling_index) {
    return sibling_index < parent->child_count &&
           node->child_count + to_node(parent->children[sibling_index])->child_count <=
               kMaxChildCount * 3 / 4;
  };
  if (node->child_count == 0) {
    destroy_node(node);
    remove_branch(parent, own_index);
  } else if (can_merge(own_index + 1)) {
    merge_with_next(parent, own_index);
  } else if (can_merge(own_index - 1)) {
    merge_with_next(parent, own_index - 1);
  }
}

void LeafDirectory::remove_leaf(LeafId id, bool extends_next_sibling) {
  Node* const parent = get_leaf(id).link.get_parent();
  const std::size_t index = get_leaf(id).link.get_index();
  if (parent == root_ && parent->child_count == 1) return;
  if (extends_next_sibling) {
    parent->separator_scores[index + 1] = parent->separator_scores[index];
    parent->separator_members[index + 1].swap(parent->separator_members[index]);
  }
  remove_branch(parent, index);
  // The last identifier of the free list refers to itself.
  get_leaf(id).link = Link(to_node(first_free_leaf_.value_or(id)), 0);
  first_free_leaf_ = id;
}

bool LeafDirectory::release_node(absl::FunctionRef<void(PackedArray&)> release_records) {
  if (root_ == nullptr) {
    if (!pages_.empty()) {
      memory_bytes_ -= pages_.back().capacity() * sizeof(Leaf);
      pages_.pop_back();
    }
    return pages_.empty();
  }
  Node* node = root_;
  while (!node->has_leaf_children && node->child_count > 0) {
    node = to_node(node->children[node->child_count - 1]);
  }
  for (std::size_t index = 0; index < node->child_count; ++index) {
    release_records(get_records(node->children[index]));
  }
  if (node == root_) {
    root_ = nullptr;
  } else {
    --node->link.get_parent()->child_count;
  }
  destroy_node(node);
  return false;
}

// Returns the new address of `node`.
LeafDirectory::Node* LeafDirectory::move_node(Node* node) {
  Node* const moved_node = new Node(std::move(*node));
  delete node;
  if (Node* const parent = moved_node->link.get_parent()) {
    parent->children[moved_node->link.get_index()] = reinterpret_cast<Child>(moved_node);
  } else {
    root_ = moved_node;
  }
  for (std::size_t index = 0; index < moved_node->child_count; ++index) {
    get_child_link(*moved_node, index) = Link(moved_node, index);
  }
  return moved_node;
}

// Proceeds by identifier, which unlike a rank does not shift when other leaves change.
bool LeafDirectory::relocate(RelocationCursor& cursor, Relocator& relocator) {
  const std::size_t end_id = (pages_.size() - 1) * kLeavesPerPage + pages_.back().size();
  for (std::size_t& id = cursor.array_index; id < end_id;) {
    if (!relocate_records(get_records(id), leaf::kExternalFlag, cursor.record_index, relocator))
      break;
    if (id == 0) relocate_vector(pages_, relocator);
    if (id % kLeavesPerPage == 0) relocate_vector(pages_[id / kLeavesPerPage], relocator);
    // A node is relocated with its first leaf. The link of an unused identifier names no node.
    Link link = get_records(id).empty() ? Link() : get_leaf(id).link;
    while (link.get_parent() != nullptr && link.get_index() == 0) {
      Node* node = link.get_parent();
      relocator.rebuild_object(node, sizeof(Node), [&] { node = move_node(node); });
      link = node->link;
    }
    ++id;
    if (!relocator.has_budget()) break;
  }
  return cursor.array_index >= end_id;
}

}  // namespace keelkv::store
