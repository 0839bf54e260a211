// The commands with which a repair finds and removes the idempotency tokens of the writes that it
// undoes. Their key only selects a slot.
#include "commands/argument_parsing.h"
#include "commands/command_context.h"
#include "commands/families.h"
#include "commands/scan.h"
#include "commands/token_value.h"
#include "store/keyspace_reader.h"

namespace keelkv::commands {
namespace {

constexpr std::size_t kTokensPerPage = 1024;

void execute_tokenscan(CommandContext& context) {
  ArgumentReader reader(context.arguments, 3);
  const bool has_details = reader.accept_keyword("details");
  reader.expect_end();
  std::vector<store::Entry*> tokens;
  const std::uint64_t cursor =
      store::KeyspaceReader(context.transaction)
          .scan_tokens(get_key_slot(context.arguments[1]), parse_table_cursor(context.arguments[2]),
                       kTokensPerPage, tokens);
  context.reply.write_array_header(2);
  context.reply.write_bulk_string(std::to_string(make_table_cursor(cursor)));
  context.reply.write_array_header((has_details ? 4 : 2) * tokens.size());
  for (const store::Entry* token : tokens) {
    const TokenValue value = TokenValue::decode(token->get_string());
    context.environment.add_byte_work(value.scope.size());
    context.reply.write_bulk_string(token->get_name());
    if (has_details) {
      context.reply.write_bulk_string(value.scope);
      context.reply.write_integer(value.version);
      context.reply.write_integer(token->get_deadline());
    } else if (value.scope.empty()) {
      context.reply.write_bulk_string("");
    } else {
      context.reply.write_bulk_string(
          TokenScope::decode(value.scope, value.version).encode(TokenValue::kScopedVersion));
    }
  }
}

void execute_tokendel(CommandContext& context) {
  ArgumentReader reader(context.arguments, 3);
  const bool invalidates = reader.accept_keyword("invalidate");
  std::optional<UnixMilliseconds> deadline;
  if (reader.accept_keyword("ifdeadline", 1))
    deadline = parse_integer_in_range(reader.read_next(), 0, INT64_MAX);
  reader.expect_end();
  store::Key key =
      context.transaction.open_token(get_key_slot(context.arguments[1]), context.arguments[2]);
  const TokenValue stored = TokenValue::decode(key.get_string());
  // A missing token has version 0, and so have the entries of a migration, which share the table.
  if (stored.version == 0 || (deadline && *deadline != key.get_deadline()))
    return context.reply.write_integer(0);
  context.reply.write_integer(1);
  if (invalidates) {
    const TokenValue value{.version = stored.version, .scope = stored.scope};
    context.transaction.set_string(key, value.encode(), key.get_deadline());
  } else {
    context.transaction.delete_key(key);
  }
}

constexpr RowFactory make_row{kKeyspaceCategory | kDangerousCategory};

constexpr CommandSpec kCommands[] = {
    mark_as_deleting(make_row("tokendel", -3, kWrite | kNoScript | kNoFork, kOneKey,
                              execute_tokendel,
                              "key name [INVALIDATE] [IFDEADLINE unix-time-milliseconds]")),
    make_row("tokenscan", -3, kReadOnly | kNoScript | kNoMulti | kNoFork, kOneKey,
             execute_tokenscan, "key cursor [DETAILS]"),
};

}  // namespace

std::span<const CommandSpec> get_token_commands() { return kCommands; }

}  // namespace keelkv::commands
