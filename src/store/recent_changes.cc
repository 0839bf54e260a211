#include "store/recent_changes.h"

#include <algorithm>

#include "base/injection.h"
#include "base/threshold.h"
#include "store/undo_log.h"

namespace keelkv::store {
namespace {

// A saturated shard changes this many keys in about 20 ms, and a read is validated after about 4.
constexpr Threshold kChangeCapacity{"recent_changes", 16384, 4, 64};
constexpr int kMaxIdleTickCount = 200;

}  // namespace

void RecentChanges::record_read(Lsn lsn) {
  idle_tick_count_ = 0;
  if (is_active()) return;
  changes_.resize(kChangeCapacity.get());
  complete_lsn_ = lsn;
}

void RecentChanges::record_commit(const UndoLog& undo_log, Lsn lsn) {
  const std::uint64_t end = undo_log.get_end_sequence();
  for (std::uint64_t sequence = end - undo_log.get_size(); sequence < end; ++sequence) {
    const UndoRecord& record = undo_log.get(sequence);
    if (record.lsn > lsn) break;
    if (record.kind == UndoRecord::Kind::kClearTables) {
      complete_lsn_ = std::max(complete_lsn_, record.lsn);
    } else if (record.table != kMetadataTable) {
      // A command often changes many elements of one key.
      Change& previous = changes_[(change_count_ + changes_.size() - 1) % changes_.size()];
      if (change_count_ > 0 && previous.hash == record.hash) {
        previous.lsn = record.lsn;
        continue;
      }
      Change& change = changes_[change_count_++ % changes_.size()];
      if (!reach_injection_point("bug_ignore_overwritten_changes"))
        complete_lsn_ = std::max(complete_lsn_, change.lsn);
      change = {record.hash, record.lsn};
    }
  }
}

void RecentChanges::tick() {
  if (is_active() && ++idle_tick_count_ > kMaxIdleTickCount) reset();
}

bool RecentChanges::may_have_changed(const UndoLog& undo_log, std::span<const KeyLocation> keys,
                                     Lsn lsn) const {
  if (!is_active() || lsn < complete_lsn_ || undo_log.get_clear_lsn() > lsn) return true;
  std::vector<std::uint64_t> hashes;
  for (const KeyLocation& key : keys) {
    const UndoRecord* const record = undo_log.find_newest(key);
    if (record != nullptr && record->lsn > lsn) return true;
    hashes.push_back(key.hash);
  }
  std::ranges::sort(hashes);
  const std::uint64_t first = change_count_ - std::min(change_count_, changes_.size());
  for (std::uint64_t index = change_count_; index-- > first;) {
    const Change& change = changes_[index % changes_.size()];
    if (change.lsn <= lsn) break;
    if (std::ranges::binary_search(hashes, change.hash)) return true;
  }
  return false;
}

}  // namespace keelkv::store
