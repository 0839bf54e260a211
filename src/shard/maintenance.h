#pragma once

#include "shard/copy_rebuilder.h"
#include "shard/expiry_scheduler.h"

namespace keelkv::shard {

// Runs the periodic work and the background work of a shard copy.
class Maintenance {
 public:
  Maintenance(ShardContext& context, ForkCoordinator& forks, MoveCoordinator& moves,
              CopyRebuilder& rebuilder)
      : context_(context), forks_(forks), moves_(moves), rebuilder_(rebuilder) {}

  // See the Shard's methods of these names.
  void tick();
  bool run_background_step();
  void run_released_actions() {
    if (!context_.is_offloaded()) context_.gated_actions.run_released();
  }

  // Both can let the expiry of keys continue.
  void handle_commit() {
    if (expiry_.is_due()) context_.host.schedule_background_work();
  }
  void handle_clock_sample();

 private:
  ShardContext& context_;
  ForkCoordinator& forks_;
  MoveCoordinator& moves_;
  CopyRebuilder& rebuilder_;
  ExpiryScheduler expiry_{context_};
};

}  // namespace keelkv::shard
