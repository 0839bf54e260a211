#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "server/executor/command_queue.h"
#include "server/executor/failure.h"
#include "server/subscription_registry.h"

namespace keelkv::server {

class ClientConnection;
class SplitBlock;

// Represents the end of a request for which a ShardChannel has returned Dispatch::kForwarded.
struct Completion {
  std::string_view reply;
  // Unless this is null, it holds exactly `reply`, and may be emptied to avoid a copy.
  std::string* storage = nullptr;
  const Failure* failure = nullptr;          // It is null for the outcomes kExecuted and kRejected.
  std::vector<Message>* messages = nullptr;  // The request has published these, if any.
  bool may_write = false;
  bool follows_failed_write = false;
  // The request is a tracked script, and nobody has reported the keys that it has used.
  bool lacks_script_keys = false;
};

// Orders the output of one connection while channels have some of its requests. The connection's
// own replies and pushes wait here behind those requests. It knows nothing of shards or streams.
class PendingRequests {
 public:
  explicit PendingRequests(ClientConnection& connection);
  ~PendingRequests();

  bool is_empty() const { return entries_.empty(); }
  std::size_t get_request_count() const { return entries_.size(); }
  // Returns the number of requests that have ended.
  std::uint64_t get_completed_count() const { return first_number_ - 1; }
  std::size_t get_buffered_bytes() const { return local_replies_.size(); }
  void free_empty_buffers();

  // --- For the channels ---

  // The connection's current request is pending. See ResendGuard for `is_watched_block`.
  void add_request(bool is_muted, bool is_watched_block) {
    Entry& entry = entries_.get_tail().emplace_back();
    entry.is_muted = is_muted;
    entry.is_watched_block = is_watched_block;
  }
  // The last request is a SplitBlock with `queue`. The connection executes nothing until it ends.
  void split_last_block(std::shared_ptr<const CommandQueue> queue);
  // Ends the oldest request. Returns true if it is a write that has failed, so that the other
  // pending requests must publish nothing. The caller wakes the connection.
  bool complete_request(const Completion& completion);
  // Returns true after executing the connection commands of a block whose primary has replied.
  bool try_finish_split_block() { return split_block_ && finish_split_block(); }
  // The oldest request has blocked, and may never end. Later invalidations are written ahead of it
  // as they arrive.
  void preempt_held_invalidations();

  // --- For the connection ---

  // Moves the output from `reply_begin` on behind the pending requests.
  void hold_local_reply(std::size_t reply_begin) {
    if (!is_empty()) move_local_reply(reply_begin);
  }
  // Works like hold_local_reply(). If one of those requests blocks, all keys are invalidated.
  void hold_invalidation(std::size_t message_begin);

 private:
  struct Entry {
    std::size_t local_reply_bytes = 0;  // The output that follows its reply has this size.
    bool is_muted = false;
    bool is_watched_block = false;
  };

  void move_local_reply(std::size_t reply_begin);
  [[gnu::cold]] bool complete_failed_request(Completion completion);
  void write_reply(const Completion& completion);
  void notify_tracker(const Completion& completion);
  bool finish_split_block();

  ClientConnection& connection_;
  FifoBuffer<std::vector<Entry>> entries_;
  std::uint64_t first_number_ = 1;  // This numbers entries_[0] among all requests so far.
  std::unique_ptr<SplitBlock> split_block_;
  FifoBuffer<std::string> local_replies_;
  // The last invalidation waits behind the requests before the first. The client has been told of
  // it ahead of the second.
  std::uint64_t invalidation_end_number_ = 0;
  std::uint64_t invalidated_number_ = 0;
};

}  // namespace keelkv::server
