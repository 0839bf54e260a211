#include "server/local_reads/promise_granter.h"

#include <deque>

#include "base/injection.h"
#include "log/client/member_clocks.h"
#include "server/executor/port_executor.h"
#include "server/local_reads/stream_end.h"

namespace keelkv::server {
namespace {

// A holder that has got no promise for this long loses its subscription.
constexpr Duration kIdleTimeout = 50ms;
// A holder gets no promise while it leaves a mark unacknowledged for this long, so that one promise
// bounds the delay of a commit.
constexpr Duration kMaxAcknowledgementDelay = log::kReadPromiseDuration / 2;
// An acknowledgement that delays a commit by more is late. Each late one adds kLatePenalty to the
// holder's score, and each other one subtracts 1. So the score grows if over 1% are late.
constexpr Duration kMaxCommitDelay = 500us;
constexpr int kLatePenalty = 100;
constexpr int kMaxScore = 16 * kLatePenalty;

}  // namespace

class PromiseGranter::Holder final : public StreamEnd, private shard::CommitTracker::Waiter {
 public:
  explicit Holder(PromiseGranter& granter)
      : granter_(granter),
        port_(granter.port_),
        shard_(*port_.find_shard()),
        last_promise_time_(port_.read_clock()) {}

  HolderId get_id() const { return id_; }
  const std::string& get_node_name() const { return node_name_; }
  bool has_promise() const { return promise_timeout_.has_value(); }
  Lsn get_cleared_lsn() const {
    return has_promise() && !unacknowledged_records_.empty()
               ? Lsn(unacknowledged_records_.front().lsn - 1)
               : log::kNoCommitLimit;
  }

  // A closed stream ends no promise, so its records count too.
  void send_marks(const Item& item) {
    if (id_ == 0) return;
    unacknowledged_records_.push_back({item.value, port_.read_clock()});
    send_item(item);
  }

  void dismiss() {
    if (reach_injection_point("local_read_keep_slow_holder")) return;
    if (!std::exchange(is_dismissed_, true)) ++granter_.statistics_.dismissed_holder_count;
  }

  // Returns when to call it again.
  MonotonicTime update(MonotonicTime now) {
    if (promise_timeout_) {
      if (const auto next_time = promise_timeout_->poll(get_clocks(), now)) return *next_time;
      promise_timeout_.reset();
      if (!unacknowledged_records_.empty()) {
        reach_injection_point("local_read_promise_expired");
        record_commit_delay(now);
      }
    }
    if (is_dismissed_ || now - last_promise_time_ >= kIdleTimeout) close_stream();
    return last_promise_time_ + kIdleTimeout;
  }

 private:
  struct MarkedRecord {
    Lsn lsn = 0;
    MonotonicTime send_time;
  };

  struct PromiseRequest {
    SequenceNumber number = 0;
    shard::ExecutionStamp arrival;
  };

  log::MemberClocks& get_clocks() const { return *shard_.get_log_session().find_member_clocks(); }

  bool handle_stream_item(const Item& item) override {
    if ((item.type == ItemType::kSubscribe) != (id_ == 0)) return false;
    switch (item.type) {
      case ItemType::kSubscribe:
        id_ = item.value;
        node_name_ = item.payload;
        send_item({ItemType::kSubscribed, 0, shard_.get_epoch(), shard_.get_applied_lsn()});
        return id_ != 0;
      case ItemType::kPromiseRequest:
        // A request that awaits its confirmation stays, so that later ones cannot starve it.
        if (!request_) request_ = {item.sequence, shard_.get_commit_tracker().make_stamp()};
        shard_.get_commit_tracker().refresh_confirmation();
        wake();
        return true;
      case ItemType::kMarksAcknowledged:
        handle_acknowledgement(item.value);
        return true;
      default:
        return false;
    }
  }

  // A holder discards its promise before it closes the stream.
  void handle_end(bool is_closed_by_peer) override {
    if (is_closed_by_peer || reach_injection_point("bug_end_promise_with_stream"))
      promise_timeout_.reset();
    port_.schedule_deferred_work();
  }

  void handle_acknowledgement(Lsn lsn) {
    if (has_promise()) record_commit_delay(port_.read_clock());
    while (!unacknowledged_records_.empty() && unacknowledged_records_.front().lsn <= lsn)
      unacknowledged_records_.pop_front();
    granter_.update_commit_limit();
  }

  void record_commit_delay(MonotonicTime now) {
    // A holder that is further behind is the cause of any delay.
    const bool is_cause =
        !unacknowledged_records_.empty() &&
        std::ranges::none_of(granter_.holders_, [this](const Holder& other) {
          return other.get_cleared_lsn() < unacknowledged_records_.front().lsn - 1;
        });
    const Duration delay = is_cause ? shard_.get_log_session().get_commit_delay(now) : Duration();
    const bool is_late = delay > kMaxCommitDelay;
    granter_.statistics_.commit_delay_us += std::max(delay, Duration()) / 1us;
    granter_.statistics_.late_acknowledgement_count += is_late ? 1 : 0;
    score_ = std::clamp(score_ + (is_late ? kLatePenalty : -1), 0, kMaxScore);
    if (score_ == kMaxScore) dismiss();
  }

  // shard::CommitTracker::Waiter
  void wake() override {
    shard::CommitTracker& tracker = shard_.get_commit_tracker();
    if (!request_ || tracker.get_active_term_id() != granter_.term_id_) return;
    const shard::Dependency dependency{.term_id = granter_.term_id_};
    const MonotonicTime now = port_.read_clock();
    if (now - request_->arrival.time >= log::kReadPromiseDuration) return request_.reset();
    if (!tracker.is_confirmed(dependency, request_->arrival) &&
        !reach_injection_point("bug_promise_without_confirmation")) {
      return tracker.wait_for_reply(*this, dependency, request_->arrival);
    }
    if (const PromiseRequest request = *std::exchange(request_, {}); may_promise(now))
      send_promise(request, now);
  }

  // Local reads would escape CLIENT PAUSE and MONITOR.
  bool may_promise(MonotonicTime now) const {
    return is_open() && !is_dismissed_ && !port_.get_pause().is_active() &&
           !port_.get_recorder().has_monitors() &&
           (unacknowledged_records_.empty() ||
            now - unacknowledged_records_.front().send_time < kMaxAcknowledgementDelay);
  }

  void send_promise(const PromiseRequest& request, MonotonicTime now) {
    // The deadline of a later promise is later, so update() runs in time for it.
    if (!has_promise()) port_.schedule_deferred_work();
    promise_timeout_.emplace(request.arrival.round, request.arrival.time);
    promise_timeout_->poll(get_clocks(), now);
    last_promise_time_ = now;
    granter_.update_commit_limit();
    send_item({ItemType::kPromise, 0, request.number,
               static_cast<std::uint64_t>(shard_.read_expiry_horizon())});
  }

  PromiseGranter& granter_;
  PortExecutor& port_;
  shard::Shard& shard_;
  HolderId id_ = 0;  // It is 0 until the holder has subscribed.
  std::string node_name_;
  std::optional<PromiseRequest> request_;
  // This belongs to the last promise, which outlasts the earlier ones.
  std::optional<log::PromiseTimeout> promise_timeout_;
  MonotonicTime last_promise_time_;
  std::deque<MarkedRecord> unacknowledged_records_;
  int score_ = 0;
  bool is_dismissed_ = false;
};

PromiseGranter::PromiseGranter(PortExecutor& port, LocalReadStatistics& statistics)
    : port_(port), statistics_(statistics) {}

PromiseGranter::~PromiseGranter() = default;

bool PromiseGranter::accept_stream(Link& link, StreamNumber number) {
  handle_state_change();
  shard::Shard& shard = *port_.find_shard();
  const log::LogSession& session = shard.get_log_session();
  term_id_ = shard.get_commit_tracker().get_active_term_id();
  if (term_id_ == 0 || !session.is_leader() || !session.has_local_reads()) return false;
  holders_.emplace_back(*this).accept_stream(link, number);
  shard.set_record_observer(this);
  port_.schedule_deferred_work();
  return true;
}

void PromiseGranter::handle_state_change() {
  if (has_holders() && port_.find_shard()->get_commit_tracker().get_active_term_id() != term_id_)
    remove_holders();
}

void PromiseGranter::handle_copy_loss() {
  if (!has_holders()) return;
  port_.find_shard()->get_log_session().set_commit_limit(0);
  remove_holders();
}

void PromiseGranter::remove_holders() {
  holders_.clear();
  ordering_lsn_ = 0;
  port_.find_shard()->set_record_observer(nullptr);
}

MonotonicTime PromiseGranter::update(MonotonicTime now) {
  MonotonicTime deadline = MonotonicTime::max();
  if (!has_holders()) return deadline;
  for (Holder& holder : holders_) deadline = std::min(deadline, holder.update(now));
  holders_.remove_if(
      [](const Holder& holder) { return !holder.is_open() && !holder.has_promise(); });
  update_commit_limit();
  if (!has_holders()) remove_holders();
  return deadline;
}

std::vector<OfferCondition> PromiseGranter::list_conditions(Lsn lsn) const {
  std::vector<OfferCondition> conditions;
  for (const Holder& holder : holders_) {
    if (holder.get_id() != 0) {
      conditions.push_back(
          {holder.get_id(), std::min(holder.get_cleared_lsn(), lsn), holder.get_node_name()});
    }
  }
  return conditions;
}

void PromiseGranter::dismiss_holder(HolderId holder_id) {
  const auto holder = std::ranges::find(holders_, holder_id, &Holder::get_id);
  if (holder != holders_.end()) holder->dismiss();
}

void PromiseGranter::finish_announcements(std::string_view gateway_node, Lsn fence_lsn,
                                          std::uint64_t number) {
  for (Holder& holder : holders_) {
    if (holder.get_id() != 0 && holder.get_node_name() != gateway_node)
      holder.send_item({ItemType::kAnnouncementsFinished, 0, number, fence_lsn});
  }
}

void PromiseGranter::order_records() {
  const Lsn lsn = port_.find_shard()->get_applied_lsn();
  if (std::exchange(ordering_lsn_, lsn) == lsn) return;
  port_.get_primary_streams().send_ordering_lsn(lsn);
  for (Holder& holder : holders_) {
    if (holder.get_id() != 0 && holder.get_cleared_lsn() < lsn)
      holder.send_item({.type = ItemType::kOrderingLsn, .value = lsn});
  }
}

void PromiseGranter::handle_record(Lsn lsn, std::string_view record) {
  ++statistics_.marked_record_count;
  compute_record_marks(record, marks_);
  const Item item{
      .type = ItemType::kMarks,
      .sequence =
          static_cast<std::uint64_t>(port_.find_shard()->get_database().get_expiry_watermark()),
      .value = lsn,
      .payload = {reinterpret_cast<const char*>(marks_.data()), marks_.size() * sizeof(Mark)}};
  for (Holder& holder : holders_) holder.send_marks(item);
  if (std::ranges::count(marks_, kShardMark) > 0) order_records();
  update_commit_limit();
}

void PromiseGranter::update_commit_limit() {
  if (reach_injection_point("bug_commit_uncleared_record")) return;
  Lsn limit = log::kNoCommitLimit;
  for (const Holder& holder : holders_) limit = std::min(limit, holder.get_cleared_lsn());
  port_.find_shard()->get_log_session().set_commit_limit(limit);
}

}  // namespace keelkv::server
