#include "control/replica_waiter.h"

namespace keelkv::control {
namespace {

constexpr Duration kPollInterval = 1ms;

// The LSN of a copy says nothing if it belongs to a log that a recovery has discarded.
bool has_primary_history(const CopyStatus& copy, const ReplicaWait& wait, const ClusterView& view) {
  const Epoch epoch = copy.commit_epoch;
  if (epoch >= wait.min_epoch && epoch <= wait.max_epoch) return true;
  // The epoch can rise during the wait.
  const auto& local_copies = view.get_node(wait.primary_node).copies;
  const auto local_copy = local_copies.find(wait.shard_id);
  return epoch > wait.max_epoch && local_copy != local_copies.end() &&
         local_copy->second.commit_epoch == epoch;
}

}  // namespace

void ReplicaWaiter::add_wait(ReplicaWait wait) {
  waits_.push_back(std::move(wait));
  if (!timer_.is_running()) poll_nodes();
}

bool ReplicaWaiter::try_finish(const ReplicaWait& wait,
                               std::set<std::string>& lagging_nodes) const {
  std::size_t applied_count = 0;
  std::vector<std::string> lagging;
  for (const std::string& name : wait.nodes) {
    const NodeView& node = view_.get_node(name);
    const auto copy = node.copies.find(wait.shard_id);
    if (!node.is_reachable || copy == node.copies.end() || copy->second.role == CopyRole::kLoading)
      continue;
    // The applied_lsn of a deposed primary includes records that it will undo.
    if (copy->second.commit_lsn >= wait.lsn && has_primary_history(copy->second, wait, view_)) {
      ++applied_count;
    } else {
      lagging.push_back(name);
    }
  }
  if (applied_count < wait.replica_count && !lagging.empty() &&
      MonotonicClock::now() < wait.deadline) {
    lagging_nodes.insert(lagging.begin(), lagging.end());
    return false;
  }
  wait.callback(applied_count);
  return true;
}

std::set<std::string> ReplicaWaiter::finish_waits() {
  std::set<std::string> lagging_nodes;
  waits_.remove_if([&](const ReplicaWait& wait) { return try_finish(wait, lagging_nodes); });
  return lagging_nodes;
}

void ReplicaWaiter::poll_nodes() {
  for (const std::string& node : finish_waits()) {
    if (!polled_nodes_.insert(node).second) continue;
    request_status_(node, [this, node] {
      polled_nodes_.erase(node);
      finish_waits();
    });
  }
  if (!waits_.empty()) timer_.start_after(kPollInterval);
}

}  // namespace keelkv::control
