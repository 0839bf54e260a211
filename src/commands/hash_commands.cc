#include <cmath>

#include "commands/arithmetic.h"
#include "commands/families.h"
#include "commands/key_access.h"
#include "commands/random_sampling.h"
#include "commands/scan.h"
#include "store/types/hash.h"

namespace keelkv::commands {
namespace {

using store::HashField;

store::HashView view_first_key(CommandContext& context) {
  return check_view_type(context.transaction.open_hash(context.arguments[1]));
}

// Returns the number of new fields.
std::size_t set_fields(CommandContext& context) {
  const Arguments arguments = context.arguments;
  if (arguments.size() % 2 != 0) throw_arity_error(arguments[0]);
  Key key = open_first_key(context, ValueType::kHash);
  std::size_t added_count = 0;
  for (std::size_t index = 2; index < arguments.size(); index += 2) {
    if (context.transaction.set_field(key, arguments[index], arguments[index + 1])) ++added_count;
  }
  context.notify_event(kHashEvent, "hset", key.get_name());
  return added_count;
}

void execute_hset(CommandContext& context) { context.reply.write_integer(set_fields(context)); }

void execute_hmset(CommandContext& context) {
  set_fields(context);
  context.reply.write_ok();
}

void execute_hsetnx(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kHash);
  const bool is_new = !find_field(key, context.arguments[2]);
  if (is_new) {
    context.transaction.set_field(key, context.arguments[2], context.arguments[3]);
    context.notify_event(kHashEvent, "hset", key.get_name());
  }
  context.reply.write_integer(is_new);
}

void execute_hget(CommandContext& context) {
  context.reply.write_bulk_string_or_null(view_first_key(context).find_value(context.arguments[2]));
}

void execute_hmget(CommandContext& context) {
  const store::HashView view = view_first_key(context);
  context.reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view name : context.arguments.subspan(2)) {
    context.reply.write_bulk_string_or_null(view.find_value(name));
  }
}

void execute_hexists(CommandContext& context) {
  context.reply.write_integer(view_first_key(context).find_value(context.arguments[2]).has_value());
}

void execute_hstrlen(CommandContext& context) {
  context.reply.write_integer(
      view_first_key(context).find_value(context.arguments[2]).value_or("").size());
}

void execute_hlen(CommandContext& context) {
  context.reply.write_integer(view_first_key(context).get_size());
}

template <bool kWithNames, bool kWithValues>
void execute_hgetall(CommandContext& context) {
  const store::HashView view = view_first_key(context);
  resp::ReplyWriter& reply = context.reply;
  const std::size_t field_count = view.get_size();
  context.add_work(field_count);
  if (kWithNames && kWithValues) {
    reply.write_map_header(field_count);
  } else {
    reply.write_array_header(field_count);
  }
  view.visit_fields([&](std::string_view name, std::string_view value) {
    if (kWithNames) reply.write_bulk_string(name);
    if (kWithValues) reply.write_bulk_string(value);
  });
}

void execute_hdel(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kHash);
  std::size_t deleted_count = 0;
  for (const std::string_view name : context.arguments.subspan(2)) {
    if (context.transaction.delete_field(key, name)) ++deleted_count;
  }
  if (deleted_count > 0) notify_removal(context, kHashEvent, "hdel", key);
  context.reply.write_integer(deleted_count);
}

// An increment treats a missing field as 0, and keeps the deadline of an existing one.
HashField find_incremented_field(const Key& key, std::string_view name) {
  return find_field(key, name).value_or(HashField{.name = name, .value = "0"});
}

void execute_hincrby(CommandContext& context) {
  const std::int64_t increment = parse_integer(context.arguments[3]);
  Key key = open_first_key(context, ValueType::kHash);
  const HashField field = find_incremented_field(key, context.arguments[2]);
  const std::int64_t sum =
      add_integers(parse_integer(field.value, "ERR hash value is not an integer"), increment);
  resp::NumberBuffer buffer;
  context.transaction.set_field(key, context.arguments[2], resp::format_int64(sum, buffer),
                                field.deadline_ms);
  context.notify_event(kHashEvent, "hincrby", key.get_name());
  context.reply.write_integer(sum);
}

void execute_hincrbyfloat(CommandContext& context) {
  const long double increment = parse_long_double(context.arguments[3]);
  if (std::isinf(increment)) throw_error("ERR value is NaN or Infinity");
  Key key = open_first_key(context, ValueType::kHash);
  const HashField field = find_incremented_field(key, context.arguments[2]);
  const std::string sum =
      add_long_doubles(parse_long_double(field.value, "ERR hash value is not a float"), increment);
  context.transaction.set_field(key, context.arguments[2], sum, field.deadline_ms);
  context.notify_event(kHashEvent, "hincrbyfloat", key.get_name());
  context.reply.write_bulk_string(sum);
}

// Selects random fields of a hash, and never one that has expired.
class FieldSampler {
 public:
  FieldSampler(const Key& key, std::size_t sample_size)
      : hash_(key.get_hash()), fields_(key.get_live_fields()), field_count_(fields_.get_size()) {
    if (hash_ == nullptr || hash_->size() <= kMaxAttemptsPerField * field_count_) return;
    fields_.visit_fields_up_to(std::max(sample_size, kMinCandidateCount),
                               [this](const HashField& field) { candidates_.push_back(field); });
    field_count_ = candidates_.size();
  }

  std::size_t get_field_count() const { return field_count_; }

  HashField select_field(std::uint64_t random) const {
    if (!candidates_.empty()) return candidates_[random % candidates_.size()];
    HashField field = hash_->select_field(random);
    while (fields_.is_hidden(field)) field = hash_->select_field(generate_sample_random());
    return field;
  }

  void visit_fields(store::Hash::Visitor visit) const {
    if (candidates_.empty()) fields_.visit_fields(visit);
    for (const HashField& field : candidates_) visit(field);
  }

 private:
  static constexpr std::size_t kMaxAttemptsPerField = 16;
  static constexpr std::size_t kMinCandidateCount = 1024;

  const store::Hash* hash_;
  const store::LiveFields fields_;
  std::size_t field_count_;
  // While nearly all fields wait for their deletion, the sample comes from these live ones.
  std::vector<HashField> candidates_;
};

void execute_hrandfield(CommandContext& context) {
  resp::ReplyWriter& reply = context.reply;
  if (context.arguments.size() == 2) {
    const FieldSampler sampler(open_first_key(context, ValueType::kHash), 1);
    sampler.get_field_count() == 0
        ? reply.write_null()
        : reply.write_bulk_string(sampler.select_field(generate_sample_random()).name);
    return;
  }
  const SampleRequest request = parse_sample_request(context.arguments.subspan(2), "withvalues");
  const FieldSampler sampler(open_first_key(context, ValueType::kHash), request.count);
  const std::size_t field_count = sampler.get_field_count();
  const bool is_flattened = request.includes_values && !reply.is_resp3();
  reply.write_array_header(request.get_sample_size(field_count) * (is_flattened ? 2 : 1));
  visit_sample(
      context, request, field_count,
      [&](std::uint64_t random) { return sampler.select_field(random); },
      [&](auto visitor) { sampler.visit_fields(visitor); },
      [](const HashField& field) { return field.name; },
      [&](const HashField& field) {
        if (request.includes_values && !is_flattened) reply.write_array_header(2);
        reply.write_bulk_string(field.name);
        if (request.includes_values) reply.write_bulk_string(field.value);
      });
}

void execute_hscan(CommandContext& context) {
  const auto scan_fields = [&](const Key& key, std::uint64_t cursor, const ScanOptions& options,
                               std::size_t& element_count) {
    return key.get_live_fields().scan_fields(cursor, options.count, [&](const HashField& field) {
      if (!options.matches_pattern(context, field.name)) return;
      context.reply.write_bulk_string(field.name);
      if (!options.omits_values) context.reply.write_bulk_string(field.value);
      element_count += options.omits_values ? 1 : 2;
    });
  };
  scan_first_key(context, ValueType::kHash, scan_fields);
}

constexpr RowFactory make_row{kHashCategory};

constexpr CommandSpec kCommands[] = {
    mark_as_deleting(make_row("hdel", -3, kWrite | kFast, kOneKey, execute_hdel, "key field ...")),
    make_row("hexists", 3, kReadOnly | kFast, kOneKey, execute_hexists, "key field"),
    make_row("hget", 3, kReadOnly | kFast, kOneKey, execute_hget, "key field"),
    make_row("hgetall", 2, kReadOnly, kOneKey, execute_hgetall<true, true>, "key"),
    make_row("hincrby", 4, kWrite | kDenyOom | kFast, kOneKey, execute_hincrby,
             "key field increment"),
    make_row("hincrbyfloat", 4, kWrite | kDenyOom | kFast, kOneKey, execute_hincrbyfloat,
             "key field increment"),
    make_row("hkeys", 2, kReadOnly, kOneKey, execute_hgetall<true, false>, "key"),
    make_row("hlen", 2, kReadOnly | kFast, kOneKey, execute_hlen, "key"),
    make_row("hmget", -3, kReadOnly | kFast, kOneKey, execute_hmget, "key field ..."),
    make_row("hmset", -4, kWrite | kDenyOom | kFast, kOneKey, execute_hmset,
             "key (field value) ..."),
    make_row("hrandfield", -2, kReadOnly, kOneKey, execute_hrandfield, "key [count [WITHVALUES]]"),
    make_row("hscan", -3, kReadOnly, kOneKey, execute_hscan,
             "key cursor [MATCH pattern] [COUNT count] [NOVALUES]"),
    make_row("hset", -4, kWrite | kDenyOom | kFast, kOneKey, execute_hset, "key (field value) ..."),
    make_row("hsetnx", 4, kWrite | kDenyOom | kFast, kOneKey, execute_hsetnx, "key field value"),
    make_row("hstrlen", 3, kReadOnly | kFast, kOneKey, execute_hstrlen, "key field"),
    make_row("hvals", 2, kReadOnly, kOneKey, execute_hgetall<false, true>, "key"),
};

}  // namespace

std::span<const CommandSpec> get_hash_commands() { return kCommands; }

}  // namespace keelkv::commands
