#include "store/keyspace.h"

#include <bit>

#include "base/check.h"
#include "store/digest.h"
#include "store/types/memory.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

// The limits of one sweep. Each amounts to roughly 100 microseconds.
constexpr std::size_t kMaxSweptSegmentCount = 20'000;
constexpr std::size_t kMaxSweptEntryCount = 4096;
constexpr std::size_t kMaxExpiredEntryCount = 256;
// Sweeping continues without a pause while more than one in this many examined keys has expired.
constexpr std::size_t kExaminedPerExpiredEntry = 16;

std::uint64_t compute_entry_digest(std::uint64_t name_digest, const Entry* entry) {
  return entry == nullptr ? 0 : compute_key_digest(name_digest, *entry, get_value_digest(*entry));
}

std::uint32_t get_entry_order_digest(const Entry* entry) {
  return entry != nullptr && entry->get_type() == ValueType::kList ? get_list_order_digest(*entry)
                                                                   : 0;
}

bool has_field_deadlines(const Entry* entry) {
  return entry != nullptr && entry->get_type() == ValueType::kHash &&
         get_earliest_field_deadline(*entry) != kNeverMs;
}

std::size_t count_token_units(const Entry* entry) {
  if (entry == nullptr) return 0;
  const bool has_string =
      !entry->is_inline() && entry->get_value()->get_type() == ValueType::kString;
  const std::size_t value_bytes = has_string ? entry->get_value()->get_memory_bytes() : 0;
  return (get_size_class(entry->get_size_bytes()) / Table::kTokenUnitBytes) +
         (value_bytes / Table::kTokenUnitBytes);
}

int count_deadline(const Entry* entry) { return entry != nullptr && entry->has_deadline() ? 1 : 0; }

}  // namespace

Table& Keyspace::get_table(std::size_t table) {
  std::unique_ptr<Group>& group = groups_[table / kGroupSize];
  if (group == nullptr) [[unlikely]] {
    group = std::make_unique<Group>();
    memory_bytes_ += sizeof(Group);
  }
  return (*group)[table % kGroupSize];
}

std::size_t Keyspace::find_nonempty_table(std::size_t first, std::size_t end) const {
  for (std::size_t id = first; id < end; id = (id | 63) + 1) {
    const std::uint64_t word = nonempty_words_[id / 64] >> (id % 64);
    if (word != 0) return std::min(end, id + std::countr_zero(word));
  }
  return end;
}

void Keyspace::set_nonempty(TableId id, bool is_nonempty) {
  std::uint64_t& word = nonempty_words_[id / 64];
  const std::uint64_t bit = std::uint64_t{1} << (id % 64);
  word = is_nonempty ? word | bit : word & ~bit;
}

void Keyspace::add_digest(Table& table, std::uint64_t difference) {
  table.digest += difference;
  digest_ += difference;
}

void Keyspace::lower_earliest_deadline(UnixMilliseconds deadline) {
  earliest_deadline_ = std::min(earliest_deadline_, deadline);
  earliest_deadline_of_cycle_ = std::min(earliest_deadline_of_cycle_, deadline);
}

void Keyspace::exchange(const KeyLocation& location, Entry* old_entry, Entry* new_entry) {
  Table& table = get_table(location.table);
  const std::uint64_t name_digest = compute_name_digest(location.table, location.name);
  add_digest(table, compute_entry_digest(name_digest, new_entry) -
                        compute_entry_digest(name_digest, old_entry));
  update_order_digest(location, get_entry_order_digest(old_entry),
                      get_entry_order_digest(new_entry));
  const int deadline_difference = count_deadline(new_entry) - count_deadline(old_entry);
  table.deadline_count += deadline_difference;
  if (is_served(location.table)) {
    counts_.deadline_count += deadline_difference;
    counts_.key_count += int{new_entry != nullptr} - int{old_entry != nullptr};
  }
  if (has_field_deadlines(new_entry)) count_field_deadlines(location.table, 1);
  if (has_field_deadlines(old_entry)) count_field_deadlines(location.table, -1);
  ++version_;
  if (is_token_table(location.table)) [[unlikely]] {
    add_token_totals(table, -1);
    table.token_unit_count += count_token_units(new_entry) - count_token_units(old_entry);
  }

  memory_bytes_ -= table.keys.get_memory_bytes();
  if (new_entry == nullptr) {
    table.keys.erase(location.hash, old_entry);
    if (table.keys.get_size() == 0) set_nonempty(location.table, false);
  } else {
    const UnixMilliseconds deadline = get_earliest_deadline(*new_entry);
    lower_earliest_deadline(deadline);
    if (location.table < kSlotCount) {
      latest_deadline_ = std::max(latest_deadline_, new_entry->get_deadline());
    }
    if (old_entry == nullptr) {
      table.keys.insert(location.hash, new_entry, deadline);
      set_nonempty(location.table, true);
    } else {
      table.keys.replace(location.hash, old_entry, new_entry, deadline);
    }
  }
  memory_bytes_ += table.keys.get_memory_bytes();
  if (is_token_table(location.table)) [[unlikely]] {
    add_token_totals(table, 1);
  }
}

void Keyspace::count_token_resize(TableId id, std::size_t old_bytes, std::size_t new_bytes) {
  Table& table = get_table(id);
  add_token_totals(table, -1);
  table.token_unit_count +=
      (new_bytes / Table::kTokenUnitBytes) - (old_bytes / Table::kTokenUnitBytes);
  add_token_totals(table, 1);
}

void Keyspace::update_entry_address(TableId table, std::uint64_t hash, const Entry* old_entry,
                                    Entry* new_entry) {
  get_table(table).keys.replace(hash, old_entry, new_entry, get_earliest_deadline(*new_entry));
  ++version_;
}

void Keyspace::set_deadline(const KeyLocation& location, Entry& entry, UnixMilliseconds deadline) {
  const std::uint64_t name_digest = compute_name_digest(location.table, location.name);
  const std::uint64_t value_digest = get_value_digest(entry);
  const std::uint64_t old_digest = compute_key_digest(name_digest, entry, value_digest);
  entry.set_deadline(deadline);
  latest_deadline_ = std::max(latest_deadline_, deadline);
  add_digest(get_table(location.table),
             compute_key_digest(name_digest, entry, value_digest) - old_digest);
  register_deadline(location, entry);
}

void Keyspace::update_value_digest(const KeyLocation& location, const Entry& entry,
                                   std::uint64_t old_value_digest) {
  const std::uint64_t name_digest = compute_name_digest(location.table, location.name);
  add_digest(get_table(location.table),
             compute_key_digest(name_digest, entry, entry.get_value()->get_digest()) -
                 compute_key_digest(name_digest, entry, old_value_digest));
}

void Keyspace::update_order_digest(const KeyLocation& location, std::uint32_t old_digest,
                                   std::uint32_t new_digest) {
  if (old_digest == new_digest) return;
  const std::uint64_t name_digest = compute_name_digest(location.table, location.name);
  const std::uint64_t difference =
      combine_digest(name_digest, new_digest) - combine_digest(name_digest, old_digest);
  order_digests_by_table_[location.table] += difference;
  order_digest_ += difference;
}

std::uint64_t Keyspace::get_order_digest(const SlotSet& slots) const {
  std::uint64_t sum = 0;
  for (const auto& [id, digest] : order_digests_by_table_) {
    if (id != kMetadataTable && slots[id % kSlotCount]) sum += digest;
  }
  return sum;
}

void Keyspace::register_deadline(const KeyLocation& location, Entry& entry) {
  const UnixMilliseconds deadline = get_earliest_deadline(entry);
  lower_earliest_deadline(deadline);
  get_table(location.table).keys.replace(location.hash, &entry, &entry, deadline);
}

void Keyspace::reserve(TableId table, std::size_t key_count) {
  KeyTable& keys = get_table(table).keys;
  memory_bytes_ -= keys.get_memory_bytes();
  keys.reserve(key_count);
  memory_bytes_ += keys.get_memory_bytes();
}

void Keyspace::count_field_deadlines(TableId id, int difference) {
  if (is_token_table(id)) return;  // Such a table keeps its token memory in this counter.
  get_table(id).field_deadline_count += difference;
  if (is_served(id)) counts_.field_deadline_count += difference;
}

void Keyspace::add_counts(const Table& table, std::int64_t sign) {
  counts_.key_count += sign * table.keys.get_size();
  counts_.deadline_count += sign * table.deadline_count;
  counts_.field_deadline_count += sign * table.field_deadline_count;
}

void Keyspace::add_token_totals(const Table& table, std::int64_t sign) {
  token_totals_.count += sign * table.keys.get_size();
  token_totals_.memory_bytes +=
      sign * (table.keys.get_memory_bytes() + table.token_unit_count * Table::kTokenUnitBytes);
}

void Keyspace::add_totals(TableId id, const Table& table, std::int64_t sign) {
  digest_ += sign * table.digest;
  memory_bytes_ += sign * table.keys.get_memory_bytes();
  if (is_served(id)) add_counts(table, sign);
  if (is_token_table(id)) add_token_totals(table, sign);
  set_nonempty(id, sign > 0 && table.keys.get_size() > 0);
  ++version_;
}

DetachedTables Keyspace::detach(TableId first, TableId last) {
  DetachedTables tables;
  for (std::size_t id = first; id <= last; ++id) {
    const Table* table = find_table(id);
    if (table == nullptr || table->keys.get_memory_bytes() == 0) continue;
    add_totals(id, *table, -1);
    const auto node = order_digests_by_table_.extract(static_cast<TableId>(id));
    const std::uint64_t order_digest = node.empty() ? 0 : node.mapped();
    order_digest_ -= order_digest;
    tables.emplace_back(id, DetachedTable{std::exchange(get_table(id), {}), order_digest});
  }
  return tables;
}

void Keyspace::attach(DetachedTables tables) {
  for (auto& [id, table] : tables) {
    Table& target = get_table(id);
    KEELKV_CHECK(target.keys.get_size() == 0, "table {} has {} keys", id, target.keys.get_size());
    add_totals(id, target, -1);
    if (table.order_digest != 0) order_digests_by_table_[id] = table.order_digest;
    order_digest_ += table.order_digest;
    target = std::move(static_cast<Table&>(table));
    add_totals(id, target, 1);
    if (target.deadline_count > 0) latest_deadline_ = kNeverMs;
  }
  lower_earliest_deadline(0);
}

void Keyspace::set_served_slots(const SlotSet& slots) {
  if (slots == served_slots_) return;
  served_slots_ = slots;
  counts_ = {};
  for (std::size_t slot = 0; (slot = find_served_slot(slot, kSlotCount)) < kSlotCount; ++slot) {
    add_counts(*find_table(slot), 1);
  }
  lower_earliest_deadline(0);
}

std::size_t Keyspace::find_served_slot(std::size_t first, std::size_t end) const {
  std::size_t slot = find_nonempty_table(first, end);
  while (slot < end && !served_slots_[slot]) slot = find_nonempty_table(slot + 1, end);
  return slot;
}

bool Keyspace::sweep(UnixMilliseconds now_ms, std::vector<ExpiredEntry>& expired) {
  std::vector<Entry*> entries;
  std::size_t examined_count = 0;
  for (std::size_t segment_count = 0;
       segment_count < kMaxSweptSegmentCount && examined_count < kMaxSweptEntryCount &&
       expired.size() < kMaxExpiredEntryCount;
       ++segment_count) {
    const std::size_t id = find_nonempty_table(sweep_table_, kTableCount);
    if (id != sweep_table_) sweep_position_ = 0;
    if (id == kTableCount) {
      sweep_table_ = 0;
      sweep_position_ = 0;
      earliest_deadline_ = std::exchange(earliest_deadline_of_cycle_, kNeverMs);
      return may_have_expired_keys(now_ms);
    }
    KeyTable::SweepResult result;
    if (id == kMetadataTable || served_slots_[id % kSlotCount]) {
      result = get_table(id).keys.sweep(sweep_position_, now_ms, entries);
    }
    for (Entry* entry : entries) expired.push_back({static_cast<TableId>(id), entry});
    entries.clear();
    examined_count += result.examined_count;
    lower_earliest_deadline(result.earliest_deadline);
    sweep_table_ = result.next_position ? id : id + 1;
    sweep_position_ = result.next_position.value_or(0);
  }
  return expired.size() * kExaminedPerExpiredEntry > examined_count;
}

}  // namespace keelkv::store
