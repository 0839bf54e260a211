#include "store/keyspace_reader.h"

#include "store/compression/memory_report.h"
#include "store/database_state.h"
#include "store/digest.h"
#include "store/key_expirer.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMaxReservedScanCount = 1024;
// A count examines the keys of this many cells in about 5 ms. With more, it would pause the shard.
constexpr std::size_t kMaxExaminedCellCount = 256 * 1024;
// A sweep that takes longer is held up by writes. The count then examines the remaining keys.
constexpr std::int64_t kMaxSweepWaitMs = 4000;

constexpr int kUnusedPositionBits = 64 - kCursorPositionBits;

std::uint64_t make_cursor(std::size_t slot, std::uint64_t position) {
  return slot << kCursorPositionBits | position >> kUnusedPositionBits;
}

// Works like KeyTable::scan(), but does not stop between two keys that have the same cursor.
std::optional<std::uint64_t> scan_table(const KeyTable& keys, std::uint64_t position,
                                        std::size_t count, std::vector<Entry*>& entries) {
  std::optional<std::uint64_t> next = keys.scan(position, count, entries);
  if (!next || *next << kCursorPositionBits == 0) return next;
  const std::uint64_t partial_cursor = make_cursor(0, *next);
  while (next && make_cursor(0, *next) == partial_cursor) next = keys.scan(*next, 1, entries);
  return next;
}

}  // namespace

KeyspaceReader::UncountedReads::UncountedReads(KeyspaceReader& reader)
    : read_count_(reader.state_.keyspace_read_count) {}

const SlotSet& KeyspaceReader::get_served_slots() const {
  return state_.keyspace.get_served_slots();
}

void KeyspaceReader::wait_for_logged_expiry() {
  Keyspace& keyspace = state_.keyspace;
  const Keyspace::KeyCounts counts = keyspace.get_counts();
  const UnixMilliseconds now_ms = time_.future_from_ms;
  if (!transaction_.is_read_only() || counts.deadline_count + counts.field_deadline_count == 0 ||
      time_.passed_before_ms >= now_ms) {
    return;
  }
  // Only a sweep raises the lower bound of the deadlines. The first may just end an earlier cycle.
  for (int sweep_count = 0;
       sweep_count < 2 && now_ms != kNeverMs && keyspace.may_have_expired_keys(now_ms);
       ++sweep_count) {
    std::vector<Keyspace::ExpiredEntry> expired;
    keyspace.sweep(now_ms, expired);
    for (const auto& [table, entry] : expired)
      keyspace.register_deadline(locate_key(table, entry->get_name()), *entry);
  }
  if (keyspace.may_have_expired_keys(now_ms)) transaction_.wait_reason_ = WaitReason::kTime;
}

void KeyspaceReader::report_key_tables(MemoryReport& report) const {
  report.add_key_tables(state_.keyspace);
}

void KeyspaceReader::report_memory(MemoryReport& report, std::size_t sample_count) {
  transaction_.depend_on_all_writes();
  report.add_keys(state_.keyspace, sample_count);
}

std::uint64_t KeyspaceReader::count_keys() {
  transaction_.wait_for_locks(0, kSlotCount);
  ++state_.keyspace_read_count;
  transaction_.depend_on_all_writes();
  return state_.keyspace.get_counts().key_count;
}

std::uint64_t KeyspaceReader::count_keys_in_slot(Slot slot) {
  transaction_.wait_for_locks(slot, slot + 1U);
  transaction_.depend_on_all_writes();
  const Table* table = state_.keyspace.find_table(slot);
  return table == nullptr || !state_.keyspace.get_served_slots()[slot] ? 0 : table->keys.get_size();
}

std::uint64_t KeyspaceReader::count_live_keys(std::optional<Slot> slot, bool may_await_sweep,
                                              absl::FunctionRef<void(std::size_t)> record_work) {
  wait_for_logged_expiry();
  std::uint64_t key_count = slot ? count_keys_in_slot(*slot) : count_keys();
  Keyspace& keyspace = state_.keyspace;
  if (transaction_.must_wait() || !keyspace.may_have_expired_keys(time_.future_from_ms))
    return key_count;

  std::vector<TableId> due_tables;
  std::size_t due_cell_count = 0;
  const std::size_t end_slot = slot ? *slot + 1U : kSlotCount;
  for (std::size_t id = slot.value_or(0); (id = keyspace.find_served_slot(id, end_slot)) < end_slot;
       ++id) {
    const Table& table = *keyspace.find_table(id);
    if (table.deadline_count + table.field_deadline_count == 0) continue;
    const std::size_t cell_count = table.keys.count_due_cells(time_.future_from_ms);
    if (cell_count > 0) due_tables.push_back(static_cast<TableId>(id));
    due_cell_count += cell_count;
  }
  if (may_await_sweep && due_cell_count > kMaxExaminedCellCount) wait_for_sweep();

  UnixMilliseconds latest_hidden_deadline = kNoDeadline;
  std::vector<Entry*> entries;
  for (const TableId id : due_tables) {
    for (std::optional<std::uint64_t> position = 0; position && !transaction_.must_wait();) {
      const auto result = keyspace.list_due_entries(id, *position, time_.future_from_ms, entries);
      position = result.next_position;
      for (const Entry* entry : entries) {
        const UnixMilliseconds deadline = get_final_deadline(*entry);
        if (deadline < time_.passed_before_ms) {
          --key_count;
          latest_hidden_deadline = std::max(latest_hidden_deadline, deadline);
        } else if (deadline < time_.future_from_ms) {
          transaction_.wait_reason_ = WaitReason::kTime;
        }
      }
      record_work(result.examined_count);
    }
  }
  if (latest_hidden_deadline != kNoDeadline) {
    KeyExpirer(transaction_).rely_on_watermark(latest_hidden_deadline >= state_.expiry_watermark);
  }
  return key_count;
}

// Makes a primary's transaction wait until the keys that had expired at its arrival are deleted.
void KeyspaceReader::wait_for_sweep() {
  if (transaction_.is_read_only()) return;
  const UnixMilliseconds arrival_ms = transaction_.arrival_ms_;
  if (time_.passed_before_ms < arrival_ms) {
    transaction_.wait_reason_ = WaitReason::kTime;
  } else if (state_.keyspace.may_have_expired_keys(arrival_ms) &&
             time_.passed_before_ms - arrival_ms < kMaxSweepWaitMs) {
    state_.awaited_sweep_ms = std::max(state_.awaited_sweep_ms, arrival_ms);
    transaction_.wait_reason_ = WaitReason::kDeletion;
  }
}

std::size_t KeyspaceReader::count_metadata_keys() const {
  const Table* table = state_.keyspace.find_table(kMetadataTable);
  return table == nullptr ? 0 : table->keys.get_size();
}

std::uint64_t KeyspaceReader::scan_keys(std::uint64_t cursor, std::size_t count,
                                        std::vector<ScannedKey>& keys, std::optional<Slot> slot) {
  return scan_range({slot.value_or(0), slot.value_or(kSlotCount - 1)}, cursor, count, keys);
}

std::uint64_t KeyspaceReader::scan_range(SlotRange range, std::uint64_t cursor, std::size_t count,
                                         std::vector<ScannedKey>& keys) {
  transaction_.depend_on_all_writes();
  ++state_.keyspace_read_count;
  const std::size_t end_slot = range.last + 1U;
  cursor = std::max(cursor, make_cursor(range.first, 0));
  const std::size_t first_slot = cursor >> kCursorPositionBits;
  std::vector<Entry*> entries;
  entries.reserve(std::min(count, kMaxReservedScanCount));
  do {
    const std::size_t cursor_slot = cursor >> kCursorPositionBits;
    const std::size_t id = state_.keyspace.find_served_slot(cursor_slot, end_slot);
    if (id == end_slot) {
      cursor = 0;
      break;
    }
    const std::uint64_t position = id == cursor_slot ? cursor << kUnusedPositionBits : 0;
    const auto next =
        scan_table(state_.keyspace.find_table(id)->keys, position, count - entries.size(), entries);
    cursor = next ? make_cursor(id, *next)
                  : make_cursor(state_.keyspace.find_served_slot(id + 1, end_slot), 0);
    if (cursor == make_cursor(end_slot, 0)) cursor = 0;
  } while (cursor != 0 && entries.size() < count);

  transaction_.wait_for_locks(first_slot,
                              cursor == 0 ? end_slot : (cursor >> kCursorPositionBits) + 1);
  append_live_keys(entries, keys);
  return transaction_.must_wait() ? 0 : cursor;
}

bool KeyspaceReader::serves_scan_cursor(std::uint64_t cursor) const {
  return state_.keyspace.get_served_slots()[cursor >> kCursorPositionBits];
}

SlotSet KeyspaceReader::get_scanned_slots(std::uint64_t cursor, std::uint64_t next_cursor) const {
  const std::size_t end_slot =
      next_cursor == 0 ? kSlotCount : (next_cursor >> kCursorPositionBits) + 1;
  SlotSet slots;
  for (std::size_t slot = cursor >> kCursorPositionBits; slot < end_slot; ++slot) slots.set(slot);
  return slots & state_.keyspace.get_served_slots();
}

std::uint64_t KeyspaceReader::scan_tokens(Slot slot, std::uint64_t cursor, std::size_t count,
                                          std::vector<Entry*>& tokens) {
  transaction_.depend_on_all_writes();
  const std::size_t table_id = kFirstTokenTable + slot;
  transaction_.wait_for_locks(table_id, table_id + 1);
  const Table* table = state_.keyspace.find_table(table_id);
  if (table == nullptr) return 0;
  const std::size_t first_index = tokens.size();
  const auto position = scan_table(table->keys, cursor << kUnusedPositionBits, count, tokens);
  // The slot's decisions share the table.
  const auto is_no_token = [](const Entry* entry) {
    return entry->get_type() != ValueType::kString;
  };
  tokens.erase(std::remove_if(tokens.begin() + first_index, tokens.end(), is_no_token),
               tokens.end());
  return make_cursor(0, position.value_or(0));
}

std::optional<std::string_view> KeyspaceReader::find_random_key() {
  // Sampling a run of keys evens out the gaps between their hashes.
  constexpr std::size_t kSampleSize = 16;
  constexpr int kMaxAttemptCount = 64;
  const auto generate_random = [this] {
    return combine_digest(key_hash_seed, ++state_.random_state);
  };
  std::vector<ScannedKey> keys;
  keys.reserve(kSampleSize);
  if (count_keys() <= kSampleSize) scan_keys(0, kSampleSize, keys);
  for (int attempt_count = 0;
       keys.empty() && count_keys() > 0 && !transaction_.must_retry_ && !transaction_.must_wait();
       ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) {
      find_keys_among_expired(keys);
      break;
    }
    std::size_t slot = state_.keyspace.find_served_slot(generate_random() % kSlotCount, kSlotCount);
    if (slot == kSlotCount) slot = 0;
    const std::uint64_t cursor = scan_keys(make_cursor(slot, generate_random()), kSampleSize, keys);
    if (cursor == 0 && keys.size() < kSampleSize) scan_keys(0, kSampleSize - keys.size(), keys);
  }
  if (keys.empty()) return std::nullopt;
  return keys[generate_random() % keys.size()].name;
}

std::vector<std::string_view> KeyspaceReader::list_metadata_names(std::string_view prefix) {
  transaction_.depend_on_all_writes();
  std::vector<Entry*> entries;
  if (const Table* table = state_.keyspace.find_table(kMetadataTable)) {
    table->keys.scan(0, SIZE_MAX, entries);
  }
  std::vector<std::string_view> names;
  for (const Entry* entry : entries) {
    if (entry->get_name().starts_with(prefix)) names.push_back(entry->get_name());
  }
  std::ranges::sort(names);
  return names;
}

void KeyspaceReader::append_live_keys(std::span<Entry* const> entries,
                                      std::vector<ScannedKey>& keys) {
  UnixMilliseconds latest_hidden_deadline = kNoDeadline;
  for (const Entry* entry : entries) {
    const UnixMilliseconds deadline = get_final_deadline(*entry);
    if (deadline < time_.future_from_ms &&
        state_.key_locks.is_locked(locate_key(entry->get_name()))) {
      // A locked key does not expire.
      keys.push_back({entry->get_name(), entry->get_type()});
    } else if (deadline >= time_.passed_before_ms) {
      keys.push_back({entry->get_name(), entry->get_type()});
      if (deadline < time_.future_from_ms) transaction_.wait_reason_ = WaitReason::kTime;
    } else if (KeyExpirer(transaction_).try_reserve_inline_deletions(1, entry->get_name().size())) {
      Key key = transaction_.find_without_value(locate_key(entry->get_name()));
      KeyExpirer(transaction_).delete_expired_key(key);
    } else {
      latest_hidden_deadline = std::max(latest_hidden_deadline, deadline);
    }
  }
  state_.scanned_key_count += entries.size();
  if (latest_hidden_deadline != kNoDeadline) {
    KeyExpirer(transaction_).rely_on_watermark(latest_hidden_deadline >= state_.expiry_watermark);
  }
}

// Continues the search of find_random_key() when its random samples had only expired keys.
void KeyspaceReader::find_keys_among_expired(std::vector<ScannedKey>& keys) {
  constexpr std::size_t kMaxScannedCount = 8192;
  const Keyspace& keyspace = state_.keyspace;
  const Keyspace::KeyCounts counts = keyspace.get_counts();
  if (counts.deadline_count == counts.key_count &&
      keyspace.get_latest_deadline() < time_.passed_before_ms) {
    return KeyExpirer(transaction_)
        .rely_on_watermark(keyspace.get_latest_deadline() >= state_.expiry_watermark);
  }
  for (std::size_t slot = 0; (slot = keyspace.find_served_slot(slot, kSlotCount)) < kSlotCount;
       ++slot) {
    const Table& table = *keyspace.find_table(slot);
    if (table.keys.get_size() <= table.deadline_count + table.field_deadline_count) continue;
    scan_keys(0, kMaxScannedCount, keys, static_cast<Slot>(slot));
    break;
  }
  if (!keys.empty()) return;
  const bool is_scan_complete = scan_keys(0, kMaxScannedCount, keys) == 0;
  if (keys.empty() && !is_scan_complete) transaction_.wait_reason_ = WaitReason::kDeletion;
}

}  // namespace keelkv::store
