#pragma once

#include <deque>
#include <string>

#include "shard/move_source.h"
#include "shard/move_target.h"

namespace keelkv::shard {

// Runs both sides of the slot moves of one shard copy, and paces the messages that they receive.
class MoveCoordinator {
 public:
  MoveCoordinator(ShardContext& context, AdmissionControl& admission, const ForkCoordinator& forks)
      : context_(context),
        forks_(forks),
        source_(context, admission, forks),
        target_(context, admission) {}

  void start_move(SlotMove move);
  void correct_slots(MoveId finished_move_id, const std::vector<SlotRange>& slots);
  void handle_message(std::string_view bytes);

  void begin_term();
  void end_term();
  void tick(MonotonicTime now);
  // Returns whether there is more to do at once.
  bool run_step();

  std::string describe_problem(MonotonicTime now) const {
    const std::string problem = source_.describe_problem(now);
    return problem.empty() ? target_.describe_problem() : problem;
  }

  MoveSource& get_source() { return source_; }
  const MoveSource& get_source() const { return source_; }

 private:
  void process_next_message();
  void process_message(std::string_view bytes, MonotonicTime now);

  ShardContext& context_;
  const ForkCoordinator& forks_;
  MoveSource source_;
  MoveTarget target_;
  // One is processed per background step, so that clients do not wait for a whole window of chunks.
  // The source's window bounds their size.
  std::deque<std::string> messages_;
  MonotonicTime next_message_time_;
};

}  // namespace keelkv::shard
