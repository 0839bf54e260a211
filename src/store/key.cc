#include "store/key.h"

#include "store/live_fields.h"
#include "store/types/memory.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

template <typename Container>
const Container* get_container(const Entry* entry, ValueType type) {
  if (entry == nullptr || entry->get_type() != type) return nullptr;
  return entry->get_value()->get_if<Container>();
}

}  // namespace

const Hash* Key::get_hash() const { return get_container<Hash>(entry_, ValueType::kHash); }
const List* Key::get_list() const { return get_container<List>(entry_, ValueType::kList); }
const Set* Key::get_set() const { return get_container<Set>(entry_, ValueType::kSet); }

const SortedSet* Key::get_sorted_set() const {
  return get_container<SortedSet>(entry_, ValueType::kSortedSet);
}

const SortedSet* Key::get_stream() const {
  return get_container<SortedSet>(entry_, ValueType::kStream);
}

LiveFields Key::get_live_fields() const { return {get_hash(), hidden_before_ms_}; }

std::uint64_t Key::get_value_digest() const { return store::get_value_digest(*entry_); }

std::size_t Key::get_memory_bytes() const {
  if (!exists()) return 0;
  const std::size_t value_bytes = entry_->is_inline() ? 0 : entry_->get_value()->get_memory_bytes();
  return sizeof(void*) + get_size_class(entry_->get_size_bytes()) + value_bytes;
}

std::size_t Key::get_bytes_cloned_by_copy() const {
  return !exists() || entry_->is_inline() ? 0 : entry_->get_value()->get_excess_change_bytes();
}

std::size_t Key::get_bytes_filled_by_write(std::size_t offset, std::size_t byte_count) const {
  const std::size_t size = get_string().size();
  const bool is_copied = size > 0 && !entry_->is_inline() &&
                         !entry_->get_value()->can_write_in_place(offset + byte_count);
  return std::max(offset, size) - (is_copied ? 0 : size);
}

}  // namespace keelkv::store
