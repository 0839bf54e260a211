#include "router/router.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/injection.h"

namespace keelkv::router {
namespace {

using Cause = EndpointSelector::Cause;

// A request that has waited for longer is listed, so that it keeps no later receipt alive.
constexpr Duration kMaxUnlistedWait = 100ms;
// A request that has waited for longer than the second is probably blocked.
constexpr Duration kMinLateDuration = 15ms;
constexpr Duration kMaxLateDuration = 500ms;
// Long lists are sent less often.
constexpr Duration kAcknowledgementDelayPerRange = 20us;
constexpr Duration kAcknowledgementDelayPerRequest = 100ns;
// A timeout ends the path, so it also takes the requests that would end the next one at once.
constexpr Duration kTimeoutBatchDuration = 50ms;

}  // namespace

Router::Router(Host& host, RouterOptions options)
    : host_(host),
      options_(std::move(options)),
      selector_(host, options_.addresses, compute_checksum(options_.secret),
                options_.silence_timeout),
      path_change_time_(host.read_clock()) {}

Router::~Router() { sessions_.clear(); }

void Router::set_advertised_address(io::Endpoint address) {
  advertised_address_ = std::move(address);
  update_path(read_clock());
}

// --- Sessions ---

void Router::add_client(std::string address, ClientSession::ConnectionFactory connect) {
  const SessionId id = ++last_session_id_;
  ++statistics_.connection_count;
  auto session = std::make_unique<ClientSession>(*this, id, std::move(address), connect);
  schedule_sending(*session);
  sessions_.emplace(id, std::move(session));
}

void Router::schedule_destruction(ClientSession& session) {
  session.closed_hook.unlink();
  finished_session_ids_.push_back(session.get_id());
  host_.schedule_flush();
}

void Router::abort_session(SessionId id) {
  write_frame<RouterFrame>(link_->get_connection().get_output(), AbortSession{id});
}

void Router::stop_sessions(bool is_forced) {
  for (const auto& [id, session] : sessions_) session->stop(is_forced);
}

void Router::send_final_acknowledgement() {
  if (link_ != nullptr) acknowledge_stamps(read_clock());
}

std::size_t Router::count_pending_requests() const {
  std::size_t count = 0;
  for (const ClientSession& session : waiting_sessions_) count += session.get_request_count();
  return count;
}

// The frames of a session that has been aborted may still be on their way.
Status Router::pass_frame(const auto& frame, MonotonicTime now) {
  const auto entry = sessions_.find(frame.session_id);
  if (drain_start_time_) host_.schedule_flush();
  return entry == sessions_.end() ? Status() : entry->second->handle_frame(frame, now);
}

Status Router::handle_frame(const Output& frame, MonotonicTime now) {
  return pass_frame(frame, now);
}
Status Router::handle_frame(const InputCredit& frame, MonotonicTime now) {
  return pass_frame(frame, now);
}
Status Router::handle_frame(const RequestExempt& frame, MonotonicTime now) {
  return pass_frame(frame, now);
}
Status Router::handle_frame(const SessionClosed& frame, MonotonicTime now) {
  return pass_frame(frame, now);
}

// Each restart of a node adds sources, so the one that has been idle for longest makes room.
Status Router::handle_frame(const MessagePosition& frame, MonotonicTime now) {
  MessageSource& source = message_sources_[frame.id.source];
  source = {std::max(source.sequence, frame.id.sequence), now};
  if (message_sources_.size() > kMaxMessageSourceCount) [[unlikely]] {
    message_sources_.erase(std::ranges::min_element(
        message_sources_, {}, [](const auto& entry) { return entry.second.update_time; }));
  }
  return {};
}

// --- Iterations ---

void Router::tick() {
  const MonotonicTime now = read_clock();
  update_path(now);
  fail_late_requests(now);
  if (link_ != nullptr && now >= next_acknowledgement_time_) acknowledge_stamps(now);
  for (auto next = closed_sessions_.begin(); next != closed_sessions_.end();) {
    if (ClientSession& session = *next++; session.is_stalled(now)) schedule_destruction(session);
  }
  flush();
}

void Router::flush() {
  if (selector_.has_news() || drain_start_time_) update_path(read_clock());
  if (memory_bytes_ > options_.max_memory_bytes) [[unlikely]] {
    enforce_memory_limit();
  }
  for (const SessionId id : std::exchange(finished_session_ids_, {})) sessions_.erase(id);
  if (link_ != nullptr) send_frames();
}

void Router::send_frames() {
  Connection& connection = link_->get_connection();
  next_stamp_ = std::max(next_stamp_, link_->get_status().min_stamp);
  while (!ready_sessions_.empty()) {
    if (connection.get_queued_bytes() >= kMaxLinkQueuedBytes)
      return connection.request_drain_notification();
    ClientSession& session = ready_sessions_.front();
    ready_sessions_.pop_front();
    if (session.send_frames(connection, !drain_start_time_)) schedule_sending(session);
  }
}

void Router::acknowledge_stamps(MonotonicTime now) {
  AcknowledgeOrigin frame{.end_stamp = last_stamp_ + 1};
  std::vector<StampRange>& ranges = frame.pending_ranges;
  std::int64_t listed_count = 0;
  if (now - sample_time_ >= kMaxUnlistedWait) {
    sample_time_ = now;
    old_stamp_ = std::exchange(sampled_stamp_, last_stamp_);
  }
  for (const ClientSession& session : waiting_sessions_) {
    if (reach_injection_point("bug_router_acknowledges_pending_request")) break;
    if (session.get_oldest_stamp() == 0) continue;
    // A long pipeline has old stamps although it keeps getting replies.
    if (now - session.get_waiting_since() > kMaxUnlistedWait ||
        session.get_oldest_stamp() <= old_stamp_) {
      listed_count += session.get_request_count();
      session.append_pending_ranges(ranges);
    } else {
      frame.end_stamp = std::min(frame.end_stamp, session.get_oldest_stamp());
    }
  }
  next_acknowledgement_time_ = now + (kAcknowledgementDelayPerRange * std::ssize(ranges)) +
                               (kAcknowledgementDelayPerRequest * listed_count);
  std::ranges::sort(ranges, {}, &StampRange::first);
  if (ranges.size() > kMaxPendingRangeCount)
    frame.end_stamp = std::min(frame.end_stamp, ranges[kMaxPendingRangeCount].first);
  std::erase_if(ranges, [&](const StampRange& range) { return range.first >= frame.end_stamp; });
  std::string bytes;
  write_frame<RouterFrame>(bytes, frame);
  Connection& connection = link_->get_connection();
  if (bytes == last_acknowledgement_ || connection.get_queued_bytes() > kMaxFrameBytes) return;
  connection.get_output().append(bytes);
  last_acknowledgement_ = std::move(bytes);
}

// --- The path ---

void Router::update_path(MonotonicTime now) {
  const auto is_late = [now](const ClientSession& session) {
    const Duration duration = now - session.get_waiting_since();
    return duration >= kMinLateDuration && duration < kMaxLateDuration;
  };
  selector_.update_links(now,
                         {.is_busy = !waiting_sessions_.empty(),
                          .has_late_request = std::ranges::any_of(waiting_sessions_, is_late)});
  if (!advertised_address_) return;
  const std::optional<EndpointSelector::Change> change = selector_.plan_change(now);
  if (!change) {
    if (!std::exchange(drain_start_time_, std::nullopt)) return;
    for (ClientSession& session : waiting_sessions_) schedule_sending(session);
    return;
  }
  if (change->is_planned()) {
    if (!drain_start_time_) drain_start_time_ = now;
    if (!is_drained(now)) return;
  }
  change_path(*change, now);
}

// A request that is resent can be delayed, and a message is lost. A blocked one would not end.
bool Router::is_drained(MonotonicTime now) const {
  const auto expects_reply = [&](const ClientSession& session) {
    return session.has_request_on_path() && now - session.get_waiting_since() < kMaxUnlistedWait;
  };
  return now - *drain_start_time_ >= kMaxDrainDuration ||
         std::ranges::none_of(waiting_sessions_, expects_reply);
}

void Router::change_path(const EndpointSelector::Change& change, MonotonicTime now) {
  ++statistics_.change_counts.at(std::to_underlying(change.cause));
  std::string silent_node = change.cause == Cause::kSilence ? selector_.find_path()->node_name : "";
  if (change.cause != Cause::kStart)
    failed_site_ = change.cause == Cause::kFailure ? selector_.find_path()->site : "";
  selector_.apply_change(change, now);
  link_ = change.candidate == nullptr ? nullptr : change.candidate->link.get();
  path_change_time_ = now;
  has_closed_trackers_ = false;
  drain_start_time_.reset();
  last_acknowledgement_.clear();
  ready_sessions_.clear();
  for (ClientSession& session : waiting_sessions_) schedule_sending(session);
  for (const auto& [id, session] : sessions_) {
    session->forget_path();
    schedule_sending(*session);
  }
  if (link_ == nullptr) return;
  link_->set_receiver(*this);
  Attach frame{
      .secret = options_.secret,
      .generation = reach_injection_point("bug_router_keeps_generation") ? 1 : ++generation_,
      .host = advertised_address_->host,
      .port = advertised_address_->port,
      .silent_node = std::move(silent_node),
      .failed_site = failed_site_};
  for (const auto& [id, source] : message_sources_)
    frame.message_ids.push_back({id, source.sequence});
  write_frame<RouterFrame>(link_->get_connection().get_output(), frame);
}

// --- Limits ---

Duration Router::get_timeout() const {
  const Duration write_timeout = selector_.get_directory().write_timeout;
  return (write_timeout > 0s ? write_timeout : kDefaultWriteTimeout) + kTimeoutMargin;
}

void Router::fail_late_requests(MonotonicTime now) {
  const Duration timeout = get_timeout();
  bool has_late_request = false;
  for (ClientSession& session : waiting_sessions_)
    has_late_request |= session.check_timeout(now, timeout);
  // Nothing tells these clients that their cached keys change.
  const bool must_close_trackers = link_ == nullptr && now - path_change_time_ >= timeout &&
                                   !std::exchange(has_closed_trackers_, true);
  if (!has_late_request && !must_close_trackers) return;
  // The endpoint may still send the request, so its stamp may be acknowledged only on a later path.
  if (link_ != nullptr) change_path({nullptr, Cause::kTimeout}, now);
  const std::string cause = fmt::format("no endpoint has answered within {} ms", timeout / 1ms);
  std::set<SessionId> receiver_ids;
  for (const auto& [id, session] : sessions_) receiver_ids.insert(session->get_receiver_id());
  for (const auto& [id, session] : sessions_) {
    const bool must_close =
        must_close_trackers && (session->is_tracking() || receiver_ids.contains(id));
    if (must_close) session->stop(/*is_forced=*/true);
    if (session->get_request_count() > 0 &&
        (must_close || session->check_timeout(now, timeout - kTimeoutBatchDuration))) {
      session->fail_requests(cause);
    }
  }
}

void Router::enforce_memory_limit() {
  std::vector<std::pair<std::size_t, SessionId>> sizes;
  sizes.reserve(sessions_.size());
  for (const auto& [id, session] : sessions_) sizes.emplace_back(session->account_memory(), id);
  std::ranges::sort(sizes, std::greater());
  for (const auto& [byte_count, id] : sizes) {
    if (memory_bytes_ <= options_.max_memory_bytes) break;
    ++statistics_.evicted_session_count;
    sessions_.at(id)->evict(
        fmt::format("the connection buffers {} bytes, and the router is at its --max-memory of {}",
                    byte_count, options_.max_memory_bytes));
  }
}

}  // namespace keelkv::router
