#pragma once

#include <cstdint>
#include <memory>

#include "server/connection/client_library.h"
#include "server/executor/failure.h"

namespace keelkv::server {

// Keeps a connection from publishing a message about a write that has failed: the requests that it
// has sent before it could know of the failure publish nothing.
class PublishGuard {
 public:
  // A request that may write has ended with `failure`, while the connection's input ends at the
  // offset `input_end`. Returns whether that keeps later requests from publishing.
  bool record_failure(const Failure& failure, std::uint64_t input_end) {
    if (!failure.loses_valid_write()) return false;
    // A client that sends the write again after the same error then sends the message too.
    failure_ = std::make_unique<Failure>(
        failure.outcome == Outcome::kUncertain
            ? make_rejection(
                  "ERR an earlier write of the pipeline may have failed; nothing was executed")
            : Failure{failure.outcome, failure.error, failure.slot});
    failure_->repeats_earlier_failure = true;
    failed_input_end_ = input_end;
    return true;
  }

  bool has_failure() const { return failure_ != nullptr; }
  bool covers_request(std::uint64_t input_offset) const { return input_offset < failed_input_end_; }

  // Both require has_failure(). The first is for PUBLISH, and the second for a script or block.
  const Failure& get_publish_failure() const { return *failure_; }
  // A client that follows the MOVED of another slot gets MOVED again. On a shared connection, that
  // would refuse further scripts without end. After CLUSTERDOWN, redis-py may repeat a pipeline's
  // writes, and node-redis does not retry.
  Failure make_publisher_failure(const ClientLibrary& library) const {
    if (failure_->outcome != Outcome::kMoved || library.routes_resend_by_key) return *failure_;
    Failure failure = make_unavailability(
        "The request publishes behind a redirected write; nothing was executed");
    failure.repeats_earlier_failure = true;
    return failure;
  }

 private:
  std::uint64_t failed_input_end_ = 0;
  std::unique_ptr<Failure> failure_;
};

}  // namespace keelkv::server
