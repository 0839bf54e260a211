#include "migration/slot_writer.h"

#include <algorithm>

#include "base/codec.h"
#include "base/types.h"

namespace keelkv::migration {
namespace {

// A block of this size usually executes on the worker, without a fork.
constexpr std::size_t kMaxBlockBytes = 16 * kKiB;
constexpr std::size_t kOffsetArgumentIndex = 6;

// Returns the memory of the appended arguments.
std::size_t append_nested_command(client::Command& block, client::Command command) {
  std::size_t size_bytes = 0;
  block.push_back(std::to_string(command.size()));
  for (std::string& argument : command) {
    size_bytes += sizeof(std::string) + argument.size();
    block.push_back(std::move(argument));
  }
  return size_bytes;
}

}  // namespace

SlotWriter::SlotWriter(client::ClusterClient& target, const Control& control,
                       std::stop_token stop_token)
    : target_(target), control_(control), stop_token_(std::move(stop_token)), slots_(kSlotCount) {}

Result<std::vector<SlotProgress>> SlotWriter::acquire(std::span<const Slot> slots) {
  KEELKV_ASSIGN_OR_RETURN(std::vector<SlotProgress> progress,
                          acquire_slots(target_, control_, slots));
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const std::int64_t offset = progress[index].offset;
    slots_[slots[index]] = {.is_acquired = true, .initial_offset = offset, .offset = offset};
  }
  return progress;
}

void SlotWriter::start_block(std::string_view subcommand, Slot slot, std::string origin) {
  SlotState& state = slots_[slot];
  state.block_index.reset();
  state.block_bytes = 0;
  blocks_.push_back(make_slot_request(subcommand, slot,
                                      {control_.migration_id, control_.epoch, ++state.sequence,
                                       static_cast<std::uint64_t>(state.offset)}));
  blocks_.back().command.push_back(std::move(origin));
}

void SlotWriter::add_reset(Slot slot, const Origin& origin) {
  slots_[slot].initial_offset = slots_[slot].offset = origin.offset;
  start_block("RESET", slot, encode(origin));
}

void SlotWriter::add_origin(Slot slot, const Origin& origin) {
  start_block("APPLY", slot, encode(origin));
}

void SlotWriter::add_block(client::Request request) {
  start_block("APPLY", request.slot, {});
  append_nested_command(blocks_.back().command, std::move(request.command));
}

bool SlotWriter::can_apply(std::span<const Write> writes) {
  // A block with more keys cannot run on a fork, so its record is limited.
  constexpr std::size_t kMaxForkedWriteCount = 256;
  constexpr std::size_t kMaxUnforkedBytes = 16 * kMiB;
  constexpr std::size_t kMaxForkedBytes = 256 * kMiB;
  if (writes.size() == 1) return true;
  std::map<Slot, std::pair<std::size_t, std::size_t>> totals;
  for (const Write& write : writes) {
    auto& [write_count, size_bytes] = totals[write.request.slot];
    for (const std::string& argument : write.request.command)
      size_bytes += sizeof(std::string) + argument.size();
    if (size_bytes > (++write_count > kMaxForkedWriteCount ? kMaxUnforkedBytes : kMaxForkedBytes))
      return false;
  }
  return true;
}

void SlotWriter::add_transaction(std::vector<Write> writes) {
  const bool has_large_result = std::ranges::any_of(writes, &Write::has_large_result);
  for (Write& write : writes) {
    const Slot slot = write.request.slot;
    SlotState& state = slots_[slot];
    if (!state.is_acquired || write.offset <= state.initial_offset) continue;
    const bool is_first_write = std::exchange(state.offset, write.offset) < writes.front().offset;
    if (!state.block_index ||
        (is_first_write && (has_large_result || state.block_bytes >= kMaxBlockBytes))) {
      start_block("APPLY", slot, {});
      state.block_index = blocks_.size() - 1;
    }
    client::Command& block = blocks_[*state.block_index].command;
    block[kOffsetArgumentIndex] = std::to_string(write.offset);
    state.block_bytes += append_nested_command(block, std::move(write.request.command));
    if (has_large_result) state.block_bytes += kMaxBlockBytes;
  }
}

client::Request SlotWriter::make_load_request(client::Request request) const {
  client::Request load = make_slot_request(
      "LOAD", request.slot, {control_.migration_id, control_.epoch, slots_[request.slot].sequence});
  append_nested_command(load.command, std::move(request.command));
  return load;
}

// The target skips a block that it has, and refuses one whose predecessor is missing.
Status SlotWriter::flush() {
  for (const client::Request& block : blocks_) slots_[block.slot].block_index.reset();
  return execute_until_stopped(target_, stop_token_, std::exchange(blocks_, {}));
}

}  // namespace keelkv::migration
