// Reads of the last committed version. The undo records of a key lead back to its committed entry.
// For a container, they also list the changes by which it differs from its committed contents.
// See journal/committed-reads.md.
#include "store/views.h"

#include <algorithm>
#include <cmath>

#include "base/overloaded.h"
#include "base/threshold.h"
#include "store/database_state.h"
#include "store/transaction.h"

namespace keelkv::store {
namespace {

// A read's cost is linear in the key's uncommitted changes. Beyond these limits it waits instead.
constexpr Threshold kMaxUndoRecordCount{"viewed_undo_records", 1024, 1, 32};
constexpr std::size_t kMaxInverseBytes = 64 * kKiB;

// Visits the inverses of state.value_changes, each of which is an Update or a Removal.
template <typename Update, typename Removal, typename Visitor>
void visit_inverses(const DatabaseState& state, Visitor visit) {
  for (const UndoRecord* record : state.value_changes) {
    EffectReader reader(state.undo_log.get_inverse(*record));
    for (Update update; reader.read_next_if<KeyForm::kNone>(update);) visit(*record, update);
    if (Removal removal; reader.read_next_if<KeyForm::kNone>(removal)) visit(*record, removal);
  }
}

const FieldChange* find_change(std::span<const FieldChange> changes, std::string_view field) {
  const auto change = std::ranges::lower_bound(changes, field, {}, &FieldChange::field);
  return change != changes.end() && change->field == field ? &*change : nullptr;
}

// Returns how many more committed members than current members have a score that satisfies
// `predicate`, which is false for NaN. The intermediate scores of a member cancel out.
template <typename Predicate>
std::ptrdiff_t count_difference(std::span<const ScoreChange> changes, Predicate predicate) {
  std::ptrdiff_t difference = 0;
  for (const ScoreChange& change : changes) {
    difference +=
        int{predicate(change.old_score, change)} - int{predicate(change.new_score, change)};
  }
  return difference;
}

// Returns the committed rank of `key` minus its current rank.
std::ptrdiff_t get_rank_difference(std::span<const ScoreChange> changes, const ScoredMember& key) {
  return count_difference(changes, [&](double score, const ScoreChange& change) {
    if (score == key.score) [[unlikely]] {
      return change.member < key.member;
    }
    return score < key.score;
  });
}

// A run of committed members.
struct Window {
  std::size_t first_rank = 0;
  std::vector<ScoredMember> members;
};

// Returns the committed members that order within the current ranks [first_rank, end_rank). A
// window that reaches an end of the current set is open at that end.
Window read_committed_window(const SortedSet& current, std::span<const ScoreChange> changes,
                             std::ptrdiff_t first_rank, std::ptrdiff_t end_rank) {
  const std::ptrdiff_t size = std::ssize(current);
  first_rank = std::max<std::ptrdiff_t>(std::min(first_rank, size - 1), 0);
  end_rank = std::min(std::max(end_rank, first_rank + 1), size);
  Window window{.first_rank = static_cast<std::size_t>(first_rank)};
  std::vector<ScoredMember>& members = window.members;
  members.reserve(end_rank - first_rank);
  current.visit_forward(first_rank, [&](const ScoredMember& scored) {
    members.push_back(scored);
    return first_rank + std::ssize(members) < end_rank;
  });
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const ScoredMember lowest = first_rank > 0 ? members.front() : ScoredMember{-kInfinity, {}};
  const ScoredMember highest = end_rank < size ? members.back() : ScoredMember{kInfinity, {}};
  const auto is_inside = [&](const ScoredMember& scored) {
    if (!((scored.score >= lowest.score) & (scored.score <= highest.score))) return false;
    return scored >= lowest && (end_rank == size || scored <= highest);
  };
  std::vector<ScoredMember> restored;
  std::vector<ScoredMember> withdrawn;
  for (const auto& [member, old_score, new_score] : changes) {
    if (is_inside({old_score, member})) restored.push_back({old_score, member});
    if (is_inside({new_score, member})) withdrawn.push_back({new_score, member});
  }
  window.first_rank += get_rank_difference(changes, lowest);
  if (restored.empty() && withdrawn.empty()) return window;

  std::sort(restored.begin(), restored.end());
  std::sort(withdrawn.begin(), withdrawn.end());
  std::vector<ScoredMember> merged;
  std::merge(members.begin(), members.end(), restored.begin(), restored.end(),
             std::back_inserter(merged));
  members.clear();
  std::set_difference(merged.begin(), merged.end(), withdrawn.begin(), withdrawn.end(),
                      std::back_inserter(members));
  return window;
}

// Returns a window that contains the committed ranks [first_rank, first_rank + count). A change
// moves a rank by at most one, which bounds the window. Usually a much narrower one suffices.
Window find_committed_window(const SortedSet& current, std::span<const ScoreChange> changes,
                             std::ptrdiff_t first_rank, std::ptrdiff_t count) {
  constexpr std::ptrdiff_t kNarrowMargin = 4;
  const std::ptrdiff_t margin = std::ssize(changes);
  if (margin > kNarrowMargin && first_rank < std::ssize(current)) {
    const std::ptrdiff_t estimate =
        first_rank - get_rank_difference(changes, current.get_at_rank(first_rank));
    Window window = read_committed_window(current, changes, estimate - kNarrowMargin,
                                          estimate + count + kNarrowMargin);
    const auto offset = first_rank - static_cast<std::ptrdiff_t>(window.first_rank);
    if (offset >= 0 && offset + count <= std::ssize(window.members)) return window;
  }
  return read_committed_window(current, changes, first_rank - margin, first_rank + count + margin);
}

// Returns nothing if the committed version cannot be shown. Otherwise returns its entry, which may
// be null, and leaves the changes since then in state.value_changes, newest first.
std::optional<const Entry*> find_committed(DatabaseState& state, const TimeBounds& time,
                                           const UndoRecord& newest, std::string_view name) {
  const UndoLog& undo_log = state.undo_log;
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
    if (!is_same_key || ++record_count > kMaxUndoRecordCount.get()) return std::nullopt;
    if (record->is_old_version_stale) return std::nullopt;
    if (record->kind == UndoRecord::Kind::kReplaceEntry) {
      entry = record->old_entry;
      deadline.reset();
      state.value_changes.clear();
    } else if (record->kind == UndoRecord::Kind::kSetDeadline) {
      deadline = record->old_deadline;
    } else {
      state.value_changes.push_back(record);
      inverse_bytes += undo_log.get_inverse(*record).size();
    }
  }
  if (entry == nullptr) return entry;
  if (entry->is_compressed()) return std::nullopt;
  const bool may_have_expired =
      entry->has_deadline() && deadline.value_or(entry->get_deadline()) < time.future_from_ms;
  // A shared value may have been changed through another entry.
  const bool is_shared =
      entry != newest.entry && !entry->is_inline() && entry->get_value()->is_shared();
  const bool is_changed_string =
      entry->get_type() == ValueType::kString && !state.value_changes.empty();
  if (may_have_expired || is_shared || is_changed_string || inverse_bytes > kMaxInverseBytes) {
    return std::nullopt;
  }
  return entry;
}

// Returns false if a field of the committed version may have expired.
bool collect_field_changes(DatabaseState& state, const TimeBounds& time, const Entry& entry) {
  std::vector<FieldChange>& changes = state.field_changes;
  changes.clear();
  bool may_have_expired = get_earliest_field_deadline(entry) < time.future_from_ms;
  visit_inverses<effect::SetField, effect::DeleteField>(
      state, Overloaded{[&](const UndoRecord&, const effect::SetField& old) {
                          changes.push_back({old.field, old.value});
                          may_have_expired |=
                              old.deadline != kNoDeadline && old.deadline < time.future_from_ms;
                        },
                        [&](const UndoRecord&, const effect::DeleteField& added) {
                          changes.push_back({added.field, std::nullopt});
                        }});
  // Inverses are stored in execution order, so the lowest address is the field's oldest change.
  std::ranges::sort(changes, {}, [](const FieldChange& change) {
    return std::pair(change.field, change.field.data());
  });
  changes.erase(std::ranges::unique(changes, {}, &FieldChange::field).begin(), changes.end());
  return !may_have_expired;
}

}  // namespace

// Returns the entry that `view` shows, or null unless it has type `type`.
const Entry* Transaction::open_view(std::string_view name, ValueType type, ViewBase& view) {
  const Entry* const entry = is_located(name) ? open_view(*located_key_, type, view)
                                              : open_view(locate_key(name), type, view);
  count_lookup(view.exists());
  return entry;
}

const Entry* Transaction::open_view(const KeyLocation& location, ValueType type, ViewBase& view) {
  const UndoRecord* newest =
      mode_ == TransactionMode::kCommitted ? state_.undo_log.find_newest(location) : nullptr;
  std::optional<const Entry*> entry;
  // A second container would overwrite the change lists of the first one's view.
  if (newest != nullptr &&
      (type == ValueType::kString || type == ValueType::kNone || !has_read_old_version_)) {
    state_.value_changes.clear();
    entry = find_committed(state_, time_, *newest, location.name);
    const bool is_hash = entry && *entry != nullptr && (*entry)->get_type() == ValueType::kHash;
    if (is_hash && (type != ValueType::kHash || !collect_field_changes(state_, time_, **entry)))
      entry.reset();
  }
  if (entry) {
    has_read_old_version_ = true;
    view.has_changes_ = !state_.value_changes.empty();
  } else {
    Key key = type == ValueType::kNone ? find_without_value(location) : find(location);
    observe_key(key);
    entry = key.entry_;
    view.hidden_before_ms_ = key.hidden_before_ms_;
  }
  view.type_ = *entry == nullptr ? ValueType::kNone : (*entry)->get_type();
  view.has_wrong_type_ = view.exists() && view.type_ != type;
  return view.type_ == type ? *entry : nullptr;
}

bool Transaction::has_key(std::string_view name) {
  ViewBase view;
  open_view(name, ValueType::kNone, view);
  return view.exists();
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
  view.fields_ = {entry->get_value()->get_if<Hash>(), view.hidden_before_ms_};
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
  visit_inverses<effect::SetScore, effect::RemoveScore>(
      state_,
      Overloaded{[&](const UndoRecord& record, const effect::SetScore& old) {
                   changes.push_back({old.member, old.score, record.new_score});
                 },
                 [&](const UndoRecord& record, const effect::RemoveScore& added) {
                   changes.push_back(
                       {added.member, std::numeric_limits<double>::quiet_NaN(), record.new_score});
                 }});
  view.changes_ = changes;
  return view;
}

std::size_t HashView::get_size() const {
  std::size_t size = fields_.get_size();
  for (const FieldChange& change : changes_) {
    size += int{change.old_value.has_value()} - int{fields_.find_field(change.field).has_value()};
  }
  return size;
}

std::optional<std::string_view> HashView::find_value(std::string_view field) const {
  if (const FieldChange* change = find_change(changes_, field)) return change->old_value;
  const std::optional<HashField> found = fields_.find_field(field);
  return found ? std::optional(found->value) : std::nullopt;
}

void HashView::visit_fields(Visitor visit) const {
  fields_.visit_fields([&](const HashField& field) {
    const FieldChange* change = changes_.empty() ? nullptr : find_change(changes_, field.name);
    if (change == nullptr) {
      visit(field.name, field.value);
    } else if (change->old_value) {
      visit(field.name, *change->old_value);
    }
  });
  for (const FieldChange& change : changes_) {
    if (change.old_value && !fields_.find_field(change.field))
      visit(change.field, *change.old_value);
  }
}

std::size_t SortedSetView::get_size() const {
  if (sorted_set_ == nullptr) return 0;
  return sorted_set_->size() + count_difference(changes_, [](double score, const ScoreChange&) {
           return !std::isnan(score);
         });
}

std::optional<double> SortedSetView::find_score(std::string_view member) const {
  if (sorted_set_ == nullptr) return std::nullopt;
  const auto oldest =
      std::find_if(changes_.rbegin(), changes_.rend(),
                   [&](const ScoreChange& change) { return change.member == member; });
  if (oldest == changes_.rend()) return sorted_set_->find_score(member);
  return std::isnan(oldest->old_score) ? std::nullopt : std::optional(oldest->old_score);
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
  result.rank += get_rank_difference(changes_, {result.score, member});
  return result;
}

std::size_t SortedSetView::count_below_score(double score, bool is_inclusive) const {
  if (sorted_set_ == nullptr) return 0;
  return sorted_set_->count_below_score(score, is_inclusive) +
         count_difference(changes_, [&](double other, const ScoreChange&) {
           return is_inclusive ? other <= score : other < score;
         });
}

void SortedSetView::visit_ranks(std::size_t first_rank, std::size_t count, bool is_reversed,
                                Visitor visit) const {
  if (count == 0) return;
  if (!changes_.empty()) {
    const Window window = find_committed_window(*sorted_set_, changes_, first_rank, count);
    const auto members = std::span(window.members).subspan(first_rank - window.first_rank, count);
    for (std::size_t index = 0; index < count; ++index) {
      const ScoredMember& scored = members[is_reversed ? count - 1 - index : index];
      visit(scored.member, scored.score);
    }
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
