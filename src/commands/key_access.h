// This file implements type-checked lookups. Each throws WRONGTYPE if the key exists with another
// type.
#pragma once

#include <optional>
#include <string_view>

#include "base/work_monitor.h"
#include "commands/command_context.h"
#include "commands/command_error.h"
#include "commands/work_costs.h"
#include "store/transaction.h"
#include "store/types/hash.h"

namespace keelkv::commands {

using store::Key;
using store::kNoDeadline;
using store::ValueType;

inline Key open_key(CommandContext& context, std::string_view name, ValueType type) {
  Key key = context.transaction.open(name);
  if (key.has_other_type(type)) throw_wrong_type_error();
  return key;
}

// Opens the key at argument index 1.
inline Key open_first_key(CommandContext& context, ValueType type) {
  return open_key(context, context.arguments[1], type);
}

// Returns the first of `names` that holds a value of `type`, for commands that pop from several
// keys. A blocked command ignores keys that were given another type while it waited.
inline std::optional<Key> find_first_existing_key(CommandContext& context, Arguments names,
                                                  ValueType type) {
  for (const std::string_view name : names) {
    Key key = context.transaction.open(name);
    if (key.get_type() == type) return key;
    if (key.exists() && !context.environment.is_blocking_retry()) throw_wrong_type_error();
  }
  return std::nullopt;
}

// `key` is a hash or is missing.
inline std::optional<store::HashField> find_field(const Key& key, std::string_view name) {
  return key.get_live_fields().find_field(name);
}

template <typename View>
View check_view_type(View view) {
  if (view.has_wrong_type()) throw_wrong_type_error();
  return view;
}

// Adds `work_per_element` for each of `count` elements of `container`, and the work of copying
// them.
template <typename Container>
void add_element_work(const CommandContext& context, const Container& container, std::size_t count,
                      std::size_t work_per_element) {
  if (count == 0) return;
  context.add_work(count * work_per_element +
                   count * (container.get_memory_bytes() / container.size()) / kBytesPerWorkUnit);
}

// Call this before the data grows by more than the size of the arguments.
inline void reserve_result_memory(const CommandContext& context, std::size_t byte_count) {
  if (byte_count >= 4 * kKiB) context.environment.reserve_result_memory(byte_count);
}

// Works like add_element_work(), before a removal. Until that commits, it needs memory for its undo
// records, and on a fork for a layer of changes.
template <typename Container>
void add_removal_work(const CommandContext& context, const Container& container, std::size_t count,
                      std::size_t work_per_element) {
  add_element_work(context, container, count, work_per_element);
  if (count == 0 || context.environment.is_inline()) return;
  const std::size_t byte_count = count * (container.get_memory_bytes() / container.size());
  reserve_result_memory(context, byte_count);
  announce_allocation(2 * byte_count);
}

// Works like Transaction::write_string_range(), after adding the work of copying or padding the
// string.
inline void write_padded_range(CommandContext& context, Key& key, std::size_t offset,
                               std::string_view bytes) {
  constexpr std::size_t kFilledBytesPerWorkUnit = 64;
  const std::size_t filled_bytes = key.get_bytes_filled_by_write(offset, bytes.size());
  context.add_work(filled_bytes / kFilledBytesPerWorkUnit);
  reserve_result_memory(context, filled_bytes);
  context.transaction.write_string_range(key, offset, bytes);
}

// Reports `event`, and then "del" if it removed the key's last element.
inline void notify_removal(CommandContext& context, EventClass event_class, std::string_view event,
                           const Key& key) {
  context.notify_event(event_class, event, key.get_name());
  if (!key.exists()) context.notify_event(kGenericEvent, "del", key.get_name());
}

// Deletes `key` and reports "del". Returns whether it existed.
inline bool delete_key_and_notify(CommandContext& context, Key& key) {
  if (!context.transaction.delete_key(key)) return false;
  context.notify_event(kGenericEvent, "del", key.get_name());
  return true;
}

}  // namespace keelkv::commands
