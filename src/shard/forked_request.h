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
  kOutOfSpace,       // ForkedRequest::reserve_space() or reserve_receipt_space() has refused.
  kElementTooLarge,  // One element of the result exceeds store::kMaxEffectsBytes.
};

// Holds what a write has consumed so far.
struct SpaceUsage {
  std::uint64_t built_bytes = 0;  // This is 0 until the execution has finished.
  std::uint64_t logged_bytes = 0;
  std::uint64_t uncompressed_bytes = 0;  // This is `logged_bytes` before compression.
};

// Of two decisions, the later one prevails.
enum class SpaceDecision : std::uint8_t {
  kGranted,
  kPending,
  kOutOfMemory,
  kOutOfLogSpace,
  kTimedOut
};

// Represents a request that takes too long for a worker, and so executes on a store::Fork.
class ForkedRequest {
 public:
  // This may run on any thread.
  virtual ~ForkedRequest() = default;

  // Runs on another thread. It may use only the shared keys, and write only the locked ones.
  virtual void execute(store::Transaction& transaction) = 0;

  // Precedes each fragment and the commit of a record group. After kPending, the request schedules
  // the shard's background work once it has a decision. After a refusal, execute() must end soon.
  virtual SpaceDecision reserve_space(const SpaceUsage& /*usage*/) {
    return SpaceDecision::kGranted;
  }

  // Directly precedes the commit of a record group. After kPending, the next tick repeats it.
  virtual SpaceDecision reserve_receipt_space() { return SpaceDecision::kGranted; }

  // Adds small writes of locked keys to the transaction that commits a record group.
  virtual void extend_commit(store::Transaction& /*transaction*/) {}

  // Returns whether a read should stop, because nobody waits for its reply.
  virtual bool is_abandoned() { return false; }
  // Returns whether the record group must abort although the execution has succeeded.
  virtual bool is_cancelled() const { return false; }
  // Appends the receipt, if any, of the record that commits the group.
  virtual void write_receipt(std::string& /*output*/) {}

  // Is called once, from Shard::run_background_step(), and must execute no command. After
  // kExecuted, the reply has `dependency`. After kInterrupted, execute() may still be running.
  virtual void finish(ForkOutcome outcome, const Dependency& dependency) = 0;
};

// Represents the state that a shard and its background tasks share for one ForkedRequest.
struct ForkExecution {
  ForkExecution(store::Database& database, const ForkKeys& keys, std::size_t fragment_bytes,
                std::shared_ptr<ForkedRequest> forked_request)
      : request(std::move(forked_request)), fork(database, keys.shared, fragment_bytes) {}

  // The request has reserved the memory of the fork, so it is destroyed later.
  const std::shared_ptr<ForkedRequest> request;
  store::Fork fork;
  std::atomic<bool> is_cancelled = false;
  // The executing task owns `fork` and `is_complete` until it sets this.
  std::atomic<bool> is_finished = false;
  bool is_complete = false;
};

}  // namespace keelkv::shard
