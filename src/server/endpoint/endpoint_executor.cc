#include "server/endpoint/endpoint_executor.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxPooledSessionCount = 16;
// One client's huge reply delays no other.
constexpr std::size_t kMinThrottlingClientCount = 3;
constexpr std::size_t kMinCongestingClientCount = 8;

}  // namespace

EndpointExecutor::EndpointExecutor(PrimaryStream& stream) : primary_stream_(stream) {}

// The clients and contexts of a stream refer to it.
EndpointExecutor::~EndpointExecutor() {
  has_ended_parts_ = true;
  for (const auto& [index, stream] : streams_) stream->detach();
  remove_ended_parts();
}

bool EndpointExecutor::handle_item(const Item& item) {
  // The gateway may not know yet that the term, or the endpoint stream, has ended.
  if (!primary_stream_.is_serving()) [[unlikely]] {
    return true;
  }
  const auto entry = streams_.find(item.session_index);
  if (is_request_item(item.type)) [[likely]] {
    return entry == streams_.end() || entry->second->handle_item(item);
  }
  if (item.type == ItemType::kCloseRelay) {
    if (entry != streams_.end()) entry->second->detach();
    return true;
  }
  if (item.type != ItemType::kOpenRelay || entry != streams_.end()) return false;
  const auto stream = streams_[item.session_index] = new RelayedStream(*this, item.session_index);
  // The endpoint's node can learn of the finalization first.
  if (get_port().find_shard()->get_cluster_version() < ClusterVersion::k4) stream->end_at_once();
  return true;
}

void EndpointExecutor::schedule_removal() {
  if (!std::exchange(has_ended_parts_, true)) get_port().schedule_deferred_work();
}

void EndpointExecutor::update() {
  if (std::exchange(has_ended_parts_, false)) remove_ended_parts();
  if (std::exchange(is_tick_due_, false)) report_progress();
}

void EndpointExecutor::remove_ended_parts() {
  discarded_sessions_.clear();
  absl::erase_if(streams_, [](const auto& entry) { return !entry.second->remove_ended_parts(); });
  update_throttle();
}

void EndpointExecutor::apply_users() {
  shared_session_.apply_users();
  read_session_.apply_users();
  for (EndpointSession& session : own_sessions_) session.apply_users();
  for (const auto& session : pooled_sessions_) session->apply_users();
}

void EndpointExecutor::send_final_replies() {
  shared_session_.send_final_replies();
  for (EndpointSession& session : own_sessions_) session.send_final_replies();
  send_all_backlogs(/*must_send_all=*/true);
}

void EndpointExecutor::send_all_backlogs(bool must_send_all) {
  has_backlogs_ = false;
  for (const auto& [index, stream] : streams_) stream->send_backlogs(must_send_all);
  update_throttle();
}

void EndpointExecutor::update_throttle() {
  const MemoryBudget* const budget = get_port().get_context().memory_budget;
  std::size_t client_count = 0;
  for (const auto& [index, stream] : streams_) client_count += stream->get_sending_client_count();
  const bool was_congested =
      std::exchange(is_congested_, client_count >= kMinCongestingClientCount);
  const bool was_throttled =
      std::exchange(is_throttled_, client_count >= kMinThrottlingClientCount && budget != nullptr &&
                                       budget->is_exhausted(MemoryUse::kWrite));
  if ((!was_congested || is_congested_) && (!was_throttled || is_throttled_)) return;
  for (EndpointSession& session : own_sessions_) session.wake();
}

void EndpointExecutor::assign_session(RelayedClient& client) {
  if (pooled_sessions_.empty())
    pooled_sessions_.push_back(std::make_unique<EndpointSession>(*this));
  client.session = std::move(pooled_sessions_.back());
  pooled_sessions_.pop_back();
  client.session->set_client(&client);
  own_sessions_.push_back(*client.session);
  ++own_session_count_;
  start_progress_reports();
}

void EndpointExecutor::start_progress_reports() {
  if (!is_linked()) get_port().find_shard()->get_commit_tracker().wait_for_state_change(*this);
}

void EndpointExecutor::release_session(RelayedClient& client, bool is_reusable) {
  std::unique_ptr<EndpointSession> session = std::move(client.session);
  session->set_client(nullptr);
  session->assignment_hook.unlink();
  forget_session();
  if (is_reusable && pooled_sessions_.size() < kMaxPooledSessionCount) {
    pooled_sessions_.push_back(std::move(session));
  } else {
    discarded_sessions_.push_back(std::move(session));
    schedule_removal();
  }
  client.path->get_stream().prune_client(client);
}

void EndpointExecutor::cancel_offloaded_request(const RelayedPath& path) {
  if (!get_port().find_shard()->is_offloaded()) return;
  for (const EndpointSession& session : own_sessions_) {
    if (session.is_on_path(path)) get_port().get_offloader().detach_client(session.get_executor());
  }
}

void EndpointExecutor::wake_acknowledgement_waiters() {
  if (!std::exchange(has_acknowledgement_waiters_, false)) return;
  for (EndpointSession& session : own_sessions_) {
    if (session.awaits_acknowledgement()) session.wake();
  }
}

// The tracker would wake this again at once if it waited from inside the callback.
void EndpointExecutor::wake() {
  is_tick_due_ = true;
  get_port().schedule_deferred_work();
}

void EndpointExecutor::report_progress() {
  const bool is_shared_session_waiting = shared_session_.get_request_state() != RequestState::kIdle;
  if ((own_sessions_.empty() && !is_shared_session_waiting) || !primary_stream_.is_serving())
    return;
  start_progress_reports();
  // It may have stayed because the shard was offloaded, with a wait that nothing else ends.
  if (shared_session_.get_request_state() == RequestState::kWaiting) shared_session_.wake();
  const MonotonicTime now = get_port().read_clock();
  if (now < next_progress_time_) return;
  next_progress_time_ = now + kProgressInterval - (shard::Shard::kTickInterval / 2);
  // A wait for a log that does not commit must count toward the request's timeout.
  const shard::Shard& shard = *get_port().find_shard();
  const bool is_lagging = !shard.is_offloaded() && shard.get_applied_lsn() > shard.get_commit_lsn();
  const std::optional<Lsn> previous_lsn = std::exchange(
      lagging_commit_lsn_, is_lagging ? std::optional(shard.get_commit_lsn()) : std::nullopt);
  if (is_lagging && previous_lsn == lagging_commit_lsn_) return;
  for (EndpointSession& session : own_sessions_) session.report_running_request();
  if (!is_shared_session_waiting) return;
  for (const auto& [index, stream] : streams_) {
    stream->send_item(
        {ItemType::kProgress, 0, kWholeStreamTag, std::to_underlying(Progress::kRunning)});
  }
}

}  // namespace keelkv::server
