// Reads of the last committed version. The undo records of a key lead back to its committed entry.
// For a container, they also list the changes by which it differs from its committed contents.
// See journal/committed-reads.md.
#include "store/views.h"

#include <algorithm>
#include <cmath>

#include "store/database_state.h"
#include "store/transaction.h"

namespace keelkv::store {
namespace {

// A read's cost is linear in the key's uncommitted changes. Beyond these limits it waits instead.
constexpr std::size_t kMaxUndoRecordCount = 1024;
constexpr std::size_t kMaxInverseBytes = 64 * kKiB;

template <typename Visitor>
void visit_inverses(const DatabaseState& state, Visitor visit) {
  KeyedEffect next;
  for (const UndoRecord* record : state.value_changes) {
    EffectReader reader(state.undo_log.get_inverse(*record));
    while (reader.read_next(next)) visit(*record, next.effect);
  }
}

const FieldChange* find_change(std::span<const FieldChange> changes, std::string_view field) {
  const auto change = std::ranges::lower_bound(changes, field, {}, &FieldChange::field);
  return change != changes.end() && change->field == field ? &*change : nullptr;
}

// Returns how many more committed members than current members satisfy `predicate`. The
// intermediate scores of a member cancel out.
template <typename Predicate>
std::ptrdiff_t count_difference(std::span<const ScoreChange> changes, Predicate predicate) {
  std::ptrdiff_t difference = 0;
  for (const ScoreChange& change : changes) {
    if (change.old_score && predicate(ScoredMember{*change.old_score, change.member})) ++difference;
    if (change.new_score && predicate(ScoredMember{*change.new_score, change.member})) --difference;
  }
  return difference;
}

// Returns the committed members with ranks in [first_rank, first_rank + count). A change moves a
// rank by at most one, so they lie within a slightly wider window of the current ranks.
std::vector<ScoredMember> collect_committed_ranks(const SortedSet& current,
                                                  std::span<const ScoreChange> changes,
                                                  std::size_t first_rank, std::size_t count) {
  const std::size_t window_first = first_rank - std::min(first_rank, changes.size());
  const std::size_t window_end = std::min(first_rank + count + changes.size(), current.size());
  std::vector<ScoredMember> window;
  window.reserve(window_end - window_first + changes.size());
  current.visit_forward(window_first, [&](const ScoredMember& scored) {
    window.push_back(scored);
    return window_first + window.size() < window_end;
  });
  const auto is_before = [&](const ScoredMember& scored) {
    return window_first > 0 && scored < window.front();
  };
  const auto add_if_inside = [&](std::vector<ScoredMember>& list, const ScoredMember& scored) {
    const bool is_after = window_end < current.size() && scored > window.back();
    if (!is_after && !is_before(scored)) list.push_back(scored);
  };
  std::vector<ScoredMember> restored;
  std::vector<ScoredMember> withdrawn;
  for (const ScoreChange& change : changes) {
    if (change.old_score) add_if_inside(restored, {*change.old_score, change.member});
    if (change.new_score) add_if_inside(withdrawn, {*change.new_score, change.member});
  }
  const std::size_t skipped_count =
      first_rank - window_first - count_difference(changes, is_before);
  std::sort(restored.begin(), restored.end());
  std::sort(withdrawn.begin(), withdrawn.end());
  const auto middle = window.insert(window.end(), restored.begin(), restored.end());
  std::inplace_merge(window.begin(), middle, window.end());

  std::vector<ScoredMember> committed;
  committed.reserve(window.size());
  std::set_difference(window.begin(), window.end(), withdrawn.begin(), withdrawn.end(),
                      std::back_inserter(committed));
  committed.erase(committed.begin(), committed.begin() + skipped_count);
  committed.resize(count);
  return committed;
}

}  // namespace

// Returns nothing if the committed version cannot be shown. Otherwise returns its entry, which may
// be null, and leaves the changes since then in state_.value_changes, newest first.
std::optional<const Entry*> Transaction::find_committed(const UndoRecord& newest,
                                                        std::string_view name) {
  const UndoLog& undo_log = state_.undo_log;
  if (undo_log.get_clear_lsn() != 0) return std::nullopt;
  const Entry* entry = newest.entry;
  std::optional<UnixMilliseconds> deadline;
  std::size_t record_count = 0;
  std::size_t inverse_bytes = 0;
  if (newest.get_name() != name) return std::nullopt;
  for (const UndoRecord* record = &newest; record != nullptr;
       record = undo_log.find_previous(*record)) {
    // A mismatch means that two uncommitted keys have the same hash.
    const bool is_same_key =
        record->entry == entry && (entry != nullptr || record->get_name() == name);
    if (!is_same_key || ++record_count > kMaxUndoRecordCount) return std::nullopt;
    if (record->kind == UndoRecord::Kind::kReplaceEntry) {
      entry = record->old_entry;
      deadline.reset();
      state_.value_changes.clear();
    } else if (record->kind == UndoRecord::Kind::kSetDeadline) {
      deadline = record->old_deadline;
    } else {
      state_.value_changes.push_back(record);
      inverse_bytes += undo_log.get_inverse(*record).size();
    }
  }
  if (entry == nullptr) return entry;
  const bool is_expired =
      entry->has_deadline() && deadline.value_or(entry->get_deadline()) < options_.now_ms;
  // A shared value may have been changed through another entry.
  const bool is_shared =
      entry != newest.entry && !entry->is_inline() && entry->get_value()->is_shared();
  const bool is_changed_string =
      entry->get_type() == ValueType::kString && !state_.value_changes.empty();
  if (is_expired || is_shared || is_changed_string || inverse_bytes > kMaxInverseBytes) {
    return std::nullopt;
  }
  return entry;
}

// Returns false if a field of the committed version may have expired.
bool Transaction::collect_field_changes(const Entry& entry) {
  std::vector<FieldChange>& changes = state_.field_changes;
  changes.clear();
  bool may_have_expired = get_earliest_field_deadline(entry) < options_.now_ms;
  visit_inverses(state_, [&](const UndoRecord&, const Effect& inverse) {
    if (const auto* old = std::get_if<effect::SetField>(&inverse)) {
      changes.push_back({old->field, old->value});
      may_have_expired |= old->deadline != kNoDeadline && old->deadline < options_.now_ms;
    } else {
      changes.push_back({std::get<effect::DeleteField>(inverse).field, std::nullopt});
    }
  });
  // Inverses are stored in execution order, so the lowest address is the field's oldest change.
  std::ranges::sort(changes, {}, [](const FieldChange& change) {
    return std::pair(change.field, change.field.data());
  });
  changes.erase(std::ranges::unique(changes, {}, &FieldChange::field).begin(), changes.end());
  return !may_have_expired;
}

// Returns the entry that `view` shows, or null unless it has type `type`.
const Entry* Transaction::open_view(std::string_view name, ValueType type, ViewBase& view) {
  const KeyLocation location = locate_key(name);
  const UndoRecord* newest = options_.mode == TransactionMode::kCommitted
                                 ? state_.undo_log.find_newest(location)
                                 : nullptr;
  std::optional<const Entry*> entry;
  // A second container would overwrite the change lists of the first one's view.
  if (newest != nullptr && (type == ValueType::kString || !has_read_old_version_)) {
    state_.value_changes.clear();
    entry = find_committed(*newest, name);
    const bool is_hash = entry && *entry != nullptr && (*entry)->get_type() == ValueType::kHash;
    if (is_hash && (type != ValueType::kHash || !collect_field_changes(**entry))) entry.reset();
  }
  if (entry) {
    has_read_old_version_ = true;
    view.has_changes_ = !state_.value_changes.empty();
  } else {
    entry = open(location).entry_;
  }
  view.type_ = *entry == nullptr ? ValueType::kNone : (*entry)->get_type();
  view.has_wrong_type_ = view.exists() && view.type_ != type;
  return view.type_ == type ? *entry : nullptr;
}

StringView Transaction::open_string(std::string_view name) {
  StringView view;
  if (const Entry* entry = open_view(name, ValueType::kString, view))
    view.bytes_ = entry->get_string();
  return view;
}

HashView Transaction::open_hash(std::string_view name) {
  HashView view;
  const Entry* entry = open_view(name, ValueType::kHash, view);
  if (entry == nullptr) return view;
  view.hash_ = entry->get_value()->get_if<Hash>();
  if (view.has_changes_) view.changes_ = state_.field_changes;
  return view;
}

SortedSetView Transaction::open_sorted_set(std::string_view name) {
  SortedSetView view;
  const Entry* entry = open_view(name, ValueType::kSortedSet, view);
  if (entry == nullptr) return view;
  view.sorted_set_ = entry->get_value()->get_if<SortedSet>();
  if (!view.has_changes_) return view;
  std::vector<ScoreChange>& changes = state_.score_changes;
  changes.clear();
  visit_inverses(state_, [&](const UndoRecord& record, const Effect& inverse) {
    std::optional<double> new_score;
    if (!std::isnan(record.new_score)) new_score = record.new_score;
    if (const auto* old = std::get_if<effect::SetScore>(&inverse)) {
      changes.push_back({old->member, old->score, new_score});
    } else {
      changes.push_back({std::get<effect::RemoveScore>(inverse).member, std::nullopt, new_score});
    }
  });
  view.changes_ = changes;
  return view;
}

std::size_t HashView::get_size() const {
  if (hash_ == nullptr) return 0;
  std::size_t size = hash_->size();
  for (const FieldChange& change : changes_) {
    size += int{change.old_value.has_value()} - int{hash_->find(change.field).has_value()};
  }
  return size;
}

std::optional<std::string_view> HashView::find_value(std::string_view field) const {
  if (hash_ == nullptr) return std::nullopt;
  if (const FieldChange* change = find_change(changes_, field)) return change->old_value;
  const std::optional<HashField> found = hash_->find(field);
  return found ? std::optional(found->value) : std::nullopt;
}

void HashView::visit_fields(Visitor visit) const {
  if (hash_ == nullptr) return;
  hash_->for_each([&](const HashField& field) {
    const FieldChange* change = find_change(changes_, field.name);
    if (change == nullptr) {
      visit(field.name, field.value);
    } else if (change->old_value) {
      visit(field.name, *change->old_value);
    }
  });
  for (const FieldChange& change : changes_) {
    if (change.old_value && !hash_->find(change.field)) visit(change.field, *change.old_value);
  }
}

std::size_t SortedSetView::get_size() const {
  if (sorted_set_ == nullptr) return 0;
  return sorted_set_->size() + count_difference(changes_, [](const ScoredMember&) { return true; });
}

std::optional<double> SortedSetView::find_score(std::string_view member) const {
  if (sorted_set_ == nullptr) return std::nullopt;
  const auto oldest =
      std::find_if(changes_.rbegin(), changes_.rend(),
                   [&](const ScoreChange& change) { return change.member == member; });
  return oldest != changes_.rend() ? oldest->old_score : sorted_set_->find_score(member);
}

std::optional<SortedSetView::RankedScore> SortedSetView::find_rank(std::string_view member) const {
  if (sorted_set_ == nullptr) return std::nullopt;
  RankedScore result;
  if (std::ranges::find(changes_, member, &ScoreChange::member) != changes_.end()) {
    const std::optional<double> score = find_score(member);
    if (!score) return std::nullopt;
    result = {sorted_set_->count_before({*score, member}), *score};
  } else if (const auto current = sorted_set_->find_rank(member)) {
    result = {current->rank, current->score};
  } else {
    return std::nullopt;
  }
  const ScoredMember key{result.score, member};
  result.rank += count_difference(changes_, [&](const ScoredMember& other) { return other < key; });
  return result;
}

std::size_t SortedSetView::count_below_score(double score, bool is_inclusive) const {
  if (sorted_set_ == nullptr) return 0;
  return sorted_set_->count_below_score(score, is_inclusive) +
         count_difference(changes_, [&](const ScoredMember& other) {
           return is_inclusive ? other.score <= score : other.score < score;
         });
}

void SortedSetView::visit_ranks(std::size_t first_rank, std::size_t count, bool is_reversed,
                                Visitor visit) const {
  if (count == 0) return;
  if (!changes_.empty()) {
    auto members = collect_committed_ranks(*sorted_set_, changes_, first_rank, count);
    if (is_reversed) std::ranges::reverse(members);
    for (const ScoredMember& scored : members) visit(scored.member, scored.score);
    return;
  }
  std::size_t remaining_count = count;
  const auto visit_member = [&](const ScoredMember& scored) {
    visit(scored.member, scored.score);
    return --remaining_count > 0;
  };
  if (is_reversed) {
    sorted_set_->visit_backward(first_rank + count - 1, visit_member);
  } else {
    sorted_set_->visit_forward(first_rank, visit_member);
  }
}

}  // namespace keelkv::store
