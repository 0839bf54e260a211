// Runs the randomized model of transactions across shards, which spec/transactions.md describes.
//
//   transaction_model FIRST_SEED SEED_COUNT [BUG]
//
// Exits with status 1 at the first violation.
#include <fmt/format.h>

#include <algorithm>

#include "model/transactions/checks.h"
#include "model/transactions/client.h"
#include "model/transactions/finisher.h"

namespace keelkv::transaction_model {
namespace {

constexpr int kRestoreCount = 8;

class ModelRun {
 public:
  explicit ModelRun(Environment& environment) : environment_(environment), cluster_(environment) {
    for (int index = 0; index < kClientCount; ++index) {
      clients_.emplace_back(cluster_, registry_, requests_, index);
    }
  }

  void run_and_check() {
    run_timers();
    environment_.run_events();
    if (!is_quiescent()) environment_.report_violation("a request, lock or decision remains");
    if (environment_.get_violation().empty()) check_history(cluster_, requests_);
    for (int count = 0; count < kRestoreCount; ++count) check_restore(cluster_, requests_);
  }

 private:
  bool is_quiescent() const {
    for (int shard = 0; shard < kShardCount; ++shard) {
      const State& state = cluster_.get_primary(shard).get_state();
      if (!state.locks.empty()) return false;
      for (const Slot& slot : state.slots) {
        if (slot.ownership == Ownership::kOwned && !slot.decisions.empty()) return false;
      }
    }
    return std::ranges::all_of(clients_, &Client::is_finished);
  }

  // After the faults, the timers leave active attempts alone, so that they hide no deadlock.
  bool is_due(const Attempt& attempt) {
    if (environment_.has_faults()) return environment_.draw_timeout();
    return !registry_.active_ids.contains(attempt.id);
  }

  void run_timers() {
    for (int shard = 0; shard < kShardCount; ++shard) run_timers(cluster_.draw_primary(shard));
    if (!environment_.has_events() && is_quiescent()) return;
    environment_.schedule(environment_.has_faults() ? 10 + environment_.draw_index(50) : 100,
                          [this] { run_timers(); });
  }

  void run_timers(Primary& primary) {
    const KeyMask locked_mask = primary.get_state().get_locked_mask();
    if (environment_.draw_percent(30)) {
      primary.expire_keys(environment_.has_bug("locked_key_expires") ? kAllKeys : ~locked_mask);
    }
    for (const Lock& lock : primary.get_state().locks) {
      if (is_due(lock.attempt) && !environment_.has_bug("no_lock_timer")) {
        resolve_attempt(cluster_, lock.attempt, {lock.part});
      }
    }
    const State& state = environment_.has_bug("delivery_before_commit")
                             ? primary.get_state()
                             : primary.get_committed_state();
    Position commit_position = primary.get_position();
    commit_position.lsn = primary.get_commit_lsn();
    for (const int key : list_keys(state.get_owned_mask())) {
      for (const Decision& decision : state.slots[key].decisions) {
        if (is_due(decision.attempt) && !environment_.has_bug("no_decision_timer")) {
          deliver_decision(cluster_, decision, commit_position);
        }
      }
    }
  }

  Environment& environment_;
  Cluster cluster_;
  AttemptRegistry registry_;
  std::deque<Request> requests_;
  std::deque<Client> clients_;
};

int run_seeds(std::uint64_t first_seed, std::uint64_t seed_count, std::string_view bug) {
  EventCounts event_counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    Environment environment(seed, bug, event_counts);
    ModelRun(environment).run_and_check();
    if (environment.get_violation().empty()) continue;
    fmt::print("violation in seed {}: {}\n", seed, environment.get_violation());
    return 1;
  }
  for (const auto& [name, count] : event_counts) fmt::print("{} {}\n", count, name);
  return 0;
}

}  // namespace
}  // namespace keelkv::transaction_model

int main(int argument_count, char** arguments) {
  if (argument_count != 3 && argument_count != 4) {
    fmt::print(stderr, "usage: transaction_model FIRST_SEED SEED_COUNT [BUG]\n");
    return 2;
  }
  return keelkv::transaction_model::run_seeds(std::stoull(arguments[1]), std::stoull(arguments[2]),
                                              argument_count == 4 ? arguments[3] : "");
}
