// Applies commands to the target exactly once, and in order within each slot.
#pragma once

#include "migration/target_state.h"

namespace keelkv::migration {

// The commands of a slot are grouped into numbered blocks. A block commits atomically with the
// slot's offset, and only after its predecessor. After an error, discard the writer.
class SlotWriter {
 public:
  // `control.epoch` must not have written to the slots before.
  SlotWriter(client::ClusterClient& target, const Control& control, std::stop_token stop_token);

  // Fences all earlier writers of `slots`, and returns what those have committed.
  Result<std::vector<SlotProgress>> acquire(std::span<const Slot> slots);
  bool has_slot(Slot slot) const { return slots_[slot].is_acquired; }

  // Queues the deletion of all keys of `slot`, whose offset becomes `origin.offset`.
  void add_reset(Slot slot, const Origin& origin);
  void add_origin(Slot slot, const Origin& origin);
  // Queues a command that leaves the offset of its slot unchanged.
  void add_block(client::Request request);

  // Represents a part of the source's write that ends at `offset`.
  struct Write {
    client::Request request;
    std::int64_t offset = 0;
    // Its transaction gets a block of its own.
    bool has_large_result = false;
  };
  // Returns false if the block of some slot might exceed a limit of the target.
  static bool can_apply(std::span<const Write> writes);
  // Queues `writes` in one block for each slot. Ignores a write if its slot was not acquired, or
  // already had it.
  void add_transaction(std::vector<Write> writes);

  // Returns a request that executes `request` unless its slot has had another block since this
  // call. Several threads may call this while nothing is being queued.
  client::Request make_load_request(client::Request request) const;

  // Commits the queued blocks. It waits through failovers, slot moves and a lack of space.
  Status flush();

 private:
  struct SlotState {
    bool is_acquired = false;
    // The slot had the writes up to this offset before this writer queued any.
    std::int64_t initial_offset = 0;
    std::int64_t offset = 0;
    std::uint64_t sequence = 0;
    // This is the index in `blocks_` of the slot's last block, if that can take further commands.
    std::optional<std::size_t> block_index;
    std::size_t block_bytes = 0;
  };

  void start_block(std::string_view subcommand, Slot slot, std::string origin);

  client::ClusterClient& target_;
  const Control control_;
  const std::stop_token stop_token_;
  std::vector<SlotState> slots_;
  std::vector<client::Request> blocks_;
};

}  // namespace keelkv::migration
