#include "migration/snapshot_loader.h"

#include <deque>
#include <ranges>

#include "backup/dry_run_target.h"
#include "migration/fenced_target.h"
#include "store/record_limit.h"
#include "transfer/cluster_importer.h"
#include "transfer/parallel_reader.h"

namespace keelkv::migration {
namespace {

transfer::ParallelReadOptions make_read_options(const Options& options, std::size_t thread_count) {
  return {.database = options.database,
          .thread_count = thread_count,
          // The slots that the source is importing are not among those of the writer.
          .allows_slot_imports = true,
          .may_drop_producer_state = options.may_drop_producer_state,
          // copy_libraries() transfers the libraries.
          .process_library = [](std::string_view) { return Status(); },
          .report_batch = [](std::size_t) {}};
}

}  // namespace

Status check_snapshot(const Options& options, const rdb::GrowingFile& snapshot,
                      std::size_t thread_count) {
  transfer::ParallelReadOptions read_options = make_read_options(options, thread_count);
  read_options.process_keys = [](std::size_t, std::span<rdb::EncodedKey> keys) -> Status {
    for (rdb::EncodedKey& key : keys) {
      // Only such a key can have a part that no log record holds.
      const bool is_large = key.name.size() + key.expanded_bytes > store::kMaxEffectsBytes - kMiB;
      if (is_large)
        KEELKV_RETURN_IF_ERROR(
            transfer::ClusterImporter(backup::make_dry_run_target()).add_key(key));
      KEELKV_RETURN_IF_ERROR(transfer::check_keys({&key, 1}));
    }
    return {};
  };
  return transfer::read_in_parallel(snapshot, read_options);
}

Status load_snapshot(const Options& options, const rdb::GrowingFile& snapshot, SlotWriter& writer,
                     std::size_t thread_count, const std::stop_token& stop_token,
                     std::atomic<std::uint64_t>& key_count) {
  std::vector<std::vector<client::Request>> deletions(thread_count);
  std::deque<transfer::ClusterImporter> importers;
  for (std::size_t index = 0; index < thread_count; ++index) {
    // Without connect(), an importer skips no key as expired. Only the source may decide that.
    auto target = make_fenced_target(options.target, writer, stop_token, deletions[index]);
    KEELKV_RETURN_IF_ERROR(
        target->retry_while_unavailable([&] { return target->refresh_topology(); }));
    importers.emplace_back(std::move(target));
  }
  transfer::ParallelReadOptions read_options = make_read_options(options, thread_count);
  read_options.process_keys = [&](std::size_t thread_index,
                                  std::span<rdb::EncodedKey> keys) -> Status {
    if (stop_token.stop_requested())
      return make_error(ErrorCode::kCancelled, "the load was stopped");
    for (rdb::EncodedKey& key : keys) {
      if (!writer.has_slot(get_key_slot(key.name))) continue;
      KEELKV_RETURN_IF_ERROR(importers[thread_index].add_key(key));
    }
    return importers[thread_index].finish();
  };
  read_options.report_batch = [&](std::size_t count) { key_count += count; };
  KEELKV_RETURN_IF_ERROR(transfer::read_in_parallel(snapshot, read_options));
  // A late piece may have recreated an abandoned key. These blocks also fence all further ones.
  for (client::Request& deletion : deletions | std::views::join)
    writer.add_block(std::move(deletion));
  return writer.flush();
}

}  // namespace keelkv::migration
