#include "server/executor/transaction_commands.h"

#include "commands/argument_parsing.h"
#include "commands/token_value.h"
#include "server/endpoint/cluster_dispatch.h"
#include "server/executor/session_block.h"

namespace keelkv::server {
namespace {

using namespace commands;
using resp::ReplyWriter;

bool uses_all_slots(const CommandSpec& spec) { return spec.handler != nullptr && !spec.has_keys(); }

// A command such as FLUSHALL has to wait while any slot is frozen for a move.
bool admit_transaction(Session& client, const shard::Operation& request, bool needs_all_slots) {
  ShardExecutor& executor = client.get_executor();
  return !executor.check_admission(request) &&
         !(needs_all_slots && executor.check_admission({.access = request.access}));
}

const CommandSpec& resolve_wrapped_command(Session& client, Arguments arguments,
                                           std::optional<Slot>& slot) {
  if (arguments.empty()) throw_error("ERR IDEMPOTENT needs a command, except directly after MULTI");
  const CommandSpec* const spec = client.get_command_table().resolve_command(arguments);
  if (spec == nullptr) throw_error("{}", client.get_command_table().describe_rejection(arguments));
  if (spec->handler == nullptr || spec->has_flag(kNotQueued | kNoMulti)) {
    throw_error("ERR IDEMPOTENT cannot wrap '{}'", spec->name);
  }
  if (spec->is_audited) client.get_audit_record().add_command(*spec, arguments, "idempotent");
  if (const auto error = client.check_permissions(*spec, arguments)) throw_error("{}", *error);
  if (!merge_key_slots(*spec, arguments, slot)) throw_error("{}", kCrossSlotError);
  return *spec;
}

// The token can select any slot, so its option PAUSE needs the permission to pause other clients.
bool may_pause_writers(const Session& client) {
  const std::array<std::string_view, 3> command{"CLIENT", "PAUSE", "0"};
  const CommandSpec* const spec = client.get_command_table().resolve_command(command);
  return spec == nullptr || (client.get_user() != nullptr && client.get_user()->may_run(*spec));
}

void execute_idempotent(Session& client, Arguments arguments, ReplyWriter& /*reply*/) {
  const TokenRequest token = parse_client_token(client, arguments);
  std::optional<Slot> slot = get_key_slot(token.name);
  const CommandSpec& spec = resolve_wrapped_command(client, token.command, slot);
  if (token.watched_key && get_key_slot(*token.watched_key) != slot)
    throw_error("{}", kCrossSlotError);
  const shard::Operation request = client.get_executor().make_operation(kWrite, slot);
  if (!admit_transaction(client, request, uses_all_slots(spec))) return;
  if (const auto error = check_nested_command(client, spec, token.command))
    throw_error("{}", *error);
  if (token.pause_ms > 0 && may_pause_writers(client)) {
    const bool is_refused = !client.get_watches().is_key_unchanged(token.watched_key.value_or(""));
    shard::Shard& copy = *client.get_port_executor().find_shard();
    copy.pause_other_writers(client.get_output().get_gate(), get_key_slot(token.name),
                             is_refused ? token.pause_ms * 1ms : 0ms);
  }
  client.get_executor().execute_atomically(
      request, {.spec = &spec, .arguments = token.command, .token = &token});
  if (!token.watched_key) return;
  // The watches have ignored this command's writes, so a later EXEC cannot rely on them.
  client.get_watches().set_ignores_writes(false);
  if (!client.get_watches().is_empty()) client.get_watches().invalidate();
}

bool is_token(const QueuedCommand& command) { return command.spec->has_flag(kHasToken); }

void execute_queue(Session& client, const CommandQueue& queue, ReplyWriter& reply) {
  if (queue.has_rejected_command) {
    throw_error("EXECABORT Transaction discarded because of previous errors.");
  }
  // An endpoint executes only a block without keys by itself, whose channels may have any slots.
  if (queue.has_several_slots && !client.get_port_executor().is_endpoint())
    throw_error("{}", kCrossSlotError);
  std::span<const QueuedCommand> block = queue.commands;
  const std::optional<TokenRequest> token = take_token_request(block, client);
  if (const auto error = check_block_permissions(client.get_executor().get_environment(), block))
    throw_error("{}", *error);
  for (const QueuedCommand& command : block) {
    if (const auto error = check_nested_command(client, *command.spec, command.arguments.get()))
      throw_error("{}", describe_discarded_block(*error));
  }
  if (!client.get_executor().needs_keyspace(queue)) {
    reply.write_array_header(block.size());
    SessionBlock session_block(client);
    for (const QueuedCommand& command : block) session_block.execute_command(command);
    return;
  }
  const shard::Operation request = client.get_executor().make_operation(queue.flags, queue.slot);
  const bool needs_all_slots = std::ranges::any_of(
      block, [](const QueuedCommand& command) { return uses_all_slots(*command.spec); });
  if (!admit_transaction(client, request, needs_all_slots)) return;
  client.get_executor().execute_atomically(
      request, {.block = block, .token = token ? &*token : nullptr, .queue = &queue});
}

void execute_exec(Session& client, Arguments /*arguments*/, ReplyWriter& reply) {
  std::shared_ptr<CommandQueue> queue = client.take_command_queue();
  if (!queue) throw_error("ERR EXEC without MULTI");
  try {
    execute_queue(client, *queue, reply);
  } catch (const CommandError& error) {
    reply.write_error(error.what());
  }
  client.get_watches().set_ignores_writes(false);
  if (client.get_request_state() != RequestState::kExecuting) {
    client.set_command_queue(std::move(queue));
  } else {
    client.get_watches().clear();
  }
}

void execute_multi(Session& client, Arguments /*arguments*/, ReplyWriter& reply) {
  client.set_command_queue(std::make_shared<CommandQueue>());
  reply.write_ok();
}

void execute_discard(Session& client, Arguments /*arguments*/, ReplyWriter& reply) {
  if (!client.take_command_queue()) throw_error("ERR DISCARD without MULTI");
  client.get_watches().clear();
  reply.write_ok();
}

// The reply waits for earlier writes of the keys, so later reads of this client see them.
void execute_watch(CommandContext& context) {
  constexpr std::size_t kMaxKeysPerStep = 1024;
  for (Arguments keys = context.arguments.subspan(1); !keys.empty();) {
    const Arguments step_keys = keys.first(std::min(keys.size(), kMaxKeysPerStep));
    keys = keys.subspan(step_keys.size());
    context.environment.use_session([&](Environment& environment) {
      Session& client = get_session(environment);
      for (const std::string_view key : step_keys) {
        const bool exists = context.transaction.open_without_value(key).exists();
        // The release of a lock may belong to this client's previous request.
        if (!context.transaction.must_wait()) client.get_watches().add_key(key, exists);
      }
      client.get_port_executor().update_key_observer();
    });
  }
  context.reply.write_ok();
}

// A block keeps its watches until EXEC ends, because it may be undone and executed again.
void execute_unwatch(Session& client, Arguments /*arguments*/, ReplyWriter& reply) {
  if (!client.is_in_nested_command()) client.get_watches().clear();
  reply.write_ok();
}

// A restore writes the archived tokens with this. The key only selects a slot.
void execute_tokenset(CommandContext& context) {
  ArgumentReader reader(context.arguments, 2);
  const std::string_view name = reader.read_next();
  const std::string_view bytes = reader.read_next();
  const UnixMilliseconds deadline = parse_integer_in_range(reader.read_next(), 1, INT64_MAX);
  const bool keeps_existing = reader.accept_keyword("nx");
  std::optional<UnixMilliseconds> expected_deadline;
  if (!keeps_existing && reader.accept_keyword("ifdeadline", 1))
    expected_deadline = parse_integer_in_range(reader.read_next(), 0, INT64_MAX);
  const bool is_fence = reader.accept_keyword("fence");
  reader.expect_end();
  if (is_fence) {
    context.environment.use_session([](Environment& environment) {
      get_session(environment).get_port_executor().get_watches().record_shard_change();
    });
  }
  const TokenValue value = TokenValue::decode(bytes);
  if ((name.size() != kTokenHashBytes && !TokenReference::decode(name)) ||
      value.version < TokenValue::kUnscopedVersion || value.version > TokenValue::kNewestVersion ||
      value.scope.size() % TokenScope::get_hash_bytes(value.version) != 0) {
    throw_error("ERR expected a name of {} bytes and a token of format {} to {}", kTokenHashBytes,
                TokenValue::kUnscopedVersion, TokenValue::kNewestVersion);
  }
  context.environment.add_byte_work(bytes.size());
  store::Key key = context.transaction.open_token(get_key_slot(context.arguments[1]), name);
  // Another deadline shows that a client has used the token since the caller read it.
  const bool may_replace =
      !keeps_existing && (!expected_deadline || key.get_deadline() == *expected_deadline ||
                          key.get_deadline() == deadline);
  if ((may_replace || !key.exists()) && !context.transaction.has_reached(deadline))
    context.transaction.set_string(key, value.encode(), deadline);
  context.reply.write_ok();
}

constexpr std::uint32_t kControl = kAnyRole | kNoScript;
constexpr std::uint32_t kCategory = kTransactionCategory;
constexpr RowFactory make_row{kTransactionCategory};

constexpr std::array kCommands{
    make_session_row<execute_multi>("multi", 1, kControl | kFast | kNoMulti, kCategory),
    make_session_row<execute_exec>("exec", 1, kControl | kNotQueued | kExecutesQueue, kCategory),
    make_session_row<execute_discard>("discard", 1, kControl | kFast | kNotQueued, kCategory),
    make_row("watch", -2, kControl | kFast | kNoMulti, kAllKeys, execute_watch, "key [key ...]"),
    make_session_row<execute_unwatch>("unwatch", 1, kControl | kFast, kCategory),
    RowFactory{kKeyspaceCategory | kDangerousCategory}(
        "tokenset", -5, kWrite | kDenyOom | kNoScript | kNoFork, kOneKey, execute_tokenset,
        "key name value unix-time-milliseconds [NX | IFDEADLINE unix-time-milliseconds] [FENCE]"),
    make_session_row<execute_idempotent>(
        "idempotent", -2, kWrite | kNoScript | kHasToken, kCategory,
        "token [EX seconds | NOSTORE] [IFWATCHED key [PAUSE milliseconds]] [command [arg ...]]",
        kOneKey),
};

}  // namespace

TokenRequest parse_client_token(const Session& client, Arguments arguments) {
  TokenRequest token = parse_token_request(arguments);
  if (const User* user = client.get_user()) {
    token.user_name = user->get_name();
    token.may_use_all_keys = user->may_use_all_keys();
  }
  return token;
}

std::optional<TokenRequest> take_token_request(std::span<const QueuedCommand>& block,
                                               const Session& client) {
  std::optional<TokenRequest> token;
  if (!block.empty() && is_token(block.front())) {
    token = parse_client_token(client, block.front().arguments.get());
    block = block.subspan(1);
  }
  if ((token && !token->command.empty()) || std::ranges::any_of(block, is_token)) {
    throw_error("{}", describe_discarded_block(
                          "IDEMPOTENT must directly follow MULTI, and takes no command there"));
  }
  return token;
}

std::span<const CommandSpec> get_transaction_commands() { return kCommands; }

}  // namespace keelkv::server
