#include <algorithm>
#include <limits>

#include "commands/arithmetic.h"
#include "commands/expiry.h"
#include "commands/families.h"

namespace keelkv::commands {
namespace {

enum class SetCondition : std::uint8_t { kAlways, kIfMissing, kIfExists, kIfEqual };

struct SetOptions {
  SetCondition condition = SetCondition::kAlways;
  std::string_view expected_value;
  bool returns_old_value = false;
  bool keeps_deadline = false;
  UnixMilliseconds deadline = kNoDeadline;
};

// IFEQ and GET are accepted only if `is_single_key`.
SetOptions parse_set_options(const CommandContext& context, std::size_t first_index,
                             bool is_single_key) {
  SetOptions options;
  ExpiryOption expiry;
  const auto may_choose = [&](SetCondition condition) {
    return options.condition == SetCondition::kAlways || options.condition == condition;
  };
  for (ArgumentReader reader(context.arguments, first_index); reader.has_next();) {
    if (expiry.accept_option(reader, "keepttl")) continue;
    if (may_choose(SetCondition::kIfMissing) && reader.accept_keyword("nx")) {
      options.condition = SetCondition::kIfMissing;
    } else if (may_choose(SetCondition::kIfExists) && reader.accept_keyword("xx")) {
      options.condition = SetCondition::kIfExists;
    } else if (is_single_key && options.condition == SetCondition::kAlways &&
               reader.accept_keyword("ifeq", 1)) {
      options.condition = SetCondition::kIfEqual;
      options.expected_value = reader.read_next();
    } else if (is_single_key && reader.accept_keyword("get")) {
      options.returns_old_value = true;
    } else {
      throw_syntax_error();
    }
  }
  options.keeps_deadline = expiry.has_keyword();
  options.deadline = expiry.get_deadline(context, 1);
  return options;
}

bool is_condition_met(const Key& key, const SetOptions& options) {
  switch (options.condition) {
    case SetCondition::kAlways:
      return true;
    case SetCondition::kIfMissing:
      return !key.exists();
    case SetCondition::kIfExists:
      return key.exists();
    case SetCondition::kIfEqual:
      if (key.has_other_type(ValueType::kString)) throw_wrong_type_error();
      return key.exists() && key.get_string() == options.expected_value;
  }
  std::unreachable();
}

void store_string(CommandContext& context, Key& key, std::string_view value,
                  const SetOptions& options) {
  if (has_passed(context, options.deadline)) {
    if (key.exists()) expire_key(context, key, options.deadline);
    return;
  }
  context.transaction.set_string(key, value,
                                 options.keeps_deadline ? key.get_deadline() : options.deadline);
  context.notify_event(kStringEvent, "set", key.get_name());
  if (options.deadline != kNoDeadline)
    context.notify_event(kGenericEvent, "expire", key.get_name());
}

void write_string_or_null(CommandContext& context, const Key& key) {
  if (key.has_other_type(ValueType::kString)) throw_wrong_type_error();
  key.exists() ? context.reply.write_bulk_string(key.get_string()) : context.reply.write_null();
}

void set_first_key(CommandContext& context, std::string_view value, const SetOptions& options) {
  Key key = options.returns_old_value || options.condition == SetCondition::kIfEqual
                ? context.transaction.open(context.arguments[1])
                : context.transaction.open_without_value(context.arguments[1]);
  const bool is_allowed = is_condition_met(key, options);
  if (options.returns_old_value) {
    write_string_or_null(context, key);
  } else {
    is_allowed ? context.reply.write_ok() : context.reply.write_null();
  }
  if (is_allowed) store_string(context, key, value, options);
}

// `pairs` alternates keys and values. Sets all of them or, if one fails the condition, none.
bool set_multiple_keys(CommandContext& context, Arguments pairs, const SetOptions& options) {
  if (pairs.size() % 2 != 0) throw_arity_error(context.arguments[0]);
  if (options.condition != SetCondition::kAlways) {
    for (std::size_t index = 0; index < pairs.size(); index += 2) {
      if (!is_condition_met(context.transaction.open_without_value(pairs[index]), options))
        return false;
    }
  }
  for (std::size_t index = 0; index < pairs.size(); index += 2) {
    Key key = context.transaction.open_without_value(pairs[index]);
    store_string(context, key, pairs[index + 1], options);
  }
  return true;
}

void execute_set(CommandContext& context) {
  set_first_key(context, context.arguments[2], parse_set_options(context, 3, true));
}

template <TimeFormat kFormat>
void execute_setex(CommandContext& context) {
  set_first_key(context, context.arguments[3],
                {.deadline = parse_deadline(context, context.arguments[2], kFormat, 1)});
}

void execute_getset(CommandContext& context) {
  set_first_key(context, context.arguments[2], {.returns_old_value = true});
}

void execute_mset(CommandContext& context) {
  set_multiple_keys(context, context.arguments.subspan(1), {});
  context.reply.write_ok();
}

void execute_msetnx(CommandContext& context) {
  context.reply.write_integer(set_multiple_keys(context, context.arguments.subspan(1),
                                                {.condition = SetCondition::kIfMissing}));
}

void find_msetex_keys(Arguments arguments, KeyIndexes& indexes) {
  const std::int64_t key_count = resp::parse_int64(arguments[1]).value_or(0);
  if (key_count > (std::ssize(arguments) - 2) / 2) return;
  for (std::int64_t index = 0; index < key_count; ++index) indexes.push_back(2 + (2 * index));
}

void execute_msetex(CommandContext& context) {
  const std::size_t key_count =
      parse_integer_in_range(context.arguments[1], 1, std::numeric_limits<int>::max(),
                             "ERR invalid numkeys value or out of range");
  const std::size_t options_index = 2 + (2 * key_count);
  if (options_index > context.arguments.size()) throw_syntax_error();
  context.reply.write_integer(set_multiple_keys(context,
                                                context.arguments.subspan(2, 2 * key_count),
                                                parse_set_options(context, options_index, false)));
}

store::StringView view_first_key(CommandContext& context) {
  return check_view_type(context.transaction.open_string(context.arguments[1]));
}

void execute_get(CommandContext& context) {
  const store::StringView view = view_first_key(context);
  view.exists() ? context.reply.write_bulk_string(view.get_string()) : context.reply.write_null();
}

void execute_mget(CommandContext& context) {
  context.reply.write_array_header(context.arguments.size() - 1);
  for (const std::string_view name : context.arguments.subspan(1)) {
    const store::StringView view = context.transaction.open_string(name);
    const bool is_string = view.exists() && !view.has_wrong_type();
    is_string ? context.reply.write_bulk_string(view.get_string()) : context.reply.write_null();
  }
}

void execute_getex(CommandContext& context) {
  ExpiryOption expiry;
  for (ArgumentReader reader(context.arguments, 2); reader.has_next();) {
    if (!expiry.accept_option(reader, "persist")) throw_syntax_error();
  }
  const UnixMilliseconds deadline = expiry.get_deadline(context, 1);
  Key key = context.transaction.open(context.arguments[1]);
  write_string_or_null(context, key);
  if (key.exists() && deadline != kNoDeadline) expire_key(context, key, deadline);
  if (expiry.has_keyword()) persist_key(context, key);
}

void execute_getdel(CommandContext& context) {
  Key key = context.transaction.open(context.arguments[1]);
  write_string_or_null(context, key);
  delete_key_and_notify(context, key);
}

void execute_delifeq(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kString);
  context.reply.write_integer(key.get_string() == context.arguments[2] &&
                              delete_key_and_notify(context, key));
}

void execute_strlen(CommandContext& context) {
  context.reply.write_integer(view_first_key(context).get_string().size());
}

void execute_getrange(CommandContext& context) {
  const std::int64_t start = parse_integer(context.arguments[2]);
  const std::int64_t stop = parse_integer(context.arguments[3]);
  const std::string_view value = view_first_key(context).get_string();
  const IndexRange range = resolve_string_range(start, stop, value.size());
  context.reply.write_bulk_string(value.substr(range.begin, range.size()));
}

void write_range(CommandContext& context, Key& key, std::size_t offset, std::string_view bytes,
                 std::string_view event) {
  if (offset + bytes.size() > context.environment.get_settings().max_string_bytes) {
    throw_error("ERR string exceeds maximum allowed size (proto-max-bulk-len)");
  }
  if (!key.exists() && offset == 0) {
    context.transaction.set_string(key, bytes);
  } else {
    write_padded_range(context, key, offset, bytes);
  }
  context.notify_event(kStringEvent, event, key.get_name());
}

void execute_setrange(CommandContext& context) {
  const std::int64_t offset = parse_integer(context.arguments[2]);
  if (offset < 0) throw_error("ERR offset is out of range");
  Key key = open_first_key(context, ValueType::kString);
  const std::string_view bytes = context.arguments[3];
  if (!bytes.empty()) write_range(context, key, offset, bytes, "setrange");
  context.reply.write_integer(key.get_string().size());
}

void execute_append(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kString);
  write_range(context, key, key.get_string().size(), context.arguments[2], "append");
  context.reply.write_integer(key.get_string().size());
}

void increment_first_key(CommandContext& context, std::int64_t increment) {
  Key key = open_first_key(context, ValueType::kString);
  const std::int64_t sum =
      add_integers(key.exists() ? parse_integer(key.get_string()) : 0, increment);
  resp::NumberBuffer buffer;
  context.transaction.set_string(key, resp::format_int64(sum, buffer), key.get_deadline());
  context.notify_event(kStringEvent, "incrby", key.get_name());
  context.reply.write_integer(sum);
}

void execute_incr(CommandContext& context) { increment_first_key(context, 1); }

void execute_decr(CommandContext& context) { increment_first_key(context, -1); }

void execute_incrby(CommandContext& context) {
  increment_first_key(context, parse_integer(context.arguments[2]));
}

void execute_decrby(CommandContext& context) {
  const std::int64_t decrement = parse_integer(context.arguments[2]);
  if (decrement == std::numeric_limits<std::int64_t>::min()) {
    throw_error("ERR decrement would overflow");
  }
  increment_first_key(context, -decrement);
}

void execute_incrbyfloat(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kString);
  const std::string sum = add_long_doubles(key.exists() ? parse_long_double(key.get_string()) : 0,
                                           parse_long_double(context.arguments[2]));
  context.transaction.set_string(key, sum, key.get_deadline());
  context.notify_event(kStringEvent, "incrbyfloat", key.get_name());
  context.reply.write_bulk_string(sum);
}

constexpr RowFactory make_row{kStringCategory};
constexpr KeySpec kKeyValuePairs{.first = 1, .last = -1, .step = 2};

constexpr CommandSpec kCommands[] = {
    make_row("append", 3, kWrite | kDenyOom | kFast, kOneKey, execute_append, "key value"),
    make_row("decr", 2, kWrite | kDenyOom | kFast, kOneKey, execute_decr, "key"),
    make_row("decrby", 3, kWrite | kDenyOom | kFast, kOneKey, execute_decrby, "key decrement"),
    make_row("delifeq", 3, kWrite | kFast, kOneKey, execute_delifeq, "key value"),
    make_row("get", 2, kReadOnly | kFast, kOneKey, execute_get, "key"),
    make_row("getdel", 2, kWrite | kFast, kOneKey, execute_getdel, "key"),
    make_row("getex", -2, kWrite | kFast, kOneKey, execute_getex,
             "key [(EX | PX | EXAT | PXAT) time | PERSIST]"),
    make_row("getrange", 4, kReadOnly, kOneKey, execute_getrange, "key start end"),
    make_row("getset", 3, kWrite | kDenyOom | kFast, kOneKey, execute_getset, "key value"),
    make_row("incr", 2, kWrite | kDenyOom | kFast, kOneKey, execute_incr, "key"),
    make_row("incrby", 3, kWrite | kDenyOom | kFast, kOneKey, execute_incrby, "key increment"),
    make_row("incrbyfloat", 3, kWrite | kDenyOom | kFast, kOneKey, execute_incrbyfloat,
             "key increment"),
    make_row("mget", -2, kReadOnly | kFast, kAllKeys, execute_mget, "key ..."),
    make_row("mset", -3, kWrite | kDenyOom, kKeyValuePairs, execute_mset, "(key value) ..."),
    make_row("msetex", -4, kWrite | kDenyOom, {.find_keys = find_msetex_keys}, execute_msetex,
             "numkeys (key value) ... [NX | XX] [(EX | PX | EXAT | PXAT) time | KEEPTTL]"),
    make_row("msetnx", -3, kWrite | kDenyOom, kKeyValuePairs, execute_msetnx, "(key value) ..."),
    make_row("psetex", 4, kWrite | kDenyOom, kOneKey, execute_setex<kRelativeMilliseconds>,
             "key milliseconds value"),
    make_row("set", -3, kWrite | kDenyOom, kOneKey, execute_set,
             "key value [NX | XX | IFEQ value] [GET] [(EX | PX | EXAT | PXAT) time | KEEPTTL]"),
    make_row("setex", 4, kWrite | kDenyOom, kOneKey, execute_setex<kRelativeSeconds>,
             "key seconds value"),
    make_row("setnx", 3, kWrite | kDenyOom | kFast, kOneKey, execute_msetnx, "key value"),
    make_row("setrange", 4, kWrite | kDenyOom, kOneKey, execute_setrange, "key offset value"),
    make_row("strlen", 2, kReadOnly | kFast, kOneKey, execute_strlen, "key"),
    make_row("substr", 4, kReadOnly, kOneKey, execute_getrange, "key start end"),
};

}  // namespace

std::span<const CommandSpec> get_string_commands() { return kCommands; }

}  // namespace keelkv::commands
