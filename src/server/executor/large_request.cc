#include "server/executor/large_request.h"

#include <charconv>

#include "commands/command_error.h"
#include "commands/command_table.h"
#include "server/executor/idempotency_token.h"
#include "server/executor/session_row.h"
#include "server/executor/shard_channel.h"

namespace keelkv::server {

LargeRequest::LargeRequest(std::string buffer, std::size_t offset, MemoryBudget* budget)
    : buffer_memory_(budget, MemoryUse::kInput),
      argument_memory_(budget, MemoryUse::kInput),
      buffer_(std::move(buffer)),
      offset_(offset) {
  buffer_memory_.resize(buffer_.size());
}

bool LargeRequest::parse(const commands::CommandTable& table) {
  const std::string_view bytes = get_bytes();
  std::size_t argument_count = 0;
  std::from_chars(bytes.data() + 1, bytes.data() + bytes.size(), argument_count);
  if (!argument_memory_.try_resize(argument_count * sizeof(std::string_view))) return false;
  arguments_.reserve(argument_count);
  resp::RequestParser({.max_bulk_bytes = bytes.size(),
                       .max_request_bytes = bytes.size(),
                       .max_argument_count = argument_count})
      .parse(bytes, arguments_);
  spec_ = table.resolve_command(arguments_);
  if (spec_ != nullptr) compute_key_slots(table);
  return true;
}

void LargeRequest::compute_key_slots(const commands::CommandTable& table) {
  resp::Arguments command = arguments_;
  try {
    if (spec_->has_flag(kHasToken)) command = parse_token_request(command).command;
  } catch (const commands::CommandError&) {
    return;  // The execution reports the error.
  }
  const commands::CommandSpec* const spec =
      command.empty() ? nullptr : table.resolve_command(command);
  if (spec == nullptr) return;
  command_argument_count_ = command.size();
  key_slots_.has_several_slots = !merge_key_slots(*spec, command, key_slots_.slot);
}

}  // namespace keelkv::server
