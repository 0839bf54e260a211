// The confirmation requests on one connection, which all sessions of a LogClient share. One request
// is in flight at a time, so under load each covers all reads that arrived during the previous one.
#pragma once

#include <vector>

#include "log/protocol/messages.h"

namespace keelkv::log {

class ConfirmationChannel {
 public:
  // Returns the newest answer on the open connection. Its round is 0 if there is none.
  const ConfirmationResult& get_result() const { return result_; }

  // Asks for an answer that covers `round`, and for `shard_id` to be told when it has arrived.
  void request_round(ReadRound round, ShardId shard_id);
  bool has_unsent_request() const { return requested_round_ > sent_round_; }
  // Returns when the next request may be sent by itself. It may always accompany other output.
  MonotonicTime get_next_send_time() const;
  void record_request(const ConfirmationRequest& request);

  // Returns the time from which the node counts as too slow to wait for, unless it answers before.
  MonotonicTime get_answer_deadline(MonotonicTime now) const;

  // Replaces the contents of `waiting_shards` with the shards to tell about `result`.
  void record_result(const ConfirmationResult& result, MonotonicTime now,
                     std::vector<ShardId>& waiting_shards);

 private:
  bool is_request_in_flight() const { return sent_round_ > result_.round; }

  ConfirmationResult result_;
  ReadRound requested_round_ = 0;
  ReadRound sent_round_ = 0;
  MonotonicTime last_send_time_;
  MonotonicTime unanswered_since_;
  bool was_last_answer_late_ = false;
  std::vector<ShardId> waiting_shards_;
};

}  // namespace keelkv::log
