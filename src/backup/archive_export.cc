#include "backup/archive_export.h"

#include "backup/shard_rebuild.h"
#include "transfer/library_check.h"

namespace keelkv::backup {

Result<RestoreSummary> export_archive(Archive& archive, RestoreOptions options,
                                      const SlotSet& slots, rdb::FileWriter& writer,
                                      const std::function<void(std::uint64_t)>& report_progress) {
  std::uint64_t key_count = 0;
  const auto write_key = [&](const store::Key& key) {
    const bool has_deadline = key.get_deadline() != store::kNoDeadline;
    report_progress(++key_count);
    return writer.add_key(key.get_name(), rdb::dump_value(rdb::make_view(key)),
                          has_deadline ? std::optional(key.get_deadline()) : std::nullopt);
  };
  options.concurrent_shard_count = 1;
  options.only_prepares_slots = true;
  options.prepare_shard = [&](const SlotSet& shard_slots, RebuiltShard& shard) -> Status {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (shard_slots[slot] && slots[slot])
        KEELKV_RETURN_IF_ERROR(shard.visit_keys(slot, write_key));
    }
    return {};
  };
  options.report_library = [&](const std::string& source) -> Status {
    KEELKV_RETURN_IF_ERROR(transfer::check_library_loads(source, writer.get_dialect()));
    writer.add_function_library(source);
    return {};
  };
  KEELKV_ASSIGN_OR_RETURN(RestoreSummary summary, restore_cluster(archive, options));
  summary.key_count = key_count;
  return summary;
}

}  // namespace keelkv::backup
