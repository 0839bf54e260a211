// Implements WAIT. Replicas follow the log nodes and acknowledge nothing to their primary, so it
// polls their data nodes while a client waits. Not thread-safe.
#pragma once

#include <functional>
#include <list>
#include <set>
#include <string>
#include <vector>

#include "control/cluster_view.h"
#include "control/replica_wait.h"
#include "io/event_loop.h"

namespace keelkv::control {

class ReplicaWaiter {
 public:
  // This asks `node` for its fresh status, and calls `callback` after its answer or a timeout.
  using StatusRequester =
      std::function<void(const std::string& node, std::function<void()> callback)>;

  ReplicaWaiter(io::EventLoop& loop, const ClusterView& view, StatusRequester request_status)
      : view_(view),
        request_status_(std::move(request_status)),
        timer_(loop, [this] { poll_nodes(); }) {}

  void add_wait(ReplicaWait wait);

 private:
  // Calls the callback and returns true if `wait` has ended. Otherwise adds to `lagging_nodes`.
  bool try_finish(const ReplicaWait& wait, std::set<std::string>& lagging_nodes) const;
  std::set<std::string> finish_waits();
  void poll_nodes();

  const ClusterView& view_;
  const StatusRequester request_status_;
  io::Timer timer_;
  std::list<ReplicaWait> waits_;
  // All waits share one outstanding request for each node.
  std::set<std::string> polled_nodes_;
};

}  // namespace keelkv::control
