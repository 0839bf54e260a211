#include "store/types/sorted_set.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/threshold.h"
#include "store/types/layered_sorted_set.h"
#include "store/types/sharing.h"
#include "store/types/sorted_set_leaf.h"
#include "store/types/sorted_set_tree.h"

namespace keelkv::store {
namespace {

constexpr Threshold kMaxPackedMemberCount{"packed_sorted_set_members", 128, 1, 8};
constexpr std::size_t kMaxPackedBytes = 8192;
constexpr std::size_t kCopyBatchSize = 1024;

std::size_t find_packed_member(const PackedArray& records, std::string_view member) {
  return leaf::find_member(records, member, leaf::compute_member_hash(member));
}

// The packed form has no external members.
bool can_stay_packed(const PackedArray& records, std::string_view new_member) {
  return records.size() < kMaxPackedMemberCount.get() &&
         records.get_used_bytes() < kMaxPackedBytes && !leaf::is_external(new_member);
}

void insert_packed(PackedArray& records, const ScoredMember& entry, std::uint64_t hash) {
  char* const record = records.insert_record(leaf::count_before(records, {entry}),
                                             leaf::make_tag(entry.member, hash),
                                             leaf::get_record_bytes(entry.member));
  std::size_t external_bytes = 0;
  leaf::write_record(record, entry, external_bytes);
}

std::size_t count_before_bound(const PackedOrLarge<SortedSetTree, LayeredSortedSet>& storage,
                               const leaf::Bound& bound) {
  return storage.is_large() ? storage.get_large().count_before(bound)
                            : leaf::count_before(storage.get_packed(), bound);
}

}  // namespace

SortedSet SortedSet::from_ranked_members(std::span<const ScoredMember> members) {
  SortedSet sorted_set;
  std::vector<std::uint16_t> tags(members.size());
  std::vector<std::uint16_t> record_sizes(members.size());
  bool can_pack = !members.empty() && members.size() <= kMaxPackedMemberCount.get();
  for (std::size_t index = 0, used_bytes = 0; can_pack && index < members.size(); ++index) {
    const std::string_view member = members[index].member;
    can_pack = used_bytes < kMaxPackedBytes && !leaf::is_external(member);
    tags[index] = leaf::make_tag(member, leaf::compute_member_hash(member));
    record_sizes[index] = leaf::get_record_bytes(member);
    used_bytes += record_sizes[index] + PackedArray::kOverheadBytesPerRecord;
  }
  if (!can_pack) {
    sorted_set.reserve(members.size());
    sorted_set.insert_missing(members);
    return sorted_set;
  }
  char* record = sorted_set.storage_.get_packed().insert_records(0, tags, record_sizes);
  for (std::size_t index = 0, external_bytes = 0; index < members.size(); ++index) {
    leaf::write_record(record, members[index], external_bytes);
    record += record_sizes[index];
  }
  return sorted_set;
}

SortedSet::SortedSet() = default;
SortedSet::SortedSet(SortedSet&& other) noexcept = default;
SortedSet& SortedSet::operator=(SortedSet&& other) noexcept = default;
SortedSet::~SortedSet() = default;

std::size_t SortedSet::size() const { return storage_.size(); }

std::size_t SortedSet::get_memory_bytes() const { return storage_.get_memory_bytes(); }

std::optional<double> SortedSet::find_score(std::string_view member) const {
  if (const auto* layers = storage_.find_layered()) return layers->find_score(member);
  if (!is_packed()) return storage_.get_large().find_score(member);
  return find_rank(member).transform([](const RankedScore& found) { return found.score; });
}

std::optional<RankedScore> SortedSet::find_rank(std::string_view member) const {
  if (const auto* layers = storage_.find_layered()) return layers->find_rank(member);
  if (!is_packed()) return storage_.get_large().find_rank(member);
  const PackedArray& records = storage_.get_packed();
  const std::size_t index = find_packed_member(records, member);
  if (index == records.size()) return std::nullopt;
  return RankedScore{index, leaf::get_score(records, index)};
}

ScoredMember SortedSet::get_at_rank(std::size_t rank) const {
  KEELKV_CHECK(rank < size(), "rank {} exceeds sorted set size {}", rank, size());
  if (const auto* layers = storage_.find_layered()) return layers->get_at_rank(rank);
  return is_packed() ? leaf::get_entry(storage_.get_packed(), rank)
                     : storage_.get_large().get_at_rank(rank);
}

std::size_t SortedSet::count_before(const ScoredMember& key, bool inclusive) const {
  if (const auto* layers = storage_.find_layered())
    return layers->sum_counts(
        [&](const SortedSet& layer) { return layer.count_before(key, inclusive); });
  using enum leaf::Bound::Kind;
  return count_before_bound(storage_, {key, inclusive ? kAfterKey : kBeforeKey});
}

std::size_t SortedSet::count_below_score(double score, bool inclusive) const {
  if (const auto* layers = storage_.find_layered())
    return layers->sum_counts(
        [&](const SortedSet& layer) { return layer.count_below_score(score, inclusive); });
  using enum leaf::Bound::Kind;
  return count_before_bound(storage_, {{score, {}}, inclusive ? kAfterScore : kBeforeKey});
}

std::optional<double> SortedSet::set(std::string_view member, double score) {
  if (auto* layers = storage_.find_layered()) return layers->set(member, score);
  const ScoredMember entry{score, member};
  if (is_packed()) {
    PackedArray& records = storage_.get_packed();
    const std::uint64_t hash = leaf::compute_member_hash(member);
    const std::size_t index = leaf::find_member(records, member, hash);
    if (index < records.size()) {
      const double previous_score = leaf::get_score(records, index);
      if (!leaf::update_score_in_place(records, index, entry)) {
        records.erase_records(index, 1);
        insert_packed(records, entry, hash);
      }
      return previous_score;
    }
    if (can_stay_packed(records, member)) {
      insert_packed(records, entry, hash);
      return std::nullopt;
    }
    convert_to_tree();
  }
  return storage_.get_large().set(entry);
}

std::optional<double> SortedSet::erase(std::string_view member) {
  if (auto* layers = storage_.find_layered()) return layers->erase(member);
  if (!is_packed()) {
    const std::optional<double> score = storage_.get_large().erase(member);
    if (empty()) storage_.reset();
    return score;
  }
  const std::optional<RankedScore> found = find_rank(member);
  if (!found) return std::nullopt;
  storage_.get_packed().erase_records(found->rank, 1);
  return found->score;
}

void SortedSet::erase_ranks(std::size_t first_rank, std::size_t count) {
  KEELKV_CHECK(first_rank <= size() && count <= size() - first_rank,
               "{} members from rank {} exceed sorted set size {}", count, first_rank, size());
  if (auto* layers = storage_.find_layered()) return layers->erase_ranks(first_rank, count);
  if (count == size()) {
    storage_.reset();
  } else if (is_packed()) {
    storage_.get_packed().erase_records(first_rank, count);
  } else {
    storage_.get_large().erase_ranks(first_rank, count);
  }
}

void SortedSet::convert_to_tree() {
  std::vector<ScoredMember> entries;
  entries.reserve(size());
  visit_forward(0, [&](const ScoredMember& entry) {
    entries.push_back(entry);
    return true;
  });
  auto tree = std::make_unique<SortedSetTree>();
  tree->reserve(entries.size());
  tree->insert_missing(entries);
  storage_.set_large(std::move(tree));
}

void SortedSet::visit_forward(std::size_t first_rank, Visitor visit) const {
  if (first_rank >= size()) return;
  if (const auto* layers = storage_.find_layered())
    return layers->visit_members(first_rank, /*is_reversed=*/false, visit);
  if (!is_packed()) return storage_.get_large().visit_forward(first_rank, visit);
  leaf::visit_forward(storage_.get_packed(), first_rank, visit);
}

void SortedSet::visit_backward(std::size_t first_rank, Visitor visit) const {
  if (first_rank >= size()) return;
  if (const auto* layers = storage_.find_layered())
    return layers->visit_members(first_rank, /*is_reversed=*/true, visit);
  if (!is_packed()) return storage_.get_large().visit_backward(first_rank, visit);
  leaf::visit_backward(storage_.get_packed(), first_rank + 1, visit);
}

std::uint64_t SortedSet::scan(std::uint64_t cursor, std::size_t count,
                              absl::FunctionRef<void(const ScoredMember&)> visit) const {
  if (const auto* layers = storage_.find_layered()) return layers->scan(cursor, count, visit);
  if (!is_packed()) return storage_.get_large().scan(cursor, count, visit);
  visit_forward(0, [&](const ScoredMember& entry) {
    visit(entry);
    return true;
  });
  return 0;
}

void SortedSet::reserve(std::size_t member_count) {
  if (!empty() || member_count <= kMaxPackedMemberCount.get()) return;
  convert_to_tree();
  storage_.get_large().reserve(member_count);
}

std::size_t SortedSet::insert_missing(std::span<const ScoredMember> members) {
  const std::size_t previous_size = size();
  for (; !storage_.is_large() && !members.empty(); members = members.subspan(1)) {
    if (!find_rank(members[0].member)) set(members[0].member, members[0].score);
  }
  if (!members.empty()) storage_.get_large().insert_missing(members);
  return size() - previous_size;
}

void SortedSet::insert_missing_ranks(const SortedSet& source, std::size_t first_rank,
                                     std::size_t count) {
  if (count == 0) return;
  std::vector<ScoredMember> batch;
  source.visit_forward(first_rank, [&](const ScoredMember& entry) {
    batch.push_back(entry);
    if (--count == 0 || batch.size() == kCopyBatchSize) {
      insert_missing(batch);
      batch.clear();
    }
    return count > 0;
  });
}

SortedSet SortedSet::copy_without_ranks(std::size_t first_rank, std::size_t count) const {
  SortedSet copy;
  copy.reserve(size() - count);
  copy.insert_missing_ranks(*this, 0, first_rank);
  copy.insert_missing_ranks(*this, first_rank + count, size() - first_rank - count);
  return copy;
}

SortedSet SortedSet::clone() const {
  if (const auto* layers = storage_.find_layered()) return Sharing<SortedSet>::clone(*layers);
  if (!is_packed()) return copy_without_ranks(0, 0);
  SortedSet copy;
  copy.storage_.get_packed() = storage_.get_packed().clone();
  return copy;
}

bool SortedSet::relocate(RelocationCursor& cursor, Relocator& relocator) {
  return storage_.relocate(cursor, relocator);
}

bool SortedSet::release_memory(std::size_t& budget) { return storage_.release_memory(budget); }

void MemberPrefetcher::add_lookup(const SortedSet& set, std::string_view member,
                                  std::optional<double> new_score) {
  if (auto* layers = set.storage_.find_layered()) return add_lookup(*layers->get_base(), member);
  if (set.is_packed() || count_ == kMaxLookupCount) return;
  const SortedSetTree& tree = set.storage_.get_large();
  lookups_[count_++] = {&tree, leaf::compute_member_hash(member), 0, new_score.has_value()};
  if (new_score) insertions_.push_back({&tree, {*new_score, member}});
}

void MemberPrefetcher::prefetch_all() {
  const std::span lookups(lookups_.data(), std::exchange(count_, 0));
  for (const Lookup& lookup : lookups) lookup.tree->prefetch_cell(lookup.hash);
  prefetch_insertions();
  std::size_t found_count = 0;
  for (const Lookup& lookup : lookups) {
    const std::optional<LeafId> id = lookup.tree->prefetch_leaf_identifier(lookup.hash);
    if (id) lookups[found_count++] = {lookup.tree, lookup.hash, *id, lookup.is_update};
  }
  const std::span found = lookups.first(found_count);
  for (const Lookup& lookup : found) {
    lookup.tree->prefetch_leaf_table(lookup.leaf);
    if (lookup.is_update) lookup.tree->prefetch_leaf(lookup.leaf);
  }
  for (const Lookup& lookup : found) {
    if (!lookup.is_update) lookup.tree->prefetch_record(lookup.leaf, lookup.hash);
  }
}

void MemberPrefetcher::prefetch_insertions() {
  std::array<const LeafDirectory::Node*, kMaxLookupCount> parents;
  std::array<LeafId, kMaxLookupCount> leaves;
  for (std::size_t index = 0; const auto& [tree, entry] : insertions_) {
    parents[index++] = tree->get_directory().find_leaf_parent({entry});
  }
  for (std::size_t index = 0; const auto& [tree, entry] : insertions_) {
    leaves[index] = LeafDirectory::find_child_leaf(*parents[index], {entry});
    tree->get_directory().prefetch_identifier(leaves[index++]);
  }
  for (std::size_t index = 0; const auto& [tree, entry] : insertions_) {
    tree->prefetch_leaf(leaves[index++]);
  }
  insertions_.clear();
}

}  // namespace keelkv::store
