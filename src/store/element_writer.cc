#include "store/element_writer.h"

#include <array>
#include <limits>

#include "base/threshold.h"
#include "base/work_monitor.h"
#include "store/key_writer_inline.h"

namespace keelkv::store {
namespace {

// write_string_range() copies a string up to this size, and changes a longer one in place.
constexpr std::size_t kMaxCopiedStringBytes = 256;
constexpr Threshold kCopiedStringBytes{"copied_string_bytes", kMaxCopiedStringBytes, 0, 16};

template <typename AnyChange>
constexpr bool kIsRemoval = std::is_same_v<AnyChange, effect::DeleteField> ||
                            std::is_same_v<AnyChange, effect::RemoveMember> ||
                            std::is_same_v<AnyChange, effect::RemoveScore> ||
                            std::is_same_v<AnyChange, effect::RemoveRanks> ||
                            std::is_same_v<AnyChange, effect::RemoveElements>;

// A stream shares the primitives of a sorted set.
bool accepts_changes_of(ValueType type, ValueType change_type) {
  return type == change_type ||
         (type == ValueType::kStream && change_type == ValueType::kSortedSet);
}

void check_range(const Entry* entry, std::size_t first, std::size_t count) {
  const std::size_t size =
      entry == nullptr || entry->is_inline() ? 0 : entry->get_value()->get_size();
  KEELKV_CHECK(first <= size && count <= size - first, "first {}, count {}, size {}", first, count,
               size);
}

// A buffer with many changes doubles when it is full, which no later check could prevent.
void announce_buffer_growth(const EffectWriter& buffer, std::size_t change_bytes) {
  constexpr std::size_t kMinChangeCount = 8;
  if (buffer.get_size() + change_bytes > buffer.get_capacity() &&
      buffer.get_size() >= kMinChangeCount * change_bytes) {
    announce_allocation(2 * buffer.get_capacity());
  }
}

// The inverse of a change holds the elements that it has removed or replaced.
void measure_change(const Value& value, std::size_t old_bytes, std::size_t inverse_bytes,
                    bool is_removal, SizeChange& size_change) {
  auto growth_bytes = static_cast<std::int64_t>(value.get_memory_bytes() - old_bytes);
  // A layered value keeps those elements until it is merged.
  if (value.is_layered())
    growth_bytes = (is_removal ? 0 : growth_bytes) - static_cast<std::int64_t>(inverse_bytes);
  size_change.growth_bytes += growth_bytes;
  if (is_removal) size_change.removed_bytes += inverse_bytes;
}

}  // namespace

// The work of a smaller change is part of that of its arguments.
inline void ElementWriter::meter_change(std::size_t byte_count) const {
  if (byte_count >= kKiB && expansion_meter_ != nullptr) [[unlikely]] {
    expansion_meter_->record_change(byte_count);
    announce_buffer_growth(state_.effects, byte_count);
    announce_buffer_growth(state_.undo_log.get_inverse_writer(), byte_count);
  }
}

template <typename AnyChange>
auto ElementWriter::change_value(Key& key, ValueType type, AnyChange change) {
  if (const std::size_t growth_bytes = state_.undo_log.get_growth_bytes();
      growth_bytes >= kMiB && !is_replaying_) [[unlikely]] {
    announce_allocation(growth_bytes);
  }
  prepare_write(key);
  if (!key.exists()) {
    if constexpr (kIsRemoval<AnyChange>) return Value::Outcome{.is_changed = false};
    Value& value = state_.allocator.adopt(std::make_unique<Value>(type, 0));
    replace_entry(key, state_.allocator.create_entry(key.get_name(), value, kNoDeadline));
  }
  KEELKV_CHECK(accepts_changes_of(key.get_type(), type), "key {:?} has type {}, expected {}",
               key.get_name(), static_cast<int>(key.get_type()), static_cast<int>(type));

  const std::size_t effects_bytes = state_.effects.get_size();
  log_effect(key, change);
  EffectWriter* inverse = is_replaying_ ? nullptr : &state_.undo_log.get_inverse_writer();
  const std::size_t inverse_offset = is_replaying_ ? 0 : inverse->get_size();
  const Value& value = *key.entry_->get_value();
  const std::size_t old_bytes = is_measuring_size_ ? value.get_memory_bytes() : 0;
  const Value::Outcome outcome = state_.change_value(key.location_, *key.entry_, change, inverse);
  const std::size_t touched_bytes =
      is_replaying_ ? 0
                    : key.get_name().size() + (state_.effects.get_size() - effects_bytes) +
                          (inverse->get_size() - inverse_offset);
  if (!outcome.is_changed) {
    state_.effects.truncate(effects_bytes);
    meter_change(touched_bytes);
    return outcome;
  }
  if (!is_replaying_) {
    UndoRecord& record =
        state_.undo_log.push(UndoRecord::Kind::kChangeValue, lsn_, key.location_, key.entry_);
    record.new_score = std::numeric_limits<double>::quiet_NaN();
    if constexpr (std::is_same_v<AnyChange, effect::SetScore>) record.new_score = change.score;
    if (is_measuring_size_) [[unlikely]] {
      measure_change(value, old_bytes, state_.undo_log.get_inverse(record).size(),
                     kIsRemoval<AnyChange>, size_change_);
    }
  }
  if (kIsRemoval<AnyChange> && key.get_type() != ValueType::kStream &&
      key.entry_->get_value()->get_size() == 0) {
    replace_entry(key, nullptr);
  } else {
    notify_change(key);
  }
  meter_change(touched_bytes);
  return outcome;
}

void ElementWriter::write_string_range(Key& key, std::size_t offset, std::string_view bytes) {
  prepare_write(key);
  KEELKV_CHECK(!key.has_other_type(ValueType::kString), "{:?} is not a string", key.get_name());
  effect::WriteRange change{offset, bytes};
  if (key.exists() && bytes.empty() && offset <= key.get_string().size()) return;
  if (!key.exists() || key.entry_->is_inline()) {
    Allocator& allocator = state_.allocator;
    const std::size_t size = std::max(key.get_string().size(), offset + bytes.size());
    if (size <= kCopiedStringBytes.get()) {
      std::array<char, kMaxCopiedStringBytes> copy;
      std::fill(store_bytes(copy.data(), key.get_string()), copy.data() + size, '\0');
      store_bytes(copy.data() + offset, bytes);
      log_effect(key, change);
      replace_entry(
          key, allocator.create_entry(key.get_name(), {copy.data(), size}, key.get_deadline()));
      return;
    }
    Value& value = allocator.adopt(std::make_unique<Value>(key.get_string()));
    replace_entry(key, allocator.create_entry(key.get_name(), value, key.get_deadline()));
  }
  change_value(key, ValueType::kString, change);
}

bool ElementWriter::set_field(Key& key, std::string_view field, std::string_view value,
                              UnixMilliseconds deadline) {
  KEELKV_CHECK(deadline >= 0, "deadline is {}", deadline);
  if (has_provisional_lifetime_) track_deadline(key, field, deadline);
  const bool was_absent = key.hidden_before_ms_ != 0 && !key.get_live_fields().find_field(field);
  return !change_value(key, ValueType::kHash, effect::SetField{field, value, deadline}).existed ||
         was_absent;
}

bool ElementWriter::set_field_deadline(Key& key, std::string_view field,
                                       UnixMilliseconds deadline) {
  prepare_write(key);
  const std::optional<HashField> found = key.get_live_fields().find_field(field);
  if (found && found->deadline_ms != deadline) set_field(key, field, found->value, deadline);
  return found.has_value();
}

bool ElementWriter::delete_field(Key& key, std::string_view field) {
  // The owner of an imported hash may have hidden fields, which would keep it from being deleted.
  if (key.hidden_before_ms_ != 0 ||
      (state_.has_imported_keys && state_.is_foreign(key.location_.table))) [[unlikely]] {
    const LiveFields fields = key.get_live_fields();
    if (!fields.find_field(field)) return false;
    if (fields.get_size() == 1) return delete_key(key);
  }
  return change_value(key, ValueType::kHash, effect::DeleteField{field}).is_changed;
}

bool ElementWriter::add_member(Key& key, std::string_view member) {
  return change_value(key, ValueType::kSet, effect::AddMember{member}).is_changed;
}

bool ElementWriter::remove_member(Key& key, std::string_view member) {
  return change_value(key, ValueType::kSet, effect::RemoveMember{member}).is_changed;
}

std::optional<double> ElementWriter::set_score(Key& key, std::string_view member, double score) {
  KEELKV_CHECK(!std::isnan(score));
  const auto outcome =
      change_value(key, ValueType::kSortedSet, effect::SetScore{member, score + 0.0});
  return outcome.existed ? std::optional(outcome.old_score) : std::nullopt;
}

bool ElementWriter::remove_score(Key& key, std::string_view member) {
  return change_value(key, ValueType::kSortedSet, effect::RemoveScore{member}).is_changed;
}

void ElementWriter::remove_ranks(Key& key, std::size_t first_rank, std::size_t count) {
  if (count == 0) return;
  prepare_write(key);
  check_range(key.entry_, first_rank, count);
  effect::RemoveRanks removal{first_rank, count};
  const SortedSet* sorted_set = key.get_sorted_set();
  if (sorted_set == nullptr || sorted_set->is_packed() || count < sorted_set->size() - count) {
    change_value(key, ValueType::kSortedSet, removal);
    return;
  }
  // The cost follows the members that stay. The old set is the undo record, and is freed in steps.
  log_effect(key, removal);
  if (count == sorted_set->size()) return replace_entry(key, nullptr);
  Value& remainder = state_.allocator.adopt(std::make_unique<Value>(
      ValueType::kSortedSet, sorted_set->copy_without_ranks(first_rank, count)));
  replace_entry(key, state_.allocator.create_entry(key.get_name(), remainder, key.get_deadline()));
}

void ElementWriter::push_element(Key& key, ListEnd end, std::string_view element) {
  prepare_write(key);
  const List* list = key.get_list();
  const std::size_t index = end == ListEnd::kFront || list == nullptr ? 0 : list->size();
  change_value(key, ValueType::kList, effect::InsertElement{index, element});
}

void ElementWriter::insert_element(Key& key, std::size_t index, std::string_view element) {
  prepare_write(key);
  check_range(key.entry_, index, 0);
  change_value(key, ValueType::kList, effect::InsertElement{index, element});
}

void ElementWriter::set_element(Key& key, std::size_t index, std::string_view element) {
  prepare_write(key);
  check_range(key.entry_, index, 1);
  change_value(key, ValueType::kList, effect::SetElement{index, element});
}

void ElementWriter::remove_elements(Key& key, std::size_t first_index, std::size_t count) {
  if (count == 0) return;
  prepare_write(key);
  check_range(key.entry_, first_index, count);
  change_value(key, ValueType::kList, effect::RemoveElements{first_index, count});
}

}  // namespace keelkv::store
