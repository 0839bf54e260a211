#include "log/storage/recovery.h"

#include <set>

#include "base/codec.h"
#include "base/injection.h"
#include "base/logging.h"

namespace keelkv::log {
namespace {

class Recovery {
 public:
  Recovery(FileSystem& file_system, RestartProof& proof, const StorageOptions& options)
      : file_system_(file_system), proof_(proof), options_(options), manifest_files_(file_system) {}

  Result<RecoveredStorage> run() {
    KEELKV_RETURN_IF_ERROR(load_manifest());
    KEELKV_ASSIGN_OR_RETURN(result_.journal_file, JournalFile::open(file_system_));
    KEELKV_RETURN_IF_ERROR(replay_journal());
    // The manifest lists no log that was created after the last checkpoint.
    if (StorageState& state = *result_.state; state.get_logs().empty())
      state.set_cluster_id(state.get_cluster_id());
    KEELKV_ASSIGN_OR_RETURN(result_.start_kind, classify_start());
    begin_run();
    KEELKV_RETURN_IF_ERROR(remove_unreferenced_files());
    KEELKV_RETURN_IF_ERROR(write_first_checkpoint());
    reach_injection_point("recovery_checkpoint_written");
    update_proof();
    return std::move(result_);
  }

 private:
  NodeIdentity& get_identity() { return result_.state->get_identity(); }

  // Notes a kCorruption error as damage, and returns any other.
  Status note_damage(Error error) {
    if (error.code != ErrorCode::kCorruption) return std::unexpected(std::move(error));
    damage_ = std::move(error.message);
    return {};
  }

  Status load_manifest() {
    Result<Manifest> manifest = manifest_files_.load();
    has_manifest_ = manifest.has_value();
    if (!manifest) {
      if (manifest.error().code != ErrorCode::kNotFound) {
        KEELKV_RETURN_IF_ERROR(note_damage(std::move(manifest).error()));
      }
      manifest = Manifest{.identity = {.owner = options_.owner}};
    }
    if (manifest->identity.owner != options_.owner) {
      return make_error(ErrorCode::kInvalidArgument, "the directory belongs to {:?}, not to {:?}",
                        manifest->identity.owner, options_.owner);
    }
    for (const LogManifest& log : manifest->logs) {
      for (const SegmentDescriptor& segment : log.segments) known_file_ids_.insert(segment.file_id);
    }
    result_.sequence = manifest->sequence;
    old_layout_ = manifest->journal_layout;
    journal_offset_ = manifest->journal_offset;
    old_manifest_ = *manifest;
    result_.state = std::make_unique<StorageState>(options_, *std::move(manifest));
    return {};
  }

  Status replay_journal() {
    if (!has_manifest_) return {};
    Result<std::uint64_t> end_offset = result_.journal_file->replay(
        old_layout_, journal_offset_, [this](std::uint64_t sequence, std::string_view payload) {
          return replay_frame(sequence, payload);
        });
    if (!end_offset) return note_damage(std::move(end_offset).error());
    journal_offset_ = *end_offset;
    return {};
  }

  // Applies the records of one frame that follow result_.sequence, and advances it.
  Status replay_frame(std::uint64_t record_sequence, std::string_view payload) {
    for (ByteReader records(payload); !records.is_at_end(); ++record_sequence) {
      ByteReader record(records.read_string());
      if (record_sequence <= result_.sequence) continue;
      Mutation mutation;
      decode_value(record, mutation);
      if (record.has_failed() || record_sequence != result_.sequence + 1) {
        return make_error(ErrorCode::kCorruption, "journal record {} after record {} is malformed",
                          record_sequence, result_.sequence);
      }
      if (std::holds_alternative<AppendStoredEntry>(mutation.change)) {
        KEELKV_RETURN_IF_ERROR(replay_stored_entry(mutation));
      } else {
        result_.state->apply_mutation(mutation, record.get_remaining());
      }
      ++result_.sequence;
    }
    return {};
  }

  // Like any replayed entry, this one is copied to a new segment.
  Status replay_stored_entry(const Mutation& mutation) {
    reach_injection_point("large_entry_replayed");
    StorageState& state = *result_.state;
    const auto& change = std::get<AppendStoredEntry>(mutation.change);
    const std::string name = get_segment_file_name(mutation.shard, change.file_id);
    if (known_file_ids_.insert(change.file_id).second) state.get_obsolete_files().push_back({name});
    const Lsn lsn = state.get_logs().at(mutation.shard)->get_manifest().end.lsn + 1;
    KEELKV_ASSIGN_OR_RETURN(SegmentReader reader,
                            SegmentReader::open(file_system_, name, {lsn, change.file_offset}));
    KEELKV_ASSIGN_OR_RETURN(const EntryView entry, reader.read_entry());
    state.apply_mutation(mutation, entry.bytes);
    return {};
  }

  // Returns why the disk is older than the proof says, or nothing.
  std::optional<std::string> check_against_proof() {
    const NodeIdentity& identity = get_identity();
    if (!has_manifest_) return "the directory is empty, but the node has run since the last boot";
    if (proof_.incarnation != identity.incarnation) {
      if (proof_.incarnation == identity.proof_incarnation) return std::nullopt;
      return "the disk is from another incarnation";
    }
    if (identity.run_number >= proof_.run_number && result_.sequence >= proof_.synced_sequence) {
      return std::nullopt;
    }
    return fmt::format("the disk ends at record {} of run {}, but record {} of run {} was synced",
                       result_.sequence, identity.run_number, proof_.synced_sequence.load(),
                       proof_.run_number.load());
  }

  Result<StartKind> classify_start() {
    if (!damage_ && proof_.incarnation != 0) damage_ = check_against_proof();
    if (!damage_ && !has_manifest_) return StartKind::kFirst;
    if (!damage_ && proof_.incarnation == get_identity().incarnation) return StartKind::kProven;
    if (!damage_) {
      Result<bool> was_synced =
          result_.journal_file->find_sync_evidence(old_layout_, journal_offset_);
      if (was_synced == false) return StartKind::kUnproven;
      damage_ = fmt::format("the journal is corrupt at offset {}",
                            journal_offset_ % old_layout_.size_bytes);
      if (!was_synced) KEELKV_RETURN_IF_ERROR(note_damage(std::move(was_synced).error()));
    }
    log_warning("the disk has lost data and will be repaired from the other sites: {}", *damage_);
    return StartKind::kDamaged;
  }

  void begin_run() {
    NodeIdentity& identity = get_identity();
    if (result_.start_kind != StartKind::kProven) {
      identity.incarnation = result_.state->generate_identifier();
    }
    identity.is_damaged |= result_.start_kind == StartKind::kDamaged;
    identity.run_number = std::max(identity.run_number, proof_.run_number.load()) + 1;
    identity.proof_incarnation = proof_.incarnation;
    result_.journal_layout = {options_.journal_bytes, result_.state->generate_identifier()};
  }

  // Deletes what the last run wrote after its last checkpoint, or did not finish deleting.
  Status remove_unreferenced_files() {
    std::set<std::string> referenced_names;
    for (const ObsoleteFile& file : result_.state->get_obsolete_files()) {
      referenced_names.insert(file.name);
    }
    for (const LogContents* log : result_.state->list_all_logs()) {
      const ShardId shard = log->get_manifest().shard;
      for (const SegmentDescriptor& segment : log->get_manifest().segments) {
        referenced_names.insert(get_segment_file_name(shard, segment.file_id));
      }
      if (log->get_snapshot()) {
        referenced_names.insert(get_snapshot_file_name(shard, log->get_snapshot()->file_id));
      }
    }
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_files());
    for (const std::string& name : names) {
      if (is_segment_or_snapshot_file_name(name) && !referenced_names.contains(name)) {
        KEELKV_RETURN_IF_ERROR(file_system_.remove_file(name));
      }
    }
    return {};
  }

  Status write_first_checkpoint() {
    StorageState& state = *result_.state;
    WritebackJob job{.writes = state.prepare_segment_writes(/*is_checkpoint=*/true),
                     .manifest = Manifest{.identity = get_identity(),
                                          .sequence = result_.sequence,
                                          .journal_layout = result_.journal_layout,
                                          .logs = state.begin_checkpoint(),
                                          .quarantined_logs = state.copy_quarantined_manifests(),
                                          .cluster_version = state.get_cluster_version(),
                                          .cluster_id = state.get_cluster_id(),
                                          .max_lease_duration = state.get_max_lease_duration(),
                                          .tracks_cluster_id = !state.predates_cluster_ids()}};
    result_.worker = std::make_shared<WritebackWorker>(file_system_, std::move(manifest_files_),
                                                       options_.journal_bytes,
                                                       options_.max_writeback_thread_count);
    KEELKV_RETURN_IF_ERROR(result_.journal_file->extend(options_.journal_bytes));
    KEELKV_ASSIGN_OR_RETURN(result_.first_checkpoint, result_.worker->run_job(job));
    if (!result_.first_checkpoint.is_written) return continue_old_journal();
    result_.checkpointed_sequence = result_.sequence;
    state.complete_segment_writes(job.writes);
    return result_.journal_file->shrink(options_.journal_bytes);
  }

  // Starts the run from the old checkpoint, and overwrites only blocks that are already allocated.
  // The replayed entries stay in the journal and in memory, as they did before the restart.
  Status continue_old_journal() {
    if (!has_manifest_ || damage_ || old_layout_.size_bytes != options_.journal_bytes) {
      return make_error(ErrorCode::kNoSpace, "the disk is too full to start {}",
                        damage_         ? "with damaged files"
                        : has_manifest_ ? "with another log.journal_size"
                                        : "for the first time");
    }
    reach_injection_point("recovery_continues_old_journal");
    // The salt stays the same, so a frame behind a torn one could otherwise be replayed later.
    if (!reach_injection_point("bug_keep_frames_after_journal_end")) {
      KEELKV_RETURN_IF_ERROR(result_.journal_file->erase_frames(
          old_layout_, journal_offset_, old_manifest_.journal_offset + old_layout_.size_bytes));
    }
    result_.journal_layout = old_layout_;
    result_.journal_begin_offset = old_manifest_.journal_offset;
    result_.journal_end_offset = journal_offset_;
    result_.checkpointed_sequence = old_manifest_.sequence;
    old_manifest_.identity = get_identity();
    old_manifest_.checkpoint_number = 0;
    old_manifest_.max_lease_duration = result_.state->get_max_lease_duration();
    return result_.worker->store_manifest(old_manifest_);
  }

  void update_proof() {
    const NodeIdentity& identity = get_identity();
    // The process can die between two stores, so the old incarnation must not see new positions.
    if (proof_.incarnation != identity.incarnation) proof_.incarnation = 0;
    proof_.run_number = identity.run_number;
    proof_.synced_sequence = result_.sequence;
    proof_.incarnation = identity.incarnation;
  }

  FileSystem& file_system_;
  RestartProof& proof_;
  const StorageOptions& options_;
  ManifestFiles manifest_files_;
  RecoveredStorage result_;
  bool has_manifest_ = false;
  Manifest old_manifest_;
  JournalLayout old_layout_;
  std::uint64_t journal_offset_ = 0;
  std::optional<std::string> damage_;
  std::set<std::uint64_t> known_file_ids_;  // These segments are in use or listed as obsolete.
};

}  // namespace

std::string_view get_start_kind_name(StartKind kind) {
  constexpr std::array kNames = {"first", "proven", "unproven", "damaged"};
  return kNames.at(std::to_underlying(kind));
}

Result<RecoveredStorage> recover_storage(FileSystem& file_system, RestartProof& proof,
                                         const StorageOptions& options) {
  return Recovery(file_system, proof, options).run();
}

}  // namespace keelkv::log
