#include "model/transactions/checks.h"

#include <algorithm>
#include <unordered_set>

namespace keelkv::transaction_model {
namespace {

using Cut = std::array<int, kShardCount>;  // An LSN of each shard.

const State& get_state(const Cluster& cluster, const Cut& cut, int shard) {
  return cluster.get_primary(shard).get_log()[cut[shard]];
}

// Returns the slot as its owner at `cut` has it, which may be the frozen source of a move.
const Slot& get_slot(const Cluster& cluster, const Cut& cut, int key) {
  const bool accepts_import = cluster.get_environment().has_bug("restore_reads_importing_slot");
  static const Slot kMissingSlot{.move_count = -1};
  const Slot* newest = &kMissingSlot;
  for (int shard = 0; shard < kShardCount; ++shard) {
    const Slot& slot = get_state(cluster, cut, shard).slots[key];
    if (slot.ownership == Ownership::kNone) continue;
    if (slot.ownership == Ownership::kImporting && !accepts_import) continue;
    if (slot.move_count >= newest->move_count) newest = &slot;
  }
  return *newest;
}

// Applies the decision of each lock whose home has one at `cut`, and drops the other locks.
Values merge_shards(const Cluster& cluster, const Cut& cut) {
  Environment& environment = cluster.get_environment();
  Values values;
  for (const int key : list_keys(kAllKeys)) values[key] = get_slot(cluster, cut, key).value;
  if (environment.has_bug("restore_without_roll_forward")) return values;
  for (int shard = 0; shard < kShardCount; ++shard) {
    for (const Lock& lock : get_state(cluster, cut, shard).locks) {
      const Decision* decision =
          get_slot(cluster, cut, lock.attempt.home_slot).find_decision(lock.attempt.id);
      if (decision == nullptr) continue;
      environment.count_event("locks that a restore rolls forward");
      const Effects effects =
          lock.get_committed_effects(*decision, environment).value_or(Effects{});
      for (const int key : list_keys(effects.key_mask)) apply_effects(effects, key, values[key]);
    }
  }
  return values;
}

KeyMask get_written_mask(const Values& values, const Request& request) {
  KeyMask mask = 0;
  for (const int key : list_keys(kAllKeys)) {
    if ((values[key].writer_mask >> request.index & 1) != 0) mask |= make_mask(key);
  }
  return mask;
}

bool is_atomic(const Values& values, const std::deque<Request>& requests) {
  return std::ranges::all_of(requests, [&](const Request& request) {
    const KeyMask mask = get_written_mask(values, request);
    return request.kind == RequestKind::kPop || mask == 0 || mask == request.write_mask;
  });
}

class OrderSearch {
 public:
  OrderSearch(const std::deque<Request>& requests, const Values& final_values)
      : final_values_(final_values) {
    for (const Request& request : requests) {
      if (request.status == RequestStatus::kSucceeded ||
          (request.status == RequestStatus::kUnknown &&
           get_written_mask(final_values, request) != 0)) {
        requests_.push_back(&request);
      }
    }
  }

  // Returns whether the requests outside `done_mask` can lead from `values` to the final values.
  bool find_order(std::uint32_t done_mask, const Values& values) {
    std::uint64_t fingerprint = done_mask;
    for (const Value& value : values) {
      fingerprint = mix_hashes(mix_hashes(fingerprint, value.hash), value.writer_mask);
    }
    if (!visited_fingerprints_.insert(fingerprint).second) return false;
    auto remaining = requests_ | std::views::filter([&](const Request* request) {
                       return (done_mask >> request->index & 1) == 0;
                     });
    if (remaining.empty() && are_final(values)) return true;
    int earliest_end_time = kNever;
    for (const Request* request : remaining) {
      earliest_end_time = std::min(earliest_end_time, request->end_time);
    }
    for (const Request* request : remaining) {
      if (request->start_time > earliest_end_time) continue;
      const std::optional<Values> next = apply_request(*request, values);
      if (next && find_order(done_mask | 1U << request->index, *next)) return true;
    }
    for (const int key : list_keys(kAllKeys)) {
      if (values[key].deadline == kNever || values[key].deadline > earliest_end_time) continue;
      Values next = values;
      expire_value(next[key]);
      if (find_order(done_mask, next)) return true;
    }
    return false;
  }

 private:
  bool are_final(const Values& values) const {
    return std::ranges::equal(values, final_values_, [](const Value& left, const Value& right) {
      return left.hash == right.hash && left.writer_mask == right.writer_mask;
    });
  }

  // Returns nothing if the request's reply or its watch contradicts `values`.
  static std::optional<Values> apply_request(const Request& request, Values values) {
    for (const int key : list_keys(request.watch_mask)) {
      if (request.watched_values[key].hash != values[key].hash) return std::nullopt;
    }
    const auto [reply, effects] = execute_request(request, values);
    if (request.status == RequestStatus::kSucceeded && reply != request.reply) return std::nullopt;
    for (const int key : list_keys(effects.key_mask)) apply_effects(effects, key, values[key]);
    return values;
  }

  const Values final_values_;
  std::vector<const Request*> requests_;
  std::unordered_set<std::uint64_t> visited_fingerprints_;
};

int find_lsn(const Primary& primary, int time) {
  const std::vector<State>& log = primary.get_log();
  return static_cast<int>(std::ranges::upper_bound(log, time, {}, &State::time) - log.begin()) - 1;
}

// Returns a shard whose state at `cut` has a cause beyond `cut`.
std::optional<int> find_shard_without_cause(const Cluster& cluster, const Cut& cut) {
  for (int shard = 0; shard < kShardCount; ++shard) {
    if (!std::ranges::equal(get_state(cluster, cut, shard).cause_lsns, cut, std::less_equal{})) {
      return shard;
    }
  }
  return std::nullopt;
}

}  // namespace

void check_history(const Cluster& cluster, const std::deque<Request>& requests) {
  Cut ends;
  for (int shard = 0; shard < kShardCount; ++shard) {
    ends[shard] = cluster.get_primary(shard).get_position().lsn;
  }
  const Values values = merge_shards(cluster, ends);
  if (!is_atomic(values, requests)) {
    cluster.get_environment().report_violation("half a transaction");
  } else if (!OrderSearch(requests, values).find_order(0, {})) {
    cluster.get_environment().report_violation("no strict serial order");
  }
}

void check_restore(const Cluster& cluster, const std::deque<Request>& requests) {
  Environment& environment = cluster.get_environment();
  const int time = environment.draw_index(Environment::kFaultEndTime);
  const int max_skew = 1 + environment.draw_index(400);
  Cut cut;
  for (int shard = 0; shard < kShardCount; ++shard) {
    cut[shard] = find_lsn(cluster.get_primary(shard), time + environment.draw_index(max_skew));
  }
  while (const std::optional<int> shard = find_shard_without_cause(cluster, cut)) {
    if (--cut[*shard] < find_lsn(cluster.get_primary(*shard), time)) {
      return environment.report_violation("a restore's cut precedes the slowest clock");
    }
  }
  if (!is_atomic(merge_shards(cluster, cut), requests)) {
    environment.report_violation("half a transaction in a restore");
  }
}

}  // namespace keelkv::transaction_model
