#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "store/database.h"

namespace keelkv::shard {

// Runs `task` on another thread, and then `finish` on the shard's thread.
using OffloadRunner = std::function<void(store::BackgroundTask task, store::BackgroundTask finish)>;

// The state of a Shard while another thread executes a request or replays records on its database.
struct OffloadState {
  // The shard's own pointer is null meanwhile, so that a stray access fails instead of racing.
  std::unique_ptr<store::Database> database;
  store::Transaction* transaction = nullptr;  // This is null during a replay.
  MonotonicTime start_time;
  Lsn last_lsn = 0;  // The transaction's undo records have the next one.
  // These are the log's callbacks that need the database, in the order of their arrival.
  std::vector<std::move_only_function<void()>> deferred_events = {};
  std::size_t deferred_entry_bytes = 0;
  bool has_deferred_commit = false;
  bool has_deferred_tick = false;
  bool has_paused_feed = false;
};

}  // namespace keelkv::shard
