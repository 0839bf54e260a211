#pragma once

#include <string_view>
#include <utility>

#include "commands/command_spec.h"
#include "commands/environment.h"
#include "resp/reply_writer.h"

namespace keelkv::store {
class Transaction;
}

namespace keelkv::commands {

struct SlotScope;

inline constexpr std::string_view kOutOfMemoryError =
    "OOM command not allowed when used memory > 'maxmemory'.";
inline constexpr std::string_view kMigratingError =
    "MIGRATING The cluster accepts no writes until its live migration or restore has ended";

// Holds everything that a command handler can reach. Handlers know nothing about logs or sockets.
struct CommandContext {
  store::Transaction& transaction;
  // Index 0 is the command name. The arity is already checked.
  Arguments arguments;
  resp::ReplyWriter& reply;
  Environment& environment;
  bool is_script_call = false;
  // The source of a live migration has executed the command, and it must have the same result here.
  bool is_replicated = false;
  // This is set if an endpoint executes a command without keys on some of the slots.
  SlotScope* scope = nullptr;

  void notify_event(EventClass event_class, std::string_view event, std::string_view key) const {
    if ((environment.get_settings().enabled_event_classes & event_class) != 0) [[unlikely]] {
      environment.add_keyspace_event(event_class, event, key);
    }
  }

  // See Environment::add_work().
  void add_work(std::size_t unit_count) const { environment.add_work(unit_count); }
  void add_byte_work(std::size_t byte_count) const { environment.add_byte_work(byte_count); }

  // After true the handler writes no reply. After false it replies as if it had timed out.
  bool request_blocking(BlockingRequest request) const {
    return !is_script_call && environment.request_blocking(std::move(request));
  }
};

// Runs `spec.handler`, or `spec.session_handler` if that is the one set. Replaces the partial reply
// of a handler that throws CommandError with the error. Undoes a command whose reply exceeds
// CommandSettings::max_reply_bytes. After a RequestInterruption, the caller discards the reply.
void execute_command(const CommandSpec& spec, CommandContext& context);

// Runs `spec.session_handler`, with the same error handling.
void execute_session_command(const CommandSpec& spec, Environment& environment, Arguments arguments,
                             resp::ReplyWriter& reply);

}  // namespace keelkv::commands
