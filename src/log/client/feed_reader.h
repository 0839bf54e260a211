// A follower's subscription to the committed entries of one member, with its flow control.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "log/client/client_context.h"
#include "log/client/member_tracker.h"

namespace keelkv::log {

class FeedReader {
 public:
  struct RetainedData {
    std::string entries;
    FeedState state = FeedState::kBehind;
  };

  FeedReader(ClientContext& context, ShardId shard_id, MemberTracker& members)
      : context_(context), shard_id_(shard_id), members_(members) {}
  ~FeedReader() { set_lagging(false); }

  // Starts a feed after `applied`, or moves it to a better member. Returns false if every
  // reachable member that has later entries has trimmed the next one.
  bool update_source(Position applied, MonotonicTime now);
  void stop();
  // Stops, and prefers the other members for a while.
  void avoid_source(MonotonicTime now);
  // The source could not read the entry after `applied`. Returns whether no other member can.
  bool record_unreadable_entry(Position applied);
  // Returns the members that have committed the entry after `applied`, if none can supply it.
  MemberFlags find_unreadable_members(Position applied) const;

  // Returns whether `data` belongs to the feed and continues it after `applied_lsn`.
  bool accept_data(ConnectionId connection, const FeedData& data, Lsn applied_lsn);
  // Call once the accepted data has been applied.
  void consume_data(const FeedData& data, std::size_t payload_bytes, MonotonicTime now);

  // A pause stops the feed. These keep its entries in flight, so that a lagging copy does not pay a
  // round trip for each pause. retain_data() ignores what does not continue the last feed.
  void retain_data(const FeedData& data, std::string_view entries, Lsn applied_lsn);
  std::optional<RetainedData> take_retained_data();
  // Puts back the part that another pause has left unapplied.
  void return_retained_data(RetainedData data);
  void discard_retained_data();

  Watch make_watch(ConnectionId connection, Position applied) const;
  bool is_source(ConnectionId connection) const { return source_ == connection; }
  bool has_source_committed_after(Lsn lsn) const;
  // Returns when the feed last started or delivered entries.
  MonotonicTime get_progress_time() const { return progress_time_; }

 private:
  const MemberTracker::Peer* choose_source(Lsn applied_lsn, bool is_stopped,
                                           MonotonicTime now) const;
  void set_lagging(bool is_lagging);

  ClientContext& context_;
  const ShardId shard_id_;
  MemberTracker& members_;
  ConnectionId source_ = 0;
  std::uint64_t feed_id_ = 0;
  std::uint64_t consumed_bytes_ = 0;
  std::uint64_t byte_limit_ = 0;
  std::deque<RetainedData> retained_data_;
  std::size_t retained_bytes_ = 0;
  Lsn last_retained_lsn_ = 0;
  bool is_lagging_ = false;
  MonotonicTime progress_time_;
  // Since this time, a member has been known to have later entries, while the feed delivered none.
  MonotonicTime stall_time_ = MonotonicTime::max();
  // Since this time, only one member has been reachable.
  MonotonicTime single_report_time_ = MonotonicTime::max();
  int stall_count_ = 0;  // The count is reset whenever the feed is current.
  Position unreadable_position_;
  std::map<ConnectionId, std::uint64_t> read_failure_counts_;  // These are at that position.
  ConnectionId avoided_source_ = 0;
  MonotonicTime avoidance_end_;
};

}  // namespace keelkv::log
