// Defines the steps of every write, which need the DatabaseState that key_writer.h does not expose.
#pragma once

#include "base/check.h"
#include "store/database_state.h"
#include "store/key_writer.h"

namespace keelkv::store {

inline void KeyWriter::prepare_write(Key& key) {
  if (mode_ != TransactionMode::kLatest) [[unlikely]] {
    KEELKV_CHECK(!is_read_only(), "write of {:?} on a replica", key.get_name());
    switch_to_latest();
    if (mode_ == TransactionMode::kGuarded) wait_for_key_lock(key.location_, /*is_write=*/true);
  }
  if (key.version_ != state_.keyspace.get_version()) {
    key.entry_ = state_.keyspace.find(key.location_);
    key.version_ = state_.keyspace.get_version();
  }
}

// Also redirects the views in `effect` to the log record, so that they survive the mutation.
template <typename AnyEffect>
void KeyWriter::log_effect(const Key& key, AnyEffect& effect) {
  if (!is_replaying_)
    state_.effects.write_and_redirect(key.location_.table, key.get_name(), effect);
}

inline void KeyWriter::notify_change(const Key& key) const {
  // A write that waits is undone, and must not break a watch.
  if (state_.observer != nullptr && key.location_.table < kSlotCount && !must_wait()) {
    state_.observer->on_key_changed(key.get_name());
  }
}

}  // namespace keelkv::store
