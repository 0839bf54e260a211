#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/key_access.h"
#include "commands/random_sampling.h"
#include "commands/scan.h"
#include "store/types/set.h"

namespace keelkv::commands {
namespace {

using store::Set;

// This is how many members SINTERCARD examines between checks of its limit.
constexpr std::size_t kIntersectionBatchSize = 32;

// Returns an empty set for a missing key.
const Set& get_members(const Key& key) {
  static const Set empty_set;
  return key.exists() ? *key.get_set() : empty_set;
}

const Set& read_first_set(CommandContext& context) {
  return get_members(open_first_key(context, ValueType::kSet));
}

void write_members(CommandContext& context, const Set& set) {
  context.add_work(set.size());
  resp::ReplyWriter& reply = context.reply;
  reply.write_set_header(set.size());
  set.for_each([&](std::string_view member) { reply.write_bulk_string(member); });
}

void execute_sadd(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kSet);
  std::size_t added_count = 0;
  for (const std::string_view member : context.arguments.subspan(2)) {
    if (context.transaction.add_member(key, member)) ++added_count;
  }
  if (added_count > 0) context.notify_event(kSetEvent, "sadd", key.get_name());
  context.reply.write_integer(added_count);
}

void execute_srem(CommandContext& context) {
  Key key = open_first_key(context, ValueType::kSet);
  std::size_t removed_count = 0;
  for (const std::string_view member : context.arguments.subspan(2)) {
    if (context.transaction.remove_member(key, member)) ++removed_count;
  }
  if (removed_count > 0) notify_removal(context, kSetEvent, "srem", key);
  context.reply.write_integer(removed_count);
}

void execute_smove(CommandContext& context) {
  Key source = open_first_key(context, ValueType::kSet);
  if (!source.exists()) {
    context.reply.write_integer(0);
    return;
  }
  Key destination = open_key(context, context.arguments[2], ValueType::kSet);
  const std::string_view member = context.arguments[3];
  const bool is_member = source.get_set()->contains(member);
  context.reply.write_integer(is_member);
  if (!is_member || source.get_name() == destination.get_name()) return;
  context.transaction.remove_member(source, member);
  notify_removal(context, kSetEvent, "srem", source);
  if (context.transaction.add_member(destination, member)) {
    context.notify_event(kSetEvent, "sadd", destination.get_name());
  }
}

void execute_scard(CommandContext& context) {
  context.reply.write_integer(read_first_set(context).size());
}

void execute_sismember(CommandContext& context) {
  context.reply.write_integer(read_first_set(context).contains(context.arguments[2]));
}

void execute_smismember(CommandContext& context) {
  const Set& set = read_first_set(context);
  context.reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view member : context.arguments.subspan(2)) {
    context.reply.write_integer(set.contains(member));
  }
}

void execute_smembers(CommandContext& context) { write_members(context, read_first_set(context)); }

void pop_members(CommandContext& context, Key& key, std::size_t count) {
  add_removal_work(context, *key.get_set(), count, kLookupWork + kChangeWork);
  for (std::size_t index = 0; index < count; ++index) {
    poll_work_monitor();
    const std::string_view member = key.get_set()->select_member(generate_sample_random());
    context.reply.write_bulk_string(member);
    context.transaction.remove_member(key, member);
  }
}

void execute_spop(CommandContext& context) {
  if (context.arguments.size() > 3) throw_syntax_error();
  const bool has_count = context.arguments.size() == 3;
  const std::size_t count = has_count ? parse_count(context.arguments[2]) : 1;
  Key key = open_first_key(context, ValueType::kSet);
  if (!key.exists() || count == 0) {
    has_count ? context.reply.write_set_header(0) : context.reply.write_null();
    return;
  }
  if (has_count && count >= key.get_set()->size()) {
    write_members(context, *key.get_set());
    context.transaction.delete_key(key);
  } else {
    if (has_count) context.reply.write_set_header(count);
    pop_members(context, key, count);
  }
  notify_removal(context, kSetEvent, "spop", key);
}

void execute_srandmember(CommandContext& context) {
  resp::ReplyWriter& reply = context.reply;
  if (context.arguments.size() > 3) throw_syntax_error();
  if (context.arguments.size() == 2) {
    const Set& set = read_first_set(context);
    set.empty() ? reply.write_null()
                : reply.write_bulk_string(set.select_member(generate_sample_random()));
    return;
  }
  const SampleRequest request = parse_sample_request(context.arguments.subspan(2), {});
  const Set& set = read_first_set(context);
  reply.write_array_header(request.get_sample_size(set.size()));
  visit_sample(
      context, request, set.size(), [&](std::uint64_t random) { return set.select_member(random); },
      [&](auto visitor) { set.for_each(visitor); }, std::identity(),
      [&](std::string_view member) { reply.write_bulk_string(member); });
}

void execute_sscan(CommandContext& context) {
  const auto scan_members = [&](const Key& key, std::uint64_t cursor, const ScanOptions& options,
                                std::size_t& element_count) {
    return key.get_set()->scan(cursor, options.count, [&](std::string_view member) {
      if (!options.matches_pattern(context, member)) return;
      context.reply.write_bulk_string(member);
      ++element_count;
    });
  };
  scan_first_key(context, ValueType::kSet, scan_members);
}

using Operands = std::vector<const Set*>;

// Passes each member of the result to `visit`, once.
using SetOperation = void (*)(const CommandContext& context, Operands operands, Set::Visitor visit);

Operands read_operands(CommandContext& context, Arguments names) {
  Operands operands;
  for (const std::string_view name : names) {
    operands.push_back(&get_members(open_key(context, name, ValueType::kSet)));
  }
  return operands;
}

// Moves the smallest operand, which drives an intersection, to the front.
void sort_by_size(Operands& operands) { std::ranges::sort(operands, {}, &Set::size); }

bool is_in_all_others(const Operands& operands, std::string_view member) {
  return std::all_of(operands.begin() + 1, operands.end(),
                     [&](const Set* set) { return set->contains(member); });
}

void visit_intersection(const CommandContext& context, Operands operands, Set::Visitor visit) {
  sort_by_size(operands);
  add_element_work(context, *operands[0], operands[0]->size(), operands.size() * kLookupWork);
  operands[0]->for_each([&](std::string_view member) {
    poll_work_monitor();
    if (is_in_all_others(operands, member)) visit(member);
  });
}

void visit_union(const CommandContext& context, Operands operands, Set::Visitor visit) {
  sort_by_size(operands);
  for (const Set* set : operands) add_element_work(context, *set, set->size(), kLookupWork);
  const Set& largest = *operands.back();
  operands.pop_back();
  largest.for_each(visit);
  // Sets are enumerated in hash order, so the probes of `largest` are nearly sequential.
  absl::flat_hash_set<std::string_view> visited;
  for (const Set* set : operands) {
    set->for_each([&](std::string_view member) {
      poll_work_monitor();
      if (largest.contains(member)) return;
      if (operands.size() == 1 || announce_insertion(visited).insert(member).second) visit(member);
    });
  }
}

void visit_difference(const CommandContext& context, Operands operands, Set::Visitor visit) {
  add_element_work(context, *operands[0], operands[0]->size(), 1);
  // A subtrahend is either probed once for each member of the first set, or, if it is smaller than
  // that, enumerated once. So the cost is at most the total size of the operands.
  Operands probed_sets;
  absl::flat_hash_set<std::string_view> excluded;
  for (const Set* set : std::span(operands).subspan(1)) {
    context.add_work(std::min(set->size(), operands[0]->size()) * kLookupWork);
    if (set->size() >= operands[0]->size() / 2) {
      probed_sets.push_back(set);
    } else {
      set->for_each([&](std::string_view member) { announce_insertion(excluded).insert(member); });
    }
  }
  operands[0]->for_each([&](std::string_view member) {
    poll_work_monitor();
    const auto contains_member = [&](const Set* set) { return set->contains(member); };
    if (!excluded.contains(member) && std::ranges::none_of(probed_sets, contains_member)) {
      visit(member);
    }
  });
}

template <SetOperation kOperation>
void execute_set_operation(CommandContext& context) {
  const std::size_t position = context.reply.get_position();
  std::size_t member_count = 0;
  kOperation(context, read_operands(context, context.arguments.subspan(1)),
             [&](std::string_view member) {
               context.reply.write_bulk_string(member);
               ++member_count;
             });
  context.reply.insert_set_header(position, member_count);
}

void store_set_operation(CommandContext& context, SetOperation operation, std::string_view event) {
  constexpr std::size_t kMinOverheadBytes = 14;
  std::vector<std::string_view> members;
  std::size_t byte_count = 0;
  operation(context, read_operands(context, context.arguments.subspan(2)),
            [&](std::string_view member) {
              announce_insertion(members).push_back(member);
              byte_count += kMinOverheadBytes + member.size();
            });
  context.add_work(members.size() * kLookupWork);
  reserve_result_memory(context, byte_count);
  Set result;
  result.reserve(members.size());
  for (const std::string_view member : members) result.insert(member);
  context.reply.write_integer(result.size());
  Key destination = context.transaction.open(context.arguments[1]);
  if (result.empty()) {
    delete_key_and_notify(context, destination);
  } else {
    context.transaction.put_set(destination, std::move(result));
    context.notify_event(kSetEvent, event, destination.get_name());
  }
}

void execute_sinterstore(CommandContext& context) {
  store_set_operation(context, visit_intersection, "sinterstore");
}

void execute_sunionstore(CommandContext& context) {
  store_set_operation(context, visit_union, "sunionstore");
}

void execute_sdiffstore(CommandContext& context) {
  store_set_operation(context, visit_difference, "sdiffstore");
}

void execute_sintercard(CommandContext& context) {
  const std::size_t key_count =
      parse_integer_in_range(context.arguments[1], 1, std::numeric_limits<std::int64_t>::max(),
                             "ERR numkeys should be greater than 0");
  if (key_count > context.arguments.size() - 2) {
    throw_error("ERR Number of keys can't be greater than number of args");
  }
  std::size_t limit = 0;
  ArgumentReader reader(context.arguments, 2 + key_count);
  while (reader.accept_keyword("limit", 1)) {
    limit = parse_count(reader.read_next(), "ERR LIMIT can't be negative");
  }
  reader.expect_end();
  if (limit == 0) limit = std::numeric_limits<std::size_t>::max();

  Operands operands = read_operands(context, context.arguments.subspan(2, key_count));
  sort_by_size(operands);
  std::size_t member_count = 0;
  std::uint64_t cursor = 0;
  do {
    context.add_work(kIntersectionBatchSize * operands.size() * kLookupWork);
    cursor = operands[0]->scan(cursor, kIntersectionBatchSize, [&](std::string_view member) {
      if (member_count < limit && is_in_all_others(operands, member)) ++member_count;
    });
  } while (cursor != 0 && member_count < limit);
  context.reply.write_integer(member_count);
}

constexpr RowFactory make_row{kSetCategory};

constexpr CommandSpec kCommands[] = {
    make_row("sadd", -3, kWrite | kDenyOom | kFast, kOneKey, execute_sadd, "key member ..."),
    make_row("scard", 2, kReadOnly | kFast, kOneKey, execute_scard, "key"),
    make_row("sdiff", -2, kReadOnly, kAllKeys, execute_set_operation<visit_difference>, "key ..."),
    make_row("sdiffstore", -3, kWrite | kWritesFirstKey | kDenyOom, kAllKeys, execute_sdiffstore,
             "destination key ..."),
    make_row("sinter", -2, kReadOnly, kAllKeys, execute_set_operation<visit_intersection>,
             "key ..."),
    make_row("sintercard", -3, kReadOnly, {.count_index = 1}, execute_sintercard,
             "numkeys key ... [LIMIT limit]"),
    make_row("sinterstore", -3, kWrite | kWritesFirstKey | kDenyOom, kAllKeys, execute_sinterstore,
             "destination key ..."),
    make_row("sismember", 3, kReadOnly | kFast, kOneKey, execute_sismember, "key member"),
    make_row("smembers", 2, kReadOnly, kOneKey, execute_smembers, "key"),
    make_row("smismember", -3, kReadOnly | kFast, kOneKey, execute_smismember, "key member ..."),
    make_row("smove", 4, kWrite | kFast, kTwoKeys, execute_smove, "source destination member"),
    make_row("spop", -2, kWrite | kFast, kOneKey, execute_spop, "key [count]"),
    make_row("srandmember", -2, kReadOnly, kOneKey, execute_srandmember, "key [count]"),
    mark_as_deleting(make_row("srem", -3, kWrite | kFast, kOneKey, execute_srem, "key member ...")),
    make_row("sscan", -3, kReadOnly, kOneKey, execute_sscan,
             "key cursor [MATCH pattern] [COUNT count]"),
    make_row("sunion", -2, kReadOnly, kAllKeys, execute_set_operation<visit_union>, "key ..."),
    make_row("sunionstore", -3, kWrite | kWritesFirstKey | kDenyOom, kAllKeys, execute_sunionstore,
             "destination key ..."),
};

}  // namespace

std::span<const CommandSpec> get_set_commands() { return kCommands; }

}  // namespace keelkv::commands
