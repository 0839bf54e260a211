#pragma once

#include <memory>

#include "shard/entry_replayer.h"
#include "shard/role_tracker.h"

namespace keelkv::shard {

class OutcomeTable;

// Discards the database of a shard copy, and replaces it with a snapshot or with an empty one.
class CopyRebuilder {
 public:
  CopyRebuilder(ShardContext& context, RoleTracker& roles, ForkCoordinator& forks,
                EntryReplayer& replayer)
      : context_(context), roles_(roles), forks_(forks), replayer_(replayer) {}

  // Rebuilds this copy, after a handover if it is the primary, because its memory is damaged.
  void report_corruption(const Error& cause);

  // An unloaded copy frees its data, after a handover if it is the primary, and is rebuilt once
  // this is cleared. The host must first cancel the load of a snapshot.
  void set_unloaded(bool is_unloaded);
  bool is_unloaded() const { return is_unloaded_; }

  // Answers ShardHost::load_snapshot(): continues from `database`, the state at `position`.
  // `outcomes` may be null if the snapshot has none.
  void install_database(std::unique_ptr<store::Database> database, log::Position position,
                        std::unique_ptr<OutcomeTable> outcomes);

  void handle_snapshot_required(bool has_diverged);
  void handle_leadership_ended();
  // Precondition: the state is RebuildState::kScheduled.
  void start_rebuild();

 private:
  void discard_copy();
  void schedule_rebuild();
  void replace_database(std::unique_ptr<store::Database> database);

  ShardContext& context_;
  RoleTracker& roles_;
  ForkCoordinator& forks_;
  EntryReplayer& replayer_;
  bool must_rebuild_after_term_ = false;
  bool is_unloaded_ = false;
  MonotonicTime next_rebuild_time_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
