// The hash commands that end in "FIELDS numfields field ...", mostly for deadlines of fields.
#include <algorithm>

#include "commands/expiry.h"
#include "commands/families.h"
#include "store/types/hash.h"

namespace keelkv::commands {
namespace {

using store::HashField;

constexpr std::string_view kFieldCountError =
    "ERR numfields should be greater than 0 and match the provided number of fields";

// Represents the reply for each field of HEXPIRE and HPERSIST.
enum FieldResult : std::int8_t {
  kFieldMissing = -2,
  kFieldHasNoDeadline = -1,
  kConditionNotMet = 0,
  kDeadlineChanged = 1,
  kFieldDeleted = 2,
};

// Returns the options between `first_index` and the keyword FIELDS.
Arguments find_options(Arguments arguments, std::size_t first_index) {
  const Arguments candidates = arguments.subspan(first_index, arguments.size() - first_index - 1);
  const auto keyword = std::ranges::find_if(
      candidates, [](std::string_view argument) { return is_keyword(argument, "fields"); });
  if (keyword == candidates.end()) throw_error("{}", kFieldCountError);
  return {candidates.begin(), keyword};
}

// Returns the arguments after the numfields that follows FIELDS at `keyword_index`.
Arguments parse_fields(Arguments arguments, std::size_t keyword_index,
                       std::size_t arguments_per_field = 1,
                       std::string_view error = kFieldCountError) {
  const std::int64_t field_count = parse_integer(arguments[keyword_index + 1]);
  const Arguments fields = arguments.subspan(keyword_index + 2);
  if (fields.empty() || fields.size() % arguments_per_field != 0 ||
      std::cmp_not_equal(field_count, fields.size() / arguments_per_field)) {
    throw_error("{}", error);
  }
  return fields;
}

void expire_field(CommandContext& context, Key& key, std::string_view name) {
  context.transaction.delete_field(key, name);
  context.transaction.count_expirations(0, 1);
}

// Sets, or with kNoDeadline removes, the deadline of the existing `field`, which is `name`.
FieldResult change_deadline(CommandContext& context, Key& key, std::string_view name,
                            const HashField& field, UnixMilliseconds deadline) {
  if (has_passed(context, deadline)) {
    expire_field(context, key, name);
    return kFieldDeleted;
  }
  if (deadline == kNoDeadline && field.deadline_ms == kNoDeadline) return kFieldHasNoDeadline;
  context.transaction.set_field_deadline(key, name, deadline);
  return kDeadlineChanged;
}

void notify_deadline_change(CommandContext& context, const Key& key, UnixMilliseconds deadline) {
  const std::string_view event = has_passed(context, deadline) ? "hexpired" : "hexpire";
  notify_removal(context, kHashEvent, deadline == kNoDeadline ? "hpersist" : event, key);
}

void change_deadlines(CommandContext& context, Arguments names, UnixMilliseconds deadline,
                      const ExpiryCondition& condition) {
  Key key = open_first_key(context, ValueType::kHash);
  bool has_changed = false;
  context.reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    const std::optional<HashField> field = find_field(key, name);
    FieldResult result = field ? kConditionNotMet : kFieldMissing;
    if (field && condition.allows_change(field->deadline_ms, deadline)) {
      result = change_deadline(context, key, name, *field, deadline);
    }
    has_changed |= result >= kDeadlineChanged;
    context.reply.write_integer(std::to_underlying(result));
  }
  if (has_changed) notify_deadline_change(context, key, deadline);
}

template <TimeFormat kFormat>
void execute_hexpire(CommandContext& context) {
  const Arguments options = find_options(context.arguments, 3);
  const ExpiryCondition condition(options);
  const Arguments names = parse_fields(context.arguments, 3 + options.size());
  change_deadlines(context, names, parse_deadline(context, context.arguments[2], kFormat, 0),
                   condition);
}

void execute_hpersist(CommandContext& context) {
  change_deadlines(context, parse_fields(context.arguments, 2), kNoDeadline, ExpiryCondition({}));
}

template <TimeFormat kFormat>
void execute_httl(CommandContext& context) {
  const Arguments names = parse_fields(context.arguments, 2, 1, "ERR syntax error");
  const Key key = open_first_key(context, ValueType::kHash);
  context.reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    const std::optional<HashField> field = find_field(key, name);
    write_deadline(context, field ? std::optional(field->deadline_ms) : std::nullopt, kFormat);
  }
}

void write_value_or_null(CommandContext& context, const std::optional<HashField>& field) {
  field ? context.reply.write_bulk_string(field->value) : context.reply.write_null();
}

void execute_hgetdel(CommandContext& context) {
  const Arguments names = parse_fields(context.arguments, 2);
  Key key = open_first_key(context, ValueType::kHash);
  bool has_changed = false;
  context.reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    write_value_or_null(context, find_field(key, name));
    has_changed |= context.transaction.delete_field(key, name);
  }
  if (has_changed) notify_removal(context, kHashEvent, "hdel", key);
}

void execute_hgetex(CommandContext& context) {
  const Arguments options = find_options(context.arguments, 2);
  ExpiryOption expiry;
  for (ArgumentReader reader(options, 0); reader.has_next();) {
    if (!expiry.accept_option(reader, "persist")) throw_syntax_error();
  }
  const Arguments names = parse_fields(context.arguments, 2 + options.size());
  Key key = open_first_key(context, ValueType::kHash);
  const UnixMilliseconds deadline = expiry.get_deadline(context, 0);
  bool has_changed = false;
  context.reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    const std::optional<HashField> field = find_field(key, name);
    write_value_or_null(context, field);
    if (field && !options.empty()) {
      has_changed |= change_deadline(context, key, name, *field, deadline) >= kDeadlineChanged;
    }
  }
  if (has_changed) notify_deadline_change(context, key, deadline);
}

struct SetFieldsOptions {
  // These say whether the key (NX, XX) and each field (FNX, FXX) must exist or must be missing.
  std::optional<bool> must_key_exist;
  std::optional<bool> must_fields_exist;
  ExpiryOption expiry;
};

SetFieldsOptions parse_set_fields_options(Arguments arguments) {
  SetFieldsOptions options;
  ArgumentReader reader(arguments, 0);
  const auto accept_condition = [&](std::string_view keyword, std::optional<bool>& condition,
                                    bool value) {
    if (condition.value_or(value) != value || !reader.accept_keyword(keyword)) return false;
    condition = value;
    return true;
  };
  while (accept_condition("nx", options.must_key_exist, false) ||
         accept_condition("xx", options.must_key_exist, true) ||
         accept_condition("fnx", options.must_fields_exist, false) ||
         accept_condition("fxx", options.must_fields_exist, true) ||
         options.expiry.accept_option(reader, "keepttl")) {
  }
  reader.expect_end();
  return options;
}

bool is_field_condition_met(const Key& key, Arguments pairs, std::optional<bool> must_exist) {
  for (std::size_t index = 0; must_exist && index < pairs.size(); index += 2) {
    if (find_field(key, pairs[index]).has_value() != *must_exist) return false;
  }
  return true;
}

void set_expiring_fields(CommandContext& context, Key& key, Arguments pairs,
                         UnixMilliseconds deadline, bool keeps_deadlines) {
  for (std::size_t index = 0; index < pairs.size(); index += 2) {
    const std::string_view name = pairs[index];
    if (has_passed(context, deadline)) {
      expire_field(context, key, name);
    } else {
      context.transaction.set_field(
          key, name, pairs[index + 1],
          keeps_deadlines ? find_field(key, name).value_or(HashField{}).deadline_ms : deadline);
    }
  }
  context.notify_event(kHashEvent, "hset", key.get_name());
  if (deadline != kNoDeadline) context.notify_event(kHashEvent, "hexpire", key.get_name());
  if (has_passed(context, deadline)) notify_removal(context, kHashEvent, "hexpired", key);
}

void execute_hsetex(CommandContext& context) {
  const Arguments option_arguments = find_options(context.arguments, 2);
  const SetFieldsOptions options = parse_set_fields_options(option_arguments);
  const Arguments pairs = parse_fields(context.arguments, 2 + option_arguments.size(), 2);
  Key key = open_first_key(context, ValueType::kHash);
  if (options.must_key_exist.value_or(key.exists()) != key.exists()) {
    context.reply.write_integer(0);
    return;
  }
  const UnixMilliseconds deadline = options.expiry.get_deadline(context, 0);
  const bool is_allowed = is_field_condition_met(key, pairs, options.must_fields_exist);
  if (is_allowed) set_expiring_fields(context, key, pairs, deadline, options.expiry.has_keyword());
  context.reply.write_integer(is_allowed);
}

constexpr RowFactory make_row{kHashCategory};
constexpr std::string_view kExpireSyntax =
    "key time [NX | XX | GT | LT] FIELDS numfields field ...";
constexpr std::string_view kFieldsSyntax = "key FIELDS numfields field ...";

constexpr CommandSpec kCommands[] = {
    make_row("hexpire", -6, kWrite | kFast, kOneKey, execute_hexpire<kRelativeSeconds>,
             kExpireSyntax),
    make_row("hexpireat", -6, kWrite | kFast, kOneKey, execute_hexpire<kUnixSeconds>,
             kExpireSyntax),
    make_row("hexpiretime", -5, kReadOnly | kFast, kOneKey, execute_httl<kUnixSeconds>,
             kFieldsSyntax),
    make_row("hgetdel", -5, kWrite | kFast, kOneKey, execute_hgetdel, kFieldsSyntax),
    make_row("hgetex", -5, kWrite | kFast, kOneKey, execute_hgetex,
             "key [(EX | PX | EXAT | PXAT) time | PERSIST] FIELDS numfields field ..."),
    make_row("hpersist", -5, kWrite | kFast, kOneKey, execute_hpersist, kFieldsSyntax),
    make_row("hpexpire", -6, kWrite | kFast, kOneKey, execute_hexpire<kRelativeMilliseconds>,
             kExpireSyntax),
    make_row("hpexpireat", -6, kWrite | kFast, kOneKey, execute_hexpire<kUnixMilliseconds>,
             kExpireSyntax),
    make_row("hpexpiretime", -5, kReadOnly | kFast, kOneKey, execute_httl<kUnixMilliseconds>,
             kFieldsSyntax),
    make_row("hpttl", -5, kReadOnly | kFast, kOneKey, execute_httl<kRelativeMilliseconds>,
             kFieldsSyntax),
    make_row("hsetex", -6, kWrite | kDenyOom | kFast, kOneKey, execute_hsetex,
             "key [NX | XX] [FNX | FXX] [(EX | PX | EXAT | PXAT) time | KEEPTTL] "
             "FIELDS numfields (field value) ..."),
    make_row("httl", -5, kReadOnly | kFast, kOneKey, execute_httl<kRelativeSeconds>, kFieldsSyntax),
};

}  // namespace

std::span<const CommandSpec> get_hash_expiry_commands() { return kCommands; }

}  // namespace keelkv::commands
