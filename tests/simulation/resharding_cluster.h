// Shards that move random slots between each other all the time, with the production executor,
// Shard and move code. Their logs are scripted, so that a failover can happen at any record.
#pragma once

#include <deque>
#include <memory>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/slot.h"
#include "base/types.h"
#include "resp/reply_parser.h"
#include "shard/slot_ownership.h"

namespace keelkv::simulation {

class ReshardingViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class ReshardingCluster {
 public:
  using Command = std::vector<std::string>;

  explicit ReshardingCluster(std::uint64_t seed);
  ~ReshardingCluster();

  // Returns a random number below `bound`.
  std::uint64_t draw(std::uint64_t bound) { return random_() % bound; }
  Duration get_time() const { return time_; }
  bool has_faults() const { return has_faults_; }
  void run_for(Duration duration);

  // These run the cluster until the last command has a reply, and return that. The first two repeat
  // the commands for as long as they are refused.
  resp::Reply execute_on_primary(ShardId shard_id, const std::vector<Command>& commands);
  resp::Reply execute_on_owner(Slot slot, const std::vector<Command>& commands);
  resp::Reply execute_on_replica(ShardId shard_id, const std::vector<Command>& commands);

  // The cluster map follows the shards' logs with a delay.
  ShardId get_mapped_owner(Slot slot) const;
  // Returns the shards that CLUSTER SLOTS would name.
  std::vector<ShardId> list_shards() const;
  // Returns the highest id among the targets of the moves that have run since `time`.
  ShardId get_newest_target_since(Duration time) const;
  // Returns the slots that the copy owned which executed the last command.
  const SlotSet& get_slots_at_last_execution() const { return slots_at_last_execution_; }

  // Ends the faults, finishes the move, and compares each replica with its primary.
  void settle();

 private:
  class Copy;
  struct ShardGroup;

  struct Move {
    ShardId source = 0;
    ShardId target = 0;
    SlotSet slots;
    Duration start_time{};
  };

  struct Message {
    Duration arrival_time{};
    ShardId destination = 0;
    std::string bytes;
  };

  resp::Reply execute_once(Copy& copy, const std::vector<Command>& commands, bool is_read_only);
  void run_step();
  bool draw_fault(std::uint64_t rarity);
  void advance_shard(ShardGroup& group, Duration duration);
  void fail_over(ShardGroup& group);
  void send_message(std::string bytes);
  void plan_move();
  void advance_move();

  std::mt19937_64 random_;
  Duration time_{};
  Duration last_fault_time_ = -1h;
  // A delayed duplicate of one of its chunks is rejected although the attempt has succeeded.
  shard::MoveAttempt finished_attempt_;
  bool has_faults_;
  bool is_moving_ = false;
  bool is_settling_ = false;
  std::vector<std::unique_ptr<ShardGroup>> groups_;  // The vector is indexed by shard ID.
  std::vector<Move> moves_;                          // Element i has the move id i + 1.
  std::deque<Message> messages_;
  SlotSet slots_at_last_execution_;
};

}  // namespace keelkv::simulation
