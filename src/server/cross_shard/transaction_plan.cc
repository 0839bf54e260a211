#include "server/cross_shard/transaction_plan.h"

#include <absl/container/flat_hash_set.h>

namespace keelkv::server::cross_shard {
namespace {

class Planner {
 public:
  Planner(const TransactionRequest& request, const PlanOptions& options)
      : request_(request), options_(options) {}

  TransactionPlan make_plan() {
    shard_indexes_.reserve(request_.keys.size());
    for (const RequestKey& key : request_.keys)
      shard_indexes_.push_back(options_.get_shard_index(key.slot));
    select_home_commands();
    select_home();
    plan_.commands.reserve(request_.commands.size());
    for (std::size_t index = 0; index < request_.commands.size(); ++index) add_command(index);
    for (const std::string& name : options_.undeclared_keys) {
      if (ExportRequest* request = find_export({name, get_key_slot(name)}))
        *request = make_whole_export(name);
    }
    if (request_.token) {
      if (PlannedPart* part = find_part(request_.token->slot))
        part->work.exports.push_back(make_token_export(std::string(request_.token->name)));
    }
    for (const std::string& name : request_.watched_keys) add_watched_key(name);
    return std::move(plan_);
  }

 private:
  struct Candidate {
    HomeRank rank = HomeRank::kNone;
    Slot slot = 0;
    std::size_t key_count = 0;
    std::size_t first_key_index = 0;
  };

  std::span<const RequestKey> get_keys(const RequestCommand& command) const {
    return std::span(request_.keys).subspan(command.first_key_index, command.key_count);
  }

  bool spans_shards(const RequestCommand& command) const {
    const auto indexes =
        std::span(shard_indexes_).subspan(command.first_key_index, command.key_count);
    return std::ranges::adjacent_find(indexes, std::not_equal_to()) != indexes.end();
  }

  // A command that names an exported key runs on the home too, which exports its other keys.
  void select_home_commands() {
    const std::vector<RequestCommand>& commands = request_.commands;
    is_home_command_.resize(commands.size());
    std::vector<std::string_view> new_keys(options_.undeclared_keys.begin(),
                                           options_.undeclared_keys.end());
    const auto move_to_home = [&](std::size_t index) {
      if (is_home_command_[index]) return;
      is_home_command_[index] = true;
      for (const RequestKey& key : get_keys(commands[index])) new_keys.push_back(key.name);
    };
    for (std::size_t index = 0; index < commands.size(); ++index) {
      const Placement placement = commands[index].placement;
      if (placement == Placement::kHome ||
          (placement == Placement::kOneShard && spans_shards(commands[index])))
        move_to_home(index);
    }
    if (new_keys.empty()) return;
    absl::flat_hash_map<std::string_view, std::vector<std::size_t>> commands_by_key;
    for (std::size_t index = 0; index < commands.size(); ++index) {
      if (commands[index].placement != Placement::kOneShard || is_home_command_[index]) continue;
      for (const RequestKey& key : get_keys(commands[index]))
        commands_by_key[key.name].push_back(index);
    }
    while (!new_keys.empty()) {
      const std::string_view name = new_keys.back();
      new_keys.pop_back();
      if (!home_command_keys_.insert(name).second) continue;
      if (const auto entry = commands_by_key.find(name); entry != commands_by_key.end())
        std::ranges::for_each(entry->second, move_to_home);
    }
  }

  HomeRank get_rank(std::string_view name) const {
    const HomeRank rank = options_.get_rank(name);
    return rank == HomeRank::kWasLarge && !home_command_keys_.contains(name) ? HomeRank::kOutdated
                                                                             : rank;
  }

  // Among ranked keys, all fronts choose the same, or their transactions would lock each other's
  // homes. Otherwise the shard with the most keys saves the most work.
  static bool is_better_home(const Candidate& left, const Candidate& right) {
    if (left.rank != right.rank) return left.rank > right.rank;
    if (left.rank != HomeRank::kNone) return left.slot < right.slot;
    return left.key_count != right.key_count ? left.key_count > right.key_count
                                             : left.first_key_index < right.first_key_index;
  }

  void select_home() {
    absl::flat_hash_map<ShardIndex, Candidate> candidates;
    for (std::size_t index = 0; index < request_.keys.size(); ++index) {
      const RequestKey& key = request_.keys[index];
      const Candidate candidate{get_rank(key.name), key.slot, 0, index};
      Candidate& best = candidates.try_emplace(shard_indexes_[index], candidate).first->second;
      if (candidate.rank != HomeRank::kNone && is_better_home(candidate, best)) best = candidate;
      ++best.key_count;
      if (is_forcing(candidate.rank)) forced_shards_.insert(shard_indexes_[index]);
    }
    Candidate home{.slot = request_.token ? request_.token->slot : request_.default_slot};
    for (const auto& [shard_index, candidate] : candidates) {
      if (!options_.has_home_at_token && is_better_home(candidate, home)) home = candidate;
    }
    // The replies of the parts would pass through a home, so large ones are no reason for one.
    if (!options_.needs_home && candidates.size() > 1 && home.rank != HomeRank::kHot &&
        std::ranges::count(is_home_command_, true) == 0) {
      return;
    }
    plan_.home_slot = home.slot;
    executors_[options_.get_shard_index(home.slot)] = kHomeExecutor;
  }

  static bool is_forcing(HomeRank rank) {
    return rank == HomeRank::kHot || rank >= HomeRank::kLarge;
  }

  ExecutorIndex get_executor(Slot slot) {
    const ShardIndex shard_index = options_.get_shard_index(slot);
    const auto [entry, is_new] = executors_.try_emplace(shard_index, plan_.parts.size() + 1);
    if (is_new) {
      plan_.parts.push_back({.shard_index = shard_index,
                             .slot = slot,
                             .work = {.is_forced = forced_shards_.contains(shard_index)}});
    }
    return entry->second;
  }

  // These two return null for the home's slots.
  PlannedPart* find_part(Slot slot) {
    const ExecutorIndex executor = get_executor(slot);
    return executor == kHomeExecutor ? nullptr : &plan_.parts[executor - 1];
  }

  ExportRequest* find_export(const RequestKey& key) {
    PlannedPart* const part = find_part(key.slot);
    if (part == nullptr) return nullptr;
    std::vector<ExportRequest>& exports = part->work.exports;
    const auto [entry, is_new] = export_indexes_.try_emplace(key.name, exports.size());
    if (is_new) {
      exports.push_back({.name = std::string(key.name)});
      add_part_key(*part, key.name);
    }
    return &exports[entry->second];
  }

  void add_part_key(PlannedPart& part, std::string_view name) const {
    part.keys.push_back(name);
    part.work.is_forced |= is_forcing(get_rank(name));
  }

  void add_command(std::size_t index) {
    const RequestCommand& command = request_.commands[index];
    PlannedCommand& planned = plan_.commands.emplace_back(command.words.size());
    std::vector<ExecutorIndex>& executors = planned.key_executors;
    executors.reserve(command.key_count);
    for (const RequestKey& key : get_keys(command)) {
      if (home_command_keys_.contains(key.name)) {
        if (ExportRequest* request = find_export(key))
          add_key_use(*request, *command.spec, command.arguments, executors.size());
        executors.push_back(kHomeExecutor);
        continue;
      }
      executors.push_back(get_executor(key.slot));
      if (executors.back() != kHomeExecutor)
        plan_.parts[executors.back() - 1].keys.push_back(key.name);
    }
    if (std::ranges::adjacent_find(executors, std::not_equal_to()) != executors.end()) {
      for (const auto& [executor, words] :
           split_command(*command.spec, command.arguments, executors))
        add_part_command(executor, words);
    } else if (!executors.empty()) {
      add_part_command(executors.front(), command.arguments);
    }
  }

  void add_part_command(ExecutorIndex executor, std::span<const std::string_view> words) {
    if (executor == kHomeExecutor) return;
    PlannedPart& part = plan_.parts[executor - 1];
    part.work.argument_counts.push_back(words.size());
    part.words.insert(part.words.end(), words.begin(), words.end());
  }

  void add_watched_key(const std::string& name) {
    PlannedPart* const part = find_part(get_key_slot(name));
    plan_.has_watched_home_key |= part == nullptr;
    if (part == nullptr) return;
    part->work.watched_keys.push_back(name);
    add_part_key(*part, name);
  }

  const TransactionRequest& request_;
  const PlanOptions& options_;
  TransactionPlan plan_;
  std::vector<ShardIndex> shard_indexes_;  // This has an element for each key of the request.
  std::vector<bool> is_home_command_;
  // Those of these keys that are not on the home are exported.
  absl::flat_hash_set<std::string_view> home_command_keys_;
  absl::flat_hash_set<ShardIndex> forced_shards_;
  absl::flat_hash_map<ShardIndex, ExecutorIndex> executors_;
  absl::flat_hash_map<std::string_view, std::size_t> export_indexes_;
};

}  // namespace

TransactionPlan plan_transaction(const TransactionRequest& request, const PlanOptions& options) {
  return Planner(request, options).make_plan();
}

}  // namespace keelkv::server::cross_shard
