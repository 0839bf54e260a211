// The deadlines of keys.
#include <limits>

#include "commands/expiry.h"
#include "commands/families.h"

namespace keelkv::commands {
namespace {

template <TimeFormat kFormat>
void execute_expire(CommandContext& context) {
  const ExpiryCondition condition(context.arguments.subspan(3));
  const UnixMilliseconds deadline = parse_deadline(context, context.arguments[2], kFormat,
                                                   std::numeric_limits<std::int64_t>::min());
  Key key = context.transaction.open_without_value(context.arguments[1]);
  const bool is_allowed = key.exists() && condition.allows_change(key.get_deadline(), deadline);
  if (is_allowed) expire_key(context, key, deadline);
  context.reply.write_integer(is_allowed);
}

template <TimeFormat kFormat>
void execute_ttl(CommandContext& context) {
  const Key key = context.transaction.open_without_value(context.arguments[1]);
  write_deadline(context, key.exists() ? std::optional(key.get_deadline()) : std::nullopt, kFormat);
}

void execute_persist(CommandContext& context) {
  Key key = context.transaction.open_without_value(context.arguments[1]);
  context.reply.write_integer(persist_key(context, key));
}

constexpr RowFactory make_row{kKeyspaceCategory};

constexpr CommandSpec kCommands[] = {
    make_row("expire", -3, kWrite | kFast, kOneKey, execute_expire<kRelativeSeconds>,
             "key seconds [NX | XX | GT | LT]"),
    make_row("expireat", -3, kWrite | kFast, kOneKey, execute_expire<kUnixSeconds>,
             "key unix-seconds [NX | XX | GT | LT]"),
    make_row("expiretime", 2, kReadOnly | kFast, kOneKey, execute_ttl<kUnixSeconds>, "key"),
    make_row("persist", 2, kWrite | kFast, kOneKey, execute_persist, "key"),
    make_row("pexpire", -3, kWrite | kFast, kOneKey, execute_expire<kRelativeMilliseconds>,
             "key milliseconds [NX | XX | GT | LT]"),
    make_row("pexpireat", -3, kWrite | kFast, kOneKey, execute_expire<kUnixMilliseconds>,
             "key unix-milliseconds [NX | XX | GT | LT]"),
    make_row("pexpiretime", 2, kReadOnly | kFast, kOneKey, execute_ttl<kUnixMilliseconds>, "key"),
    make_row("pttl", 2, kReadOnly | kFast, kOneKey, execute_ttl<kRelativeMilliseconds>, "key"),
    make_row("ttl", 2, kReadOnly | kFast, kOneKey, execute_ttl<kRelativeSeconds>, "key"),
};

}  // namespace

std::span<const CommandSpec> get_expiry_commands() { return kCommands; }

}  // namespace keelkv::commands
