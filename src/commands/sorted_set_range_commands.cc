// Implements the sorted-set commands on a range of ranks, scores or members. Every range is first
// converted to ranks, so counting and skipping take logarithmic time.
#include <algorithm>
#include <optional>
#include <ranges>
#include <vector>

#include "base/types.h"
#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/sorted_set_access.h"

namespace keelkv::commands {
namespace {

enum class RangeType : std::uint8_t { kRank, kScore, kMember };
using enum RangeType;

// Represents one end of a range. Its RangeType selects the meaningful field.
struct Limit {
  std::int64_t rank = 0;
  double score = 0;
  std::string_view member;
  // This is -1 for "-" and 1 for "+", which are before and after every member.
  int infinity_sign = 0;
  bool is_exclusive = false;
};

Limit parse_score_limit(std::string_view text) {
  const bool is_exclusive = text.starts_with('(');
  text.remove_prefix(is_exclusive ? 1 : 0);
  // Unlike a score, a limit may be empty.
  return {.score = text.empty() ? 0 : parse_float(text, "ERR min or max is not a float"),
          .is_exclusive = is_exclusive};
}

Limit parse_member_limit(std::string_view text) {
  if (text == "-" || text == "+") return {.infinity_sign = text == "+" ? 1 : -1};
  if (!text.starts_with('(') && !text.starts_with('[')) {
    throw_error("ERR min or max not valid string range item");
  }
  return {.member = text.substr(1), .is_exclusive = text.starts_with('(')};
}

Limit parse_limit(RangeType type, std::string_view text) {
  if (type == kRank) return {.rank = parse_integer(text)};
  return type == kScore ? parse_score_limit(text) : parse_member_limit(text);
}

// A range of members is defined only if the order of the set is also the order of its members.
std::size_t count_before_member(const store::SortedSet& sorted_set, const Limit& limit,
                                bool is_inclusive) {
  if (limit.infinity_sign != 0) return limit.infinity_sign < 0 ? 0 : sorted_set.size();
  const double score = sorted_set.get_at_rank(0).score;
  if (score == sorted_set.get_at_rank(sorted_set.size() - 1).score) {
    return sorted_set.count_before({score, limit.member}, is_inclusive);
  }
  const auto ranks = std::views::iota(std::size_t{0}, sorted_set.size());
  return std::ranges::partition_point(ranks,
                                      [&](std::size_t rank) {
                                        return sorted_set.get_at_rank(rank).member.compare(
                                                   limit.member) < (is_inclusive ? 1 : 0);
                                      }) -
         ranks.begin();
}

// The ranks of key `name` between two limits, and the view that they refer to.
struct Selection {
  store::SortedSetView view;
  IndexRange ranks;
};

// `is_reversed` means that ranks count from the highest score, and that the other types give the
// maximum first.
Selection select_range(CommandContext& context, Arguments name_and_limits, RangeType type,
                       bool is_reversed) {
  const std::string_view name = name_and_limits[0];
  Limit low = parse_limit(type, name_and_limits[1]);
  Limit high = parse_limit(type, name_and_limits[2]);
  if (is_reversed && type != kRank) std::swap(low, high);

  // Views cannot search by member. open_key() makes the view show the same, latest version.
  const store::SortedSet* sorted_set =
      type == kMember ? open_key(context, name, ValueType::kSortedSet).get_sorted_set() : nullptr;
  const store::SortedSetView view = open_sorted_set_view(context, name);
  if (!view.exists()) return {view, {}};

  IndexRange ranks;
  if (type == kRank) {
    const std::size_t size = view.get_size();
    ranks = resolve_index_range(low.rank, high.rank, size);
    if (is_reversed) ranks = {size - ranks.end, size - ranks.begin};
  } else if (type == kScore) {
    ranks = {view.count_below_score(low.score, low.is_exclusive),
             view.count_below_score(high.score, !high.is_exclusive)};
  } else {
    if (context.is_replicated &&
        sorted_set->get_at_rank(0).score != sorted_set->get_at_rank(sorted_set->size() - 1).score) {
      throw_error("AMBIGUOUS only the source knows a range of members with different scores");
    }
    ranks = {count_before_member(*sorted_set, low, low.is_exclusive),
             count_before_member(*sorted_set, high, !high.is_exclusive)};
  }
  ranks.end = std::max(ranks.begin, ranks.end);
  return {view, ranks};
}

// ZRANGE leaves `type` and `is_reversed` to its arguments; the older commands fix them.
struct RangeOptions {
  std::optional<RangeType> type;
  std::optional<bool> is_reversed;
  bool includes_scores = false;
  std::int64_t offset = 0;
  std::int64_t max_count = -1;
};

RangeOptions parse_range_options(Arguments arguments, RangeOptions options, bool allows_scores) {
  for (ArgumentReader reader(arguments, 0); reader.has_next();) {
    if (allows_scores && reader.accept_keyword("withscores")) {
      options.includes_scores = true;
    } else if (reader.accept_keyword("limit", 2)) {
      options.offset = reader.read_integer();
      options.max_count = reader.read_integer();
    } else if (!options.is_reversed && reader.accept_keyword("rev")) {
      options.is_reversed = true;
    } else if (!options.type && reader.accept_keyword("byscore")) {
      options.type = kScore;
    } else if (!options.type && reader.accept_keyword("bylex")) {
      options.type = kMember;
    } else {
      throw_syntax_error();
    }
  }
  options.type = options.type.value_or(kRank);
  options.is_reversed = options.is_reversed.value_or(false);
  if (options.max_count != -1 && options.type == kRank) {
    throw_error(
        "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
  }
  if (options.includes_scores && options.type == kMember) {
    throw_error("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }
  return options;
}

// Works like select_range(), with LIMIT applied. A negative offset selects nothing, and a negative
// count everything.
Selection select_page(CommandContext& context, Arguments name_and_limits,
                      const RangeOptions& options) {
  auto [view, ranks] = select_range(context, name_and_limits, *options.type, *options.is_reversed);
  if (options.type == kRank) return {view, ranks};
  // Valkey counts a negative offset from the end, in one of its encodings.
  if (context.is_replicated && options.offset < 0 && !ranks.empty())
    throw_error("AMBIGUOUS only the source knows what a negative offset has selected");
  const std::size_t offset = std::min<std::size_t>(options.offset, ranks.size());
  const std::size_t count = std::min<std::size_t>(options.max_count, ranks.size() - offset);
  const std::size_t begin =
      *options.is_reversed ? ranks.end - offset - count : ranks.begin + offset;
  return {view, {begin, begin + count}};
}

void write_range(CommandContext& context, const RangeOptions& fixed_options) {
  const RangeOptions options =
      parse_range_options(context.arguments.subspan(4), fixed_options, true);
  const auto [view, ranks] = select_page(context, context.arguments.subspan(1), options);
  context.add_work(ranks.size());
  const MemberArrayWriter writer(
      context.reply, MemberArrayWriter::select_layout(context.reply, options.includes_scores),
      ranks.size());
  view.visit_ranks(
      ranks.begin, ranks.size(), *options.is_reversed,
      [&](std::string_view member, double score) { writer.write_member(member, score); });
}

void execute_zrange(CommandContext& context) { write_range(context, {}); }

template <RangeType kType, bool kIsReversed>
void execute_fixed_zrange(CommandContext& context) {
  write_range(context, {.type = kType, .is_reversed = kIsReversed});
}

void execute_zrangestore(CommandContext& context) {
  const RangeOptions options = parse_range_options(context.arguments.subspan(5), {}, false);
  const auto [view, ranks] = select_page(context, context.arguments.subspan(2), options);
  context.add_work(ranks.size() * kChangeWork);
  const auto produce = [&](store::SortedSet::Visitor visit) {
    view.visit_ranks(ranks.begin, ranks.size(), false,
                     [&](std::string_view member, double score) { visit({score, member}); });
  };
  store_members(context, context.arguments[1], ranks.size(), produce, "zrangestore");
}

template <RangeType kType>
void execute_zcount(CommandContext& context) {
  context.reply.write_integer(
      select_range(context, context.arguments.subspan(1), kType, false).ranks.size());
}

template <RangeType kType>
void execute_zremrange(CommandContext& context) {
  constexpr std::string_view kEvents[] = {"zremrangebyrank", "zremrangebyscore", "zremrangebylex"};
  const IndexRange ranks = select_range(context, context.arguments.subspan(1), kType, false).ranks;
  if (!ranks.empty()) {
    Key key = open_first_key(context, ValueType::kSortedSet);
    remove_ranks(context, key, ranks.begin, ranks.size());
    notify_removal(context, kSortedSetEvent, kEvents[std::to_underlying(kType)], key);
  }
  context.reply.write_integer(ranks.size());
}

constexpr RowFactory make_row{kSortedSetCategory};

constexpr CommandSpec kCommands[] = {
    make_row("zcount", 4, kReadOnly | kFast, kOneKey, execute_zcount<kScore>, "key min max"),
    make_row("zlexcount", 4, kReadOnly | kFast, kOneKey, execute_zcount<kMember>, "key min max"),
    make_row("zrange", -4, kReadOnly, kOneKey, execute_zrange,
             "key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]"),
    make_row("zrangebylex", -4, kReadOnly, kOneKey, execute_fixed_zrange<kMember, false>,
             "key min max [LIMIT offset count]"),
    make_row("zrangebyscore", -4, kReadOnly, kOneKey, execute_fixed_zrange<kScore, false>,
             "key min max [WITHSCORES] [LIMIT offset count]"),
    make_row("zrangestore", -5, kWrite | kWritesFirstKey | kDenyOom, kTwoKeys, execute_zrangestore,
             "destination source start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count]"),
    mark_as_deleting(
        make_row("zremrangebylex", 4, kWrite, kOneKey, execute_zremrange<kMember>, "key min max")),
    mark_as_deleting(make_row("zremrangebyrank", 4, kWrite, kOneKey, execute_zremrange<kRank>,
                              "key start stop")),
    mark_as_deleting(
        make_row("zremrangebyscore", 4, kWrite, kOneKey, execute_zremrange<kScore>, "key min max")),
    make_row("zrevrange", -4, kReadOnly, kOneKey, execute_fixed_zrange<kRank, true>,
             "key start stop [WITHSCORES]"),
    make_row("zrevrangebylex", -4, kReadOnly, kOneKey, execute_fixed_zrange<kMember, true>,
             "key max min [LIMIT offset count]"),
    make_row("zrevrangebyscore", -4, kReadOnly, kOneKey, execute_fixed_zrange<kScore, true>,
             "key max min [WITHSCORES] [LIMIT offset count]"),
};

}  // namespace

std::span<const CommandSpec> get_sorted_set_range_commands() { return kCommands; }

}  // namespace keelkv::commands
