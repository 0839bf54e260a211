#include "store/dry_run.h"

#include <algorithm>

#include "store/database_state.h"

namespace keelkv::store {

DryRun::DryRun(Transaction& transaction, KeyObserver* observer)
    : transaction_(transaction),
      observer_(std::exchange(transaction.state_.observer, observer)),
      was_measuring_size_(std::exchange(transaction.is_measuring_size_, true)),
      start_(begin_section()) {}

DryRun::~DryRun() {
  transaction_.roll_back(start_);
  transaction_.is_measuring_size_ = was_measuring_size_;
  transaction_.state_.observer = observer_;
}

Transaction::Savepoint DryRun::begin_section() {
  // The next effect then names its key.
  transaction_.state_.effects.truncate(transaction_.get_effects_bytes());
  return transaction_.get_savepoint();
}

DryRun::Writes DryRun::get_writes(const Transaction::Savepoint& savepoint) const {
  const SizeChange& total = transaction_.get_size_change();
  const SizeChange& earlier = savepoint.size_change;
  Writes writes{.effects = std::string(transaction_.get_effects().substr(savepoint.effects_bytes)),
                .changed_keys = {},
                .size_change = {total.growth_bytes - earlier.growth_bytes,
                                total.removed_bytes - earlier.removed_bytes,
                                total.token_bytes - earlier.token_bytes}};
  const UndoLog& undo_log = transaction_.state_.undo_log;
  for (auto sequence = savepoint.undo_sequence; sequence < undo_log.get_end_sequence();
       ++sequence) {
    const UndoRecord& record = undo_log.get(sequence);
    if (record.kind == UndoRecord::Kind::kClearTables) continue;
    const std::string_view name = record.get_name();
    std::vector<KeyName>& keys = writes.changed_keys;
    if (keys.empty() || keys.back().table != record.table || keys.back().name != name)
      keys.push_back({record.table, std::string(name)});
  }
  std::ranges::sort(writes.changed_keys);
  writes.changed_keys.erase(std::ranges::unique(writes.changed_keys).begin(),
                            writes.changed_keys.end());
  return writes;
}

}  // namespace keelkv::store
