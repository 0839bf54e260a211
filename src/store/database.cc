#include "store/database.h"

#include "base/check.h"
#include "store/database_state.h"
#include "store/effect_applier.h"
#include "store/key_prefetcher.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kReplayBatchSize = 32;

}  // namespace

Database::Database() : state_(std::make_unique<DatabaseState>()), transaction_(*state_) {}

Database::~Database() = default;

void Database::set_observer(KeyObserver* observer) { state_->observer = observer; }

void Database::set_task_runner(TaskRunner runner) {
  state_->layer_merger.set_task_runner(std::move(runner));
}

void Database::detach_listeners() {
  state_->detach_listeners();
  set_task_runner({});
}

void Database::mark_committed(Lsn lsn) {
  UndoLog& undo_log = state_->undo_log;
  if (state_->recent_changes.is_active()) state_->recent_changes.record_commit(undo_log, lsn);
  while (!undo_log.is_empty() && undo_log.get_oldest().lsn <= lsn) state_->commit_oldest();
  undo_log.compact();
  state_->key_compressor.assist_after_writes();
}

void Database::roll_back_to(Lsn lsn) {
  UndoLog& undo_log = state_->undo_log;
  while (!undo_log.is_empty() && undo_log.get_newest().lsn > lsn) state_->undo_newest();
  state_->recent_changes.reset();
  undo_log.compact();
}

Status Database::apply_record(std::string_view effects) {
  reset_replay_work();
  KEELKV_RETURN_IF_ERROR(EffectApplier(transaction_).replay_record(effects, nullptr));
  state_->key_compressor.assist_after_replay({&effects, 1});
  return {};
}

Status Database::apply_records(std::span<const std::string_view> records,
                               std::vector<std::string>* slow_records) {
  KeyPrefetcher& prefetcher = get_key_prefetcher();
  while (!records.empty()) {
    const auto batch = records.first(std::min(records.size(), kReplayBatchSize));
    records = records.subspan(batch.size());
    for (const std::string_view effects : batch.first(batch.size() > 1 ? batch.size() : 0)) {
      const std::optional<KeyLookup> lookup = peek_first_lookup(effects);
      if (lookup) prefetcher.add_lookup(*state_, lookup->location) = *lookup;
    }
    prefetcher.prefetch_all();
    for (const std::string_view effects : batch) {
      if (slow_records != nullptr && !slow_records->empty()) [[unlikely]] {
        slow_records->emplace_back(effects);
      } else {
        KEELKV_RETURN_IF_ERROR(EffectApplier(transaction_).replay_record(effects, slow_records));
        if (state_->key_expander.has_expansions()) [[unlikely]] {
          state_->key_compressor.assist_after_replay({&effects, 1});
        }
      }
    }
    state_->key_compressor.assist_after_replay(batch);
  }
  return {};
}

Status Database::load_snapshot_section(std::string_view effects) {
  return EffectApplier(transaction_).load_snapshot_section(effects);
}

Status Database::merge_from(Database& other) {
  KEELKV_CHECK(other.state_->undo_log.is_empty() && other.state_->listeners.empty());
  other.state_->key_expander.keep_expansions();
  const Keyspace& keyspace = state_->keyspace;
  for (std::size_t id = 0; (id = keyspace.find_nonempty_table(id, kTableCount)) < kTableCount;
       ++id) {
    const Table* table = other.state_->keyspace.find_table(id);
    if (table != nullptr && table->keys.get_memory_bytes() > 0) {
      return make_error(ErrorCode::kCorruption, "table {} is in two partitions of the snapshot",
                        id);
    }
  }
  DetachedTables tables = other.state_->detach_tables(0, kTableCount - 1);
  state_->allocator.adopt_all(other.state_->allocator);
  state_->attach_tables(std::move(tables));
  state_->loaded_dictionaries_by_id.merge(other.state_->loaded_dictionaries_by_id);
  state_->has_loaded_version_1_list |= other.state_->has_loaded_version_1_list;
  return {};
}

Status Database::finish_loading() {
  state_->key_locks.load_parts(state_->keyspace);
  for (const auto& [id, dictionary] : std::exchange(state_->loaded_dictionaries_by_id, {})) {
    if (dictionary && !dictionary->is_defined()) {
      return make_error(ErrorCode::kCorruption, "the snapshot lacks dictionary {:016x}", id);
    }
  }
  return std::exchange(state_->has_loaded_version_1_list, false) ? state_->add_order_digests()
                                                                 : Status();
}

KeyCompressor& Database::get_compressor() { return state_->key_compressor; }

bool Database::is_expansion_backlog_full(bool is_pipelined) {
  return state_->key_expander.is_backlog_full(is_pipelined);
}

void Database::prefetch(std::span<const KeyLookup> lookups) const {
  KeyPrefetcher& prefetcher = get_key_prefetcher();
  for (const KeyLookup& lookup : lookups) prefetcher.add_lookup(*state_, lookup.location) = lookup;
  prefetcher.prefetch_all();
}

bool Database::may_have_expired_keys(UnixMilliseconds now_ms) const {
  return state_->keyspace.may_have_expired_keys(now_ms);
}

UnixMilliseconds Database::get_expiry_watermark() const { return state_->expiry_watermark; }

void Database::set_served_slots(const SlotSet& slots) {
  // The keys of a slot can change while another shard has it.
  if (slots != state_->keyspace.get_served_slots()) state_->recent_changes.reset();
  state_->keyspace.set_served_slots(slots);
  state_->migrating_slots.update(slots);
}

void Database::set_locked_keys(std::vector<KeyName> keys) {
  state_->key_locks.set_group_keys(std::move(keys));
}

KeyLocks& Database::get_key_locks() { return state_->key_locks; }

void Database::set_fork_bytes(std::size_t fork_bytes) { state_->fork_bytes = fork_bytes; }

bool Database::has_background_work() const {
  return state_->allocator.get_pending_count() > 0 || state_->layer_merger.has_work();
}

void Database::run_background_step() {
  state_->layer_merger.run_step();
  state_->allocator.run_step();
}

void Database::resume_merging() { state_->layer_merger.resume(); }

void Database::tick(MonotonicTime now) {
  state_->value_cursors.close_idle_cursors(now);
  state_->recent_changes.tick();
  resume_merging();
}

std::size_t Database::get_memory_bytes() const {
  return state_->keyspace.get_memory_bytes() + state_->allocator.get_memory_bytes() +
         state_->undo_log.get_memory_bytes() + state_->fork_bytes +
         state_->key_locks.get_reserved_bytes() - state_->value_cursors.get_shared_bytes();
}

DatabaseStatistics Database::get_statistics() const {
  const Allocator::CompressionTotals& compression = state_->allocator.get_compression_totals();
  return {.key_count = state_->keyspace.get_counts().key_count,
          .key_with_deadline_count = state_->keyspace.get_counts().deadline_count,
          .key_with_field_deadline_count = state_->keyspace.get_counts().field_deadline_count,
          .token_count = state_->keyspace.get_token_totals().count,
          .token_bytes = state_->keyspace.get_token_totals().memory_bytes,
          .expired_key_count = state_->expired_key_count,
          .expired_field_count = state_->expired_field_count,
          .pending_free_count = state_->allocator.get_pending_count(),
          .compressed_key_count = compression.entry_count,
          .compressed_bytes = compression.memory_bytes,
          .compressed_logical_bytes = compression.logical_bytes,
          .saved_bytes = compression.uncompressed_bytes -
                         std::min(compression.memory_bytes, compression.uncompressed_bytes),
          .decompression_count = state_->key_expander.get_total_expansion_count(),
          .keyspace_read_count = state_->keyspace_read_count};
}

std::uint64_t Database::get_digest() const { return state_->keyspace.get_digest(); }

std::uint64_t Database::get_digest(const SlotSet& slots) const {
  std::uint64_t digest = 0;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    if (!slots[slot]) continue;
    for (const std::size_t id : {slot, kFirstTokenTable + slot}) {
      if (const Table* table = state_->keyspace.find_table(id)) digest += table->digest;
    }
  }
  return digest;
}

std::uint64_t Database::get_ordered_digest() const {
  return get_digest() + state_->keyspace.get_order_digest();
}

std::uint64_t Database::get_ordered_digest(const SlotSet& slots) const {
  return get_digest(slots) + state_->keyspace.get_order_digest(slots);
}

std::optional<std::uint64_t> Database::find_committed_digest() const {
  const UndoLog& undo_log = state_->undo_log;
  if (undo_log.is_empty()) return get_ordered_digest();
  for (const auto& [sequence, digest] : state_->earlier_digests) {
    if (sequence == undo_log.get_end_sequence() - undo_log.get_size()) return digest;
  }
  return std::nullopt;
}

std::uint64_t Database::get_metadata_digest() const {
  const Table* table = state_->keyspace.find_table(kMetadataTable);
  return table == nullptr ? 0 : table->digest;
}

}  // namespace keelkv::store
