// The shards, the streams to them, their failovers and slot moves.
#pragma once

#include "model/transactions/primary.h"

namespace keelkv::transaction_model {

using SlotOwners = std::array<int, kKeyCount>;

class Cluster {
 public:
  // Schedules the failovers, slot moves and shortages of memory.
  explicit Cluster(Environment& environment);

  Environment& get_environment() const { return environment_; }
  Primary& get_primary(int shard) const { return *primaries_[shard].back(); }
  // Returns the primary, or during the faults sometimes a deposed one.
  Primary& draw_primary(int shard) const;
  int get_owner(int slot) const { return maps_.back()[slot]; }
  // Returns the present map, or during the faults sometimes an earlier one.
  const SlotOwners& draw_map() const;
  // Returns whether a failover or a slot move can have ended a watch.
  bool was_disrupted() const { return was_disrupted_; }

  // Resends `message` on new paths until it is answered, or `*is_cancelled` is set. The earlier
  // copies may still execute at any time, but only the reply to the latest counts.
  void send_message(Message message, std::shared_ptr<const bool> is_cancelled,
                    std::function<void(const Reply&)> handle_reply);

 private:
  struct Exchange;
  struct Move {
    int slot = 0;
    int source = 0;
    int target = 0;
  };

  void send_copy(const std::shared_ptr<Exchange>& exchange);
  void deliver_message(const Message& message, int shard);
  void fail_over(int shard);
  void start_move(int remaining_count);
  void advance_move(const Move& move, int remaining_count);
  void take_slot(const Move& move);

  Environment& environment_;
  std::array<std::vector<std::unique_ptr<Primary>>, kShardCount> primaries_;  // By term.
  std::vector<SlotOwners> maps_{{0, 1, 2, 0, 1}};
  std::optional<Move> last_move_;
  int stream_count_ = 0;
  bool was_disrupted_ = false;
};

}  // namespace keelkv::transaction_model
