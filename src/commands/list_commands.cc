#include <algorithm>
#include <cstdlib>
#include <limits>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/key_access.h"
#include "store/types/list.h"

namespace keelkv::commands {
namespace {

using store::List;
using store::ListEnd;
using enum ListEnd;

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();

std::size_t get_length(const Key& key) { return key.exists() ? key.get_list()->size() : 0; }

ListEnd parse_list_end(std::string_view argument) {
  if (is_keyword(argument, "left")) return kFront;
  if (!is_keyword(argument, "right")) throw_syntax_error();
  return kBack;
}

// Returns nullopt if `index`, which counts from the back if negative, is out of range.
std::optional<std::size_t> resolve_index(std::int64_t index, std::size_t length) {
  const std::size_t resolved = static_cast<std::size_t>(index) + (index < 0 ? length : 0);
  return resolved < length ? std::optional(resolved) : std::nullopt;
}

// Calls `visit(index, element)` for the elements from `end` inward, while it returns true.
void visit_from_end(const List& list, ListEnd end, auto visit) {
  if (end == kFront) {
    std::size_t index = 0;
    list.visit_forward(index, [&](std::string_view element) { return visit(index++, element); });
  } else {
    std::size_t index = list.size() - 1;
    list.visit_backward(index, [&](std::string_view element) { return visit(index--, element); });
  }
}

void push_elements(CommandContext& context, Key& key, ListEnd end, Arguments elements) {
  for (const std::string_view element : elements) {
    context.transaction.push_element(key, end, element);
  }
  context.notify_event(kListEvent, end == kFront ? "lpush" : "rpush", key.get_name());
}

void remove_from_end(CommandContext& context, Key& key, ListEnd end, std::size_t count) {
  context.transaction.remove_elements(key, end == kFront ? 0 : get_length(key) - count, count);
  notify_removal(context, kListEvent, end == kFront ? "lpop" : "rpop", key);
}

// Writes and removes `count` elements, which exist.
void pop_elements(CommandContext& context, Key& key, ListEnd end, std::size_t count) {
  if (count == 0) return;
  if (count > 1) add_removal_work(context, *key.get_list(), count, 1);
  std::size_t remaining_count = count;
  visit_from_end(*key.get_list(), end, [&](std::size_t /*index*/, std::string_view element) {
    context.reply.write_bulk_string(element);
    return --remaining_count > 0;
  });
  remove_from_end(context, key, end, count);
}

void pop_array(CommandContext& context, Key& key, ListEnd end, std::size_t max_count) {
  const std::size_t count = std::min(max_count, get_length(key));
  context.reply.write_array_header(count);
  pop_elements(context, key, end, count);
}

template <ListEnd kEnd, bool kRequiresList>
void execute_push(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kList);
  if (key.exists() || !kRequiresList)
    push_elements(context, key, kEnd, context.arguments.subspan(2));
  context.reply.write_integer(get_length(key));
}

template <ListEnd kEnd>
void execute_pop(CommandContext& context) {
  if (context.arguments.size() > 3) throw_arity_error(context.arguments[0]);
  const bool has_count = context.arguments.size() == 3;
  const std::size_t count = has_count ? parse_count(context.arguments[2]) : 1;
  Key key = open_first_key(context, ValueType::kList);
  if (!key.exists()) {
    has_count ? context.reply.write_null_array() : context.reply.write_null();
  } else {
    has_count ? pop_array(context, key, kEnd, count) : pop_elements(context, key, kEnd, 1);
  }
}

// Returns whether the session now waits for one of `names`. Without a timeout it never does.
bool block_on_keys(CommandContext& context, Arguments names,
                   std::optional<std::int64_t> timeout_ms) {
  return timeout_ms && context.request_blocking(
                           {.keys = {names.begin(), names.end()}, .timeout_ms = *timeout_ms});
}

std::int64_t parse_timeout(const CommandContext& context, std::string_view argument) {
  return parse_timeout_seconds(argument, context.transaction.get_now_ms());
}

// Opens the first list among `names` and starts the reply [key, ...]. If there is none, blocks or
// writes a null array.
std::optional<Key> begin_keyed_pop(CommandContext& context, Arguments names,
                                   std::optional<std::int64_t> timeout_ms) {
  std::optional<Key> key = find_first_existing_key(context, names, ValueType::kList);
  if (key) {
    context.reply.write_array_header(2);
    context.reply.write_bulk_string(key->get_name());
  } else if (!block_on_keys(context, names, timeout_ms)) {
    context.reply.write_null_array();
  }
  return key;
}

template <ListEnd kEnd>
void execute_blocking_pop(CommandContext& context) {
  const Arguments names = context.arguments.subspan(1, context.arguments.size() - 2);
  if (auto key =
          begin_keyed_pop(context, names, parse_timeout(context, context.arguments.back()))) {
    pop_elements(context, *key, kEnd, 1);
  }
}

template <bool kIsBlocking>
void execute_lmpop(CommandContext& context) {
  const MultiPopArguments parsed =
      parse_multi_pop_arguments(context.arguments.subspan(kIsBlocking ? 2 : 1), "left", "right");
  std::optional<std::int64_t> timeout_ms;
  if (kIsBlocking) timeout_ms = parse_timeout(context, context.arguments[1]);
  if (auto key = begin_keyed_pop(context, parsed.keys, timeout_ms)) {
    pop_array(context, *key, parsed.is_first_side ? kFront : kBack, parsed.count);
  }
}

void move_element(CommandContext& context, ListEnd source_end, ListEnd destination_end,
                  bool is_blocking) {
  std::optional<std::int64_t> timeout_ms;
  if (is_blocking) timeout_ms = parse_timeout(context, context.arguments.back());
  const Arguments source_name = context.arguments.subspan(1, 1);
  std::optional<Key> source = find_first_existing_key(context, source_name, ValueType::kList);
  if (!source) {
    if (!block_on_keys(context, source_name, timeout_ms)) context.reply.write_null();
    return;
  }
  Key destination = open_key(context, context.arguments[2], ValueType::kList);
  const std::string_view element =
      source->get_list()->get_element(source_end == kFront ? 0 : get_length(*source) - 1);
  context.reply.write_bulk_string(element);
  // Pushing first keeps a one-element list, and its deadline, when it is rotated.
  const bool is_rotation = context.arguments[1] == context.arguments[2];
  push_elements(context, is_rotation ? *source : destination, destination_end, {&element, 1});
  remove_from_end(context, *source, source_end, 1);
}

template <bool kIsBlocking>
void execute_lmove(CommandContext& context) {
  move_element(context, parse_list_end(context.arguments[3]), parse_list_end(context.arguments[4]),
               kIsBlocking);
}

template <bool kIsBlocking>
void execute_rpoplpush(CommandContext& context) {
  move_element(context, kBack, kFront, kIsBlocking);
}

void execute_llen(CommandContext& context) {
  context.reply.write_integer(get_length(open_first_key(context, ValueType::kList)));
}

void execute_lindex(CommandContext& context) {
  const List* list = open_first_key(context, ValueType::kList).get_list();
  const auto index = list == nullptr
                         ? std::nullopt
                         : resolve_index(parse_integer(context.arguments[2]), list->size());
  index ? context.reply.write_bulk_string(list->get_element(*index)) : context.reply.write_null();
}

void execute_lset(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kList);
  if (!key.exists()) throw_no_such_key_error();
  const auto index = resolve_index(parse_integer(context.arguments[2]), get_length(key));
  if (!index) throw_error("ERR index out of range");
  context.transaction.set_element(key, *index, context.arguments[3]);
  context.notify_event(kListEvent, "lset", key.get_name());
  context.reply.write_ok();
}

void execute_lrange(CommandContext& context) {
  const std::int64_t start = parse_integer(context.arguments[2]);
  const std::int64_t stop = parse_integer(context.arguments[3]);
  const Key key = open_first_key(context, ValueType::kList);
  const IndexRange range = resolve_index_range(start, stop, get_length(key));
  context.add_work(range.size() / 2);
  context.reply.write_array_header(range.size());
  if (range.empty()) return;
  std::size_t remaining_count = range.size();
  key.get_list()->visit_forward(range.begin, [&](std::string_view element) {
    context.reply.write_bulk_string(element);
    return --remaining_count > 0;
  });
}

void execute_ltrim(CommandContext& context) {
  const std::int64_t start = parse_integer(context.arguments[2]);
  const std::int64_t stop = parse_integer(context.arguments[3]);
  Key key = open_first_key(context, ValueType::kList);
  context.reply.write_ok();
  if (!key.exists()) return;
  const std::size_t length = get_length(key);
  const IndexRange kept = resolve_index_range(start, stop, length);
  if (kept.empty()) {
    context.transaction.delete_key(key);
  } else {
    add_removal_work(context, *key.get_list(), length - kept.size(), 1);
    if (kept.end < length) context.transaction.remove_elements(key, kept.end, length - kept.end);
    if (kept.begin > 0) context.transaction.remove_elements(key, 0, kept.begin);
  }
  notify_removal(context, kListEvent, "ltrim", key);
}

struct SearchOptions {
  ListEnd start = kFront;
  std::size_t skipped_match_count = 0;
  // 0 means no limit.
  std::size_t max_match_count = 1;
  std::size_t max_comparison_count = 0;
};

// Returns the indexes of `element`, in the order of the search.
std::vector<std::size_t> find_element(const CommandContext& context, const Key& key,
                                      std::string_view element, SearchOptions options) {
  std::vector<std::size_t> indexes;
  if (!key.exists()) return indexes;
  std::size_t match_count = 0;
  std::size_t comparison_count = 0;
  visit_from_end(*key.get_list(), options.start, [&](std::size_t index, std::string_view other) {
    // A comparison of short elements takes a fraction of a unit.
    if (comparison_count % 8 == 7) context.add_work(1 + element.size() / 32);
    if (other == element && match_count++ >= options.skipped_match_count) {
      announce_insertion(indexes).push_back(index);
      if (indexes.size() == options.max_match_count) return false;
    }
    return ++comparison_count != options.max_comparison_count;
  });
  return indexes;
}

void execute_linsert(CommandContext& context) {
  const bool is_after = is_keyword(context.arguments[2], "after");
  if (!is_after && !is_keyword(context.arguments[2], "before")) throw_syntax_error();
  Key key = open_first_key(context, ValueType::kList);
  const std::vector<std::size_t> indexes = find_element(context, key, context.arguments[3], {});
  if (indexes.empty()) {
    context.reply.write_integer(key.exists() ? -1 : 0);
    return;
  }
  context.transaction.insert_element(key, indexes[0] + (is_after ? 1 : 0), context.arguments[4]);
  context.notify_event(kListEvent, "linsert", key.get_name());
  context.reply.write_integer(get_length(key));
}

void execute_lrem(CommandContext& context) {
  const std::int64_t count =
      parse_integer_in_range(context.arguments[2], -kMaxInteger, kMaxInteger);
  Key key = open_first_key(context, ValueType::kList);
  std::vector<std::size_t> indexes =
      find_element(context, key, context.arguments[3],
                   {.start = count < 0 ? kBack : kFront,
                    .max_match_count = static_cast<std::size_t>(std::abs(count))});
  if (key.exists()) add_removal_work(context, *key.get_list(), indexes.size(), kChangeWork);
  // Removes each run of adjacent matches at once, from the back so that indexes stay valid.
  if (count >= 0) std::ranges::reverse(indexes);
  std::size_t run_length = 0;
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    ++run_length;
    if (position + 1 < indexes.size() && indexes[position + 1] + 1 == indexes[position]) continue;
    context.transaction.remove_elements(key, indexes[position], std::exchange(run_length, 0));
  }
  if (!indexes.empty()) notify_removal(context, kListEvent, "lrem", key);
  context.reply.write_integer(indexes.size());
}

void execute_lpos(CommandContext& context) {
  SearchOptions options;
  bool has_count = false;
  for (ArgumentReader reader(context.arguments, 3); reader.has_next();) {
    if (reader.accept_keyword("rank", 1)) {
      const std::int64_t rank =
          parse_integer_in_range(reader.read_next(), -kMaxInteger, kMaxInteger);
      if (rank == 0) {
        throw_error(
            "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... "
            "or use negative to start from the end of the list");
      }
      options.start = rank < 0 ? kBack : kFront;
      options.skipped_match_count = std::abs(rank) - 1;
    } else if (reader.accept_keyword("count", 1)) {
      has_count = true;
      options.max_match_count = parse_count(reader.read_next(), "ERR COUNT can't be negative");
    } else if (reader.accept_keyword("maxlen", 1)) {
      options.max_comparison_count =
          parse_count(reader.read_next(), "ERR MAXLEN can't be negative");
    } else {
      throw_syntax_error();
    }
  }
  const std::vector<std::size_t> indexes = find_element(
      context, open_first_key(context, ValueType::kList), context.arguments[2], options);
  if (has_count) context.reply.write_array_header(indexes.size());
  if (!has_count && indexes.empty()) context.reply.write_null();
  for (const std::size_t index : indexes) context.reply.write_integer(index);
}

constexpr RowFactory make_row{kListCategory};
constexpr std::uint32_t kPushFlags = kWrite | kDenyOom | kFast;

constexpr CommandSpec kCommands[] = {
    make_row("blmove", 6, kWrite | kDenyOom | kBlocking, kTwoKeys, execute_lmove<true>,
             "source destination (LEFT | RIGHT) (LEFT | RIGHT) timeout"),
    make_row("blmpop", -5, kWrite | kBlocking, {.count_index = 2}, execute_lmpop<true>,
             "timeout numkeys key ... (LEFT | RIGHT) [COUNT count]"),
    make_row("blpop", -3, kWrite | kBlocking, kKeysBeforeTimeout, execute_blocking_pop<kFront>,
             "key ... timeout"),
    make_row("brpop", -3, kWrite | kBlocking, kKeysBeforeTimeout, execute_blocking_pop<kBack>,
             "key ... timeout"),
    make_row("brpoplpush", 4, kWrite | kDenyOom | kBlocking, kTwoKeys, execute_rpoplpush<true>,
             "source destination timeout"),
    make_row("lindex", 3, kReadOnly, kOneKey, execute_lindex, "key index"),
    make_row("linsert", 5, kWrite | kDenyOom, kOneKey, execute_linsert,
             "key (BEFORE | AFTER) pivot element"),
    make_row("llen", 2, kReadOnly | kFast, kOneKey, execute_llen, "key"),
    make_row("lmove", 5, kWrite | kDenyOom, kTwoKeys, execute_lmove<false>,
             "source destination (LEFT | RIGHT) (LEFT | RIGHT)"),
    make_row("lmpop", -4, kWrite, {.count_index = 1}, execute_lmpop<false>,
             "numkeys key ... (LEFT | RIGHT) [COUNT count]"),
    make_row("lpop", -2, kWrite | kFast, kOneKey, execute_pop<kFront>, "key [count]"),
    make_row("lpos", -3, kReadOnly, kOneKey, execute_lpos,
             "key element [RANK rank] [COUNT count] [MAXLEN length]"),
    make_row("lpush", -3, kPushFlags, kOneKey, execute_push<kFront, false>, "key element ..."),
    make_row("lpushx", -3, kPushFlags, kOneKey, execute_push<kFront, true>, "key element ..."),
    make_row("lrange", 4, kReadOnly, kOneKey, execute_lrange, "key start stop"),
    mark_as_deleting(make_row("lrem", 4, kWrite, kOneKey, execute_lrem, "key count element")),
    make_row("lset", 4, kWrite | kDenyOom, kOneKey, execute_lset, "key index element"),
    mark_as_deleting(make_row("ltrim", 4, kWrite, kOneKey, execute_ltrim, "key start stop")),
    make_row("rpop", -2, kWrite | kFast, kOneKey, execute_pop<kBack>, "key [count]"),
    make_row("rpoplpush", 3, kWrite | kDenyOom, kTwoKeys, execute_rpoplpush<false>,
             "source destination"),
    make_row("rpush", -3, kPushFlags, kOneKey, execute_push<kBack, false>, "key element ..."),
    make_row("rpushx", -3, kPushFlags, kOneKey, execute_push<kBack, true>, "key element ..."),
};

}  // namespace

std::span<const CommandSpec> get_list_commands() { return kCommands; }

}  // namespace keelkv::commands
