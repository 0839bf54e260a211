#include "log/client/confirmation_channel.h"

#include <algorithm>

#include "base/check.h"

namespace keelkv::log {
namespace {

// About what a quorum round takes between nearby sites.
constexpr Duration kAnswerTimeout = 3ms;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

void ConfirmationChannel::request_round(ReadRound round, ShardId shard_id) {
  if (round <= result_.round) return;
  requested_round_ = std::max(requested_round_, round);
  if (std::ranges::find(waiting_shards_, shard_id) == waiting_shards_.end()) {
    waiting_shards_.push_back(shard_id);
  }
}

MonotonicTime ConfirmationChannel::get_next_send_time() const {
  return is_request_in_flight() ? last_send_time_ + kRetryDelay : MonotonicTime::min();
}

void ConfirmationChannel::record_request(const ConfirmationRequest& request) {
  KEELKV_CHECK(request.round >= requested_round_, "round {} was requested before round {} began",
               requested_round_, request.round);
  if (!is_request_in_flight()) unanswered_since_ = request.send_time;
  sent_round_ = request.round;
  last_send_time_ = request.send_time;
}

MonotonicTime ConfirmationChannel::get_answer_deadline(MonotonicTime now) const {
  if (was_last_answer_late_) return now;
  return (is_request_in_flight() ? unanswered_since_ : now) + kAnswerTimeout;
}

void ConfirmationChannel::record_result(const ConfirmationResult& result, MonotonicTime now,
                                        std::vector<ShardId>& waiting_shards) {
  waiting_shards.clear();
  if (result.round <= result_.round || result.round > sent_round_) return;
  result_ = result;
  was_last_answer_late_ = now - result.send_time > kAnswerTimeout;
  unanswered_since_ = last_send_time_;
  waiting_shards.swap(waiting_shards_);
}

}  // namespace keelkv::log
