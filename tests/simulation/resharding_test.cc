// One client sends random commands while slots move. Its model is a database with a single shard.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "commands/scripting/sandbox.h"
#include "commands/scripting/script_header.h"
#include "simulation/resharding_cluster.h"
#include "simulation/runner.h"

namespace keelkv::simulation {
namespace {

using Command = ReshardingCluster::Command;

constexpr std::size_t kKeyCount = 40;
constexpr std::size_t kCodeCount = 3;
constexpr int kOperationCount = 200;

// The limits of docs/developers/shard-addresses.md, less the time that the cluster itself needs.
constexpr Duration kMaxTopologyAge = 400ms;
constexpr Duration kMaxWriteFanOut = 4500ms;
constexpr Duration kMaxReadFanOut = 240ms;

constexpr std::string_view kReadRefusal = "-ERR slots have moved since another shard was read";

std::string make_key(std::size_t index) { return fmt::format("key{}", index); }
std::string make_library_name(std::size_t index) { return fmt::format("library{}", index); }
std::string make_script(std::size_t index) { return fmt::format("return {}", index); }

void check_reply(const resp::Reply& reply, std::string_view expected, const Command& command) {
  const std::string text = resp::format_reply(reply);
  if (text == expected || (reply.is_error() && text.starts_with(expected))) return;
  throw ReshardingViolation(fmt::format("{} returned {}, expected {}", command, text, expected));
}

class ModelClient {
 public:
  explicit ModelClient(ReshardingCluster& cluster) : cluster_(cluster) {}

  void run_operation() {
    using Operation = void (ModelClient::*)();
    static constexpr std::pair<Operation, int> kWeightedOperations[] = {
        {&ModelClient::set_keys, 15},           {&ModelClient::run_transfer, 25},
        {&ModelClient::flush_keys, 2},          {&ModelClient::change_scripts, 5},
        {&ModelClient::change_library, 15},     {&ModelClient::count_keys_once, 4},
        {&ModelClient::count_keys_steadily, 1}, {&ModelClient::scan_shard, 3},
        {&ModelClient::read_replica, 15},       {&ModelClient::check_state, 15}};
    auto remaining_weight = static_cast<int>(cluster_.draw(100));
    for (const auto& [operation, weight] : kWeightedOperations) {
      remaining_weight -= weight;
      if (remaining_weight >= 0) continue;
      (this->*operation)();
      break;
    }
    pause_up_to(60ms);
  }

  // Each key selects a shard, which must have the model's value, functions and scripts.
  void check_state() {
    for (std::size_t key_index = 0; key_index < kKeyCount; ++key_index) {
      const std::string key = make_key(key_index);
      check_keyed(key, {"GET", key},
                  values_.contains(key) ? fmt::format("\"{}\"", values_[key]) : "nil");
      const std::size_t index = cluster_.draw(kCodeCount);
      const std::string name = make_library_name(index);
      check_keyed(
          key, {"FCALL", name, "1", key},
          versions_.contains(name) ? std::to_string(versions_[name]) : "-ERR Function not found");
      check_keyed(key,
                  {"EVALSHA", commands::scripting::compute_sha1_hex(make_script(index)), "1", key},
                  scripts_.contains(index) ? std::to_string(index) : "-NOSCRIPT");
    }
  }

 private:
  std::string draw_key() { return make_key(cluster_.draw(kKeyCount)); }
  void pause_up_to(Duration duration) {
    cluster_.run_for(Duration(cluster_.draw(duration.count())));
  }

  void check_keyed(const std::string& key, const Command& command, std::string_view expected) {
    check_reply(cluster_.execute_on_owner(get_key_slot(key), {command}), expected, command);
  }

  // Sends `command` to each listed shard, in random order. Returns nothing if that took longer than
  // `max_duration`, or if the list was out of date for too long.
  std::optional<std::vector<resp::Reply>> fan_out(const Command& command, Duration max_pause,
                                                  Duration max_duration) {
    const Duration start_time = cluster_.get_time();
    const std::vector<ShardId> listed_ids = cluster_.list_shards();
    std::vector<resp::Reply> replies;
    Duration last_send_time = start_time;
    for (std::vector<ShardId> ids = listed_ids; !ids.empty(); ids.pop_back()) {
      std::swap(ids[cluster_.draw(ids.size())], ids.back());
      pause_up_to(max_pause);
      last_send_time = cluster_.get_time();
      replies.push_back(cluster_.execute_on_primary(ids.back(), {command}));
    }
    const bool is_list_complete = listed_ids.back() >= cluster_.get_newest_target_since(start_time);
    // Without faults, the time for which a move delays the last reply does not count.
    const Duration duration =
        (cluster_.has_faults() ? cluster_.get_time() : last_send_time) - start_time;
    if (duration > max_duration || (duration > kMaxTopologyAge && !is_list_complete))
      return std::nullopt;
    return replies;
  }

  // A client that was too slow repeats the command, and cannot predict those replies.
  void write_to_all_shards(Command command, std::string_view expected) {
    if (const auto replies =
            fan_out(command, cluster_.draw(8) == 0 ? 1000ms : 150ms, kMaxWriteFanOut)) {
      for (const resp::Reply& reply : *replies) check_reply(reply, expected, command);
      return;
    }
    if (command[0] == "FUNCTION" && command[1] == "LOAD")
      command.insert(command.end() - 1, "REPLACE");
    while (!fan_out(command, 1ms, kMaxWriteFanOut)) {
    }
  }

  void set_keys() {
    for (std::size_t count = cluster_.draw(10); count > 0; --count) {
      const std::string key = draw_key();
      check_keyed(key, {"SET", key, std::to_string(values_[key] = ++sequence_number_)}, "OK");
    }
  }

  // The script counts the keys between its writes, and its second key is undeclared.
  void run_transfer() {
    const std::string source = draw_key();
    const std::string destination = draw_key();
    if (source == destination) return;
    const bool is_rename = cluster_.draw(2) == 0;
    const Command command{
        "EVAL",
        fmt::format(
            "local value = redis.call('INCR', KEYS[1]) {} redis.call({}) return value",
            cluster_.draw(4) == 0 ? "redis.call('DBSIZE')" : "",
            is_rename ? "'RENAME', KEYS[1], ARGV[1]" : "'COPY', KEYS[1], ARGV[1], 'REPLACE'"),
        "1", source, destination};
    const Slot slot = get_key_slot(source);
    const resp::Reply reply =
        cluster_.draw(2) == 0
            ? cluster_.execute_on_owner(slot, {command})
            : cluster_.execute_on_owner(slot, {{"MULTI"}, command, {"EXEC"}}).elements.at(0);
    if (reply.is_error() && !cluster_.get_slots_at_last_execution()[get_key_slot(destination)]) {
      return check_reply(reply, "-ERR Script attempted to access a non local key", command);
    }
    check_reply(reply, std::to_string(++values_[source]), command);
    values_[destination] = values_[source];
    if (is_rename) values_.erase(source);
  }

  void flush_keys() {
    write_to_all_shards({"FLUSHALL"}, "OK");
    values_.clear();
  }

  void change_scripts() {
    if (cluster_.draw(3) == 0) {
      write_to_all_shards({"SCRIPT", "FLUSH"}, "OK");
      scripts_.clear();
      return;
    }
    const std::string script = make_script(*scripts_.insert(cluster_.draw(kCodeCount)).first);
    write_to_all_shards({"SCRIPT", "LOAD", script},
                        fmt::format("{:?}", commands::scripting::compute_sha1_hex(script)));
  }

  void change_library() {
    const std::string name = make_library_name(cluster_.draw(kCodeCount));
    const bool exists = versions_.contains(name);
    if (cluster_.draw(10) == 0) {
      write_to_all_shards({"FUNCTION", "FLUSH"}, "OK");
      versions_.clear();
    } else if (exists && cluster_.draw(3) == 0) {
      write_to_all_shards({"FUNCTION", "DELETE", name}, "OK");
      versions_.erase(name);
    } else {
      Command command{"FUNCTION", "LOAD"};
      if (exists) command.emplace_back("REPLACE");
      command.push_back(
          fmt::format("#!lua name={0}\nredis.register_function('{0}', function() return {1} end)",
                      name, versions_[name] = ++sequence_number_));
      write_to_all_shards(command, fmt::format("{:?}", name));
    }
  }

  // A single count delays the move. Only a failover, after which the new primary assumes that there
  // are readers, can get it refused.
  void count_keys_once() {
    cluster_.run_for(600ms);  // Ends the previous burst of reads, and the refusals after it.
    count_keys(/*may_be_refused=*/cluster_.has_faults());
  }

  // This lasts longer than a move waits for readers.
  void count_keys_steadily() {
    const Duration end_time = cluster_.get_time() + 6s;
    while (cluster_.get_time() < end_time) count_keys(/*may_be_refused=*/true);
  }

  void count_keys(bool may_be_refused) {
    const Command command = cluster_.draw(2) == 0 ? Command{"DBSIZE"} : Command{"KEYS", "*"};
    const auto replies = fan_out(command, 100ms, kMaxReadFanOut);
    if (!replies) return;
    resp::Reply total{.type = resp::ReplyType::kInteger};
    for (const resp::Reply& reply : *replies) {
      if (reply.is_error() && may_be_refused) return check_reply(reply, kReadRefusal, command);
      total.integer += reply.integer + std::ssize(reply.elements);
    }
    check_reply(total, std::to_string(values_.size()), command);
  }

  // However slow it is, a scan returns the keys that its shard had at the start, or an error.
  void scan_shard() {
    const ShardId shard_id = cluster_.get_mapped_owner(get_key_slot(draw_key()));
    std::optional<SlotSet> slots;
    std::multiset<std::string> keys;
    Command command{"SCAN", "0", "COUNT", "5"};
    do {
      const resp::Reply page = cluster_.execute_on_primary(shard_id, {command});
      if (page.is_error()) {
        return check_reply(page, slots ? "-ERR invalid cursor: slots have moved" : kReadRefusal,
                           command);
      }
      if (!slots) slots = cluster_.get_slots_at_last_execution();
      for (const resp::Reply& key : page.elements.at(1).elements) keys.insert(key.text);
      command[1] = page.elements[0].text;
      pause_up_to(400ms);
    } while (command[1] != "0");
    std::multiset<std::string> expected_keys;
    for (const auto& [key, value] : values_) {
      if (slots->test(get_key_slot(key))) expected_keys.insert(key);
    }
    if (keys != expected_keys) {
      throw ReshardingViolation(fmt::format("SCAN returned {}, expected {}", keys, expected_keys));
    }
  }

  void read_replica() {
    const std::string key = draw_key();
    const resp::Reply reply = cluster_.execute_on_replica(
        cluster_.get_mapped_owner(get_key_slot(key)),
        {{"MULTI"}, {"EXISTS", key}, {"KEYS", "*"}, {"DBSIZE"}, {"RANDOMKEY"}, {"EXEC"}});
    if (reply.is_error() || resp::format_reply(reply.elements.at(1)).starts_with(kReadRefusal)) {
      return;
    }
    const std::vector<resp::Reply>& keys = reply.elements.at(1).elements;
    if (reply.elements[0].integer != std::ranges::count(keys, key, &resp::Reply::text) ||
        reply.elements[2].integer != std::ssize(keys) ||
        std::ranges::count(keys, reply.elements[3]) != (keys.empty() ? 0 : 1)) {
      throw ReshardingViolation(
          fmt::format("a replica showed {} for {}", resp::format_reply(reply), key));
    }
  }

  ReshardingCluster& cluster_;
  std::int64_t sequence_number_ = 0;
  std::map<std::string, std::int64_t> values_;
  std::map<std::string, std::int64_t> versions_;  // The keys are library names.
  std::set<std::size_t> scripts_;
};

RunResult run_resharding(std::uint64_t seed) {
  ReshardingCluster cluster(seed);
  ModelClient client(cluster);
  try {
    for (int index = 0; index < kOperationCount; ++index) client.run_operation();
    cluster.settle();
    client.check_state();
  } catch (const ReshardingViolation& violation) {
    return {fmt::format("at {:.3f} s: {}", to_seconds(cluster.get_time()), violation.what())};
  }
  return {};
}

TEST(Resharding, CommandsWithoutKeysAgreeWithOneShard) {
  expect_seeds_pass({.first = 0, .count = 40}, run_resharding);
}

class ReshardingBug : public testing::TestWithParam<const char*> {};

TEST_P(ReshardingBug, IsFound) { expect_bug_is_found(GetParam(), 500, run_resharding); }

INSTANTIATE_TEST_SUITE_P(
    , ReshardingBug,
    testing::Values("bug_continue_scan_after_slot_change", "bug_count_keys_after_forced_move",
                    "bug_export_cross_slot_effect", "bug_fail_script_on_frozen_slot",
                    "bug_forget_readers_at_failover", "bug_hide_frozen_slots_on_replica",
                    "bug_keep_deleted_library", "bug_keep_older_library",
                    "bug_move_slots_between_counts", "bug_move_slots_between_flushes",
                    "bug_take_slots_before_listed"),
    [](const auto& info) { return info.param; });

}  // namespace
}  // namespace keelkv::simulation
