// A replica's side of local reads. Performs no I/O. Not thread-safe.
// See docs/contributors/local-reads.md.
#pragma once

#include <deque>
#include <list>
#include <optional>

#include "log/client/member_clocks.h"
#include "server/local_reads/announcement_table.h"
#include "server/local_reads/promise_granter.h"
#include "server/local_reads/stream_end.h"
#include "shard/shard.h"

namespace keelkv::server {

// Until it expires, no client learns of a record whose marks the holder lacks.
struct ReadPromise {
  // Returns whether the promise had not expired, on either clock, when `result` was requested.
  bool is_confirmed_by(const log::ConfirmationResult& result) const;
  MonotonicTime get_local_expiry() const;

  // Both were read before the promise was requested.
  MonotonicTime local_time;
  log::ConfirmerReading confirmer_reading;
};

// Subscribes to the primary while this copy gets reads that can profit. It keeps the marks,
// requests the promises, and acknowledges the marks to the primary and to the other gateways.
class PromiseHolder final : private StreamEnd {
 public:
  // `handle_acknowledgement` follows each advance of get_acknowledged_lsn().
  PromiseHolder(PortExecutor& port, std::function<void()> handle_acknowledgement);
  ~PromiseHolder() override;

  // --- For LocalReads ---

  // Returns when to call it again.
  MonotonicTime update(MonotonicTime now);
  void handle_clock_reading();
  // Precedes the copy's destruction.
  void handle_copy_loss();
  // The gateway at the other end gets the acknowledgements too.
  void accept_acknowledgement_stream(Link& link, StreamNumber number);
  // Returns 0 unless the present subscription has `holder_id`.
  Lsn get_acknowledged_lsn(HolderId holder_id) const {
    return subscription_ && subscription_->id == holder_id ? subscription_->marked_lsn : Lsn();
  }

  // --- For a read that has arrived by `now` ---

  // Counts the read as demand. Returns null unless the copy can execute it under a promise.
  const ReadPromise* request_read(MonotonicTime now);
  // These require a promise.
  bool is_announced(Slot slot) const { return subscription_->announcements.is_announced(slot); }
  bool has_mark(Mark mark) const { return subscription_->marks.contains(mark); }
  // A deadline up to this time may have passed on the primary.
  UnixMilliseconds get_expiry_horizon() const;
  // The node's users count only if they were confirmed at this time or later.
  MonotonicTime get_min_users_time() const { return subscription_->min_users_time; }

 private:
  class AcknowledgementStream;

  struct Subscription {
    HolderId id = 0;
    std::string primary_node = {};
    MonotonicTime start_time;
    MonotonicTime progress_time;  // This is the start, or the arrival of the last usable promise.
    // The marks cover what follows this position. It is {0, 0} until the primary has answered.
    log::Position base = {};
    Lsn marked_lsn = 0;
    MarkTable marks = {};
    AnnouncementTable announcements = {};
    UnixMilliseconds expiry_horizon = 0;
    UnixMilliseconds expiry_watermark = 0;
    MonotonicTime min_users_time = MonotonicTime::max();
    MonotonicTime next_request_time = MonotonicTime::max();
    // The next request follows the confirmer's result of this round.
    std::optional<ReadRound> reading_round = {};
    SequenceNumber first_request_number = 0;
    std::deque<ReadPromise> requests = {};
    std::optional<ReadPromise> promise = {};
  };

  // Counts the requests of one period, after which the copy decides whether to be a holder.
  struct DemandWindow {
    MonotonicTime end_time;
    std::uint64_t initial_forwarded_count = 0;
    std::uint64_t read_count = 0;
  };

  // StreamEnd
  bool handle_stream_item(const Item& item) override;
  void handle_end(bool is_closed_by_peer) override;

  shard::Shard& get_shard() const;
  log::MemberClocks& get_clocks() const;
  void begin_window(MonotonicTime now);
  void finish_window(MonotonicTime now);
  void subscribe(MonotonicTime now);
  void unsubscribe();
  // Works like unsubscribe(), and delays the next subscription.
  void fail_subscription();
  void handle_subscription(log::Position base);
  bool handle_promise(const Item& item);
  bool handle_marks(const Item& item);
  void handle_announcement(const Announcement& announcement, StreamEnd& stream);
  void remove_applied_marks();
  Item make_acknowledgement() const;
  void update_min_users_time();

  PortExecutor& port_;
  const std::function<void()> handle_acknowledgement_;
  std::optional<Subscription> subscription_;
  std::optional<DemandWindow> window_;
  std::list<AcknowledgementStream> acknowledgement_streams_;
  Duration retry_delay_{};
  MonotonicTime retry_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
