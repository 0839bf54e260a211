#include "store/database_state.h"

#include "base/bytes.h"
#include "base/check.h"

namespace keelkv::store {
namespace {

void apply_inverse(DatabaseState& state, const KeyLocation& location, const UndoRecord& record) {
  EffectReader reader(state.undo_log.get_inverse(record));
  for (KeyedEffect next; reader.read_next(next);) {
    std::visit(
        [&]<typename AnyEffect>(const AnyEffect& change) {
          if constexpr (Change<AnyEffect>) {
            state.change_value(location, *record.entry, change, nullptr);
          }
        },
        next.effect);
  }
  KEELKV_CHECK(reader.get_status().has_value());
}

std::vector<TableId> list_token_tables(const DetachedTables& tables) {
  std::vector<TableId> ids;
  for (const auto& [id, table] : tables) {
    if (id >= kFirstTokenTable && id < kMetadataTable) ids.push_back(id);
  }
  return ids;
}

}  // namespace

void DatabaseState::detach_listeners() {
  observer = nullptr;
  for (MutationListener* listener : std::exchange(listeners, {})) listener->detach();
}

DatabaseState::~DatabaseState() {
  detach_listeners();
  key_expander.keep_expansions();
  while (!undo_log.is_empty()) commit_oldest();
  allocator.release(detach_tables(0, kTableCount - 1));
}

DetachedTables DatabaseState::detach_tables(TableId first, TableId last) {
  DetachedTables tables = keyspace.detach(first, last);
  for (MutationListener* listener : listeners) listener->before_tables_change(tables);
  allocator.count_tables(tables, 1);
  if (last >= kMetadataTable) key_locks.load_parts(keyspace);
  load_migrating_slots(list_token_tables(tables));
  return tables;
}

void DatabaseState::attach_tables(DetachedTables tables) {
  for (MutationListener* listener : listeners) listener->before_tables_change(tables);
  allocator.count_tables(tables, -1);
  const std::vector<TableId> token_tables = list_token_tables(tables);
  const bool has_metadata =
      std::ranges::any_of(tables, [](const auto& table) { return table.first == kMetadataTable; });
  keyspace.attach(std::move(tables));
  if (has_metadata) key_locks.load_parts(keyspace);
  load_expiry_watermark();
  load_migrating_slots(token_tables);
}

void DatabaseState::handle_hidden_key_change(const KeyLocation& location, const Entry* entry) {
  if (location.table == kMetadataTable) {
    return location.name.starts_with(kLockNamePrefix) ? key_locks.update_part(location.name, entry)
                                                      : load_expiry_watermark();
  }
  if (location.name != kMigrationEntryName) return;
  migrating_slots.set_entry(location.table - kFirstTokenTable,
                            entry != nullptr ? entry->get_string() : "");
  migrating_slots.update(keyspace.get_served_slots());
}

void DatabaseState::load_migrating_slots(std::span<const TableId> token_tables) {
  for (const TableId table : token_tables) {
    const Entry* const entry = keyspace.find(locate_key(table, kMigrationEntryName));
    migrating_slots.set_entry(table - kFirstTokenTable,
                              entry != nullptr ? entry->get_string() : "");
  }
  migrating_slots.update(keyspace.get_served_slots());
}

void DatabaseState::load_expiry_watermark() {
  const Entry* entry = keyspace.find(locate_key(kMetadataTable, kExpiryWatermarkName));
  const bool is_stored = entry != nullptr && entry->get_type() == ValueType::kString;
  expiry_watermark =
      is_stored ? static_cast<UnixMilliseconds>(ByteReader(entry->get_string()).read_varint()) : 0;
}

Status DatabaseState::add_order_digests() {
  constexpr std::size_t kScanBatchSize = 64;
  std::vector<Entry*> entries;
  for (std::size_t id = 0; (id = keyspace.find_nonempty_table(id, kSlotCount)) < kSlotCount; ++id) {
    for (std::optional<std::uint64_t> position = 0; position; entries.clear()) {
      position = keyspace.find_table(id)->keys.scan(*position, kScanBatchSize, entries);
      for (Entry* entry : entries) {
        if (!entry->is_compressed() || entry->get_type() != ValueType::kList) continue;
        auto list = CompressedValue::from_entry(*entry);
        const std::optional<std::string> block = add_order_digest(list);
        if (!block) {
          return make_error(ErrorCode::kCorruption, "the compressed value of key {:?} is damaged",
                            entry->get_name().substr(0, 100));
        }
        list.block = *block;
        Entry* const completed =
            allocator.create_compressed_entry(entry->get_name(), list, entry->get_deadline());
        keyspace.exchange(locate_key(static_cast<TableId>(id), entry->get_name()), entry,
                          completed);
        allocator.release(entry);
      }
    }
  }
  return {};
}

void DatabaseState::record_digest_before_transaction() {
  const std::uint64_t sequence = undo_log.get_end_sequence();
  while (!earlier_digests.empty() && earlier_digests.back().first > sequence)
    earlier_digests.pop_back();
  if (earlier_digests.empty() || earlier_digests.back().first < sequence)
    earlier_digests.emplace_back(sequence, 0);
  earlier_digests.back().second = keyspace.get_digest() + keyspace.get_order_digest();
  while (earlier_digests.front().first < sequence - undo_log.get_size())
    earlier_digests.pop_front();
}

void DatabaseState::commit_oldest() {
  const UndoRecord& record = undo_log.get_oldest();
  if (record.recycled_size != 0) {
    allocator.recycle(record.old_entry, record.recycled_size);
  } else if (record.kind == UndoRecord::Kind::kReplaceEntry) {
    if (record.old_entry != nullptr) allocator.release(record.old_entry);
  } else if (record.kind == UndoRecord::Kind::kClearTables) {
    allocator.release(std::move(*std::unique_ptr<DetachedTables>(record.tables)));
  }
  undo_log.pop_oldest();
}

void DatabaseState::undo_newest() {
  const UndoRecord& record = undo_log.get_newest();
  for (MutationListener* listener : listeners)
    listener->before_undo(undo_log.get_end_sequence() - 1);
  const auto get_location = [&record] {
    return KeyLocation{.name = record.get_name(), .hash = record.hash, .table = record.table};
  };
  switch (record.kind) {
    case UndoRecord::Kind::kReplaceEntry:
      replace_entry(get_location(), record.entry, record.old_entry);
      if (record.entry != nullptr) allocator.release(record.entry);
      break;
    case UndoRecord::Kind::kSetDeadline:
      set_deadline(get_location(), *record.entry, record.old_deadline);
      break;
    case UndoRecord::Kind::kChangeValue:
      apply_inverse(*this, get_location(), record);
      break;
    case UndoRecord::Kind::kClearTables:
      attach_tables(std::move(*std::unique_ptr<DetachedTables>(record.tables)));
      break;
  }
  undo_log.pop_newest();
}

}  // namespace keelkv::store
