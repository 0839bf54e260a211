#pragma once

#include "log/protocol/late_entries.h"
#include "log/protocol/log_storage.h"
#include "log/storage/log_contents.h"
#include "log/storage/mutation.h"

namespace keelkv::log {

class DiskStorage;

// Represents one log of a DiskStorage, which owns it.
class DiskLog final : public StoredLog {
 public:
  DiskLog(DiskStorage& storage, LogContents& contents) : storage_(storage), contents_(contents) {}

  Position get_start() const override { return contents_.get_manifest().start; }
  Position get_end() const override { return contents_.get_manifest().end; }
  Epoch get_epoch_at(Lsn lsn) const override { return contents_.get_epoch_at(lsn); }
  Position get_snapshot_position() const override;
  std::uint64_t get_size_bytes() const override { return contents_.get_size_bytes(); }
  std::string_view get_state() const override { return contents_.get_manifest().state; }
  Lsn get_commit_hint() const override { return contents_.get_manifest().commit_hint; }
  EpochHistory get_epoch_history() const override;
  Lsn get_sequenced_lsn() const override;

  void write_state(std::string_view state) override;
  void append(const EntryView& entry) override;
  void truncate_after(Lsn lsn) override;
  void reset(Position start) override;
  void set_commit_hint(Lsn lsn) override { contents_.raise_commit_hint(lsn); }

  std::string_view read_cached(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes) override;

  // Fails with kCancelled if the entries are truncated, trimmed or deleted meanwhile.
  void read(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes, ReadCallback callback) override;

  // Call once per tick. Writes the commit hint of a log that has had no append since the last call.
  void persist_idle_commit_hint();

  const LogContents& get_contents() const { return contents_; }

  // Includes the entries that this process has not received one by one.
  std::vector<LateEntries> list_late_entries() const;

  // Precondition: the file is durable, and its entries start at get_end().lsn + 1.
  void append_segment(const AppendSegment& segment) { write_mutation(segment); }

  // Adopts a durable, verified snapshot file. Fails, and leaves the file to the caller, with
  // kAlreadyExists if the log's snapshot is newer, and with kInvalidArgument if `snapshot`
  // contradicts the committed entries.
  Status store_snapshot(const SnapshotDescriptor& snapshot);

  // Trims up to the snapshot, and returns false if the log has not committed its position yet.
  // Precondition: another site holds this snapshot or a newer one.
  bool trim_to_snapshot();

  // A corrupt snapshot allows no trimming, here or on other nodes, until it is replaced.
  void mark_snapshot_corrupt(std::uint64_t file_id) { corrupt_snapshot_file_id_ = file_id; }
  bool has_intact_snapshot() const override;

  // Repair: seals the last segment, so that a replacement can be complete.
  void seal_last_segment() { contents_.seal_last_segment(); }

  // Adopts a durable file with the entries of the damaged segment `file_id`. Returns false, and
  // leaves the file to the caller, if the segment has changed.
  bool replace_segment(std::uint64_t file_id, const SegmentDescriptor& replacement);

 private:
  struct SegmentRead;

  void record_arrival(const EntryView& entry);
  void write_mutation(const decltype(Mutation::change)& change, std::string_view body = {});
  Result<std::string> complete_read(const SegmentRead& request, Result<std::string> entries);

  DiskStorage& storage_;
  LogContents& contents_;
  std::uint64_t corrupt_snapshot_file_id_ = 0;
  Lsn written_commit_hint_ = contents_.get_manifest().commit_hint;
  std::vector<LateEntries> late_entries_;
  Lsn last_arrived_lsn_ = 0;   // `late_entries_` covers the log up to this LSN.
  bool has_appended_ = false;  // Each tick resets this.
  // It is replaced when entries are discarded, which cancels the reads that are in progress.
  std::shared_ptr<std::monostate> history_token_ = std::make_shared<std::monostate>();
};

}  // namespace keelkv::log
