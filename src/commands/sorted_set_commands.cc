// Implements the sorted-set commands on single members and on the ends of the order.
#include <absl/container/inlined_vector.h>

#include <cmath>
#include <optional>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/random_sampling.h"
#include "commands/scan.h"
#include "commands/sorted_set_access.h"

namespace keelkv::commands {
namespace {

using Layout = MemberArrayWriter::Layout;

struct AddOptions {
  bool only_new = false;
  bool only_existing = false;
  bool only_greater = false;
  bool only_less = false;
  bool counts_changes = false;
  bool is_increment = false;

  bool depends_on_previous_score() const {
    return only_new || only_existing || only_greater || only_less || is_increment;
  }
};

void read_add_options(ArgumentReader& reader, AddOptions& options) {
  for (;;) {
    if (reader.accept_keyword("nx")) {
      options.only_new = true;
    } else if (reader.accept_keyword("xx")) {
      options.only_existing = true;
    } else if (reader.accept_keyword("gt")) {
      options.only_greater = true;
    } else if (reader.accept_keyword("lt")) {
      options.only_less = true;
    } else if (reader.accept_keyword("ch")) {
      options.counts_changes = true;
    } else if (reader.accept_keyword("incr")) {
      options.is_increment = true;
    } else {
      return;
    }
  }
}

void validate_add_options(const AddOptions& options, std::size_t argument_count) {
  if (argument_count == 0 || argument_count % 2 != 0) throw_syntax_error();
  if (options.only_new && options.only_existing) {
    throw_error("ERR XX and NX options at the same time are not compatible");
  }
  if (options.only_new + options.only_greater + options.only_less > 1) {
    throw_error("ERR GT, LT, and/or NX options at the same time are not compatible");
  }
  if (options.is_increment && argument_count > 2) {
    throw_error("ERR INCR option supports a single increment-element pair");
  }
}

// Returns the score to store, or nullopt if `options` reject the change.
std::optional<double> resolve_score(const Key& key, std::string_view member, double score,
                                    const AddOptions& options) {
  if (!options.depends_on_previous_score()) return score;
  const std::optional<double> previous =
      key.exists() ? key.get_sorted_set()->find_score(member) : std::nullopt;
  if (previous ? options.only_new : options.only_existing) return std::nullopt;
  if (!previous) return score;
  if (options.is_increment) score += *previous;
  if (std::isnan(score)) throw_error("ERR resulting score is not a number (NaN)");
  if ((options.only_greater && score <= *previous) || (options.only_less && score >= *previous)) {
    return std::nullopt;
  }
  return score;
}

// `pairs` alternates scores and members.
void prefetch_members(const store::SortedSet& sorted_set, Arguments pairs) {
  const std::size_t end = std::min(pairs.size(), 2 * store::MemberPrefetcher::kMaxLookupCount);
  store::MemberPrefetcher prefetcher;
  for (std::size_t index = 1; index < end; index += 2)
    prefetcher.add_lookup(sorted_set, pairs[index]);
  prefetcher.prefetch_all();
}

void add_members(CommandContext& context, Arguments arguments, AddOptions options) {
  ArgumentReader reader(arguments, 0);
  read_add_options(reader, options);
  const Arguments pairs = reader.get_remaining();
  validate_add_options(options, pairs.size());
  absl::InlinedVector<double, 8> scores;
  for (std::size_t index = 0; index < pairs.size(); index += 2) {
    scores.push_back(parse_float(pairs[index]));
  }

  Key key = open_first_key(context, ValueType::kSortedSet);
  std::size_t added_count = 0;
  std::size_t changed_count = 0;
  std::optional<double> score;
  for (std::size_t index = 0; index < scores.size(); ++index) {
    if (scores.size() > 1 && index % store::MemberPrefetcher::kMaxLookupCount == 0 &&
        key.exists()) {
      prefetch_members(*key.get_sorted_set(), pairs.subspan(2 * index));
    }
    const std::string_view member = pairs[2 * index + 1];
    score = resolve_score(key, member, scores[index], options);
    if (!score) continue;
    const std::optional<double> previous = context.transaction.set_score(key, member, *score);
    added_count += !previous;
    changed_count += previous != score;
  }
  if (changed_count > 0) {
    context.notify_event(kSortedSetEvent, options.is_increment ? "zincr" : "zadd", key.get_name());
  }
  if (options.is_increment) {
    score ? context.reply.write_double(*score) : context.reply.write_null();
  } else {
    context.reply.write_integer(options.counts_changes ? changed_count : added_count);
  }
}

void execute_zadd(CommandContext& context) {
  add_members(context, context.arguments.subspan(2), {});
}

void execute_zincrby(CommandContext& context) {
  add_members(context, context.arguments.subspan(2), {.is_increment = true});
}

void execute_zrem(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kSortedSet);
  std::size_t removed_count = 0;
  for (const std::string_view member : context.arguments.subspan(2)) {
    removed_count += context.transaction.remove_score(key, member);
  }
  if (removed_count > 0) notify_removal(context, kSortedSetEvent, "zrem", key);
  context.reply.write_integer(removed_count);
}

void execute_zcard(CommandContext& context) {
  context.reply.write_integer(open_sorted_set_view(context, context.arguments[1]).get_size());
}

template <bool kIsArray>
void execute_zscore(CommandContext& context) {
  const store::SortedSetView view = open_sorted_set_view(context, context.arguments[1]);
  const Arguments members = context.arguments.subspan(2);
  if (kIsArray) context.reply.write_array_header(members.size());
  for (const std::string_view member : members) {
    const std::optional<double> score = view.find_score(member);
    score ? context.reply.write_double(*score) : context.reply.write_null();
  }
}

template <bool kIsReversed>
void execute_zrank(CommandContext& context) {
  if (context.arguments.size() > 4) throw_arity_error(context.arguments[0]);
  ArgumentReader reader(context.arguments, 3);
  const bool includes_score = reader.accept_keyword("withscore");
  reader.expect_end();

  const store::SortedSetView view = open_sorted_set_view(context, context.arguments[1]);
  const auto found = view.find_rank(context.arguments[2]);
  if (!found) return includes_score ? context.reply.write_null_array() : context.reply.write_null();
  if (includes_score) context.reply.write_array_header(2);
  context.reply.write_integer(kIsReversed ? view.get_size() - 1 - found->rank : found->rank);
  if (includes_score) context.reply.write_double(found->score);
}

// Removes the `count` lowest or highest members of `key`, after passing them to `visit`.
void pop_members(CommandContext& context, Key& key, bool is_highest, std::size_t count,
                 absl::FunctionRef<void(const ScoredMember&)> visit) {
  if (count == 0) return;
  context.add_work(count);
  const store::SortedSet& sorted_set = *key.get_sorted_set();
  std::size_t remaining_count = count;
  const auto visit_next = [&](const ScoredMember& entry) {
    visit(entry);
    return --remaining_count > 0;
  };
  is_highest ? sorted_set.visit_backward(sorted_set.size() - 1, visit_next)
             : sorted_set.visit_forward(0, visit_next);
  remove_ranks(context, key, is_highest ? sorted_set.size() - count : 0, count);
  notify_removal(context, kSortedSetEvent, is_highest ? "zpopmax" : "zpopmin", key);
}

void pop_array(CommandContext& context, Key& key, bool is_highest, std::size_t max_count,
               Layout layout) {
  const std::size_t count = key.exists() ? std::min(max_count, key.get_sorted_set()->size()) : 0;
  const MemberArrayWriter writer(context.reply, layout, count);
  pop_members(context, key, is_highest, count,
              [&](const ScoredMember& entry) { writer.write_member(entry.member, entry.score); });
}

template <bool kIsHighest>
void execute_zpop(CommandContext& context) {
  if (context.arguments.size() > 3) throw_syntax_error();
  const bool has_count = context.arguments.size() == 3;
  const std::size_t count = has_count ? parse_count(context.arguments[2]) : 1;
  Key key = open_first_key(context, ValueType::kSortedSet);
  pop_array(context, key, kIsHighest, count,
            has_count ? MemberArrayWriter::select_layout(context.reply, true) : Layout::kFlatPairs);
}

// Returns the first sorted set among `names`. Without one, blocks or writes the null reply.
std::optional<Key> find_key_to_pop(CommandContext& context, Arguments names,
                                   std::optional<std::string_view> timeout) {
  const std::int64_t timeout_ms =
      timeout ? parse_timeout_seconds(*timeout, context.transaction.get_now_ms()) : 0;
  std::optional<Key> key = find_first_existing_key(context, names, ValueType::kSortedSet);
  if (!key && !(timeout && context.request_blocking({{names.begin(), names.end()}, timeout_ms}))) {
    context.reply.write_null_array();
  }
  return key;
}

template <bool kIsHighest>
void execute_bzpop(CommandContext& context) {
  const Arguments names = context.arguments.subspan(1, context.arguments.size() - 2);
  std::optional<Key> key = find_key_to_pop(context, names, context.arguments.back());
  if (!key) return;
  context.reply.write_array_header(3);
  context.reply.write_bulk_string(key->get_name());
  pop_members(context, *key, kIsHighest, 1, [&](const ScoredMember& entry) {
    context.reply.write_bulk_string(entry.member);
    context.reply.write_double(entry.score);
  });
}

template <bool kIsBlocking>
void execute_zmpop(CommandContext& context) {
  const MultiPopArguments parsed =
      parse_multi_pop_arguments(context.arguments.subspan(kIsBlocking ? 2 : 1), "min", "max");
  std::optional<Key> key = find_key_to_pop(
      context, parsed.keys, kIsBlocking ? std::optional(context.arguments[1]) : std::nullopt);
  if (!key) return;
  context.reply.write_array_header(2);
  context.reply.write_bulk_string(key->get_name());
  pop_array(context, *key, !parsed.is_first_side, parsed.count, Layout::kNestedPairs);
}

void execute_zrandmember(CommandContext& context) {
  const bool has_count = context.arguments.size() > 2;
  const SampleRequest request =
      has_count ? parse_sample_request(context.arguments.subspan(2), "withscores")
                : SampleRequest();
  const store::SortedSet* sorted_set =
      open_first_key(context, ValueType::kSortedSet).get_sorted_set();
  const std::size_t size = sorted_set != nullptr ? sorted_set->size() : 0;
  const auto select = [&](std::uint64_t random) { return sorted_set->get_at_rank(random % size); };
  if (!has_count) {
    return size > 0 ? context.reply.write_bulk_string(select(generate_sample_random()).member)
                    : context.reply.write_null();
  }
  const MemberArrayWriter writer(
      context.reply, MemberArrayWriter::select_layout(context.reply, request.includes_values),
      request.get_sample_size(size));
  const auto for_each = [&](auto visit) {
    sorted_set->visit_forward(0, [&](const ScoredMember& entry) {
      visit(entry);
      return true;
    });
  };
  visit_sample(
      context, request, size, select, for_each,
      [](const ScoredMember& entry) { return entry.member; },
      [&](const ScoredMember& entry) { writer.write_member(entry.member, entry.score); });
}

void execute_zscan(CommandContext& context) {
  const auto scan = [&](const Key& key, std::uint64_t cursor, const ScanOptions& options,
                        std::size_t& element_count) {
    return key.get_sorted_set()->scan(cursor, options.count, [&](const ScoredMember& entry) {
      if (!options.matches_pattern(context, entry.member)) return;
      context.reply.write_bulk_string(entry.member);
      ++element_count;
      if (options.omits_values) return;
      resp::NumberBuffer buffer;
      context.reply.write_bulk_string(resp::format_double(entry.score, buffer));
      ++element_count;
    });
  };
  scan_first_key(context, ValueType::kSortedSet, scan);
}

constexpr RowFactory make_row{kSortedSetCategory};

constexpr CommandSpec kCommands[] = {
    make_row("bzmpop", -5, kWrite | kBlocking, {.count_index = 2}, execute_zmpop<true>,
             "timeout numkeys key ... (MIN | MAX) [COUNT count]"),
    make_row("bzpopmax", -3, kWrite | kBlocking | kFast, kKeysBeforeTimeout, execute_bzpop<true>,
             "key ... timeout"),
    make_row("bzpopmin", -3, kWrite | kBlocking | kFast, kKeysBeforeTimeout, execute_bzpop<false>,
             "key ... timeout"),
    make_row("zadd", -4, kWrite | kDenyOom | kFast | kSetsScore, kOneKey, execute_zadd,
             "key [NX | XX] [GT | LT] [CH] [INCR] score member ..."),
    make_row("zcard", 2, kReadOnly | kFast, kOneKey, execute_zcard, "key"),
    make_row("zincrby", 4, kWrite | kDenyOom | kFast, kOneKey, execute_zincrby,
             "key increment member"),
    make_row("zmpop", -4, kWrite, {.count_index = 1}, execute_zmpop<false>,
             "numkeys key ... (MIN | MAX) [COUNT count]"),
    make_row("zmscore", -3, kReadOnly | kFast, kOneKey, execute_zscore<true>, "key member ..."),
    make_row("zpopmax", -2, kWrite | kFast, kOneKey, execute_zpop<true>, "key [count]"),
    make_row("zpopmin", -2, kWrite | kFast, kOneKey, execute_zpop<false>, "key [count]"),
    make_row("zrandmember", -2, kReadOnly, kOneKey, execute_zrandmember,
             "key [count [WITHSCORES]]"),
    make_row("zrank", -3, kReadOnly | kFast, kOneKey, execute_zrank<false>,
             "key member [WITHSCORE]"),
    mark_as_deleting(make_row("zrem", -3, kWrite | kFast, kOneKey, execute_zrem, "key member ...")),
    make_row("zrevrank", -3, kReadOnly | kFast, kOneKey, execute_zrank<true>,
             "key member [WITHSCORE]"),
    make_row("zscan", -3, kReadOnly, kOneKey, execute_zscan,
             "key cursor [MATCH pattern] [COUNT count] [NOSCORES]"),
    make_row("zscore", 3, kReadOnly | kFast, kOneKey, execute_zscore<false>, "key member"),
};

}  // namespace

void add_scored_members(CommandContext& context, Arguments arguments) {
  add_members(context, arguments, {});
}

std::span<const CommandSpec> get_sorted_set_commands() { return kCommands; }

}  // namespace keelkv::commands
