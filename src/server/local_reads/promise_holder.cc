#include "server/local_reads/promise_holder.h"

#include "base/injection.h"
#include "log/client/client_context.h"
#include "server/executor/port_executor.h"

namespace keelkv::server {
namespace {

// This allows for clocks that are 10% slow here and 10% fast on the primary.
constexpr Duration kUsableDuration = log::kReadPromiseDuration * 8 / 10;
constexpr Duration kRequestInterval = 2ms;
// With a longer round trip, one promise would expire before the next has arrived.
constexpr Duration kMaxRoundTrip = kUsableDuration - kRequestInterval;
constexpr Duration kProgressTimeout = 50ms;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr std::size_t kMaxMarkCount = 64 * 1024;
constexpr std::size_t kMaxAnnouncementCount = 256;

// A copy subscribes after a window with this many reads, and stays subscribed while it has any.
constexpr Duration kWindowDuration = 100ms;
constexpr std::uint64_t kMinReadCount = 4;
// It must also forward at most this many requests for each read, because all writes pay for it.
constexpr std::uint64_t kMaxForwardedRatio = 4;

Duration get_usable_duration() {
  return reach_injection_point("bug_use_promise_for_longer") ? 4 * kUsableDuration
                                                             : kUsableDuration;
}

}  // namespace

bool ReadPromise::is_confirmed_by(const log::ConfirmationResult& result) const {
  return (result.send_time < get_local_expiry() ||
          reach_injection_point("bug_trust_confirmer_of_holder")) &&
         result.reading.id == confirmer_reading.id &&
         (result.reading.time - confirmer_reading.time < get_usable_duration() ||
          reach_injection_point("bug_trust_clock_of_holder"));
}

MonotonicTime ReadPromise::get_local_expiry() const { return local_time + get_usable_duration(); }

class PromiseHolder::AcknowledgementStream final : public StreamEnd {
 public:
  explicit AcknowledgementStream(PromiseHolder& holder) : holder_(holder) {}

 private:
  bool handle_stream_item(const Item& item) override {
    if (item.type != ItemType::kAnnouncement || item.session_index >= kSlotCount) return false;
    holder_.handle_announcement({item.value, item.sequence, static_cast<Slot>(item.session_index)},
                                *this);
    return true;
  }
  void handle_end(bool /*is_closed_by_peer*/) override {}

  PromiseHolder& holder_;
};

PromiseHolder::PromiseHolder(PortExecutor& port, std::function<void()> handle_acknowledgement)
    : port_(port), handle_acknowledgement_(std::move(handle_acknowledgement)) {}

PromiseHolder::~PromiseHolder() = default;

shard::Shard& PromiseHolder::get_shard() const { return *port_.find_shard(); }

log::MemberClocks& PromiseHolder::get_clocks() const {
  return *get_shard().get_log_session().find_member_clocks();
}

// --- Reads ---

const ReadPromise* PromiseHolder::request_read(MonotonicTime now) {
  if (!window_) {
    begin_window(now);
    port_.schedule_deferred_work();
  }
  ++window_->read_count;
  const shard::Shard& shard = get_shard();
  if (!subscription_ || !subscription_->promise || shard.get_role() != shard::Role::kReplica ||
      shard.is_offloaded() ||
      (now >= subscription_->promise->get_local_expiry() &&
       !reach_injection_point("bug_trust_confirmer_of_holder"))) {
    return nullptr;
  }
  remove_applied_marks();
  // A rebuild can move the copy backwards, and a copy of an earlier epoch may have diverged.
  const log::Position base = subscription_->base;
  const bool has_base = shard.get_log_session().get_commit_position().epoch >= base.epoch &&
                        shard.get_committed_state_lsn() >= base.lsn;
  return has_base || reach_injection_point("bug_read_before_subscribed_lsn")
             ? &*subscription_->promise
             : nullptr;
}

UnixMilliseconds PromiseHolder::get_expiry_horizon() const {
  constexpr UnixMilliseconds kPromiseMs = log::kReadPromiseDuration / 1ms;
  constexpr UnixMilliseconds kMaxMs = std::numeric_limits<UnixMilliseconds>::max() - kPromiseMs;
  return std::max(std::min(subscription_->expiry_horizon, kMaxMs) + kPromiseMs,
                  subscription_->expiry_watermark);
}

void PromiseHolder::remove_applied_marks() {
  const Lsn applied_lsn = reach_injection_point("bug_remove_marks_at_receipt")
                              ? subscription_->marked_lsn
                              : get_shard().get_committed_state_lsn();
  const Lsn removed_lsn = subscription_->marks.remove_marks(applied_lsn);
  subscription_->base.lsn = std::max(subscription_->base.lsn,
                                     std::min(removed_lsn, get_shard().get_committed_state_lsn()));
}

// --- The subscription ---

MonotonicTime PromiseHolder::update(MonotonicTime now) {
  if (window_ && now >= window_->end_time) finish_window(now);
  // No timeout may end an announcement whose request has been lost, but a new subscription does.
  if (subscription_ &&
      (get_shard().get_primary_node() != subscription_->primary_node ||
       now - subscription_->progress_time >= kProgressTimeout ||
       now - subscription_->announcements.find_oldest_time().value_or(now) >= kProgressTimeout)) {
    fail_subscription();
  }
  const MonotonicTime deadline = window_ ? window_->end_time : MonotonicTime::max();
  if (!subscription_) return deadline;
  if (now >= subscription_->next_request_time) {
    // The requests of all shards of a worker share a reading and a frame.
    subscription_->next_request_time = log::get_next_tick(now, kRequestInterval);
    if (!subscription_->reading_round) subscription_->reading_round = get_clocks().get_read_round();
    get_clocks().request_confirmer_reading();
  }
  return std::min({deadline, subscription_->next_request_time,
                   subscription_->progress_time + kProgressTimeout});
}

void PromiseHolder::begin_window(MonotonicTime now) {
  window_ = {now + kWindowDuration, port_.get_gateway().get_statistics().request_count};
}

void PromiseHolder::finish_window(MonotonicTime now) {
  const DemandWindow window = *std::exchange(window_, {});
  const std::uint64_t forwarded_count =
      port_.get_gateway().get_statistics().request_count - window.initial_forwarded_count;
  if (window.read_count == 0 || forwarded_count > kMaxForwardedRatio * window.read_count)
    return unsubscribe();
  if (!subscription_ && window.read_count >= kMinReadCount && now >= retry_time_) subscribe(now);
  if (subscription_) begin_window(now);
}

void PromiseHolder::subscribe(MonotonicTime now) {
  const shard::Shard& shard = get_shard();
  if (shard.get_role() != shard::Role::kReplica || shard.get_primary_node().empty() ||
      shard.get_cluster_version() < ClusterVersion::k5 || !get_clocks().has_confirmer()) {
    return;
  }
  Link* const link = port_.find_link(shard.get_primary_node());
  if (link == nullptr) return;
  subscription_ = {.id = get_clocks().generate_id(),
                   .primary_node = shard.get_primary_node(),
                   .start_time = now,
                   .progress_time = now};
  open_stream(*link, ItemType::kOpenPromiseStream, shard.get_id());
  send_item({ItemType::kSubscribe, 0, 0, subscription_->id, port_.get_context().node_name});
}

void PromiseHolder::unsubscribe() {
  subscription_.reset();
  close_stream();
}

void PromiseHolder::fail_subscription() {
  const MonotonicTime now = port_.read_clock();
  const bool was_stable = now - subscription_->start_time > kMaxRetryDelay;
  retry_delay_ = std::clamp(was_stable ? 0s : 2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  retry_time_ = now + retry_delay_;
  unsubscribe();
}

void PromiseHolder::handle_end(bool /*is_closed_by_peer*/) { fail_subscription(); }

void PromiseHolder::handle_copy_loss() {
  unsubscribe();
  window_.reset();
  acknowledgement_streams_.clear();
}

bool PromiseHolder::handle_stream_item(const Item& item) {
  if ((item.type == ItemType::kSubscribed) != (subscription_->base.epoch == 0)) return false;
  if (item.type == ItemType::kMarks) return handle_marks(item);
  if (item.type == ItemType::kPromise) return handle_promise(item);
  if (item.type == ItemType::kAnnouncementsFinished) {
    subscription_->announcements.finish_announcements(item.value, item.sequence);
    return true;
  }
  if (item.type == ItemType::kOrderingLsn) {
    for (StreamEnd& stream : acknowledgement_streams_) stream.send_item(make_acknowledgement());
    return true;
  }
  if (item.type != ItemType::kSubscribed) return false;
  handle_subscription({item.sequence, item.value});
  return true;
}

// A distant copy leaves before its first promise, and so delays no write.
void PromiseHolder::handle_subscription(log::Position base) {
  const MonotonicTime now = port_.read_clock();
  if (now - subscription_->start_time > kMaxRoundTrip) return fail_subscription();
  subscription_->base = base;
  subscription_->marked_lsn = base.lsn;
  subscription_->next_request_time = now;
  get_shard().get_log_session().request_clock_samples();
  port_.schedule_deferred_work();
}

// --- Promises ---

void PromiseHolder::handle_clock_reading() {
  if (!subscription_ || !subscription_->reading_round) return;
  const log::ConfirmationResult* const result = get_clocks().find_confirmer_result();
  if (result == nullptr || result->round < *subscription_->reading_round) return;
  subscription_->reading_round.reset();
  const SequenceNumber number =
      subscription_->first_request_number + subscription_->requests.size();
  subscription_->requests.emplace_back(port_.read_clock(), result->reading);
  send_item({.type = ItemType::kPromiseRequest, .sequence = number});
}

// The lease of the users is checked on one clock. A suspension of this machine ends the
// subscription, so a clock sample from after its start shows whether there was one.
void PromiseHolder::update_min_users_time() {
  if (subscription_->min_users_time < subscription_->start_time || get_shard().is_offloaded())
    return;
  port_.refresh_shard_time();
  subscription_->min_users_time =
      port_.update_suspension_detector().get_min_lease_time(subscription_->start_time);
}

bool PromiseHolder::handle_promise(const Item& item) {
  std::deque<ReadPromise>& requests = subscription_->requests;
  const std::uint64_t index = item.sequence - subscription_->first_request_number;
  if (index >= requests.size()) return false;
  subscription_->promise = requests[index];
  requests.erase(requests.begin(), requests.begin() + static_cast<std::ptrdiff_t>(index) + 1);
  subscription_->first_request_number = item.sequence + 1;
  subscription_->expiry_horizon = static_cast<UnixMilliseconds>(item.value);
  update_min_users_time();
  const MonotonicTime now = port_.read_clock();
  if (now - subscription_->promise->local_time <= kMaxRoundTrip) subscription_->progress_time = now;
  return true;
}

// --- Marks ---

bool PromiseHolder::handle_marks(const Item& item) {
  if (item.payload.size() % sizeof(Mark) != 0 || item.value <= subscription_->marked_lsn)
    return false;
  remove_applied_marks();
  if (subscription_->marks.get_size() > kMaxMarkCount) {
    fail_subscription();
    return true;
  }
  for (std::size_t offset = 0; offset < item.payload.size(); offset += sizeof(Mark))
    subscription_->marks.add_mark(load_unaligned<Mark>(item.payload.data() + offset), item.value);
  subscription_->marked_lsn = item.value;
  subscription_->expiry_watermark =
      std::max(subscription_->expiry_watermark, static_cast<UnixMilliseconds>(item.sequence));
  // A gateway rarely waits for this, unless kOrderingLsn follows.
  for (AcknowledgementStream& stream : acknowledgement_streams_)
    stream.send_deferrable_item(make_acknowledgement());
  send_item({.type = ItemType::kMarksAcknowledged, .value = item.value});
  handle_acknowledgement_();
  return true;
}

// Without an acknowledgement, the gateway waits for that of the marks.
void PromiseHolder::handle_announcement(const Announcement& announcement, StreamEnd& stream) {
  const std::size_t max_count =
      reach_injection_point("local_read_shrink_announcement_table") ? 3 : kMaxAnnouncementCount;
  if (!subscription_ || subscription_->announcements.get_size() >= max_count) return;
  subscription_->announcements.add_announcement(announcement, port_.read_clock());
  stream.send_item(
      {ItemType::kAnnouncementAcknowledged, 0, subscription_->id, announcement.number});
}

Item PromiseHolder::make_acknowledgement() const {
  return {ItemType::kMarksAcknowledged, 0, subscription_->id, subscription_->marked_lsn};
}

void PromiseHolder::accept_acknowledgement_stream(Link& link, StreamNumber number) {
  acknowledgement_streams_.remove_if([](const StreamEnd& stream) { return !stream.is_open(); });
  StreamEnd& stream = acknowledgement_streams_.emplace_back(*this);
  stream.accept_stream(link, number);
  if (subscription_) stream.send_item(make_acknowledgement());
}

}  // namespace keelkv::server
