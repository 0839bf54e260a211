#include "store/defragmenter.h"

#include "base/injection.h"
#include "store/database_state.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kKeyBatchSize = 16;

// Returns the entry's address afterwards.
Entry* relocate_entry(DatabaseState& state, TableId table, Entry* entry, Relocator& relocator) {
  if (!relocator.should_move(entry)) return entry;
  const KeyLocation location = locate_key(table, entry->get_name());
  // The undo records of an uncommitted write point to the entry.
  if (state.undo_log.find_newest(location) != nullptr &&
      !reach_injection_point("bug_move_uncommitted_entry")) {
    return entry;
  }
  Entry* const moved_entry = relocator.move_allocation(entry);
  state.keyspace.update_entry_address(table, location.hash, entry, moved_entry);
  return moved_entry;
}

// Returns whether the value of `entry` is finished.
bool relocate_value(DatabaseState& state, Entry& entry, RelocationCursor& cursor,
                    Relocator& relocator) {
  Value* value = entry.get_value();
  if (value == nullptr) return true;
  if (value->is_layered()) {
    // If the key that shared the base is gone, merging makes the rest movable in the next pass.
    state.layer_merger.add_value(*value);
    return value->relocate_base(cursor, relocator);
  }
  // A snapshot, or an entry that awaits a commit, points to a shared Value, but never into it.
  if ((!value->is_shared() || reach_injection_point("bug_move_shared_value")) &&
      relocator.should_move(value)) {
    value = relocator.move_allocation(value);
    entry.update_value_address(value);
  }
  return value->relocate_contents(cursor, relocator);
}

}  // namespace

bool Defragmenter::run_step(Database& database) {
  DatabaseState& state = database.get_state();
  if (!std::exchange(is_in_pass_, true)) {
    recycled_bytes_ = state.allocator.get_recycled_bytes();
    table_ = 0;
    position_ = 0;
  }
  Relocator relocator(policy_, step_budget_);
  while (is_in_pass_ && relocator.has_budget()) is_in_pass_ = advance_pass(state, relocator);
  moved_bytes_ += relocator.get_moved_bytes();
  return is_in_pass_;
}

bool Defragmenter::advance_pass(DatabaseState& state, Relocator& relocator) {
  relocator.add_cost(1);
  if (recycled_bytes_ > 0) {
    const std::size_t freed_bytes = state.allocator.free_recycled_entry();
    recycled_bytes_ -= freed_bytes == 0 ? recycled_bytes_ : std::min(freed_bytes, recycled_bytes_);
  } else if (!unfinished_values_.empty()) {
    continue_value(state, relocator);
  } else {
    const std::size_t table = state.keyspace.find_nonempty_table(table_, kTableCount);
    if (table == kTableCount) return false;
    if (std::exchange(table_, table) != table) position_ = 0;
    relocate_next_keys(state, relocator);
  }
  return true;
}

void Defragmenter::relocate_next_keys(DatabaseState& state, Relocator& relocator) {
  const auto table = static_cast<TableId>(table_);
  std::vector<Entry*> entries;
  entries.reserve(kKeyBatchSize);
  const std::optional<std::uint64_t> end_position =
      state.keyspace.find_table(table)->keys.scan(position_, kKeyBatchSize, entries);
  state.keyspace.relocate_cells(table, position_, end_position, relocator);
  position_ = end_position.value_or(0);
  if (!end_position) ++table_;

  for (Entry*& entry : entries) {
    entry = relocate_entry(state, table, entry, relocator);
    prefetch_line(entry->get_value());
  }
  for (Entry* entry : entries) {
    if (entry->is_compressed()) relocate_compressed_tail(*entry, relocator);
    if (entry->is_inline()) continue;
    RelocationCursor cursor;
    if (!relocator.has_budget() || !relocate_value(state, *entry, cursor, relocator)) {
      unfinished_values_.push_back({{table, std::string(entry->get_name())}, cursor});
    }
  }
}

void Defragmenter::continue_value(DatabaseState& state, Relocator& relocator) {
  UnfinishedValue& value = unfinished_values_.back();
  Entry* const entry = state.keyspace.find(value.key.locate());
  if (entry == nullptr || relocate_value(state, *entry, value.cursor, relocator)) {
    unfinished_values_.pop_back();
  }
}

}  // namespace keelkv::store
