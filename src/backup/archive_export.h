#pragma once

#include "backup/restore.h"
#include "rdb/file_writer.h"

namespace keelkv::backup {

// Adds to `writer` the keys of `slots` and the function libraries that a restore with the time of
// `options` would write. Calls `report_progress` with the number of keys so far.
Result<RestoreSummary> export_archive(Archive& archive, RestoreOptions options,
                                      const SlotSet& slots, rdb::FileWriter& writer,
                                      const std::function<void(std::uint64_t)>& report_progress);

}  // namespace keelkv::backup
