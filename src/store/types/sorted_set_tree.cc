#include "store/types/sorted_set_tree.h"

#include <algorithm>
#include <array>

#include "store/types/sorted_set_leaf.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMaxLeafMemberCount = 64;
constexpr std::size_t kMaxLeafBytes = 4096;
// A bulk load leaves some room, so that the first updates do not split every leaf.
constexpr std::size_t kLoadedLeafMemberCount = kMaxLeafMemberCount * 15 / 16;
constexpr std::size_t kLoadBatchSize = 1024;
constexpr std::size_t kLoadPrefetchDistance = 16;
constexpr std::size_t kLeafTableBytes = (kMaxLeafMemberCount + 2) * 4;
constexpr std::size_t kTypicalLeafBytes = kMaxLeafMemberCount * 20;
constexpr std::size_t kMaxMemberCount = UINT32_MAX;

// Returns the shortest key that is after `left` and not after `right`.
ScoredMember make_separator(const ScoredMember& left, const ScoredMember& right) {
  if (left.score != right.score) return {right.score, {}};
  const std::size_t common_bytes =
      std::ranges::mismatch(left.member, right.member).in2 - right.member.begin();
  return {right.score, right.member.substr(0, common_bytes + 1)};
}

}  // namespace

SortedSetTree::~SortedSetTree() {
  std::size_t budget = SIZE_MAX;
  release_memory(budget);
}

std::size_t SortedSetTree::get_memory_bytes() const {
  return get_size_class(sizeof(*this)) + index_.get_memory_bytes() + leaves_.get_memory_bytes() +
         record_bytes_;
}

SortedSetTree::Match SortedSetTree::find_member(std::string_view member, std::uint64_t hash) const {
  Match match;
  match.cell = index_.find(hash, [&](std::uint64_t id) {
    prefetch_leaf_table(id);
    const PackedArray& records = leaves_.get_records(id);
    match.leaf = id;
    match.index = leaf::find_member(records, member, hash);
    return match.index < records.size();
  });
  return match;
}

// Members of one leaf with equal hashes have equal cells, so any of those cells will do.
SortedSetTree::MemberIndex::Cell* SortedSetTree::find_cell(std::uint64_t hash, LeafId id) const {
  MemberIndex::Cell* cell =
      index_.find(hash, [id](std::uint64_t payload) { return payload == id; });
  KEELKV_CHECK(cell != nullptr, "the member index lacks hash {:x} of leaf {}", hash, id);
  return cell;
}

// Calls visit(hash, cell) for `count` members of a leaf, with the cells prefetched.
template <typename Visitor>
void SortedSetTree::visit_cells(LeafId id, std::size_t first_index, std::size_t count,
                                Visitor&& visit) const {
  const PackedArray& records = leaves_.get_records(id);
  std::array<std::uint64_t, kMaxLeafMemberCount + 1> hashes;
  for (std::size_t offset = 0; offset < count; ++offset) {
    hashes[offset] = leaf::compute_member_hash(leaf::get_member(records, first_index + offset));
    index_.prefetch(hashes[offset]);
  }
  for (const std::uint64_t hash : std::span(hashes).first(count)) visit(hash, find_cell(hash, id));
}

std::optional<double> SortedSetTree::find_score(std::string_view member) const {
  const Match match = find_member(member, leaf::compute_member_hash(member));
  if (match.cell == nullptr) return std::nullopt;
  return leaf::get_score(leaves_.get_records(match.leaf), match.index);
}

std::optional<RankedScore> SortedSetTree::find_rank(std::string_view member) const {
  const Match match = find_member(member, leaf::compute_member_hash(member));
  if (match.cell == nullptr) return std::nullopt;
  return RankedScore{leaves_.get_first_rank(match.leaf) + match.index,
                     leaf::get_score(leaves_.get_records(match.leaf), match.index)};
}

ScoredMember SortedSetTree::get_at_rank(std::size_t rank) const {
  if (rank + 1 == size()) {
    const PackedArray& records = leaves_.get_records(leaves_.get_last_leaf());
    return leaf::get_entry(records, records.size() - 1);
  }
  const auto [id, index] = leaves_.find_rank(rank);
  return leaf::get_entry(leaves_.get_records(id), index);
}

std::size_t SortedSetTree::count_before(const leaf::Bound& bound) const {
  const LeafId id = leaves_.find_leaf(bound);
  prefetch_leaf(id);
  return leaves_.get_first_rank(id) + leaf::count_before(leaves_.get_records(id), bound);
}

void SortedSetTree::add_to_index(std::uint64_t hash, LeafId id) {
  KEELKV_CHECK(size() < kMaxMemberCount, "a sorted set has reached {} members", size());
  index_.insert(hash, id, nullptr);
}

// Precondition: the member index already maps `hash` to leaf `id`.
void SortedSetTree::insert_record(LeafId id, const ScoredMember& entry, std::uint64_t hash) {
  PackedArray& records = leaves_.get_records(id);
  const std::size_t index = leaf::count_before(records, {entry});
  record_bytes_ -= records.get_memory_bytes();
  char* const record = records.insert_record(index, leaf::make_tag(entry.member, hash),
                                             leaf::get_record_bytes(entry.member));
  leaf::write_record(record, entry, record_bytes_);
  record_bytes_ += records.get_memory_bytes();
  leaves_.add_to_size(id, 1);

  const std::size_t count = records.size();
  if (count > kMaxLeafMemberCount || records.get_used_bytes() > kMaxLeafBytes) {
    const bool is_append = index == count - 1 && id == leaves_.get_last_leaf();
    split_leaf(id, is_append ? index : count / 2);
  }
}

// Returns the number of allocations freed.
std::size_t SortedSetTree::release_external_members(const PackedArray& records,
                                                    std::size_t first_index, std::size_t count) {
  std::size_t freed_count = 0;
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    if (records.get_tag(index) < leaf::kExternalFlag) continue;
    leaf::get_external_member(records, index).release(record_bytes_);
    ++freed_count;
  }
  return freed_count;
}

// Changes neither the member index nor the set of leaves.
void SortedSetTree::erase_records(LeafId id, std::size_t first_index, std::size_t count) {
  PackedArray& records = leaves_.get_records(id);
  release_external_members(records, first_index, count);
  record_bytes_ -= records.get_memory_bytes();
  records.erase_records(first_index, count);
  record_bytes_ += records.get_memory_bytes();
  leaves_.add_to_size(id, -static_cast<std::int64_t>(count));
}

// Moves the members of leaf `source` from `first_index` on.
void SortedSetTree::move_records(LeafId source, std::size_t first_index, LeafId destination,
                                 std::size_t destination_index) {
  PackedArray& source_records = leaves_.get_records(source);
  PackedArray& destination_records = leaves_.get_records(destination);
  const std::size_t count = source_records.size() - first_index;
  visit_cells(source, first_index, count, [&](std::uint64_t, MemberIndex::Cell* cell) {
    MemberIndex::set_payload(cell, destination);
  });
  record_bytes_ -= source_records.get_memory_bytes() + destination_records.get_memory_bytes();
  destination_records.splice_records(destination_index, source_records, first_index, count);
  record_bytes_ += source_records.get_memory_bytes() + destination_records.get_memory_bytes();
  leaves_.add_to_size(source, -static_cast<std::int64_t>(count));
  leaves_.add_to_size(destination, static_cast<std::int64_t>(count));
}

void SortedSetTree::split_leaf(LeafId id, std::size_t kept_count) {
  const PackedArray& records = leaves_.get_records(id);
  const ScoredMember separator = make_separator(leaf::get_entry(records, kept_count - 1),
                                                leaf::get_entry(records, kept_count));
  move_records(id, kept_count, leaves_.insert_leaf_after(id, separator), 0);
}

void SortedSetTree::merge_if_sparse(LeafId id) {
  const std::size_t count = leaves_.get_records(id).size();
  const std::size_t used_bytes = leaves_.get_records(id).get_used_bytes();
  if (count == 0) return leaves_.remove_leaf(id, false);
  if (count > kMaxLeafMemberCount / 4 || used_bytes > kMaxLeafBytes / 4) return;
  for (const int direction : {-1, 1}) {
    const auto sibling = leaves_.find_small_sibling(id, direction, kLoadedLeafMemberCount - count);
    if (!sibling) continue;
    const PackedArray& sibling_records = leaves_.get_records(*sibling);
    if (sibling_records.get_used_bytes() + used_bytes > kMaxLeafBytes * 7 / 8) continue;
    move_records(id, 0, *sibling, direction < 0 ? sibling_records.size() : 0);
    return leaves_.remove_leaf(id, direction > 0);
  }
}

// Returns the leaf for a new record, which starts loading.
LeafId SortedSetTree::find_target_leaf(const ScoredMember& entry) const {
  const LeafId id = leaves_.find_leaf({entry});
  prefetch_leaf(id);
  return id;
}

std::optional<double> SortedSetTree::set(const ScoredMember& entry) {
  const std::uint64_t hash = leaf::compute_member_hash(entry.member);
  const Match match = find_member(entry.member, hash);
  if (match.cell == nullptr) {
    if (append_ascending({&entry, 1}, &hash) > 0) return std::nullopt;
    const LeafId target = find_target_leaf(entry);
    add_to_index(hash, target);
    insert_record(target, entry, hash);
    return std::nullopt;
  }
  PackedArray& records = leaves_.get_records(match.leaf);
  const double previous_score = leaf::get_score(records, match.index);
  if (leaf::update_score_in_place(records, match.index, entry)) return previous_score;

  // The old leaf loads during the descent, and the new one during the removal.
  records.prefetch(records.get_used_bytes());
  const LeafId target = find_target_leaf(entry);
  erase_records(match.leaf, match.index, 1);
  MemberIndex::set_payload(match.cell, target);
  insert_record(target, entry, hash);
  merge_if_sparse(match.leaf);
  return previous_score;
}

std::optional<double> SortedSetTree::erase(std::string_view member) {
  const std::uint64_t hash = leaf::compute_member_hash(member);
  const Match match = find_member(member, hash);
  if (match.cell == nullptr) return std::nullopt;
  const double score = leaf::get_score(leaves_.get_records(match.leaf), match.index);
  index_.erase(hash, match.cell);
  erase_records(match.leaf, match.index, 1);
  merge_if_sparse(match.leaf);
  return score;
}

void SortedSetTree::erase_ranks(std::size_t first_rank, std::size_t count) {
  while (count > 0) {
    const auto [id, first_index] = leaves_.find_rank(first_rank);
    const std::size_t leaf_count = std::min(count, leaves_.get_records(id).size() - first_index);
    visit_cells(id, first_index, leaf_count,
                [this](std::uint64_t hash, MemberIndex::Cell* cell) { index_.erase(hash, cell); });
    erase_records(id, first_index, leaf_count);
    merge_if_sparse(id);
    count -= leaf_count;
  }
}

void SortedSetTree::visit_forward(std::size_t first_rank, SortedSet::Visitor visit) const {
  auto [id, index] = leaves_.find_rank(first_rank);
  for (std::optional<LeafId> current = id; current; index = 0) {
    const PackedArray& records = leaves_.get_records(*current);
    records.prefetch(kTypicalLeafBytes);
    current = leaves_.find_adjacent_leaf(*current, 1);
    if (current) leaves_.get_records(*current).prefetch(kCacheLineBytes);
    if (!leaf::visit_forward(records, index, visit)) return;
  }
}

void SortedSetTree::visit_backward(std::size_t first_rank, SortedSet::Visitor visit) const {
  auto [id, index] = leaves_.find_rank(first_rank);
  std::size_t end_index = index + 1;
  for (std::optional<LeafId> current = id; current; end_index = SIZE_MAX) {
    const PackedArray& records = leaves_.get_records(*current);
    records.prefetch(kTypicalLeafBytes);
    current = leaves_.find_adjacent_leaf(*current, -1);
    if (current) leaves_.get_records(*current).prefetch(kCacheLineBytes);
    if (!leaf::visit_backward(records, std::min(end_index, records.size()), visit)) return;
  }
}

std::uint64_t SortedSetTree::scan(std::uint64_t cursor, std::size_t count,
                                  absl::FunctionRef<void(const ScoredMember&)> visit) const {
  std::size_t visited_count = 0;
  do {
    const MemberIndex::Run run = index_.get_run(cursor, count - visited_count);
    for (const MemberIndex::Cell cell : std::span(run.begin, run.end)) {
      if (cell == MemberIndex::kEmptyCell) continue;
      const std::uint64_t hash = run.get_tagged_hash(cell);
      const std::uint16_t tag = leaf::get_fingerprint(hash);
      const PackedArray& records = leaves_.get_records(cell & MemberIndex::kPayloadMask);
      for (std::size_t index = 0;
           (index = records.find_tag(index, tag, tag | leaf::kExternalFlag)) < records.size();
           ++index) {
        const ScoredMember entry = leaf::get_entry(records, index);
        if (leaf::compute_member_hash(entry.member) == hash) visit(entry);
      }
      ++visited_count;
    }
    ++visited_count;
    cursor = run.next_cursor;
  } while (cursor != 0 && visited_count < count);
  return cursor;
}

// Appends the longest prefix of `entries` that is ascending, is after every member, is certainly
// absent and fits in one leaf. Returns its length.
std::size_t SortedSetTree::append_ascending(std::span<const ScoredMember> entries,
                                            const std::uint64_t* hashes) {
  const auto is_absent = [&](std::size_t index) {
    return index_.find(hashes[index], [](std::uint64_t) { return true; }) == nullptr;
  };
  LeafId id = leaves_.get_last_leaf();
  const auto has_space = [&](std::size_t added_count, std::size_t added_bytes) {
    const PackedArray& records = leaves_.get_records(id);
    return records.size() + added_count < kLoadedLeafMemberCount &&
           records.get_used_bytes() + added_bytes < kMaxLeafBytes * 7 / 8;
  };
  if (size() > 0) {
    const PackedArray& records = leaves_.get_records(id);
    const ScoredMember last = leaf::get_entry(records, records.size() - 1);
    if (!(last < entries[0]) || !is_absent(0)) return 0;
    if (!has_space(0, 0)) id = leaves_.insert_leaf_after(id, make_separator(last, entries[0]));
  }

  std::array<std::uint16_t, kLoadedLeafMemberCount> tags;
  std::array<std::uint16_t, kLoadedLeafMemberCount> sizes;
  std::size_t count = 0;
  std::size_t bytes = 0;
  do {
    if (count + kLoadPrefetchDistance < entries.size()) {
      index_.prefetch(hashes[count + kLoadPrefetchDistance]);
    }
    add_to_index(hashes[count], id);
    tags[count] = leaf::make_tag(entries[count].member, hashes[count]);
    sizes[count] = leaf::get_record_bytes(entries[count].member);
    bytes += sizes[count++] + PackedArray::kOverheadBytesPerRecord;
  } while (count < entries.size() && has_space(count, bytes) &&
           entries[count - 1] < entries[count] && is_absent(count));

  PackedArray& records = leaves_.get_records(id);
  record_bytes_ -= records.get_memory_bytes();
  char* record = records.insert_records(records.size(), std::span(tags).first(count),
                                        std::span(sizes).first(count));
  for (const ScoredMember& entry : entries.first(count)) {
    record = leaf::write_record(record, entry, record_bytes_);
  }
  record_bytes_ += records.get_memory_bytes();
  leaves_.add_to_size(id, static_cast<std::int64_t>(count));
  return count;
}

void SortedSetTree::insert_missing(std::span<const ScoredMember> entries) {
  std::array<std::uint64_t, kLoadBatchSize> hashes;
  while (!entries.empty()) {
    const std::size_t count = std::min(entries.size(), hashes.size());
    for (std::size_t index = 0; index < count; ++index) {
      hashes[index] = leaf::compute_member_hash(entries[index].member);
      if (index < kLoadPrefetchDistance) index_.prefetch(hashes[index]);
    }
    for (std::size_t index = 0; index < count;) {
      const std::size_t appended_count =
          append_ascending(entries.first(count).subspan(index), &hashes[index]);
      if (appended_count == 0 &&
          find_member(entries[index].member, hashes[index]).cell == nullptr) {
        set(entries[index]);
      }
      index += std::max<std::size_t>(appended_count, 1);
    }
    entries = entries.subspan(count);
  }
}

std::optional<LeafId> SortedSetTree::prefetch_leaf_identifier(std::uint64_t hash) const {
  const MemberIndex::Cell* cell = index_.find(hash, [](std::uint64_t) { return true; });
  if (cell == nullptr) return std::nullopt;
  const LeafId id = *cell & MemberIndex::kPayloadMask;
  leaves_.prefetch_identifier(id);
  return id;
}

void SortedSetTree::prefetch_leaf_table(LeafId id) const {
  leaves_.get_records(id).prefetch(kLeafTableBytes);
  leaves_.prefetch_parent(id);
}

void SortedSetTree::prefetch_record(LeafId id, std::uint64_t hash) const {
  const PackedArray& records = leaves_.get_records(id);
  const std::size_t index = records.find_tag(0, leaf::get_fingerprint(hash));
  if (index == records.size()) return;
  const std::string_view record = records.get_record(index);
  prefetch_line(&record.front());
  prefetch_line(&record.back());
}

void SortedSetTree::prefetch_leaf(LeafId id) const {
  leaves_.get_records(id).prefetch(kTypicalLeafBytes);
}

bool SortedSetTree::release_memory(std::size_t& budget) {
  const auto charge = [&](std::size_t count) { budget -= std::min(budget, count); };
  while (size() > 0 && budget > 0) {
    index_.release_segment([](const MemberIndex::Cell*, const MemberIndex::Cell*) {});
    charge(1);
  }
  const auto release_records = [&](PackedArray& records) {
    charge(1 + release_external_members(records, 0, records.size()));
    record_bytes_ -= records.get_memory_bytes();
    records = PackedArray();
  };
  for (; budget > 0; charge(1)) {
    if (leaves_.release_node(release_records)) return true;
  }
  return false;
}

bool SortedSetTree::relocate(RelocationCursor& cursor, Relocator& relocator) {
  while (!cursor.has_passed_hash_table) {
    cursor.hash = index_.relocate_segment(cursor.hash, relocator);
    cursor.has_passed_hash_table = cursor.hash == 0;
    if (!relocator.has_budget()) return false;
  }
  return leaves_.relocate(cursor, relocator);
}

}  // namespace keelkv::store
