#pragma once

#include <memory>

#include "shard/command_runner.h"
#include "shard/move_source.h"

namespace keelkv::shard {

// Passes a slow request to another thread: either on a fork, while the shard continues, or with the
// shard's database, while the shard waits. Shard::admit() must just have returned kExecute.
class SlowCommandRunner {
 public:
  SlowCommandRunner(ShardContext& context, CommandRunner& commands, ForkCoordinator& forks,
                    const MoveSource& move_source)
      : context_(context), commands_(commands), forks_(forks), move_source_(move_source) {}

  // Starts `forked_request`, which takes effect as of this call, unless it is postponed as in
  // Shard::execute(). Returns the dependency of opening the keys.
  Dependency start_fork(ReplyGate& gate, const Operation& request, const ForkKeys& keys,
                        std::shared_ptr<ForkedRequest> forked_request);
  // Gates the reply from `reply_begin` on, with the `dependency` of ForkedRequest::finish().
  void hold_forked_reply(ReplyGate& gate, const Operation& request, std::size_t reply_begin,
                         const Dependency& dependency);

  // Returns whether the log has a record group that still locks keys on the replicas.
  bool has_open_group() const { return forks_.has_open_group(); }

  // Opens a transaction, and gives the database to the thread that will use it. Commands and
  // background work then wait. `observer` stands in for the key observer.
  store::Transaction& begin_offload(ReplyGate& gate, const Operation& request,
                                    store::KeyObserver& observer);
  // Returns false once the transaction can no longer be logged.
  bool may_finish_offload() const;
  // Both take the database back, and Shard::resume_after_offload() must follow. The reply is in the
  // gate's buffer from `reply_begin`. An abandoned transaction has been rolled back.
  Dependency finish_offload(ReplyGate& gate, const Operation& request, std::size_t reply_begin);
  void abandon_offload();

 private:
  bool can_fork(const ForkKeys& keys) const;

  ShardContext& context_;
  CommandRunner& commands_;
  ForkCoordinator& forks_;
  const MoveSource& move_source_;
};

}  // namespace keelkv::shard
