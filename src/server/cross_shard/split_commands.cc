#include "server/cross_shard/split_commands.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "resp/reply_parser.h"

namespace keelkv::server::cross_shard {
namespace {

enum class Merge : std::uint8_t {
  kElements,  // The reply has an element for each key.
  kSum,
  kEqual,  // All shards give the same reply.
  // Each key has a command of its own, so the first error is that of the first key with one.
  kStreams,
};

struct SplitRule {
  std::string_view name;
  Merge merge = Merge::kEqual;
};

// Except for streams, each key and its further arguments take CommandSpec::keys.step arguments.
constexpr SplitRule kSplitRules[] = {
    {"mget", Merge::kElements}, {"mset", Merge::kEqual},         {"del", Merge::kSum},
    {"unlink", Merge::kSum},    {"exists", Merge::kSum},         {"touch", Merge::kSum},
    {"xread", Merge::kStreams}, {"xreadgroup", Merge::kStreams},
};

const SplitRule* find_split_rule(const commands::CommandSpec& spec) {
  const auto* const rule = std::ranges::find(kSplitRules, spec.name, &SplitRule::name);
  return rule == std::end(kSplitRules) ? nullptr : rule;
}

using PartialCommands = std::vector<std::pair<ExecutorIndex, std::vector<std::string_view>>>;

// The arguments end with the keys and then their IDs.
PartialCommands split_stream_read(commands::Arguments arguments,
                                  std::span<const ExecutorIndex> key_executors) {
  const std::size_t key_count = key_executors.size();
  const commands::Arguments options = arguments.first(arguments.size() - (2 * key_count));
  PartialCommands commands;
  for (std::size_t position = 0; position < key_count; ++position) {
    std::vector<std::string_view> words(options.begin(), options.end());
    words.push_back(arguments[options.size() + position]);
    words.push_back(arguments[options.size() + key_count + position]);
    commands.emplace_back(key_executors[position], std::move(words));
  }
  return commands;
}

void merge_stream_replies(std::span<const ExecutorIndex> key_executors,
                          absl::FunctionRef<std::string_view(ExecutorIndex)> take_reply,
                          resp::ReplyWriter& reply) {
  std::vector<std::string_view> results;
  std::string_view error;
  for (const ExecutorIndex executor : key_executors) {
    const std::string_view bytes = take_reply(executor);
    resp::ReplyToken token;
    const std::size_t header_bytes = resp::parse_reply_token(bytes, token).byte_count;
    if (token.type == resp::ReplyType::kError && error.empty()) error = bytes;
    if (token.element_count > 0) results.push_back(bytes.substr(header_bytes));
  }
  if (!error.empty()) return reply.write_raw(error);
  if (results.empty()) return reply.write_null_array();
  reply.is_resp3() ? reply.write_map_header(results.size())
                   : reply.write_array_header(results.size());
  for (const std::string_view result : results) reply.write_raw(result);
}

}  // namespace

bool is_splittable(const commands::CommandSpec& spec, commands::Arguments arguments) {
  const SplitRule* const rule = find_split_rule(spec);
  return rule != nullptr &&
         (rule->merge == Merge::kStreams || (arguments.size() - 1) % spec.keys.step == 0);
}

PartialCommands split_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              std::span<const ExecutorIndex> key_executors) {
  if (find_split_rule(spec)->merge == Merge::kStreams)
    return split_stream_read(arguments, key_executors);
  absl::btree_map<ExecutorIndex, std::vector<std::string_view>> commands;
  const std::size_t step = spec.keys.step;
  for (std::size_t position = 0; position < key_executors.size(); ++position) {
    std::vector<std::string_view>& words = commands[key_executors[position]];
    if (words.empty()) words.push_back(arguments[0]);
    std::ranges::copy(arguments.subspan(1 + (position * step), step), std::back_inserter(words));
  }
  return {std::make_move_iterator(commands.begin()), std::make_move_iterator(commands.end())};
}

void merge_split_replies(const commands::CommandSpec& spec,
                         std::span<const ExecutorIndex> key_executors,
                         absl::FunctionRef<std::string_view(ExecutorIndex)> take_reply,
                         resp::ReplyWriter& reply) {
  const Merge merge = find_split_rule(spec)->merge;
  if (merge == Merge::kStreams) return merge_stream_replies(key_executors, take_reply, reply);
  absl::btree_map<ExecutorIndex, std::string_view> replies;
  for (const ExecutorIndex executor : key_executors) replies.try_emplace(executor);
  for (auto& [executor, bytes] : replies) bytes = take_reply(executor);
  for (const auto& [executor, bytes] : replies) {
    if (bytes.starts_with('-')) return reply.write_raw(bytes);
  }
  if (merge == Merge::kEqual) return reply.write_raw(replies.begin()->second);
  std::int64_t sum = 0;
  for (auto& [executor, bytes] : replies) {
    resp::ReplyToken token;
    bytes.remove_prefix(resp::parse_reply_token(bytes, token).byte_count);
    sum += token.integer;
  }
  if (merge == Merge::kSum) return reply.write_integer(sum);
  reply.write_array_header(key_executors.size());
  for (const ExecutorIndex executor : key_executors)
    reply.write_raw(take_first_reply(replies[executor]));
}

std::string_view take_first_reply(std::string_view& replies) {
  const std::string_view reply =
      replies.substr(0, resp::ReplyFramer().find_reply_end(replies).byte_count);
  replies.remove_prefix(reply.size());
  return reply;
}

}  // namespace keelkv::server::cross_shard
