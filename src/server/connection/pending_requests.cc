#include "server/connection/pending_requests.h"

#include "server/connection/client_connection.h"
#include "server/connection/split_block.h"

namespace keelkv::server {

PendingRequests::PendingRequests(ClientConnection& connection) : connection_(connection) {}

PendingRequests::~PendingRequests() = default;

void PendingRequests::free_empty_buffers() {
  entries_.free_if_empty();
  local_replies_.free_if_empty();
}

bool PendingRequests::complete_request(const Completion& completion) {
  if (completion.failure != nullptr) [[unlikely]] {
    return complete_failed_request(completion);
  }
  write_reply(completion);
  return false;
}

bool PendingRequests::complete_failed_request(Completion completion) {
  Failure failure = *completion.failure;
  bool has_failed_write = false;
  std::string reply;
  if (completion.follows_failed_write && failure.outcome == Outcome::kBehindFailedWrite) {
    failure = connection_.make_publisher_failure();
    reply = failure.encode_reply();
  } else if (completion.may_write) {
    has_failed_write = connection_.record_write_failure(failure);
  }
  if (entries_[0].is_watched_block && failure.is_retried()) {
    reply.clear();
    resp::ReplyWriter(reply, connection_.get_reply().get_protocol()).write_null_array();
  }
  if (!reply.empty()) {
    completion.reply = reply;
    completion.storage = nullptr;
  }
  write_reply(completion);
  return has_failed_write;
}

[[gnu::always_inline]] inline void PendingRequests::write_reply(const Completion& completion) {
  if (connection_.find_tracker() != nullptr) [[unlikely]] {
    notify_tracker(completion);
  }
  const Entry& entry = entries_[0];
  std::string& output = connection_.get_output().get_gate().get_buffer();
  if (entry.is_muted) [[unlikely]] {
    if (split_block_ && entries_.size() == 1) {
      split_block_->set_primary_reply(completion.storage != nullptr
                                          ? std::move(*completion.storage)
                                          : std::string(completion.reply));
    }
  } else if (completion.storage == nullptr) [[likely]] {
    output.append(completion.reply);
  } else {
    output = std::move(completion.storage->insert(0, output));
  }
  if (entry.local_reply_bytes > 0) {
    output.append(local_replies_.data(), entry.local_reply_bytes);
    local_replies_.remove_prefix(entry.local_reply_bytes);
  }
  if (completion.messages != nullptr && !completion.follows_failed_write) [[unlikely]] {
    PortExecutor& port = connection_.get_port_executor();
    for (Message& message : *completion.messages) connection_.add_message(std::move(message));
    port.publish_messages({});
  }
  entries_.remove_prefix(1);
  ++first_number_;
}

void PendingRequests::notify_tracker(const Completion& completion) {
  ClientTracker& tracker = *connection_.find_tracker();
  const bool is_error = completion.reply.starts_with('-');
  const bool has_unknown_keys =
      completion.lacks_script_keys && !is_error && completion.failure == nullptr;
  if (has_unknown_keys) tracker.send_invalidation(std::nullopt);
  tracker.begin_forwarded_reply(connection_.get_reply().get_position(), is_error,
                                has_unknown_keys && completion.may_write);
}

void PendingRequests::move_local_reply(std::size_t reply_begin) {
  const std::string_view reply = connection_.get_reply().get_bytes_since(reply_begin);
  if (reply.empty()) return;
  local_replies_.get_tail().append(reply);
  entries_.get_tail().back().local_reply_bytes += reply.size();
  connection_.get_reply().truncate(reply_begin);
}

void PendingRequests::hold_invalidation(std::size_t message_begin) {
  hold_local_reply(message_begin);
  invalidation_end_number_ = first_number_ + entries_.size();
  if (!connection_.is_blocked_on_primary()) invalidated_number_ = 0;
}

void PendingRequests::preempt_held_invalidations() {
  ClientTracker* const tracker = connection_.find_tracker();
  if (tracker == nullptr || std::exchange(invalidated_number_, first_number_) == first_number_)
    return;
  if (first_number_ < invalidation_end_number_) tracker->invalidate_all_at_once();
}

void PendingRequests::split_last_block(std::shared_ptr<const CommandQueue> queue) {
  split_block_ = std::make_unique<SplitBlock>(std::move(queue));
  entries_.get_tail().back().is_muted = true;
  connection_.delegate_request();
}

bool PendingRequests::finish_split_block() {
  if (!split_block_->has_primary_reply()) return false;
  const std::unique_ptr<SplitBlock> block = std::move(split_block_);
  connection_.finish_delegated_request([&] { block->execute_connection_commands(connection_); });
  return true;
}

}  // namespace keelkv::server
