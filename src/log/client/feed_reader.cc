#include "log/client/feed_reader.h"

#include <tuple>

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr Duration kStallTimeout = 250ms;
constexpr Duration kAvoidanceDuration = 3s;
// A second member's status normally follows the first within one round trip.
constexpr Duration kSecondStatusTimeout = 100ms;

constexpr std::size_t kMaxRetainedBytes = 128 * kKiB;

// A member that has missed an election which skipped epochs may hold commits that the log has lost.
bool may_have_lost_commits(const Member& member, const LogStatus& status,
                           const MemberReports& reports) {
  return has_obsolete_data(member, status) ||
         std::ranges::any_of(reports, [&](const LogStatus* other) {
           return other != nullptr &&
                  other->state.followed_epoch >= status.state.followed_epoch + kMinEpochGap;
         });
}

}  // namespace

bool FeedReader::update_source(Position applied, MonotonicTime now) {
  bool has_later_entries = false;
  bool has_next_entry = false;
  const MemberReports reports = members_.get_reports();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = reports[index];
    if (status == nullptr || status->commit_lsn <= applied.lsn ||
        may_have_lost_commits((*members_.get_membership())[index], *status, reports)) {
      continue;
    }
    has_later_entries = true;
    has_next_entry |= status->start.lsn <= applied.lsn;
  }
  if (has_later_entries && !has_next_entry) return false;

  const bool has_one_report = std::ranges::count(reports, nullptr) == kMemberCount - 1;
  single_report_time_ = has_one_report ? std::min(single_report_time_, now) : MonotonicTime::max();
  if (has_one_report && has_later_entries && source_ == 0 &&
      now - single_report_time_ < kSecondStatusTimeout) {
    return true;
  }

  stall_time_ =
      has_later_entries && source_ != 0 ? std::min(stall_time_, now) : MonotonicTime::max();
  if (stall_time_ <= now - extend_timeout(kStallTimeout, stall_count_)) {
    ++stall_count_;
    reach_injection_point("log_feed_stalled");
    avoid_source(now);
  }
  const MemberTracker::Peer* peer = choose_source(applied.lsn, source_ == 0, now);
  if (peer == nullptr || peer->connection.get_id() == source_) return true;

  stop();
  source_ = peer->connection.get_id();
  feed_id_ = context_.generate_id();
  consumed_bytes_ = 0;
  set_lagging(has_later_entries);
  byte_limit_ = context_.get_feed_window_bytes();
  progress_time_ = now;
  members_.schedule_watch(source_);
  return true;
}

void FeedReader::stop() {
  members_.schedule_watch(std::exchange(source_, 0));
  stall_time_ = MonotonicTime::max();
  set_lagging(false);
}

void FeedReader::avoid_source(MonotonicTime now) {
  avoided_source_ = source_;
  avoidance_end_ = now + kAvoidanceDuration;
  stop();
}

bool FeedReader::record_unreadable_entry(Position applied) {
  if (std::exchange(unreadable_position_, applied) != applied) read_failure_counts_.clear();
  ++read_failure_counts_[source_];
  return find_unreadable_members(applied) != MemberFlags{};
}

MemberFlags FeedReader::find_unreadable_members(Position applied) const {
  MemberFlags is_unreadable{};
  if (applied != unreadable_position_) return is_unreadable;
  const MemberReports reports = members_.get_reports();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = reports[index];
    if (status == nullptr) continue;
    const Member& member = (*members_.get_membership())[index];
    if (has_obsolete_data(member, *status)) continue;
    if (status->snapshot > applied) return {};
    if (status->commit_lsn <= applied.lsn || status->end <= applied) continue;
    const auto count =
        read_failure_counts_.find(members_.find_peer(member.node.name)->connection.get_id());
    // The first failure may stem from a log that was trimmed or deleted.
    if (count == read_failure_counts_.end() || count->second < 2) return {};
    is_unreadable[index] = true;
  }
  return is_unreadable;
}

bool FeedReader::accept_data(ConnectionId connection, const FeedData& data, Lsn applied_lsn) {
  if (connection != source_ || data.feed_id != feed_id_) return false;
  if (data.previous_lsn == applied_lsn) [[likely]]
    return true;
  if (data.previous_lsn > applied_lsn) {
    reach_injection_point("log_feed_gap");
    stop();
  }
  return false;
}

void FeedReader::consume_data(const FeedData& data, std::size_t payload_bytes, MonotonicTime now) {
  if (source_ == 0 || payload_bytes == 0) return;
  progress_time_ = now;
  stall_time_ = MonotonicTime::max();
  if (data.state == FeedState::kCurrent) stall_count_ = 0;
  set_lagging(data.state == FeedState::kBehind);
  consumed_bytes_ += payload_bytes;
  const std::uint64_t window_bytes = context_.get_feed_window_bytes();
  if (consumed_bytes_ + window_bytes * 3 / 4 < byte_limit_) return;
  byte_limit_ = consumed_bytes_ + window_bytes;
  context_.send(source_, shard_id_, FeedCredit{feed_id_, byte_limit_});
}

void FeedReader::retain_data(const FeedData& data, std::string_view entries, Lsn applied_lsn) {
  if (data.feed_id != feed_id_ || entries.empty() ||
      retained_bytes_ + entries.size() > kMaxRetainedBytes) {
    return;
  }
  Lsn last_lsn = retained_data_.empty() ? applied_lsn : last_retained_lsn_;
  for (std::string_view remaining = entries; !remaining.empty();) {
    const std::optional<EntryView> entry = take_verified_entry(remaining);
    if (!entry || entry->header.first_lsn != last_lsn + 1) return;
    last_lsn = entry->get_last_lsn();
  }
  retained_data_.push_back({std::string(entries), data.state});
  retained_bytes_ += entries.size();
  last_retained_lsn_ = last_lsn;
}

std::optional<FeedReader::RetainedData> FeedReader::take_retained_data() {
  if (retained_data_.empty()) return std::nullopt;
  RetainedData data = std::move(retained_data_.front());
  retained_data_.pop_front();
  retained_bytes_ -= data.entries.size();
  return data;
}

void FeedReader::return_retained_data(RetainedData data) {
  retained_bytes_ += data.entries.size();
  retained_data_.push_front(std::move(data));
}

void FeedReader::discard_retained_data() {
  retained_data_.clear();
  retained_bytes_ = 0;
  feed_id_ = 0;
}

Watch FeedReader::make_watch(ConnectionId connection, Position applied) const {
  Watch watch = connection == source_ ? Watch{feed_id_, applied, byte_limit_} : Watch{};
  watch.commit = applied;
  return watch;
}

bool FeedReader::has_source_committed_after(Lsn lsn) const {
  return std::ranges::any_of(*members_.get_membership(), [&](const Member& member) {
    const MemberTracker::Peer* peer = members_.find_peer(member.node.name);
    return peer != nullptr && is_source(peer->connection.get_id()) && peer->status &&
           peer->status->commit_lsn > lsn;
  });
}

// Prefers a member that hears from the leader, then the own site, then the current source.
const MemberTracker::Peer* FeedReader::choose_source(Lsn applied_lsn, bool is_stopped,
                                                     MonotonicTime now) const {
  if (!members_.get_membership()) return nullptr;
  const MemberTracker::Peer* best_peer = nullptr;
  std::tuple<bool, bool, bool, bool, bool, bool> best_score;
  for (const Member& member : *members_.get_membership()) {
    const MemberTracker::Peer* peer = members_.find_peer(member.node.name);
    if (peer == nullptr || !peer->status) continue;
    const LogStatus& status = *peer->status;
    if (!status.exists || may_have_lost_commits(member, status, members_.get_reports()) ||
        status.start.lsn > applied_lsn) {
      continue;
    }
    const ConnectionId connection = peer->connection.get_id();
    const bool is_avoided = connection == avoided_source_ && now < avoidance_end_;
    const bool was_stalled = is_stopped && now < avoidance_end_;
    const auto score =
        std::tuple(!is_avoided, was_stalled && status.commit_lsn > applied_lsn,
                   get_member_health(member, &status) == MemberHealth::kVoting,
                   status.lease.is_unexpired() || connection == source_,
                   member.node.site == context_.get_options().site, connection == source_);
    if (best_peer == nullptr || score > best_score) {
      best_peer = peer;
      best_score = score;
    }
  }
  return best_peer;
}

void FeedReader::set_lagging(bool is_lagging) {
  if (std::exchange(is_lagging_, is_lagging) == is_lagging) return;
  is_lagging ? context_.add_lagging_feed() : context_.remove_lagging_feed();
}

}  // namespace keelkv::log
