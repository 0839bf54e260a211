// MULTI, EXEC and WATCH, and IDEMPOTENT, which makes a command or a transaction safe to send again.
#include "base/bytes.h"
#include "base/checksum.h"
#include "base/injection.h"
#include "server/commands/session_commands.h"

namespace keelkv::server {
namespace {

using namespace commands;

constexpr std::string_view kIdempotentName = "idempotent";
constexpr std::int64_t kDefaultTokenSeconds = 600;
constexpr std::int64_t kMaxTokenSeconds = 30 * 24 * 3600;
constexpr std::size_t kMaxTokenBytes = 1024;
constexpr char kTokenFormatVersion = 1;

struct TokenRequest {
  std::string_view name;
  std::int64_t lifetime_seconds = kDefaultTokenSeconds;
  Arguments command;  // Empty inside MULTI.
};

TokenRequest parse_token_request(Arguments arguments) {
  TokenRequest request{.name = arguments[1]};
  if (request.name.size() > kMaxTokenBytes) {
    throw_error("ERR token of {} bytes exceeds {} bytes", request.name.size(), kMaxTokenBytes);
  }
  ArgumentReader reader(arguments, 2);
  if (reader.accept_keyword("ex", 1)) {
    request.lifetime_seconds = parse_integer_in_range(reader.read_next(), 1, kMaxTokenSeconds);
  }
  request.command = reader.get_remaining();
  return request;
}

std::uint64_t extend_fingerprint(std::uint64_t fingerprint, const CommandSpec& spec,
                                 Arguments arguments) {
  fingerprint = compute_checksum(spec.name, fingerprint + arguments.size());
  for (const std::string_view argument : arguments.subspan(1)) {
    fingerprint = compute_checksum(argument, fingerprint);
  }
  return fingerprint;
}

// An idempotency token within one transaction. Its value is a version byte, the RESP version, the
// fingerprint of the request, and the reply (docs/formats/tokens.md).
class Token {
 public:
  Token(store::Transaction& transaction, const TokenRequest& request, std::uint64_t fingerprint,
        resp::Protocol protocol)
      : transaction_(transaction), request_(request) {
    ByteWriter writer(header_);
    writer.write_byte(kTokenFormatVersion);
    writer.write_byte(std::to_underlying(protocol));
    writer.write_fixed(fingerprint);
  }

  // Returns the reply of the first execution, if there was one. Throws if its request differed.
  std::optional<std::string_view> find_reply() const {
    const store::Key key = open_key();
    if (!key.exists()) return std::nullopt;
    if (!key.get_string().starts_with(header_)) {
      throw_error("ERR token was already used with a different request or RESP version");
    }
    reach_injection_point("server_token_replayed");
    return key.get_string().substr(header_.size());
  }

  void store_reply(std::string_view reply) const {
    store::Key key = open_key();
    transaction_.set_string(key, std::string(header_).append(reply),
                            transaction_.get_now_ms() + (1000 * request_.lifetime_seconds));
  }

 private:
  store::Key open_key() const {
    return transaction_.open_token(get_key_slot(request_.name), request_.name);
  }

  store::Transaction& transaction_;
  const TokenRequest& request_;
  std::string header_;
};

// Runs `body` as one transaction. It may throw before it has written a reply.
template <typename Body>
void execute_with_error_reply(Session& session, const shard::Request& request, Body body) {
  session.execute_transaction(request, [&](store::Transaction& transaction) {
    try {
      body(transaction);
    } catch (const CommandError& error) {
      session.get_reply().write_error(error.what());
    }
  });
}

bool uses_all_slots(const CommandSpec& spec) { return spec.handler != nullptr && !spec.has_keys(); }

// A command such as FLUSHALL has to wait while any slot is frozen for a move.
bool admit_transaction(Session& session, const shard::Request& request, bool needs_all_slots) {
  return session.admit(request) && (!needs_all_slots || session.admit({.access = request.access}));
}

const CommandSpec& resolve_wrapped_command(Session& session, Arguments arguments,
                                           std::optional<Slot>& slot) {
  if (arguments.empty()) throw_error("ERR IDEMPOTENT needs a command, except directly after MULTI");
  const CommandSpec* const spec = session.get_command_table().resolve_command(arguments);
  if (spec == nullptr) throw_error("{}", session.get_command_table().describe_rejection(arguments));
  if (spec->handler == nullptr || spec->has_flag(kNotQueued | kNoMulti)) {
    throw_error("ERR IDEMPOTENT cannot wrap '{}'", spec->name);
  }
  if (const auto error = session.check_permissions(*spec, arguments)) throw_error("{}", *error);
  if (!merge_key_slots(*spec, arguments, slot)) throw_error("{}", kCrossSlotError);
  return *spec;
}

void execute_idempotent(Session& session, Arguments arguments, ReplyWriter& reply) {
  const TokenRequest token_request = parse_token_request(arguments);
  std::optional<Slot> slot = get_key_slot(token_request.name);
  const CommandSpec& spec = resolve_wrapped_command(session, token_request.command, slot);
  const shard::Request request = session.make_shard_request(kWrite, slot);
  if (!admit_transaction(session, request, uses_all_slots(spec))) return;
  execute_with_error_reply(session, request, [&](store::Transaction& transaction) {
    const Token token(transaction, token_request,
                      extend_fingerprint(0, spec, token_request.command), reply.get_protocol());
    if (const std::optional<std::string_view> first_reply = token.find_reply()) {
      ++session.get_port().get_statistics().replayed_token_count;
      reply.write_raw(*first_reply);
      return;
    }
    if (session.is_memory_limit_reached()) throw_error("{}", kOutOfMemoryError);
    const std::size_t reply_begin = reply.get_position();
    const std::size_t effects_bytes = transaction.get_effects_bytes();
    session.execute_nested_command(spec, token_request.command, &transaction);
    // An error that changed nothing leaves the token unused, as for EVAL after NOSCRIPT.
    const std::string_view reply_bytes = reply.get_bytes_since(reply_begin);
    if (!reply_bytes.starts_with('-') || transaction.get_effects_bytes() > effects_bytes) {
      token.store_reply(reply_bytes);
    }
  });
}

using QueuedCommands = std::span<const CommandQueue::Command>;

// Runs one EXEC, whose queue holds no rejected command.
class QueueExecution {
 public:
  QueueExecution(Session& session, const CommandQueue& queue)
      : session_(session), reply_(session.get_reply()), queue_(queue), commands_(queue.commands) {}

  // For a queue that needs no keys.
  void run_without_transaction() const {
    check_permissions();
    reply_.write_array_header(commands_.size());
    run_commands(nullptr);
  }

  void run(store::Transaction& transaction) {
    const std::optional<TokenRequest> token_request = take_token_request();
    check_permissions();
    if (token_request) {
      run_with_token(transaction, *token_request);
    } else if (may_run(transaction)) {
      reply_.write_array_header(commands_.size());
      run_commands(&transaction);
    }
  }

 private:
  [[noreturn]] static void throw_abort(std::string_view cause) {
    throw_error("EXECABORT Transaction discarded because of: {}", cause);
  }

  static bool is_token(const CommandQueue::Command& command) {
    return command.spec->name == kIdempotentName;
  }

  std::optional<TokenRequest> take_token_request() {
    std::optional<TokenRequest> request;
    if (!commands_.empty() && is_token(commands_.front())) {
      request = parse_token_request(commands_.front().arguments.get());
      commands_ = commands_.subspan(1);
    }
    if ((request && !request->command.empty()) || std::ranges::any_of(commands_, is_token)) {
      throw_abort("IDEMPOTENT must directly follow MULTI, and takes no command there");
    }
    return request;
  }

  // The user's rules may have changed since the commands were queued.
  void check_permissions() const {
    for (const CommandQueue::Command& command : commands_) {
      const auto error = session_.check_permissions(*command.spec, command.arguments.get());
      if (error) throw_abort(*error);
    }
  }

  // Writes the null reply if a watched key has changed.
  bool may_run(store::Transaction& transaction) const {
    // Opening a key deletes it if it has expired, and makes the reply depend on its last write.
    for (const std::string& key : session_.get_watched_keys()) {
      if (session_.get_port().find_shard()->get_slot_ownership().is_served(get_key_slot(key))) {
        transaction.open(key);
      } else {
        session_.invalidate_watches();
      }
    }
    if (session_.are_watches_invalid()) {
      reply_.write_null_array();
      return false;
    }
    if ((queue_.flags & kDenyOom) != 0 && session_.is_memory_limit_reached()) {
      throw_abort(kOutOfMemoryError);
    }
    return true;
  }

  void run_commands(store::Transaction* transaction) const {
    session_.clear_watches();
    for (const CommandQueue::Command& command : commands_) {
      session_.execute_nested_command(*command.spec, command.arguments.get(), transaction);
    }
  }

  // The token is checked before the watches, which the first execution has invalidated.
  void run_with_token(store::Transaction& transaction, const TokenRequest& request) const {
    std::uint64_t fingerprint = 1;
    for (const CommandQueue::Command& command : commands_) {
      fingerprint = extend_fingerprint(fingerprint, *command.spec, command.arguments.get());
    }
    const Token token(transaction, request, fingerprint, reply_.get_protocol());
    if (const std::optional<std::string_view> first_replies = token.find_reply()) {
      ++session_.get_port().get_statistics().replayed_token_count;
      reply_.write_array_header(1 + commands_.size());
      reply_.write_simple_string("DUPLICATE");
      reply_.write_raw(*first_replies);
    } else if (may_run(transaction)) {
      reply_.write_array_header(1 + commands_.size());
      reply_.write_ok();
      const std::size_t replies_begin = reply_.get_position();
      run_commands(&transaction);
      token.store_reply(reply_.get_bytes_since(replies_begin));
    }
  }

  Session& session_;
  ReplyWriter& reply_;
  const CommandQueue& queue_;
  QueuedCommands commands_;
};

bool needs_keyspace(const Session& session, const CommandQueue& queue) {
  const auto has_handler = [](const CommandQueue::Command& command) {
    return command.spec->handler != nullptr;
  };
  return (queue.flags & kWrite) != 0 || !session.get_watched_keys().empty() ||
         std::ranges::any_of(queue.commands, has_handler);
}

void execute_queue(Session& session, const CommandQueue& queue, ReplyWriter& reply) {
  if (queue.has_rejected_command) {
    reply.write_error("EXECABORT Transaction discarded because of previous errors.");
  } else if (queue.has_several_slots) {
    reply.write_error(kCrossSlotError);
  } else if (!needs_keyspace(session, queue)) {
    QueueExecution(session, queue).run_without_transaction();
  } else {
    const shard::Request request = session.make_shard_request(queue.flags, queue.slot);
    const bool needs_all_slots = std::ranges::any_of(
        queue.commands, [](const auto& command) { return uses_all_slots(*command.spec); });
    if (!admit_transaction(session, request, needs_all_slots)) return;
    execute_with_error_reply(session, request, [&](store::Transaction& transaction) {
      QueueExecution(session, queue).run(transaction);
    });
  }
}

void execute_exec(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  std::unique_ptr<CommandQueue> queue = std::move(session.get_command_queue());
  if (!queue) throw_error("ERR EXEC without MULTI");
  const bool had_watches = !session.get_watched_keys().empty();
  execute_queue(session, *queue, reply);
  if (session.is_request_deferred()) {
    // A script that waits for a slot move has undone the transaction after the watches ended.
    if (had_watches && session.get_watched_keys().empty()) session.invalidate_watches();
    session.get_command_queue() = std::move(queue);
  } else {
    session.clear_watches();
  }
}

void execute_multi(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  session.get_command_queue() = std::make_unique<CommandQueue>();
  reply.write_ok();
}

void execute_discard(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  if (!std::exchange(session.get_command_queue(), nullptr))
    throw_error("ERR DISCARD without MULTI");
  session.clear_watches();
  reply.write_ok();
}

// The reply waits for earlier writes of the keys, so later reads of this client see them.
void execute_watch(CommandContext& context) {
  for (const std::string_view key : context.arguments.subspan(1)) {
    get_session(context).add_watch(key, context.transaction.open(key).exists());
  }
  context.reply.write_ok();
}

void execute_unwatch(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  session.clear_watches();
  reply.write_ok();
}

constexpr std::uint32_t kControl = kAnyRole | kNoScript;
constexpr std::uint32_t kCategory = kTransactionCategory;
constexpr RowFactory make_row{kTransactionCategory};

constexpr std::array kCommands{
    make_session_row<execute_multi>("multi", 1, kControl | kFast | kNoMulti, kCategory),
    make_session_row<execute_exec>("exec", 1, kControl | kNotQueued, kCategory),
    make_session_row<execute_discard>("discard", 1, kControl | kFast | kNotQueued, kCategory),
    make_row("watch", -2, kControl | kFast | kNoMulti, kAllKeys, execute_watch, "key [key ...]"),
    make_session_row<execute_unwatch>("unwatch", 1, kControl | kFast, kCategory),
    make_session_row<execute_idempotent>(kIdempotentName, -2, kWrite | kDenyOom | kNoScript,
                                         kCategory, "token [EX seconds] [command [arg ...]]",
                                         kOneKey),
};

}  // namespace

std::span<const CommandSpec> get_transaction_commands() { return kCommands; }

}  // namespace keelkv::server
