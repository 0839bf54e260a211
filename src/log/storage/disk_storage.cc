#include "log/storage/disk_storage.h"

#include "base/check.h"
#include "base/logging.h"
#include "log/storage/bulk_file_system.h"

namespace keelkv::log {

Result<std::unique_ptr<DiskStorage>> DiskStorage::open(FileSystem& file_system,
                                                       DiskExecutor& executor, RestartProof& proof,
                                                       StorageOptions options) {
  KEELKV_CHECK(options.journal_bytes > 0 && options.journal_bytes % kBlockBytes == 0);
  if (!options.delete_file) {
    options.delete_file = [&file_system](const std::string& name) {
      std::ignore = file_system.remove_file(name);
    };
  }
  auto owned_options = std::make_unique<StorageOptions>(std::move(options));
  KEELKV_ASSIGN_OR_RETURN(RecoveredStorage recovered,
                          recover_storage(file_system, proof, *owned_options));
  return std::unique_ptr<DiskStorage>(new DiskStorage(
      file_system, executor, proof, std::move(owned_options), std::move(recovered)));
}

DiskStorage::DiskStorage(FileSystem& file_system, DiskExecutor& executor, RestartProof& proof,
                         std::unique_ptr<StorageOptions> options, RecoveredStorage recovered)
    : file_system_(file_system),
      executor_(executor),
      proof_(proof),
      options_(std::move(options)),
      start_kind_(recovered.start_kind),
      journal_(recovered.journal_file, executor,
               {.layout = recovered.journal_layout,
                .last_sequence = recovered.sequence,
                .max_concurrent_syncs = options_->max_concurrent_syncs,
                .begin_offset = recovered.journal_begin_offset,
                .end_offset = recovered.journal_end_offset},
               [this](const Status& status) { handle_disk_result(status); }),
      large_entries_(file_system, journal_, executor,
                     [this](const Status& status) {
                       handle_disk_result(status);
                       if (!has_failed_) options_->handle_sync();
                     }),
      writeback_(recovered, journal_, large_entries_, executor,
                 [this](const Status& status) { handle_disk_result(status); }),
      state_(std::move(recovered.state)),
      synced_sequence_(recovered.sequence) {
  for (const auto& [shard, contents] : state_->get_logs()) {
    logs_[shard] = std::make_unique<DiskLog>(*this, *contents);
  }
}

void DiskStorage::flush() {
  if (has_failed_) return;
  journal_.flush();
  writeback_.poll();
}

void DiskStorage::tick() {
  if (has_failed_) return;
  if (run_duration_ > get_max_lease_duration()) state_->forget_earlier_leases();
  run_duration_ += kTickInterval;
  for (const auto& [shard, log] : logs_) log->persist_idle_commit_hint();
  journal_.flush();
  writeback_.tick();
}

void DiskStorage::replace_incarnation(std::uint64_t entropy) {
  // A restart is unproven until a checkpoint has stored the new incarnation.
  proof_.incarnation = 0;
  state_->get_identity().incarnation = (state_->generate_identifier() ^ entropy) | 1;
  state_->get_identity().proof_incarnation = 0;
  clear_damaged();  // A checkpoint request needs a new journal record.
  request_checkpoint();
}

Status DiskStorage::bind_to_cluster(const std::string& cluster_id) {
  const bool is_empty = logs_.empty() && get_quarantined_logs().empty();
  if (!is_empty && are_different_clusters(get_cluster_id(), cluster_id)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it holds the logs of the cluster with ID {}, but the data nodes belong to "
                      "the cluster with ID {}",
                      get_cluster_id(), cluster_id);
  }
  if (is_empty || !cluster_id.empty()) state_->set_cluster_id(cluster_id);
  return {};
}

std::vector<ShardId> DiskStorage::list_logs() const {
  std::vector<ShardId> shards;
  shards.reserve(logs_.size());
  for (const auto& [shard, log] : logs_) shards.push_back(shard);
  return shards;
}

DiskLog* DiskStorage::find_log(ShardId shard_id) {
  const auto found = logs_.find(shard_id);
  return found == logs_.end() ? nullptr : found->second.get();
}

DiskLog& DiskStorage::create_log(ShardId shard_id, std::string_view state) {
  KEELKV_CHECK(!logs_.contains(shard_id), "shard {} already has a log", shard_id);
  write_mutation({shard_id, WriteState{}}, state);
  return *(logs_[shard_id] = std::make_unique<DiskLog>(*this, *state_->get_logs().at(shard_id)));
}

void DiskStorage::delete_log(ShardId shard_id) {
  if (logs_.erase(shard_id) != 0) write_mutation({shard_id, RemoveLog{}});
}

void DiskStorage::quarantine_log(ShardId shard_id, Lsn common_lsn) {
  KEELKV_CHECK(logs_.erase(shard_id) != 0, "shard {} has no log", shard_id);
  log_warning("shard {} has continued without this node's records after lsn {}; quarantining them",
              shard_id, common_lsn);
  write_mutation({shard_id, QuarantineLog{get_write_sequence() + 1, common_lsn}});
  request_checkpoint();
}

void DiskStorage::discard_quarantined_log(QuarantineId id) {
  if (get_quarantined_logs().contains(id)) write_mutation({.change = RemoveQuarantinedLog{id}});
}

bool DiskStorage::can_append(std::size_t /*byte_count*/) const {
  return get_space_level() < SpaceLevel::kCritical && can_append_despite_low_space();
}

bool DiskStorage::has_journal_space(std::size_t byte_count) const {
  // The rest of the journal is for promises.
  return writeback_.get_replay_bytes() + byte_count < options_->journal_bytes / 8 * 7;
}

std::vector<SnapshotHandle> DiskStorage::list_open_snapshots(ShardId shard) const {
  std::vector<SnapshotHandle> snapshots;
  for (const ObsoleteFile& file : state_->get_obsolete_files()) {
    SnapshotHandle snapshot = file.snapshot.lock();
    if (snapshot && file.name == get_snapshot_file_name(shard, snapshot->file_id)) {
      snapshots.push_back(std::move(snapshot));
    }
  }
  return snapshots;
}

std::unique_ptr<FileSystem> DiskStorage::create_bulk_file_system() const {
  return protect_deletion_space(file_system_, options_->journal_bytes,
                                [this] { return writeback_.has_reserve(); });
}

StorageStatistics DiskStorage::get_statistics() const {
  return {.space = writeback_.get_space(),
          .headroom_bytes = writeback_.get_headroom_bytes(),
          .reservable_bytes = writeback_.get_reservable_bytes(),
          .is_disk_full = writeback_.is_disk_full(),
          .cached_bytes = state_->get_cached_bytes(),
          .journal_used_bytes = journal_.get_used_bytes(),
          .journal_written_bytes = journal_.get_written_bytes(),
          .checkpoint_count = writeback_.get_checkpoint_count()};
}

void DiskStorage::write_mutation(const Mutation& mutation, std::string_view body) {
  large_entries_.journal_deferred_appends(mutation.shard);
  journal_.append_mutation(mutation, body);
  state_->apply_mutation(mutation, body);
}

// Bypassing halves an entry's disk traffic but takes two syncs in sequence. A smaller entry
// therefore does so only from the time that the journal is busy until the large writes pause.
bool DiskStorage::should_bypass_journal(std::size_t entry_bytes) const {
  const bool is_disk_busy =
      journal_.get_unsynced_bytes() >= options_->busy_journal_bytes || !large_entries_.is_idle();
  return (entry_bytes >= options_->large_entry_bytes || is_disk_busy) &&
         has_journal_space(entry_bytes) && !writeback_.is_checkpoint_waiting() &&
         !writeback_.is_disk_full();
}

void DiskStorage::append_entry(LogContents& log, const EntryView& entry) {
  const ShardId shard = log.get_manifest().shard;
  const Lsn commit_hint = log.get_manifest().commit_hint;
  const std::size_t size = entry.bytes.size();
  log.append(entry);
  const bool bypasses_journal = log.is_large_entry(entry) && should_bypass_journal(size);
  if (!bypasses_journal && !large_entries_.find_first_deferred_lsn(shard)) [[likely]] {
    return journal_.append_mutation({shard, AppendEntry{commit_hint}}, entry.bytes);
  }
  const std::shared_ptr<Chunk>& chunk = log.get_tail().get_last_chunk();
  LargeEntryWriter::DeferredAppend append{.commit_hint = commit_hint,
                                          .first_lsn = entry.header.first_lsn,
                                          .bytes = {chunk->data.get() + chunk->size - size, size},
                                          .chunk = chunk};
  if (bypasses_journal) {
    large_entries_.write_entry(shard, std::move(append));
  } else {
    large_entries_.defer_append(shard, std::move(append));
  }
}

void DiskStorage::handle_disk_result(const Status& status) {
  if (has_failed_) return;
  if (!status) {
    has_failed_ = true;
    return options_->handle_failure(status.error());
  }
  flush();
  if (proof_.incarnation == 0 && !is_checkpoint_requested()) proof_.incarnation = get_incarnation();
  if (journal_.get_synced_sequence() == synced_sequence_) return;
  proof_.synced_sequence.store(journal_.get_synced_sequence(), std::memory_order_release);
  synced_sequence_ = journal_.get_synced_sequence();
  options_->handle_sync();
}

}  // namespace keelkv::log
