// This file defines the only way in which a request leaves its worker, and the result with which it
// returns.
#pragma once

#include <optional>
#include <string>

#include "server/executor/atomic_request.h"
#include "shard/shard.h"

namespace keelkv::server {

class ShardExecutor;

struct SlowStart {
  // This is false if the shard has undone the request, as in Shard::execute(), or if it is the turn
  // of the shard's other requests. The client is woken after that turn.
  bool is_running = false;
  // Opening the keys of a fork can delete expired ones, which has this dependency.
  shard::Dependency dependency = {};
};

// Starts `request`, which the shard has just admitted, on another thread. It runs on a fork if its
// keys are known, and otherwise takes the shard's database. If it runs, the executor gets one
// call of finish_slow_request() or repeat_slow_request() if it still exists. A fork checks neither
// watches nor limits, so `may_fork` requires an attempt on the worker directly before.
SlowStart start_slow_request(ShardExecutor& executor, const shard::Operation& operation,
                             const AtomicRequest& request, bool may_fork);

struct SlowResult {
  const shard::Operation& operation;
  const AtomicRequest& request;
  std::string& reply;
  std::unique_ptr<Failure> failure;  // It is null unless the request may have been refused.
  Duration duration;
  // This is empty if the request had the shard's database, whose transaction is then still open.
  std::optional<shard::Dependency> fork_dependency = std::nullopt;
};

}  // namespace keelkv::server
