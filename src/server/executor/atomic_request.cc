#include "server/executor/atomic_request.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "commands/command_context.h"
#include "commands/command_error.h"
#include "commands/log_space.h"
#include "resp/reply_parser.h"
#include "server/executor/access_policy.h"

namespace keelkv::server {
namespace {

using commands::throw_error;

// The methods throw CommandError only before they have written a reply.
struct RequestRun {
  void run_command() const {
    environment.execute_nested_command(*request.spec, request.arguments, &transaction);
  }

  [[noreturn]] void refuse_request(Outcome outcome, std::string_view error) const {
    environment.set_failure(make_write_refusal(request, outcome, error));
    throw_error("{}", request.is_block() ? describe_discarded_block(error) : std::string(error));
  }

  // A block must fail as a whole, and a token must not store the refusal of its command.
  void refuse_writes() const {
    if (request.token == nullptr &&
        (!request.is_block() || (request.queue->flags & commands::kWrite) == 0))
      return;
    refuse_request(Outcome::kMigrating, commands::kMigratingError);
  }

  void run_command_with_token() const {
    const IdempotencyToken token(transaction, request, reply.get_protocol());
    if (const std::optional<commands::TokenValue> stored = token.find_reply()) {
      environment.record_token_replay();
      reply.write_raw(stored->reply);
      return;
    }
    const std::optional<std::string_view>& watched_key = request.token->watched_key;
    if (watched_key && !environment.check_watched_key(transaction, *watched_key)) {
      throw_error("CHANGED the key of IFWATCHED is not watched, or has changed since WATCH");
    }
    if (is_refused_for_memory(request.spec->flags))
      refuse_request(Outcome::kOutOfSpace, kOutOfMemoryError);
    if (commands::is_refused_for_space(*request.spec, environment.get_log_space_level()) ||
        is_stored_read_refused(request.spec->flags)) {
      refuse_request(Outcome::kOutOfSpace, commands::kLogSpaceError);
    }
    run_and_store_reply(token);
  }

  void run_and_store_reply(const IdempotencyToken& token) const {
    std::size_t reply_begin = reply.get_position();
    const store::Transaction::Savepoint savepoint = transaction.get_savepoint();
    // The token stores `earlier_replies`, and the output from `reply_begin` on.
    std::string earlier_replies;
    bool has_error = false;
    const auto execute = [&](const commands::CommandSpec& spec, commands::Arguments arguments) {
      const std::size_t position = reply.get_position();
      const bool is_omitted = is_omitted_from_token(spec, commands::TokenValue::kNewestVersion);
      if (is_omitted) earlier_replies += reply.get_bytes_since(reply_begin);
      const std::uint32_t refusal_count = environment.get_script_refusal_count();
      environment.execute_nested_command(spec, arguments, &transaction);
      if (is_omitted) reply_begin = reply.get_position();
      // A block stores the errors of its commands, unless their cause is outside the data.
      has_error |= reply.has_error_at(position) &&
                   (!request.is_block() || environment.get_script_refusal_count() != refusal_count);
    };
    if (!request.is_block()) execute(*request.spec, request.arguments);
    for (const QueuedCommand& command : request.block)
      execute(*command.spec, command.arguments.get());
    // An error that changed nothing leaves the token unused, so that EVAL may follow NOSCRIPT.
    if (has_error && !transaction.has_requested_write(savepoint) &&
        request.remotely_written_keys.empty()) {
      return;
    }
    const std::int64_t lifetime_ms = 1000 * request.token->lifetime_seconds;
    std::string_view replies = reply.get_bytes_since(reply_begin);
    if (!earlier_replies.empty()) replies = earlier_replies.append(replies);
    token.store_reply(replies, environment.compute_token_deadline(transaction, lifetime_ms));
  }

  void run_block() const {
    if (!may_run_block()) return;
    reply.write_array_header(request.block.size());
    run_block_commands();
  }

  // The token is checked before the watches, which the first execution has invalidated.
  void run_block_with_token() const {
    const IdempotencyToken token(transaction, request, reply.get_protocol());
    if (const std::optional<commands::TokenValue> stored = token.find_reply()) {
      environment.record_token_replay();
      reply.write_array_header(1 + request.block.size());
      reply.write_simple_string("DUPLICATE");
      replay_block(*stored);
    } else if (may_run_block()) {
      reply.write_array_header(1 + request.block.size());
      reply.write_ok();
      run_and_store_reply(token);
    }
  }

  void replay_block(const commands::TokenValue& stored) const {
    const auto is_omitted = [&](const QueuedCommand& command) {
      return is_omitted_from_token(*command.spec, stored.version);
    };
    std::string_view replies = stored.reply;
    // AUTH and HELLO have a stored reply, but must also take effect on this connection.
    const auto is_executed = [&](const QueuedCommand& command) {
      return is_omitted(command) || command.spec->has_flag(commands::kNoAuth);
    };
    if (std::ranges::none_of(request.block, is_executed)) return reply.write_raw(replies);
    for (const QueuedCommand& command : request.block) {
      const std::size_t reply_bytes =
          is_omitted(command) ? 0 : resp::ReplyFramer().find_reply_end(replies).byte_count;
      if (is_executed(command)) {
        environment.execute_nested_command(*command.spec, command.arguments.get(), &transaction);
      } else {
        reply.write_raw(replies.substr(0, reply_bytes));
      }
      replies.remove_prefix(reply_bytes);
    }
  }

  // Writes the null reply if a watched key has changed.
  bool may_run_block() const {
    if (!environment.check_watches(transaction)) {
      reply.write_null_array();
      return false;
    }
    std::uint32_t flags = 0;
    for (const QueuedCommand& command : request.block) flags |= command.spec->flags;
    if (is_refused_for_memory(flags)) {
      refuse_request(Outcome::kOutOfSpace, kOutOfMemoryError);
    }
    const auto is_refused = [level =
                                 environment.get_log_space_level()](const QueuedCommand& command) {
      return commands::is_refused_for_space(*command.spec, level);
    };
    if (std::ranges::any_of(request.block, is_refused) || is_stored_read_refused(flags)) {
      refuse_request(Outcome::kOutOfSpace, commands::kLogSpaceError);
    }
    return true;
  }

  // A deletion may store its token at the memory limit, but a read would add its whole reply.
  bool is_refused_for_memory(std::uint32_t flags) const {
    const bool is_growing = (flags & commands::kDenyOom) != 0 ||
                            (request.token != nullptr && (flags & kWriteFlags) == 0);
    return is_growing && environment.is_memory_limit_reached();
  }

  // On full disks, a script can only read.
  bool is_stored_read_refused(std::uint32_t flags) const {
    return request.token != nullptr && (flags & commands::kWrite) == 0 &&
           environment.get_log_space_level() != SpaceLevel::kAvailable;
  }

  void run_block_commands() const {
    for (const QueuedCommand& command : request.block) {
      environment.execute_nested_command(*command.spec, command.arguments.get(), &transaction);
    }
  }

  const AtomicRequest& request;
  store::Transaction& transaction;
  resp::ReplyWriter& reply;
  RequestEnvironment& environment;
};

std::string describe_command(const commands::CommandSpec& spec, commands::Arguments arguments) {
  constexpr std::size_t kMaxArgumentBytes = 64;
  std::string description = absl::AsciiStrToUpper(std::string(spec.name));
  const auto append_argument = [&](std::size_t index) {
    description += fmt::format(" {:?}", arguments[index].substr(0, kMaxArgumentBytes));
  };
  if ((spec.categories & commands::kScriptingCategory) != 0 && spec.has_keys()) append_argument(1);
  const commands::KeyIndexes indexes = commands::get_key_indexes(spec, arguments);
  if (!indexes.empty()) append_argument(indexes.front());
  return description;
}

}  // namespace

bool is_connection_command(const commands::CommandSpec& spec) {
  return spec.handler == nullptr && spec.has_flag(commands::kNoScript) &&
         (spec.categories & commands::kTransactionCategory) == 0;
}

bool AtomicRequest::is_repeatable() const {
  return std::ranges::none_of(
      block, [](const QueuedCommand& command) { return is_connection_command(*command.spec); });
}

Failure make_write_refusal(const AtomicRequest& request, Outcome outcome, std::string_view error) {
  return {.outcome = outcome, .error = std::string(error), .discards_block = request.is_block()};
}

std::string describe_request(const AtomicRequest& request) {
  if (!request.is_block()) return describe_command(*request.spec, request.arguments);
  constexpr std::size_t kMaxNamedCount = 3;
  std::vector<std::string> names;
  for (const QueuedCommand& command :
       request.block.first(std::min(request.block.size(), kMaxNamedCount))) {
    names.push_back(describe_command(*command.spec, command.arguments.get()));
  }
  return fmt::format("EXEC with {} commands ({}{})", request.block.size(), fmt::join(names, ", "),
                     request.block.size() > kMaxNamedCount ? ", ..." : "");
}

std::optional<std::string> check_block_permissions(commands::Environment& environment,
                                                   std::span<const QueuedCommand> block) {
  for (const QueuedCommand& command : block) {
    const auto error = environment.check_permissions(*command.spec, command.arguments.get());
    if (error) return describe_discarded_block(*error);
  }
  return std::nullopt;
}

void run_atomic_request(const AtomicRequest& request, store::Transaction& transaction,
                        resp::ReplyWriter& reply, RequestEnvironment& environment) {
  const RequestRun run{request, transaction, reply, environment};
  try {
    if (transaction.is_migrating()) run.refuse_writes();
    if (request.is_block()) {
      request.token == nullptr ? run.run_block() : run.run_block_with_token();
    } else {
      request.token == nullptr ? run.run_command() : run.run_command_with_token();
    }
  } catch (const commands::CommandError& error) {
    reply.write_error(error.what());
  }
}

}  // namespace keelkv::server
