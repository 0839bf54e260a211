#include "simulation/decision_checker.h"

#include "server/cross_shard/decision_table.h"
#include "simulation/endpoint_checker.h"
#include "simulation/key_workload.h"
#include "store/key_locks.h"

namespace keelkv::simulation {
namespace {

using server::cross_shard::DecidedPart;
using server::cross_shard::Decision;

struct HiddenState {
  std::map<store::AttemptId, Decision> decisions;
  std::map<ShardId, Lsn> causes;
};

HiddenState read_hidden_state(store::Database& database) {
  HiddenState state{.causes = shard::read_highest_causes(database)};
  store::Transaction& transaction = database.begin({.mode = store::TransactionMode::kReplica});
  for (std::size_t index = 0; index < kTagCount; ++index) {
    const server::cross_shard::DecisionTable table(transaction, get_key_slot(get_key_name(index)));
    for (const store::AttemptId& attempt : table.list_attempts(SIZE_MAX))
      state.decisions.emplace(attempt, *table.find_decision(attempt));
  }
  std::ignore = transaction.finish();
  return state;
}

}  // namespace

bool has_lock_or_decision(store::Database& database) {
  return !database.get_key_locks().get_parts().empty() ||
         !read_hidden_state(database).decisions.empty();
}

std::string DecisionChecker::check_causes(ShardId shard_id, Lsn lsn, store::Database& database) {
  HiddenState state = read_hidden_state(database);
  decisions_.insert(state.decisions.begin(), state.decisions.end());
  const auto is_applied = [&](const shard::Cause& position) {
    return position.shard == shard_id && position.lsn <= lsn;
  };
  for (const auto& [attempt, decision] : decisions_) {
    const shard::Cause& commit = decision.commit_position;
    for (const DecidedPart& part : decision.parts) {
      const shard::Cause& lock = part.lock_position;
      if (is_applied(commit) && state.causes[lock.shard] < lock.lsn)
        return fmt::format("the commit of attempt {} lacks its lock as a cause", attempt.number);
      if (is_applied(commit) && !state.decisions.contains(attempt) &&
          state.causes[lock.shard] == lock.lsn)
        return fmt::format("FORGET of attempt {} lacks a release as a cause", attempt.number);
      if (is_applied(lock) && state.causes[commit.shard] < commit.lsn &&
          !database.get_key_locks().get_parts().contains(
              store::make_lock_name(attempt, part.slot))) {
        return fmt::format("a release of attempt {} lacks its commit as a cause", attempt.number);
      }
    }
  }
  return "";
}

}  // namespace keelkv::simulation
