#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/random.h"
#include "log/storage/quota_file_system.h"
#include "log/storage/restart_proof.h"
#include "log/storage/segment_copy.h"
#include "log/storage/snapshot_file.h"
#include "storage_fixture.h"

namespace keelkv::log {
namespace {

using ::testing::HasSubstr;

constexpr ShardId kShard = 7;

class StorageTest : public ::testing::Test, public StorageFixture {
 protected:
  void SetUp() override { ASSERT_EQ(start(), StartKind::kFirst); }

  DiskLog& get_log() { return *storage->find_log(kShard); }

  SnapshotDescriptor write_snapshot(Position position, std::string_view bytes = "section") {
    SnapshotFileWriter writer = SnapshotFileWriter::create(disk, kShard, ++file_id_).value();
    EXPECT_TRUE(writer.add_section(/*tag=*/0, compute_checksum(bytes), bytes));
    return writer.finish({.lsn = position.lsn, .epoch = position.epoch}).value();
  }

  void trim_all_entries() {
    get_log().set_commit_hint(get_log().get_end().lsn);
    ASSERT_TRUE(get_log().store_snapshot(write_snapshot(get_log().get_end())));
    ASSERT_TRUE(get_log().trim_to_snapshot());
  }

  SegmentDescriptor get_first_segment() {
    return get_log().get_contents().get_manifest().segments.front();
  }

 private:
  std::uint64_t file_id_ = 0;
};

TEST_F(StorageTest, MutationIsSyncedOnlyAfterTheJournalJobCompletes) {
  storage->create_log(kShard, "state");
  storage->flush();
  DiskExecutor::Task completion = executor.run_job(DiskQueue::kJournal);
  EXPECT_EQ(storage->get_synced_sequence(), 0U);
  completion();
  EXPECT_EQ(storage->get_synced_sequence(), 1U);
  EXPECT_EQ(proof->synced_sequence, 1U);
}

TEST_F(StorageTest, ClusterIdIsFinalOnceTheDirectoryHasALog) {
  EXPECT_TRUE(storage->bind_to_cluster("earlier"));
  EXPECT_TRUE(storage->bind_to_cluster("current"));
  append_entries(kShard, /*epoch=*/1, /*count=*/1);
  EXPECT_TRUE(storage->bind_to_cluster(""));
  lose_power();
  start();
  EXPECT_EQ(storage->get_cluster_id(), "current");
  EXPECT_TRUE(storage->bind_to_cluster("current"));
  EXPECT_FALSE(storage->bind_to_cluster("later"));
}

TEST_F(StorageTest, LongerLeaseIsRememberedUntilItHasExpired) {
  const auto restart = [this](Duration lease_duration) {
    kill_process();
    options.lease_duration = lease_duration;
    start();
    return storage->get_max_lease_duration();
  };
  EXPECT_EQ(restart(10s), 10s);
  EXPECT_EQ(restart(1s), 10s);
  tick(100);
  EXPECT_EQ(storage->get_max_lease_duration(), 10s);
  tick(2);
  storage->create_log(kShard, "state");
  storage->request_checkpoint();
  tick();
  EXPECT_EQ(restart(1s), 1s);
}

TEST(RestartProofTest, OnlyTheLatestDirectoryOfANodeKeepsItsProof) {
  const std::string cluster_id = generate_random_hex(32);
  const std::array<SharedMemoryKey, 3> keys{{{cluster_id, "log-a", "/first"},
                                             {cluster_id, "log-b", "/first"},
                                             {cluster_id, "log-a", "/second"}}};
  std::vector<std::shared_ptr<RestartProof>> proofs;
  for (const SharedMemoryKey& key : keys) {
    RestartProof& proof = *proofs.emplace_back(map_restart_proof(key).value());
    proof.incarnation = 1;
    supersede_other_proofs(proof, cluster_id, key.node_name);
  }
  EXPECT_EQ(proofs[0]->incarnation, 0);
  EXPECT_EQ(proofs[1]->incarnation, 1);
  EXPECT_EQ(proofs[2]->incarnation, 1);
  std::ranges::for_each(keys, remove_restart_proof);
}

TEST_F(StorageTest, SnapshotsAreOrderedByEpochBeforeLsn) {
  append_entries(kShard, /*epoch=*/2, /*count=*/3);
  get_log().set_commit_hint(2);
  EXPECT_FALSE(get_log().store_snapshot(write_snapshot({1, 100})));
  EXPECT_TRUE(get_log().store_snapshot(write_snapshot({2, 100})));
  EXPECT_TRUE(get_log().store_snapshot(write_snapshot({3, 50})));
  EXPECT_FALSE(get_log().store_snapshot(write_snapshot({2, 200})));
}

TEST_F(StorageTest, OneSyncCoversAllLogs) {
  for (ShardId shard = 0; shard < 64; ++shard) storage->create_log(shard, "state");
  storage->flush();
  executor.run_job(DiskQueue::kJournal)();
  EXPECT_EQ(storage->get_synced_sequence(), 64U);
}

TEST_F(StorageTest, FailedSyncIsReportedAndNeverAcknowledged) {
  storage->create_log(kShard, "state");
  disk.fail_after(1);
  sync();
  disk.clear_failure();
  get_log().write_state("later");
  tick();
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(storage->get_synced_sequence(), 0U);
}

TEST_F(StorageTest, ProcessRestartKeepsTheIncarnationAndRebootDoesNot) {
  const std::string entries = append_entries(kShard, 1, 100);
  const Incarnation incarnation = storage->get_incarnation();
  kill_process();
  EXPECT_EQ(start(), StartKind::kProven);
  EXPECT_EQ(storage->get_incarnation(), incarnation);
  lose_power();
  EXPECT_EQ(start(), StartKind::kUnproven);
  EXPECT_NE(storage->get_incarnation(), incarnation);
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(StorageTest, DiskRolledBackByOneMutationIsDamaged) {
  append_entries(kShard, 1, 3);
  const SimulatedFileSystem old_disk = disk;
  append_entries(kShard, 1, 1);
  kill_process();
  disk = old_disk;
  EXPECT_EQ(start(), StartKind::kDamaged);
  EXPECT_EQ(get_log().get_end().lsn, 3U);
}

TEST_F(StorageTest, DiskOfAnEarlierRunIsDamagedEvenIfItHasMoreRecords) {
  append_entries(kShard, 1, 3);
  const SimulatedFileSystem shorter_disk = disk;
  get_log().write_state("never acknowledged");
  storage->flush();
  std::ignore = executor.run_job(DiskQueue::kJournal);
  const SimulatedFileSystem longer_disk = disk;
  kill_process();
  disk = shorter_disk;
  ASSERT_EQ(start(), StartKind::kProven);
  get_log().write_state("acknowledged");
  sync();
  kill_process();
  disk = longer_disk;
  EXPECT_EQ(start(), StartKind::kDamaged);
}

TEST_F(StorageTest, WipedDiskIsDamaged) {
  append_entries(kShard, 1, 3);
  kill_process();
  disk = SimulatedFileSystem();
  EXPECT_EQ(start(), StartKind::kDamaged);
  EXPECT_TRUE(storage->list_logs().empty());
}

TEST_F(StorageTest, DamagePersistsUntilItIsCleared) {
  kill_process();
  disk = SimulatedFileSystem();
  start();
  lose_power();
  start();
  EXPECT_TRUE(storage->is_damaged());
  storage->clear_damaged();
  sync();
  lose_power();
  start();
  EXPECT_FALSE(storage->is_damaged());
}

TEST_F(StorageTest, BitFlipBeforeASyncedFrameIsCorruptionNotATornTail) {
  append_entries(kShard, 1, 4);
  lose_power();
  disk.flip_bit("journal", 2 * kBlockBytes + 100);
  EXPECT_EQ(start(), StartKind::kDamaged);
  EXPECT_EQ(get_log().get_end().lsn, 2U);
}

TEST_F(StorageTest, BitFlipInTheLastFrameIsDetectedByTheRestartProof) {
  append_entries(kShard, 1, 4);
  kill_process();
  disk.flip_bit("journal", 3 * kBlockBytes + 100);
  EXPECT_EQ(start(), StartKind::kDamaged);
}

TEST_F(StorageTest, MissingJournalIsDamage) {
  append_entries(kShard, 1, 4);
  lose_power();
  ASSERT_TRUE(disk.remove_file("journal"));
  EXPECT_EQ(start(), StartKind::kDamaged);
}

TEST_F(StorageTest, BitFlipInOneManifestCopyLosesNothing) {
  std::string entries;
  for (const char* name : {"manifest-0", "manifest-1"}) {
    entries += append_entries(kShard, 1, 50);
    kill_process();
    disk.flip_bit(name, 30);
    EXPECT_EQ(start(), StartKind::kProven);
    EXPECT_EQ(read_all(kShard), entries);
  }
}

TEST_F(StorageTest, BitFlipInBothManifestCopiesIsDamage) {
  append_entries(kShard, 1, 50);
  lose_power();
  disk.flip_bit("manifest-0", 30);
  disk.flip_bit("manifest-1", 9);
  EXPECT_EQ(start(), StartKind::kDamaged);
}

TEST_F(StorageTest, DirectoryOfAnotherNodeIsRefusedUnchanged) {
  const std::string entries = append_entries(kShard, 1, 50);
  kill_process();
  options.owner = "cluster/other";
  EXPECT_THAT(try_start().error().message, HasSubstr("belongs to \"cluster/node\""));
  options.owner = "cluster/node";
  EXPECT_EQ(start(), StartKind::kProven);
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(StorageTest, NewerFormatVersionIsRefused) {
  kill_process();
  std::string bytes = "KEELMNFT";
  ByteWriter writer(bytes);
  writer.write_fixed(kStorageFormatVersion + 1);
  writer.write_fixed(compute_checksum("future", kStorageFormatVersion + 1));
  writer.write_string("future");
  ASSERT_TRUE(disk.open_file("manifest-1", {}).value()->write(0, bytes));
  EXPECT_EQ(try_start().error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(StorageTest, DamagedSegmentEntryIsReportedAndItsNeighborsStayReadable) {
  append_entries(kShard, 1, 100);
  kill_process();
  start();
  const SegmentDescriptor segment = get_first_segment();
  const std::size_t entry_bytes = make_entry(1, 1, 500).size();
  disk.flip_bit(get_segment_file_name(kShard, segment.file_id), entry_bytes + 100);

  EXPECT_EQ(read(kShard, 1, 100, kMiB), make_entry(1, 1, 500));
  EXPECT_EQ(read(kShard, 3, 3, kMiB), make_entry(1, 3, 500));
  EXPECT_EQ(read(kShard, 2, 100, kMiB).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(reported_file_id, segment.file_id);
}

TEST_F(StorageTest, EntriesAreReadAcrossCheckpointPaddingOfEverySize) {
  options.tail_cache_bytes = 0;
  kill_process();
  start();
  std::string entries;
  for (std::size_t padding_bytes = 0; padding_bytes < 2 * kEntryHeaderBytes; ++padding_bytes) {
    const std::size_t overhead_bytes = make_entry(1, 1, 1000).size() - 1000;
    entries += append_entries(kShard, 1, 1, kBlockBytes - padding_bytes - overhead_bytes);
    storage->request_checkpoint();
    sync();
  }
  lose_power();
  start();
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(StorageTest, CheckpointsOfAQuietLogDoNotGrowTheTailCache) {
  for (int round = 0; round < 10; ++round) {
    append_entries(kShard, 1, 1, 10);
    storage->request_checkpoint();
    sync();
  }
  EXPECT_EQ(storage->get_statistics().cached_bytes, options.chunk_bytes);
}

TEST_F(StorageTest, ReplacedSegmentSurvivesAPowerLoss) {
  const std::string entries = append_entries(kShard, 1, 100);
  SegmentDescriptor segment = get_first_segment();
  const std::uint64_t old_file_id = std::exchange(segment.file_id, 1234);
  ASSERT_TRUE(disk.remove_file(get_segment_file_name(kShard, old_file_id)));
  {
    const auto file = disk.open_file(get_segment_file_name(kShard, 1234), {.create = true}).value();
    ASSERT_TRUE(file->write(0, entries.substr(0, segment.size_bytes)) && file->sync());
  }
  ASSERT_TRUE(get_log().replace_segment(old_file_id, segment));
  tick();
  lose_power();
  start();
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(StorageTest, ReadIsCancelledByATruncation) {
  append_entries(kShard, 1, 100);
  std::optional<ErrorCode> code;
  get_log().read(2, 100, kMiB, [&](const auto& entries) { code = entries.error().code; });
  get_log().truncate_after(1);
  sync();
  EXPECT_EQ(code, ErrorCode::kCancelled);
}

TEST_F(StorageTest, TailCacheAndDiskUseStayBoundedWithTrimming) {
  for (int round = 0; round < 20; ++round) {
    append_entries(kShard, 1, 200);
    EXPECT_LE(storage->get_statistics().cached_bytes, 4 * options.tail_cache_bytes);
    trim_all_entries();
    tick(2);
    EXPECT_EQ(list_files("segment").size(), 0U);
    EXPECT_EQ(list_files("snapshot").size(), 1U);
  }
}

TEST_F(StorageTest, TrimNeedsAnIntactSnapshotOfCommittedEntries) {
  append_entries(kShard, 1, 10);
  const SnapshotDescriptor snapshot = write_snapshot({1, 5});
  ASSERT_TRUE(get_log().store_snapshot(snapshot));
  EXPECT_FALSE(get_log().trim_to_snapshot());
  get_log().set_commit_hint(10);
  get_log().mark_snapshot_corrupt(snapshot.file_id);
  EXPECT_FALSE(get_log().trim_to_snapshot());
  ASSERT_TRUE(get_log().store_snapshot(write_snapshot({1, 5})));
  EXPECT_TRUE(get_log().trim_to_snapshot());
  EXPECT_EQ(get_log().get_start().lsn, 5U);
}

TEST_F(StorageTest, OlderOrContradictingSnapshotIsRefused) {
  append_entries(kShard, 2, 10);
  get_log().set_commit_hint(10);
  ASSERT_TRUE(get_log().store_snapshot(write_snapshot({2, 5})));
  EXPECT_EQ(get_log().store_snapshot(write_snapshot({2, 4})).error().code,
            ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_log().store_snapshot(write_snapshot({1, 6})).error().code,
            ErrorCode::kInvalidArgument);
}

TEST_F(StorageTest, SupersededSnapshotIsKeptWhileItHasAHandle) {
  append_entries(kShard, 1, 10);
  ASSERT_TRUE(get_log().store_snapshot(write_snapshot({1, 5})));
  SnapshotHandle handle = get_log().get_contents().get_snapshot();
  trim_all_entries();
  tick(3);
  EXPECT_EQ(storage->list_open_snapshots(kShard), std::vector{handle});
  EXPECT_EQ(list_files("snapshot").size(), 2U);
  handle.reset();
  tick();
  EXPECT_EQ(list_files("snapshot").size(), 1U);
}

TEST_F(StorageTest, FillingDiskRefusesAppendsAndStillTakesASnapshot) {
  disk.set_capacity(512 * kKiB);
  for (; storage->can_append(500); tick()) append_entries(kShard, 1, 1);
  EXPECT_TRUE(storage->get_statistics().is_disk_full);
  ASSERT_TRUE(get_log().store_snapshot(write_snapshot({1, 1}, std::string(30 * kKiB, 'x'))));
  trim_all_entries();
  tick(3);
  EXPECT_TRUE(storage->can_append(500));
}

TEST_F(StorageTest, FullDiskHasSpaceForASnapshotOfHalfOfItsEntries) {
  disk.set_capacity(kMiB);
  for (; !storage->get_statistics().is_disk_full; tick()) append_entries(kShard, 1, 10);
  EXPECT_GT(storage->get_statistics().space.free_bytes,
            get_log().get_contents().get_size_bytes() / 2);
}

TEST_F(StorageTest, SuddenlyFullDiskStillPersistsPromisesAndRestarts) {
  const std::string entries = append_entries(kShard, 1, 5);
  disk.set_capacity(disk.get_used_bytes());
  for (int promise = 0; promise < 100; ++promise) {
    get_log().write_state(std::to_string(promise));
    sync();
    ASSERT_EQ(storage->get_synced_sequence(), storage->get_write_sequence());
  }
  EXPECT_FALSE(storage->can_append(1));
  kill_process();
  EXPECT_EQ(start(), StartKind::kProven);
  EXPECT_EQ(read_all(kShard), entries);
  disk.set_capacity(kGiB);
  tick();
  EXPECT_TRUE(storage->can_append(1));
}

TEST_F(StorageTest, WritebackResumesWhenSpaceReturns) {
  disk.set_capacity(0);
  const std::string entries = append_entries(kShard, 1, 30);
  EXPECT_FALSE(has_failed);
  EXPECT_LT(storage->get_synced_sequence(), storage->get_write_sequence());
  disk.set_capacity(kGiB);
  tick(2);
  EXPECT_EQ(storage->get_synced_sequence(), storage->get_write_sequence());
  lose_power();
  start();
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(StorageTest, StalledFrameIsNotOverwrittenAfterACheckpointCoversIt) {
  kill_process();
  options.max_concurrent_syncs = 2;
  start();
  storage->create_log(kShard, "stalled");
  storage->request_checkpoint();
  storage->flush();
  executor.run_job(DiskQueue::kWriteback)();
  ASSERT_EQ(storage->get_synced_sequence(), 1U);
  get_log().write_state(std::string(options.journal_bytes - kBlockBytes / 2, 'x'));
  storage->flush();
  EXPECT_EQ(executor.get_job_count(DiskQueue::kJournal), 1U);
}

class LargeEntryTest : public StorageTest {
 protected:
  static constexpr std::size_t kLargeRecordBytes = 10 * kKiB;

  LargeEntryTest() {
    options.large_entry_bytes = 8 * kKiB;
    options.large_record_bytes = 3 * kKiB;
    options.busy_journal_bytes = 6 * kKiB;
  }

  std::string append_unsynced_entry(std::size_t record_bytes) {
    std::string entry = make_entry(1, get_log().get_end().lsn + 1, record_bytes);
    get_log().append(*parse_entry(entry));
    return entry;
  }

  void sync_journal() {
    storage->flush();
    executor.run_job(DiskQueue::kJournal)();
  }
};

TEST_F(LargeEntryTest, ReachesTheDiskOnceAndSurvivesAPowerLoss) {
  std::string entries = append_entries(kShard, 1, 1);
  entries += append_entries(kShard, 1, 1, kLargeRecordBytes);
  entries += append_entries(kShard, 1, 1);
  EXPECT_EQ(storage->get_statistics().journal_written_bytes, 3 * kBlockBytes);
  lose_power();
  EXPECT_EQ(start(), StartKind::kUnproven);
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(LargeEntryTest, LargeRecordBypassesOnlyABusyJournal) {
  append_entries(kShard, 1, 1);
  append_unsynced_entry(3 * kKiB);
  append_unsynced_entry(3 * kKiB);
  append_unsynced_entry(2 * kKiB);
  EXPECT_EQ(executor.get_job_count(DiskQueue::kLargeEntry), 0U);
  append_unsynced_entry(3 * kKiB);
  EXPECT_EQ(executor.get_job_count(DiskQueue::kLargeEntry), 1U);
}

TEST_F(LargeEntryTest, DelaysOnlyItsOwnLog) {
  const std::string entries = append_entries(kShard, 1, 1);
  append_unsynced_entry(kLargeRecordBytes);
  append_unsynced_entry(10);
  const std::string other_entry = make_entry(1, 1, 10);
  storage->create_log(kShard + 1, "state").append(*parse_entry(other_entry));
  sync_journal();
  EXPECT_EQ(storage->get_synced_sequence(), storage->get_write_sequence());
  EXPECT_EQ(get_log().get_sequenced_lsn(), 1U);
  lose_power();
  start();
  EXPECT_EQ(read_all(kShard), entries);
  EXPECT_EQ(read_all(kShard + 1), other_entry);
}

TEST_F(LargeEntryTest, IsDurableBeforeALaterPromise) {
  std::string entries = append_entries(kShard, 1, 1);
  entries += append_unsynced_entry(kLargeRecordBytes);
  get_log().write_state("promise");
  sync_journal();
  lose_power();
  start();
  EXPECT_EQ(get_log().get_state(), "promise");
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(LargeEntryTest, PassesThroughTheJournalOnASuddenlyFullDisk) {
  disk.set_capacity(disk.get_used_bytes());
  const std::string entries = append_entries(kShard, 1, 1, kLargeRecordBytes);
  EXPECT_TRUE(storage->is_synced());
  lose_power();
  start();
  EXPECT_EQ(read_all(kShard), entries);
}

TEST_F(LargeEntryTest, BitFlipBeforeTheCheckpointIsDamage) {
  append_entries(kShard, 1, 1, kLargeRecordBytes);
  lose_power();
  disk.flip_bit(list_files("segment").at(0), 100);
  EXPECT_EQ(start(), StartKind::kDamaged);
}

// Returns how many of 50 power losses lose a large entry that was reported as synced.
int count_lost_large_entries(std::string_view enabled_bug) {
  static std::string_view bug;
  bug = enabled_bug;
  const InjectionHandler old_handler =
      std::exchange(injection_handler, [](std::string_view name) { return name == bug; });
  int loss_count = 0;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    StorageFixture node(seed);
    node.options.large_entry_bytes = kKiB;
    node.start();
    const std::string entries = node.append_entries(kShard, 1, 1, 2 * kKiB);
    node.lose_power();
    node.start();
    loss_count += node.read_all(kShard) == entries ? 0 : 1;
  }
  injection_handler = old_handler;
  return loss_count;
}

TEST(LargeEntryBugTest, PowerLossRevealsEachMissingSync) {
  set_log_level(LogLevel::kError);
  EXPECT_EQ(count_lost_large_entries("none"), 0);
  EXPECT_GT(count_lost_large_entries("bug_skip_large_entry_sync"), 0);
  EXPECT_GT(count_lost_large_entries("bug_skip_large_entry_directory_sync"), 0);
}

TEST(SpaceLevelTest, SnapshotInProgressDoesNotMakeTheDiskFull) {
  StorageFixture node;
  const auto disk = apply_quota(node.disk, kMiB).value();
  node.storage = DiskStorage::open(*disk, node.executor, *node.proof, node.options).value();
  node.append_entries(kShard, 1, 1);
  const std::string section(400 * kKiB, 'x');
  const auto write_snapshot = [&](std::uint64_t file_id) {
    SnapshotFileWriter writer = SnapshotFileWriter::create(*disk, kShard, file_id).value();
    EXPECT_TRUE(writer.add_section(/*tag=*/0, compute_checksum(section), section));
    return writer.finish({.lsn = 1, .epoch = 1}).value();
  };
  ASSERT_TRUE(node.storage->find_log(kShard)->store_snapshot(write_snapshot(1)));
  write_snapshot(2);
  node.tick();
  EXPECT_EQ(node.storage->get_space_level(), SpaceLevel::kAvailable);
  node.append_entries(kShard, 1, 60);
  node.tick();
  EXPECT_EQ(node.storage->get_space_level(), SpaceLevel::kLow);
  node.kill_process();
}

class BulkFileSystemTest : public StorageTest {
 protected:
  // Fills the disk until the reserve file is deleted, and then leaves `free_bytes`.
  void release_reserve(std::uint64_t free_bytes) {
    disk.set_capacity(disk.get_used_bytes());
    append_and_checkpoint();
    disk.set_capacity(disk.get_used_bytes() + free_bytes);
  }

  void append_and_checkpoint() {
    append_entries(kShard, 1, 1);
    storage->request_checkpoint();
    tick();
  }

  // Returns the size of a new file that grows until a write fails.
  std::uint64_t write_until_full() {
    const auto file_system = storage->create_bulk_file_system();
    const auto file = file_system->open_file("bulk", {.create = true}).value();
    std::uint64_t size = 0;
    while (file->write(size, std::string(kBlockBytes, 'x'))) size += kBlockBytes;
    return size;
  }
};

TEST_F(BulkFileSystemTest, FileMayUseAllSpaceBesideTheReserve) {
  disk.set_capacity(disk.get_used_bytes() + options.journal_bytes);
  EXPECT_EQ(write_until_full(), options.journal_bytes);
}

TEST_F(BulkFileSystemTest, FileLeavesSpaceForDeletionsWithoutTheReserve) {
  release_reserve(options.journal_bytes);
  EXPECT_EQ(write_until_full(), options.journal_bytes / 8 * 5);
  append_and_checkpoint();
  EXPECT_EQ(storage->get_space_level(), SpaceLevel::kCritical);
}

TEST_F(BulkFileSystemTest, SmallFileFitsAtTheExhaustionThreshold) {
  release_reserve(options.journal_bytes / 4);
  EXPECT_EQ(write_until_full(), options.journal_bytes / 16);
}

TEST_F(BulkFileSystemTest, FileMayUseAllSpaceOfAnExhaustedDisk) {
  const std::uint64_t free_bytes = (options.journal_bytes / 4) - kBlockBytes;
  release_reserve(free_bytes);
  EXPECT_EQ(write_until_full(), free_bytes);
}

TEST(WritebackTest, MergedWritesOfALargeBacklogKeepEveryEntry) {
  StorageFixture node;
  node.options.segment_bytes = 3 * kMiB;
  node.options.chunk_bytes = 128 * kKiB;
  node.start();
  DiskLog& log = node.storage->create_log(kShard, "state");
  std::string entries;
  for (Lsn lsn = 1; entries.size() < 24 * kMiB; ++lsn) {
    const std::string entry = make_entry(1, lsn, 50'000);
    log.append(*parse_entry(entry));
    entries += entry;
  }
  node.sync();
  node.lose_power();
  node.start();
  EXPECT_TRUE(node.read_all(kShard) == entries);
}

// Two interrupted stores in a row must not tear both copies, nor revert to an older manifest than
// the one that was loaded in between.
TEST(ManifestFilesTest, OneCopySurvivesRepeatedCrashes) {
  set_log_level(LogLevel::kError);
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SimulatedFileSystem disk(seed);
    std::mt19937_64 random(seed);
    std::uint64_t loaded_number = 0;
    for (std::uint64_t number = 1; number <= 8; ++number) {
      {
        ManifestFiles files(disk);
        const std::uint64_t previous_number = loaded_number;
        loaded_number = files.load().value_or(Manifest()).checkpoint_number;
        ASSERT_TRUE(loaded_number >= previous_number && (number == 1 || loaded_number > 0)) << seed;
        ASSERT_TRUE(disk.sync_directory());
        if (number > 1) disk.fail_after(random() % 5);
        std::ignore = files.store({.checkpoint_number = number});
      }
      disk.clear_failure();
      if (random() % 2 == 0) disk.lose_power();
    }
  }
}

TEST(SnapshotFileTest, SectionsRoundTripAndABitFlipDamagesOnlyOne) {
  SimulatedFileSystem disk;
  const std::vector<std::string> sections = {"", std::string(3 * kMiB + 5, 'a'), "bc"};
  SnapshotFileWriter writer = SnapshotFileWriter::create(disk, kShard, 1).value();
  for (const std::string& bytes : sections) {
    ASSERT_TRUE(writer.add_section(bytes.size(), compute_checksum(bytes), bytes));
  }
  EXPECT_EQ(writer.add_section(0, /*checksum=*/1, "x").error().code, ErrorCode::kCorruption);
  const SnapshotDescriptor descriptor = writer.finish({.lsn = 9, .metadata = "digest"}).value();

  SnapshotFileReader reader = SnapshotFileReader::open(disk, kShard, descriptor).value();
  EXPECT_EQ(reader.get_index().description.metadata, "digest");
  for (std::size_t index = 0; index < sections.size(); ++index) {
    EXPECT_TRUE(reader.read_section(index) == sections[index]);
  }
  EXPECT_TRUE(reader.read_sections(1, 2) == sections[1] + sections[2]);
  EXPECT_EQ(reader.read_sections(1, SIZE_MAX).error().code, ErrorCode::kInvalidArgument);
  disk.flip_bit(get_snapshot_file_name(kShard, 1), 3 * kMiB);
  EXPECT_EQ(reader.read_section(1).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(reader.read_section(2), "bc");
  EXPECT_EQ(reader.read_section(3).error().code, ErrorCode::kInvalidArgument);
}

TEST(SegmentFileWriterTest, RefusesEntriesThatAreDamagedOrOutsideItsRange) {
  SimulatedFileSystem disk;
  const auto add_entries = [&](const std::string& entries) {
    const SegmentRange range{.previous = {2, 10}, .end = {3, 12}};
    return SegmentFileWriter::create(disk, kShard, 1, range)->add_entries(entries).has_value();
  };
  const std::string first = make_entry(2, 11, 50);
  EXPECT_TRUE(add_entries(first + make_entry(3, 12, 50)));
  EXPECT_FALSE(add_entries(""));
  EXPECT_FALSE(add_entries(first.substr(0, first.size() - 1) + "?"));
  EXPECT_FALSE(add_entries(make_entry(1, 11, 50)));
  EXPECT_FALSE(add_entries(make_entry(3, 12, 50)));
  EXPECT_FALSE(add_entries(first + make_entry(4, 12, 50)));
  EXPECT_FALSE(add_entries(first + make_entry(3, 12, 50, /*record_count=*/2)));
  EXPECT_FALSE(add_entries(first + make_entry(3, 12, 50) + make_entry(3, 13, 50)));
}

TEST(QuotaFileSystemTest, CountsExistingFilesAndFreedSpace) {
  SimulatedFileSystem disk;
  ASSERT_TRUE(disk.open_file("old", {.create = true}).value()->write(0, std::string(60, 'x')));
  const auto limited = apply_quota(disk, 100).value();
  const auto file = limited->open_file("new", {.create = true}).value();
  EXPECT_TRUE(file->write(0, std::string(30, 'x')));
  EXPECT_EQ(limited->get_space()->free_bytes, 10U);
  EXPECT_EQ(file->write(30, std::string(11, 'x')).error().code, ErrorCode::kNoSpace);
  ASSERT_TRUE(limited->remove_file("old"));
  EXPECT_TRUE(file->write(30, std::string(11, 'x')));
}

TEST(RestartProofTest, NodesWithEqualDirectoryPathsHaveSeparateProofs) {
  const std::filesystem::path directory = "/keelkv-" + generate_random_hex(8);
  const std::array<SharedMemoryKey, 3> keys{{{"first", "log-a1", directory},
                                             {"first", "log-b1", directory},
                                             {"second", "log-a1", directory}}};
  std::uint64_t incarnation = 0;
  for (const SharedMemoryKey& key : keys)
    map_restart_proof(key).value()->incarnation = ++incarnation;
  std::uint64_t expected_incarnation = 0;
  for (const SharedMemoryKey& key : keys) {
    EXPECT_EQ(map_restart_proof(key).value()->incarnation, ++expected_incarnation);
    remove_restart_proof(key);
  }
}

}  // namespace
}  // namespace keelkv::log
