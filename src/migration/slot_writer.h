// Applies commands to the target exactly once, and in order within each slot.
#pragma once

#include "client/cluster_client.h"

namespace keelkv::migration {

// Lua's stack holds 8,000 values.
inline constexpr std::size_t kMaxScriptArgumentCount = 4000;

// The commands of a slot are grouped into blocks. A block commits atomically with the slot's
// marker, and only if the marker is the one that its predecessor wrote. After an error, discard the
// writer.
class SlotWriter {
 public:
  SlotWriter(client::ClusterClient& target, std::string generation);

  // Replaces the `markers` of `slots`, so that no block of an earlier writer can commit afterwards.
  // A slot of another generation starts at offset 0.
  Status acquire_slots(std::span<const Slot> slots, std::span<const resp::Reply> markers);
  bool has_slot(Slot slot) const { return slots_[slot].is_acquired; }
  const std::string& get_marker(Slot slot) const { return slots_[slot].marker; }
  // Replaces the marker of every acquired slot, which fences requests that expect the current one.
  Status renew_markers();

  // Queues a part of the source's write that ends at `offset`. Ignores it if the slot was not
  // acquired, or already had that write.
  void add_write(client::Request request, std::int64_t offset);
  // Queues a command that leaves the offset of its slot unchanged.
  void add_request(client::Request request);

  // Commits the queued commands, through failovers and slot moves. ErrorCode::kAlreadyExists means
  // that another writer has acquired a slot, and kInvalidArgument that a command failed.
  Status flush();

 private:
  struct Block {
    Slot slot = 0;
    std::int64_t offset = 0;
    // The block has a command with more arguments than a script can pass.
    bool is_transaction = false;
    std::size_t size_bytes = 0;
    std::size_t request_count = 0;
    int timeout_count = 0;
    std::string first_key;
    std::vector<client::Command> commands;
  };

  struct SlotState {
    bool is_acquired = false;
    std::string marker;
    std::int64_t acquired_offset = 0;
    std::int64_t offset = 0;
    // The slot's last block is rounds_[block_count - 1][last_block_index].
    std::size_t block_count = 0;
    std::size_t last_block_index = 0;
  };

  Block& start_block(Slot slot);
  void queue_command(client::Request request, std::int64_t offset);
  void encode_block(Block& block, std::vector<client::Request>& requests);
  Status commit_round(std::vector<Block> blocks);
  Status check_replies(Block& block, std::span<const Result<resp::Reply>> replies);

  client::ClusterClient& target_;
  std::string generation_;
  std::string script_hash_;
  std::uint64_t marker_version_;
  std::vector<SlotState> slots_;
  // A round has at most one block of each slot.
  std::vector<std::vector<Block>> rounds_;
};

}  // namespace keelkv::migration
