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
  std::vector<store::Entry*> tokens;
  const std::uint64_t cursor =
      store::KeyspaceReader(context.transaction)
          .scan_tokens(get_key_slot(context.arguments[1]), parse_scan_cursor(context.arguments[2]),
                       kTokensPerPage, tokens);
  context.reply.write_array_header(2);
  context.reply.write_bulk_string(std::to_string(cursor));
  context.reply.write_array_header(2 * tokens.size());
  for (const store::Entry* token : tokens) {
    const std::string_view scope = TokenValue::decode(token->get_string()).scope;
    context.environment.add_byte_work(scope.size());
    context.reply.write_bulk_string(token->get_name());
    context.reply.write_bulk_string(scope);
  }
}

void execute_tokendel(CommandContext& context) {
  ArgumentReader reader(context.arguments, 3);
  const bool invalidates = reader.accept_keyword("invalidate");
  reader.expect_end();
  store::Key key =
      context.transaction.open_token(get_key_slot(context.arguments[1]), context.arguments[2]);
  const TokenValue stored = TokenValue::decode(key.get_string());
  // A missing token has version 0, and so have the entries of a migration, which share the table.
  if (stored.version == 0) return context.reply.write_integer(0);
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
                              execute_tokendel, "key name [INVALIDATE]")),
    make_row("tokenscan", 3, kReadOnly | kNoScript | kNoMulti | kNoFork, kOneKey, execute_tokenscan,
             "key cursor"),
};

}  // namespace

std::span<const CommandSpec> get_token_commands() { return kCommands; }

}  // namespace keelkv::commands
