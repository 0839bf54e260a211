#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "shard/backlog_control.h"
#include "shard/commit_tracker.h"
#include "shard/time_wait.h"

namespace keelkv::shard {

// Names the requests that a client must not resend after a refusal.
enum class ReplyKind : std::uint8_t { kPlain, kWatchedBlock, kTimedPop };

class LockWait;
class ReceiptSource;

// No stock client resends a command after this error.
inline constexpr std::string_view kUncertainError =
    "UNCERTAIN write may or may not have been applied";

// Describes a held reply that can never be released.
struct FailedReply {
  // Unless this is set, the command was not and never will be applied.
  bool is_uncertain = false;
  bool is_write = false;
  ReplyKind kind = ReplyKind::kPlain;
  std::optional<Slot> slot;
};

// Holds one connection's replies, in order, until the records that they depend on are committed and
// the leadership is confirmed for a time after their requests arrived. Performs no I/O. May outlive
// the Shard.
//
// Append every reply to get_buffer(). Those written inside Shard::execute() are gated; any other
// only keeps its position in the order.
class ReplyGate {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // Held replies may have become releasable, or a command that got Admission::kWait may be
    // admitted. The callback rule of docs/contributors/architecture.md applies.
    virtual void handle_gate_wakeup() = 0;

    // Appends exactly one reply, which replaces `reply`.
    virtual void write_failed_reply(const FailedReply& reply, std::string& output) = 0;
    // A write without a reply has failed, or its outcome is unknown.
    virtual void handle_muted_write_failure() {}
  };

  // Takes the replies of a forwarded client, in order.
  class Consumer {
   public:
    virtual ~Consumer() = default;

    // Unless `uncommitted_lsn` is 0, no client may see `reply` before that record is durable.
    // `storage` is null, or ends with `reply` and may be emptied to avoid a copy.
    virtual void consume_reply(std::string_view reply, Lsn uncommitted_lsn,
                               std::string* storage) = 0;
    // `replies` were written outside Shard::execute(), or replace a reply that has failed.
    virtual void consume_ungated_replies(std::string_view replies) = 0;
    // Returns whether it can now take a reply that depends on the uncommitted record `lsn`.
    virtual bool try_offer(Lsn lsn) = 0;
  };

  explicit ReplyGate(Owner& owner);
  ~ReplyGate();

  std::string& get_buffer() { return buffer_; }
  TimeWait& get_time_wait() { return time_wait_; }
  bool is_waiting_for_backlog() const { return backlog_wait_.ticket != 0; }
  void end_backlog_wait() { backlog_wait_.ticket = 0; }
  // The result is null unless the current request has waited for the lock of a prepared part.
  const LockWait* find_lock_wait() const { return lock_wait_.get(); }
  // Call this at the end of each request.
  void end_lock_wait() {
    if (lock_wait_) [[unlikely]] {
      destroy_lock_wait();
    }
  }
  std::size_t get_held_bytes() const { return buffer_.size() - released_bytes_; }
  std::size_t get_held_reply_count() const { return marks_.size() - first_mark_index_; }
  bool is_empty() const { return get_held_bytes() == 0 && get_held_reply_count() == 0; }
  void free_if_empty();
  // Inserts `bytes` ahead of the last reply, which begins at `position` of the buffer. If that is
  // gated, they are held and replaced with it.
  void prepend_to_reply(std::size_t position, std::string_view bytes);
  // The last reply, which begins at `position`, has `kind`. The owner may have replaced it with a
  // shorter one.
  void set_reply_kind(std::size_t position, ReplyKind kind);

  // Declares that all requests so far arrived in `round` or before. Their confirmation can then be
  // sent before they execute. An owner that calls this once must call it for every arrival.
  void record_arrival(ReadRound round) { arrival_round_ = round; }

  // Starts loading the memory that the next commands and release_replies() will use. With many
  // connections, it has left the cache since this one's last turn.
  void prefetch_buffers(std::size_t command_count) const;

  // Moves the replies that may leave to `output`. Call it after each batch of commands, which reads
  // the clock once, and after each wakeup.
  void release_replies(std::string& output);

  // --- For a forwarded client ---

  // `source` adds a receipt to the record of each write that has a reply.
  void set_receipt_source(ReceiptSource& source) { receipt_source_ = &source; }
  ReceiptSource* find_receipt_source() const { return receipt_source_; }
  // Works like the other overload. Only if `may_offer` does it call Consumer::try_offer().
  void release_replies(Consumer& consumer, bool may_offer);
  // After the end of the term, releases every reply up to the last one whose record has committed.
  // The gate must not be used again.
  void release_final_replies(Consumer& consumer);

 private:
  friend class AdmissionControl;
  friend class CommandRunner;
  friend class SlowCommandRunner;

  // Represents one gated reply, at [begin, end) of the buffer.
  struct Mark {
    std::size_t begin = 0;
    std::size_t end = 0;
    Dependency dependency;
    ExecutionStamp stamp;
    std::optional<Slot> slot;
    bool is_write = false;
    ReplyKind kind = ReplyKind::kPlain;
  };

  struct OwnerWaiter final : CommitTracker::Waiter {
    explicit OwnerWaiter(Owner& gate_owner) : owner(gate_owner) {}
    void wake() override { owner.handle_gate_wakeup(); }

    Owner& owner;
  };

  // Gates the bytes from `begin` to the end of the buffer.
  void hold_reply(const std::shared_ptr<CommitTracker>& tracker, std::size_t begin,
                  const Dependency& dependency, const std::optional<Slot>& slot, bool is_write) {
    if (tracker_ != tracker) [[unlikely]] {
      tracker_ = tracker;
    }
    // This assigns by field, because copying a temporary would stall on its narrower stores.
    Mark& mark = marks_.emplace_back();
    mark.begin = begin;
    mark.end = buffer_.size();
    mark.dependency.lsn = dependency.lsn;
    mark.dependency.term_id = dependency.term_id;
    mark.dependency.wrote_record = dependency.wrote_record;
    mark.slot = slot;
    mark.is_write = is_write;
    max_dependency_lsn_ = std::max(max_dependency_lsn_, dependency.lsn);
  }

  // Returns whether a held reply comes from before `tracker`'s active term. Such a reply can still
  // be released, and a command executed now might see an older state than it shows.
  bool holds_reply_of_ended_term(const CommitTracker& tracker) const {
    return get_held_reply_count() > 0 &&
           (tracker_.get() != &tracker ||
            marks_.back().dependency.term_id != tracker.get_active_term_id());
  }

  // Returns whether a held reply shows uncommitted state, which later reads must then see too.
  bool holds_uncommitted_reply() const;

  // Stamps the replies that were added since the last call, and returns the current time.
  MonotonicTime stamp_new_replies();
  // Returns the first reply of the oldest batch whose record cannot be offered yet, or null.
  const Mark* find_unofferable_mark(MonotonicTime now) const;
  void replace_reply(const Mark& mark, ReplyStatus status, std::string& output);
  void move_bytes(std::size_t end, std::string& output);
  void pass_ungated_bytes(std::size_t end, Consumer& consumer);
  void pass_reply(const Mark& mark, Lsn uncommitted_lsn, Consumer& consumer);
  void destroy_lock_wait();
  void clear();
  void compact();

  std::string buffer_;
  std::size_t released_bytes_ = 0;
  std::vector<Mark> marks_;
  std::size_t first_mark_index_ = 0;
  std::size_t first_unstamped_mark_index_ = 0;
  ReadRound arrival_round_ = std::numeric_limits<ReadRound>::max();
  Lsn max_dependency_lsn_ = 0;  // This is the maximum over the held replies.
  std::shared_ptr<CommitTracker> tracker_;
  ReceiptSource* receipt_source_ = nullptr;
  OwnerWaiter reply_waiter_;
  OwnerWaiter admission_waiter_;
  TimeWait time_wait_;
  BacklogWait backlog_wait_;
  std::unique_ptr<LockWait> lock_wait_;
};

}  // namespace keelkv::shard
