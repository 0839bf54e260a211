// Unions, intersections and differences of sorted sets and sets.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/sorted_set_access.h"
#include "store/types/set.h"

namespace keelkv::commands {
namespace {

enum class Operation : std::uint8_t { kUnion, kIntersection, kDifference };
enum class Output : std::uint8_t { kReply, kStore, kCount };
enum class Aggregate : std::uint8_t { kSum, kMin, kMax };
using enum Operation;
using enum Output;

// A sorted set, a set (whose members have score 1) or a missing key.
struct Source {
  const store::SortedSet* sorted_set = nullptr;
  const store::Set* set = nullptr;
  double weight = 1;

  std::size_t get_size() const {
    if (sorted_set != nullptr) return sorted_set->size();
    return set != nullptr ? set->size() : 0;
  }

  void add_work(const CommandContext& context, std::size_t work_per_member) const {
    if (sorted_set != nullptr) add_element_work(context, *sorted_set, get_size(), work_per_member);
    if (set != nullptr) add_element_work(context, *set, get_size(), work_per_member);
  }

  std::optional<double> find_score(std::string_view member) const {
    poll_work_monitor();
    if (sorted_set != nullptr) return sorted_set->find_score(member);
    return set != nullptr && set->contains(member) ? std::optional(1.0) : std::nullopt;
  }

  void visit_members(store::SortedSet::Visitor visit_member) const {
    const auto visit = [visit_member](const ScoredMember& entry) {
      poll_work_monitor();
      return visit_member(entry);
    };
    if (sorted_set != nullptr) return sorted_set->visit_forward(0, visit);
    if (set == nullptr) return;
    constexpr std::size_t kBatchSize = 256;
    bool continues = true;
    std::uint64_t cursor = 0;
    do {
      cursor = set->scan(cursor, kBatchSize, [&](std::string_view member) {
        continues = continues && visit({1.0, member});
      });
    } while (continues && cursor != 0);
  }
};

struct AlgebraRequest {
  std::vector<Source> sources;
  Aggregate aggregate = Aggregate::kSum;
  bool includes_scores = false;
  // 0 means no limit.
  std::size_t max_count = 0;
};

std::vector<Source> open_sources(CommandContext& context, std::size_t count_index) {
  const std::int64_t count = parse_integer(context.arguments[count_index]);
  if (count < 1) {
    throw_error("ERR at least 1 input key is needed for '{}' command",
                absl::AsciiStrToLower(std::string(context.arguments[0])));
  }
  const Arguments remaining = context.arguments.subspan(count_index + 1);
  if (static_cast<std::size_t>(count) > remaining.size()) throw_syntax_error();
  std::vector<Source> sources;
  for (const std::string_view name : remaining.first(count)) {
    const Key key = context.transaction.open(name);
    if (key.has_other_type(ValueType::kSortedSet) && key.has_other_type(ValueType::kSet)) {
      throw_wrong_type_error();
    }
    sources.push_back({key.get_sorted_set(), key.get_set()});
  }
  return sources;
}

Aggregate read_aggregate(ArgumentReader& reader) {
  if (reader.accept_keyword("sum")) return Aggregate::kSum;
  if (reader.accept_keyword("min")) return Aggregate::kMin;
  if (reader.accept_keyword("max")) return Aggregate::kMax;
  throw_syntax_error();
}

AlgebraRequest parse_request(CommandContext& context, Operation operation, Output output) {
  const std::size_t count_index = output == kStore ? 2 : 1;
  AlgebraRequest request{.sources = open_sources(context, count_index)};
  const bool combines_scores = operation != kDifference && output != kCount;
  ArgumentReader reader(context.arguments, count_index + 1 + request.sources.size());
  while (reader.has_next()) {
    if (combines_scores && reader.accept_keyword("weights", request.sources.size())) {
      for (Source& source : request.sources) {
        source.weight = parse_float(reader.read_next(), "ERR weight value is not a float");
      }
    } else if (combines_scores && reader.accept_keyword("aggregate", 1)) {
      request.aggregate = read_aggregate(reader);
    } else if (output == kReply && reader.accept_keyword("withscores")) {
      request.includes_scores = true;
    } else if (output == kCount && reader.accept_keyword("limit", 1)) {
      request.max_count = parse_count(reader.read_next(), "ERR LIMIT can't be negative");
    } else {
      throw_syntax_error();
    }
  }
  // They are ordered smallest first. This also fixes the order of additions, and so their rounding.
  if (operation != kDifference) std::ranges::stable_sort(request.sources, {}, &Source::get_size);
  return request;
}

// Infinity times 0, and the sum of opposite infinities, count as 0.
double replace_nan(double score) { return std::isnan(score) ? 0 : score; }

double combine_scores(Aggregate aggregate, double total, double score) {
  if (aggregate == Aggregate::kSum) return replace_nan(total + score);
  return aggregate == Aggregate::kMin ? std::min(total, score) : std::max(total, score);
}

// The members of a union. A positive weight keeps the order of a sorted set, so if the largest
// source is one, only the members of the other sources are collected and sorted.
class Union {
 public:
  Union(const CommandContext& context, const AlgebraRequest& request)
      : aggregate_(request.aggregate) {
    for (const Source& source : request.sources) source.add_work(context, kChangeWork);
    std::span<const Source> collected = request.sources;
    if (collected.back().sorted_set != nullptr && collected.back().weight > 0 &&
        std::isfinite(collected.back().weight)) {
      streamed_ = collected.back();
      collected = collected.first(collected.size() - 1);
    }
    if (!collected.empty()) reserve_announced(totals_, collected.back().get_size());
    for (const Source& source : collected) add_source(source);
    size_ = totals_.size() + streamed_.get_size();
    for (auto& [member, total] : totals_) {
      if (const std::optional<double> score = streamed_.find_score(member)) {
        total = combine_scores(aggregate_, total, replace_nan(*score * streamed_.weight));
        --size_;
      }
    }
  }

  std::size_t size() const { return size_; }

  // The order is ascending, except between members whose weighted scores round to the same value.
  void visit_members(store::SortedSet::Visitor visit) const {
    std::vector<ScoredMember> collected;
    reserve_announced(collected, totals_.size());
    for (const auto& [member, score] : totals_) collected.push_back({score, member});
    std::ranges::sort(collected);
    auto next = collected.cbegin();
    streamed_.visit_members([&](const ScoredMember& entry) {
      if (totals_.contains(entry.member)) return true;
      const ScoredMember weighted{entry.score * streamed_.weight, entry.member};
      while (next != collected.cend() && *next < weighted) visit(*next++);
      return visit(weighted);
    });
    std::for_each(next, collected.cend(), visit);
  }

 private:
  void add_source(const Source& source) {
    source.visit_members([&](const ScoredMember& entry) {
      const double score = replace_nan(entry.score * source.weight);
      const auto [total, is_new] = announce_insertion(totals_).try_emplace(entry.member, score);
      if (!is_new) total->second = combine_scores(aggregate_, total->second, score);
      return true;
    });
  }

  Aggregate aggregate_;
  Source streamed_;
  absl::flat_hash_map<std::string_view, double> totals_;
  std::size_t size_ = 0;
};

void visit_intersection(const CommandContext& context, const AlgebraRequest& request,
                        store::SortedSet::Visitor visit) {
  const Source& smallest = request.sources.front();
  const std::size_t work_per_member = request.sources.size() * kLookupWork;
  if (request.max_count == 0) smallest.add_work(context, work_per_member);
  smallest.visit_members([&](const ScoredMember& entry) {
    if (request.max_count != 0) context.add_work(work_per_member);
    double total = replace_nan(entry.score * smallest.weight);
    for (const Source& source : std::span(request.sources).subspan(1)) {
      const std::optional<double> score = source.find_score(entry.member);
      if (!score) return true;
      total = combine_scores(request.aggregate, total, *score * source.weight);
    }
    return visit({total, entry.member});
  });
}

void visit_difference(const CommandContext& context, const AlgebraRequest& request,
                      store::SortedSet::Visitor visit) {
  // Sources smaller than the first are merged, so that many small ones cost one lookup per member.
  const Source& first = request.sources.front();
  first.add_work(context, request.sources.size() * kLookupWork);
  absl::flat_hash_set<std::string_view> excluded;
  std::vector<Source> searched;
  for (const Source& source : std::span(request.sources).subspan(1)) {
    if (source.get_size() > first.get_size() / 2) {
      searched.push_back(source);
      continue;
    }
    source.visit_members([&](const ScoredMember& entry) {
      announce_insertion(excluded).insert(entry.member);
      return true;
    });
  }
  first.visit_members([&](const ScoredMember& entry) {
    const auto has_member = [&](const Source& source) {
      return source.find_score(entry.member).has_value();
    };
    return excluded.contains(entry.member) || std::ranges::any_of(searched, has_member) ||
           visit(entry);
  });
}

std::vector<ScoredMember> compute_members(const CommandContext& context,
                                          const AlgebraRequest& request, Operation operation) {
  std::vector<ScoredMember> members;
  const auto collect = [&](const ScoredMember& entry) {
    announce_insertion(members).push_back(entry);
    return true;
  };
  if (operation == kUnion) Union(context, request).visit_members(collect);
  if (operation == kIntersection) visit_intersection(context, request, collect);
  if (operation == kDifference) visit_difference(context, request, collect);
  return members;
}

template <Operation kOperation>
void execute_with_reply(CommandContext& context) {
  const AlgebraRequest request = parse_request(context, kOperation, kReply);
  std::vector<ScoredMember> members = compute_members(context, request, kOperation);
  const MemberArrayWriter writer(
      context.reply, MemberArrayWriter::select_layout(context.reply, request.includes_scores),
      members.size());
  visit_in_order(members, [&](const ScoredMember& entry) {
    writer.write_member(entry.member, entry.score);
    return true;
  });
}

template <Operation kOperation>
void execute_with_store(CommandContext& context) {
  constexpr std::string_view kEvents[] = {"zunionstore", "zinterstore", "zdiffstore"};
  const auto store = [&](std::size_t count, store::MemberProducer produce) {
    store_members(context, context.arguments[1], count, produce,
                  kEvents[std::to_underlying(kOperation)]);
  };
  const AlgebraRequest request = parse_request(context, kOperation, kStore);
  if constexpr (kOperation == kUnion) {
    const Union members(context, request);
    store(members.size(), [&](auto visit) { members.visit_members(visit); });
  } else {
    std::vector<ScoredMember> members = compute_members(context, request, kOperation);
    store(members.size(), [&](auto visit) { visit_in_order(members, visit); });
  }
}

void execute_zintercard(CommandContext& context) {
  const AlgebraRequest request = parse_request(context, kIntersection, kCount);
  std::size_t count = 0;
  visit_intersection(context, request,
                     [&](const ScoredMember&) { return ++count != request.max_count; });
  context.reply.write_integer(count);
}

constexpr RowFactory make_row{kSortedSetCategory};
constexpr std::uint32_t kStoreFlags = kWrite | kWritesFirstKey | kDenyOom;
constexpr KeySpec kSourceKeys{.count_index = 1};
constexpr KeySpec kStoreKeys{.first = 1, .last = 1, .step = 1, .count_index = 2};
constexpr std::string_view kReplySyntax =
    "numkeys key ... [WEIGHTS weight ...] [AGGREGATE (SUM | MIN | MAX)] [WITHSCORES]";
constexpr std::string_view kStoreSyntax =
    "destination numkeys key ... [WEIGHTS weight ...] [AGGREGATE (SUM | MIN | MAX)]";

constexpr CommandSpec kCommands[] = {
    make_row("zdiff", -3, kReadOnly, kSourceKeys, execute_with_reply<kDifference>,
             "numkeys key ... [WITHSCORES]"),
    make_row("zdiffstore", -4, kStoreFlags, kStoreKeys, execute_with_store<kDifference>,
             "destination numkeys key ..."),
    make_row("zinter", -3, kReadOnly, kSourceKeys, execute_with_reply<kIntersection>, kReplySyntax),
    make_row("zintercard", -3, kReadOnly, kSourceKeys, execute_zintercard,
             "numkeys key ... [LIMIT limit]"),
    make_row("zinterstore", -4, kStoreFlags, kStoreKeys, execute_with_store<kIntersection>,
             kStoreSyntax),
    make_row("zunion", -3, kReadOnly, kSourceKeys, execute_with_reply<kUnion>, kReplySyntax),
    make_row("zunionstore", -4, kStoreFlags, kStoreKeys, execute_with_store<kUnion>, kStoreSyntax),
};

}  // namespace

std::span<const CommandSpec> get_sorted_set_algebra_commands() { return kCommands; }

}  // namespace keelkv::commands
