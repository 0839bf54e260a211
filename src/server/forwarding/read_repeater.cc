#include "server/forwarding/read_repeater.h"

#include "base/injection.h"
#include "commands/command_context.h"
#include "commands/interruption.h"
#include "server/executor/port_executor.h"
#include "server/executor/shard_channel.h"
#include "server/forwarding/protocol.h"

namespace keelkv::server {
namespace {

// This delays the worker by about 3 ms.
constexpr std::size_t kMaxWork = 64 * 1024;

}  // namespace

ReadRepeater::ReadRepeater(PortExecutor& port, resp::Protocol protocol, UnixMilliseconds now_ms,
                           std::size_t max_reply_bytes)
    : UncheckedEnvironment(settings_),
      port_(port),
      now_ms_(now_ms),
      settings_(port.get_settings().commands),
      reply_(reply_buffer_, protocol) {
  settings_.max_inline_reply_bytes = max_reply_bytes;
  set_inline();
  set_remaining_work(kMaxWork);
}

std::string_view ReadRepeater::execute_read(std::string_view request_bytes) {
  resp::RequestParser parser;
  std::vector<std::string_view> arguments;
  while (!request_bytes.empty()) {
    arguments.clear();
    const resp::ParseResult result = parser.parse(request_bytes, arguments);
    if (result.status != resp::ParseStatus::kComplete) return {};
    request_bytes.remove_prefix(result.byte_count);
  }
  const commands::CommandSpec& spec = *get_command_table().resolve_command(arguments);
  std::optional<Slot> slot;
  merge_key_slots(spec, arguments, slot);
  // The primary has executed this read, and has logged the expiry of whatever it found expired. So
  // no other deadline has passed, whatever the clocks say.
  const std::string_view reply = execute_read(spec, arguments, slot, store::TimeBounds());
  if (!reply.empty()) reach_injection_point("gateway_read_repeated");
  return reply;
}

std::string_view ReadRepeater::execute_read(const commands::CommandSpec& spec,
                                            commands::Arguments arguments, std::optional<Slot> slot,
                                            const store::TimeBounds& bounds) {
  shard::Shard& shard = *port_.find_shard();
  if (!shard.get_slot_ownership().is_served(slot)) return {};
  store::Transaction& transaction = shard.get_database().begin(
      {.mode = store::TransactionMode::kReplica, .now_ms = now_ms_, .time_bounds = &bounds});
  reply_buffer_.clear();
  try {
    commands::CommandContext context{transaction, arguments, reply_, *this};
    commands::execute_command(spec, context);
    add_byte_work(reply_buffer_.size());
  } catch (const commands::WorkLimitExceeded&) {
    reply_buffer_.clear();
  }
  if (transaction.finish().wait_reason != store::WaitReason::kNone) return {};
  return reply_buffer_;
}

const commands::CommandTable& ReadRepeater::get_command_table() const {
  return port_.get_context().commands;
}

commands::ScriptEngine& ReadRepeater::get_script_engine() { return port_.get_script_engine(); }

void ReadRepeater::handle_work_limit(std::size_t /*unit_count*/) {
  throw commands::WorkLimitExceeded();
}

}  // namespace keelkv::server
