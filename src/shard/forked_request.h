#pragma once

#include <atomic>
#include <memory>

#include "shard/commit_tracker.h"
#include "shard/record_group.h"

namespace keelkv::shard {

// Except after kExecuted, the request had no effect and never will.
enum class ForkOutcome : std::uint8_t {
  kExecuted,
  kInterrupted,      // The term ended, or the transaction had to wait. Execute the request again.
  kOutOfMemory,      // The result exceeds ForkedRequest::get_available_bytes().
  kElementTooLarge,  // One element of the result exceeds store::kMaxEffectsBytes.
};

// A request that takes too long for a worker, and so executes on a store::Fork.
class ForkedRequest {
 public:
  // This may run on any thread.
  virtual ~ForkedRequest() = default;

  // Runs on another thread. It may use only the shared keys, and write only the locked ones.
  virtual void execute(store::Transaction& transaction) = 0;

  // Returns how much more memory the data may use.
  virtual std::size_t get_available_bytes() const { return SIZE_MAX; }

  // Adds small writes of locked keys to the transaction that commits a record group.
  virtual void extend_commit(store::Transaction& /*transaction*/) {}

  // Returns whether the record group must abort although the execution has succeeded.
  virtual bool is_cancelled() const { return false; }
  // Appends the receipt, if any, of the record that commits the group.
  virtual void write_receipt(std::string& /*output*/) {}

  // Is called once, from Shard::run_background_step(), and must execute no command. After
  // kExecuted, the reply has `dependency`. After kInterrupted, execute() may still be running.
  virtual void finish(ForkOutcome outcome, const Dependency& dependency) = 0;
};

// The state that a shard and its background tasks share for one ForkedRequest.
struct ForkExecution {
  ForkExecution(store::Database& database, const ForkKeys& keys, std::size_t fragment_bytes,
                std::shared_ptr<ForkedRequest> forked_request)
      : fork(database, keys.shared, fragment_bytes), request(std::move(forked_request)) {}

  store::Fork fork;
  const std::shared_ptr<ForkedRequest> request;
  std::atomic<bool> is_cancelled = false;
  // The executing task owns `fork` and `is_complete` until it sets this.
  std::atomic<bool> is_finished = false;
  bool is_complete = false;
};

}  // namespace keelkv::shard
