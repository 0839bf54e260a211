#include "store/allocator.h"

namespace keelkv::store {
namespace {

// Budgets count calls of free().
constexpr std::size_t kImmediateBudget = 64;
constexpr std::size_t kStepBudget = 1024;

}  // namespace

Allocator::~Allocator() {
  while (get_pending_count() > 0) run_step();
  empty_free_lists();
}

Entry* Allocator::create_compressed_entry(std::string_view name, const CompressedValue& value,
                                          UnixMilliseconds deadline) {
  auto payload = CompressedPayload::plan(value, name, deadline);
  if (!payload.tail.empty()) {
    char* const tail = allocate(payload.tail.size());
    payload.tail = {tail, store_bytes(tail, payload.tail)};
  }
  if (value.dictionary != nullptr) intrusive_ptr_add_ref(value.dictionary);
  const std::string_view bytes = payload.encode();
  Entry* const entry = Entry::construct_compressed(
      allocate(Entry::compute_size(name, bytes, deadline)), name, value.type, bytes, deadline);
  ++compression_totals_.entry_count;
  compression_totals_.memory_bytes += get_entry_memory_bytes(*entry);
  const auto header = BlockHeader::from_entry(*entry);
  compression_totals_.logical_bytes += header.logical_bytes;
  compression_totals_.uncompressed_bytes += header.uncompressed_bytes;
  return entry;
}

void Allocator::forget_compressed_entry(const Entry& entry) {
  const auto payload = CompressedPayload::parse(entry);
  --compression_totals_.entry_count;
  compression_totals_.memory_bytes -= get_entry_memory_bytes(entry);
  const auto header = BlockHeader::from_entry(entry);
  compression_totals_.logical_bytes -= header.logical_bytes;
  compression_totals_.uncompressed_bytes -= header.uncompressed_bytes;
  if (payload.dictionary != nullptr) intrusive_ptr_release(payload.dictionary);
  if (payload.tail.empty()) return;
  memory_bytes_ -= payload.get_tail_memory_bytes();
  free_bytes(const_cast<char*>(payload.tail.data()), payload.get_tail_memory_bytes());
}

void Allocator::empty_free_lists() {
  for (std::size_t index = 0; index < free_lists_.size(); ++index) {
    for (char* memory : std::exchange(free_lists_[index], {})) {
      free_bytes(memory, get_size_class(index * kFreeListStepBytes));
    }
  }
  free_list_bytes_ = 0;
}

std::size_t Allocator::free_recycled_entry() {
  auto* const free_list = std::ranges::find_if_not(free_lists_, &std::vector<char*>::empty);
  if (free_list == free_lists_.end()) return 0;
  const std::size_t size = get_size_class((free_list - free_lists_.begin()) * kFreeListStepBytes);
  const RelocationScope scope(free_list->back());
  free_bytes(free_list->back(), size);
  free_list->pop_back();
  free_list_bytes_ -= size;
  return size;
}

void Allocator::adopt_all(Allocator& other) {
  while (other.get_pending_count() > 0) other.run_step();
  memory_bytes_ += std::exchange(other.memory_bytes_, 0);
  const CompressionTotals totals = std::exchange(other.compression_totals_, {});
  compression_totals_.entry_count += totals.entry_count;
  compression_totals_.memory_bytes += totals.memory_bytes;
  compression_totals_.logical_bytes += totals.logical_bytes;
  compression_totals_.uncompressed_bytes += totals.uncompressed_bytes;
}

bool Allocator::discount_common_base(const Value& old_version, const Value& new_version) {
  const std::size_t common_bytes = old_version.get_common_bytes(new_version);
  if (common_bytes == 0) return false;
  common_bases_.push_back({&old_version, &new_version, common_bytes});
  discounted_bytes_ += common_bytes;
  return true;
}

void Allocator::count_freed_value(const PendingValue& freed) {
  memory_bytes_ -= freed.memory_bytes;
  std::erase_if(common_bases_, [&](const CommonBase& base) {
    if (base.old_version != freed.value.get() && base.new_version != freed.value.get())
      return false;
    discounted_bytes_ -= base.memory_bytes;
    return true;
  });
}

void Allocator::release(Value& value) {
  if (!value.remove_reference()) return;
  PendingValue pending{std::unique_ptr<Value>(&value), value.get_memory_bytes()};
  if (std::size_t budget = kImmediateBudget; value.release_memory(budget)) {
    count_freed_value(pending);
  } else {
    values_.push_back(std::move(pending));
  }
}

void Allocator::release(DetachedTables tables) {
  // A recycled entry would keep its whole slab resident.
  empty_free_lists();
  for (auto& [id, table] : tables) tables_.push_back(std::move(table.keys));
}

void Allocator::count_tables(const DetachedTables& tables, std::int64_t sign) {
  for (const auto& [id, table] : tables) memory_bytes_ += sign * table.keys.get_memory_bytes();
}

// Returns the number of released entries.
std::size_t Allocator::release_next_segment() {
  KeyTable& table = tables_.front();
  std::vector<Entry*> entries;
  memory_bytes_ -= table.get_memory_bytes();
  table.release_segment(entries);
  if (table.get_size() > 0) {
    memory_bytes_ += table.get_memory_bytes();
  } else {
    tables_.pop_front();
  }
  for (Entry* entry : entries) release(entry);
  return entries.size();
}

void Allocator::run_step() {
  std::size_t budget = kStepBudget;
  while (budget > 0 && !values_.empty()) {
    if (!values_.front().value->release_memory(budget)) return;
    count_freed_value(values_.front());
    values_.pop_front();
  }
  while (budget > 0 && !tables_.empty()) budget -= std::min(budget, release_next_segment() + 1);
}

}  // namespace keelkv::store
