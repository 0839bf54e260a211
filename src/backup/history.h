// Lists the changes of keys that an archive holds.
#pragma once

#include <functional>
#include <limits>

#include "backup/archive.h"
#include "backup/change_decoder.h"
#include "backup/key_selector.h"

namespace keelkv::backup {

struct HistoryOptions {
  // Without it, only flushes are listed.
  std::optional<KeySelector> selector;
  TimeRange times{0, std::numeric_limits<UnixMilliseconds>::max()};
  // If set, it gets the names of the changed keys, and of some that changed earlier, and only the
  // flushes are listed.
  std::function<void(std::string_view)> report_key = {};
  // `report_key` also gets the keys of the snapshots that precede the changes, from several
  // threads.
  bool reports_snapshot_keys = false;
  // If set, it gets the token of each request whose keys `report_key` gets.
  TokenVisitor report_token = {};
};

struct ArchivedChange {
  // A restore to this time excludes the change.
  UnixMilliseconds time = 0;
  ShardId shard = 0;
  std::string description;
};

// Returns the changes, oldest first, and logs a warning for times that the archive lacks.
Result<std::vector<ArchivedChange>> list_changes(Archive& archive, const HistoryOptions& options);

}  // namespace keelkv::backup
