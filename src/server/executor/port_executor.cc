#include "server/executor/port_executor.h"

#include "base/injection.h"
#include "server/cross_shard/decision_timer.h"
#include "server/cross_shard/participant.h"
#include "server/local_reads/local_reads.h"
#include "server/session.h"

namespace keelkv::server {
namespace {

// One write can unblock thousands of readers. Those that are left after this long take turns with
// other requests.
constexpr Duration kMaxServingDuration = 5ms;

}  // namespace

PortExecutor::PortExecutor(const ExecutorContext& context, control::CopyAddress self,
                           MonotonicTime now)
    : context_(context),
      locator_(context.state, context.node_name, std::move(self)),
      outbox_(context.settings, subscriptions_),
      recorder_(context.settings, context.commands.get_commands().size()),
      hot_keys_(now),
      load_sampler_(now),
      participant_(std::make_unique<cross_shard::Participant>(*this)),
      decision_timer_(std::make_unique<cross_shard::DecisionTimer>(*this)),
      local_reads_(std::make_unique<LocalReads>(*this)) {}

PortExecutor::~PortExecutor() = default;

void PortExecutor::set_shard(shard::Shard* shard) {
  demotion_time_ = MonotonicTime::min();
  offloader_.cancel_and_wait();
  primary_streams_.close_streams();
  feeds_.close_feeds();
  gateway_.handle_copy_change();
  local_reads_->handle_copy_loss();
  if (find_shard() != nullptr) {
    find_shard()->set_key_observer(nullptr);
    find_shard()->set_offload_runner(nullptr);
    find_shard()->set_receipt_listener(nullptr);
  }
  if (shard != nullptr) shard->set_receipt_listener(&gateway_);
  if (OffloadThread* thread = get_context().offload_thread; shard != nullptr && thread != nullptr) {
    shard->set_offload_runner([thread](store::BackgroundTask task, store::BackgroundTask finish) {
      thread->start_task([thread, task = std::move(task), finish = std::move(finish)]() mutable {
        task();
        thread->call_on_worker([&finish] { finish(); });
      });
    });
  }
  locator_.set_shard(shard);
  local_reads_->handle_new_copy();
  is_primary_ = false;
  watches_.invalidate_all_keys();
  tracking_.handle_discontinuity();
  update_key_observer();
}

void PortExecutor::handle_shard_state_change() {
  offloader_.cancel_if_outdated();
  const bool was_primary = std::exchange(is_primary_, get_role() == shard::Role::kPrimary);
  if (was_primary && !is_primary_) demotion_time_ = read_clock();
  if (is_primary_ && !was_primary) participant_->start_timer();
  if (is_primary_) decision_timer_->start();
  feeds_.update_role();
  local_reads_->handle_state_change();
  // Keys change without notice in a rollback, and while their slot is in another shard.
  watches_.invalidate_all_keys();
  tracking_.handle_discontinuity();
  schedule_retry_of_blocked_commands();
}

// The nodes report their memory well within a second. The factor 2 covers two adjacent periods.
bool PortExecutor::try_use_growth_allowance(std::uint64_t byte_count) {
  if (const MonotonicTime now = read_clock(); now >= allowance_renewal_time_) {
    allowance_renewal_time_ = now + 1s;
    used_allowance_bytes_ = 0;
  }
  const std::size_t copy_count = std::max<std::size_t>(get_topology().local_copies.size(), 1);
  if (used_allowance_bytes_ + byte_count > get_available_memory_bytes() / (2 * copy_count)) {
    return false;
  }
  used_allowance_bytes_ += byte_count;
  return true;
}

Session* PortExecutor::find_session(std::uint64_t id) const {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() ? nullptr : entry->second;
}

ClientConnection* PortExecutor::find_connection(std::uint64_t id) const {
  Session* const session = find_session(id);
  return session == nullptr ? nullptr : session->find_connection();
}

void PortExecutor::pause_clients(Duration duration, bool pauses_reads) {
  pause_.extend(read_clock() + duration, pauses_reads);
  schedule_next_timeout();
}

void PortExecutor::resume_clients() {
  pause_ = {};
  for (const auto& [id, session] : sessions_) {
    if (session->is_waiting()) session->wake();
  }
}

std::size_t PortExecutor::count_paused_clients() const {
  if (!pause_.is_active()) return 0;
  return std::ranges::count_if(sessions_,
                               [](const auto& entry) { return entry.second->is_waiting(); });
}

void PortExecutor::schedule_retry_of_blocked_commands() {
  must_serve_all_blocked_ = true;
  schedule_deferred_work();
}

void PortExecutor::update_key_observer() {
  if (find_shard() == nullptr) return;
  const bool needs_expiry_events =
      get_settings().commands.enabled_event_classes != 0 && subscriptions_.has_event_receivers();
  const bool is_needed = needs_expiry_events || !watches_.is_empty() ||
                         !blocked_commands_.is_empty() || tracking_.has_trackers();
  find_shard()->set_key_observer(is_needed ? this : nullptr);
}

void PortExecutor::schedule_next_timeout() {
  const MonotonicTime time =
      std::min({pause_.get_deadline(), blocked_commands_.get_next_deadline(),
                offloader_.get_next_deadline(), tracking_.get_next_deadline(),
                gateway_.get_next_deadline(), participant_->get_next_deadline(),
                decision_timer_->get_next_deadline(), local_reads_->get_next_deadline()});
  if (time != MonotonicTime::max()) schedule_deferred_work_at(time);
}

void PortExecutor::run_deferred_work() {
  const MonotonicTime now = read_clock();
  if (pause_.get_deadline() <= now) resume_clients();
  if (offloader_.get_next_deadline() <= now) offloader_.wake_waiting_clients();
  blocked_commands_.expire_commands(now);
  if (tracking_.has_trackers()) tracking_.send_invalidations();
  participant_->resolve_old_locks(now);
  decision_timer_->deliver_old_decisions(now);
  primary_streams_.update_streams();
  gateway_.update_stream();
  local_reads_->update(now);
  schedule_next_timeout();
  if (!ungated_messages_.empty()) send_messages(std::exchange(ungated_messages_, {}));
  if (std::exchange(must_serve_all_blocked_, false)) blocked_commands_.schedule_all_retries();
  serve_blocked_clients();
}

void PortExecutor::serve_ready_keys(const shard::TimeWait* time_wait) {
  if (is_offloaded()) return;
  const MonotonicTime deadline = read_clock() + kMaxServingDuration;
  blocked_commands_.serve_ready_keys(
      [&] { return read_clock() < deadline; },
      time_wait == nullptr ? std::nullopt : time_wait->find_arrival_time());
}

const PortExecutor::ScriptStatistics& PortExecutor::get_script_statistics() {
  if (!is_offloaded()) {
    script_statistics_ = {script_engine_.get_heap_bytes(), script_engine_.get_script_count()};
  }
  return script_statistics_;
}

// Messages are never sent at once, because a subscriber that publishes must get its reply first.
std::size_t PortExecutor::publish_messages(const shard::Dependency& dependency) {
  std::vector<Message> messages = outbox_.take_messages();
  std::size_t byte_count = 0;
  for (const Message& message : messages) {
    byte_count += sizeof(Message) + message.channel.size() + message.payload.size();
  }
  if (find_shard() == nullptr) {
    std::ranges::move(messages, std::back_inserter(ungated_messages_));
    schedule_deferred_work();
  } else {
    find_shard()->run_when_released(dependency, [this, messages = std::move(messages)]() mutable {
      send_messages(std::move(messages));
    });
  }
  return byte_count;
}

void PortExecutor::on_key_changed(std::string_view name) {
  if (tracking_.has_trackers()) tracking_.add_change(name);
  if (!watches_.is_empty() && !reach_injection_point("bug_skip_watch_invalidation")) {
    watches_.invalidate_key(name);
  }
  if (blocked_commands_.is_empty() || reach_injection_point("bug_skip_unblocking")) return;
  blocked_commands_.mark_key_ready(name);
  // The change may come from the log or from expiry instead of a request.
  if (blocked_commands_.has_ready_keys()) schedule_deferred_work();
}

void PortExecutor::on_key_expired(std::string_view name) {
  if (tracking_.has_trackers()) tracking_.add_expiry(name);
  outbox_.add_expiry_event(name);
}

void PortExecutor::on_hash_fields_expired(std::string_view name, bool is_key_deleted) {
  if (tracking_.has_trackers()) tracking_.add_expiry(name);
  outbox_.add_field_expiry_events(name, is_key_deleted);
}

void PortExecutor::on_all_keys_changed() {
  if (tracking_.has_trackers()) tracking_.add_change_of_all_keys();
  watches_.invalidate_existing_keys();
  schedule_retry_of_blocked_commands();
}

}  // namespace keelkv::server
