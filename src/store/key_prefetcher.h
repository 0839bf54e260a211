#pragma once

#include <array>

#include "store/database_state.h"
#include "store/key_lookup.h"

namespace keelkv::store {

// Loads the memory that a batch of lookups will read. It issues one level of all lookups at a time,
// so that their cache misses overlap. The lookups may be in different databases.
class KeyPrefetcher {
 public:
  // Returns the lookup, for the caller to set its member. `state` must not change before
  // prefetch_all().
  KeyLookup& add_lookup(const DatabaseState& state, const KeyLocation& location) {
    if (probe_count_ == kMaxProbeCount) [[unlikely]] {
      prefetch_all();
    }
    Probe& probe = probes_[probe_count_];
    probe.lookup.location = location;
    probe.lookup.member = {};
    const Table* const table = state.keyspace.find_table(location.table);
    if (table == nullptr) return probe.lookup;
    ++probe_count_;
    probe.keys = &table->keys;
    probe.undo_log = state.undo_log.is_empty() ? nullptr : &state.undo_log;
    prefetch_line(table);
    if (probe.undo_log != nullptr) probe.undo_log->prefetch_bucket(location.hash);
    return probe.lookup;
  }

  void prefetch_all();

 private:
  static constexpr std::size_t kMaxProbeCount = 48;

  struct Probe {
    KeyLookup lookup;
    const KeyTable* keys = nullptr;
    const UndoLog* undo_log = nullptr;  // It is null if the database has no uncommitted write.
    const Entry* entry = nullptr;
    const Value* value = nullptr;
  };

  std::array<Probe, kMaxProbeCount> probes_;
  std::size_t probe_count_ = 0;
};

// Returns the calling thread's prefetcher, which is too large to construct for each batch.
KeyPrefetcher& get_key_prefetcher();

}  // namespace keelkv::store
