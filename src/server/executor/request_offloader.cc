#include "server/executor/request_offloader.h"

#include <thread>

#include "base/injection.h"
#include "base/logging.h"
#include "server/executor/detached_environment.h"
#include "server/executor/owned_request.h"
#include "server/session.h"
#include "shard/record_size.h"

namespace keelkv::server {
namespace {

// After a slow request, short requests, replication and snapshots get this fraction of its duration
// before the next one starts.
constexpr int kPauseDivisor = 8;
constexpr Duration kMaxPause = 100ms;
constexpr Duration kMinLoggedDuration = 100ms;
constexpr Duration kReservationPollInterval = 250us;

}  // namespace

class RequestOffloader::Execution {
 public:
  Execution(RequestOffloader& offloader, Session& session, const shard::Operation& operation,
            const AtomicRequest& request)
      : offloader_(offloader),
        port_(offloader.port_),
        thread_(*port_.get_context().offload_thread),
        shard_(*port_.find_shard()),
        operation_{.access = operation.access, .slot = operation.slot},
        resources_(port_, request),
        limits_(port_.get_write_limiter().sample_limits(port_)),
        publisher_failure_(session.follows_failed_write()
                               ? std::optional(session.make_publisher_failure())
                               : std::nullopt),
        request_(request),
        environment_(session.get_executor().get_environment(), thread_, resources_),
        client_description_(session.describe_for_log()),
        start_time_(port_.read_clock()),
        transaction_(shard_.get_slow_command_runner().begin_offload(session.get_output().get_gate(),
                                                                    operation_, environment_)) {}

  DetachedEnvironment& get_environment() { return environment_; }
  bool has_time_limit() const { return request_.get().has_time_limit(); }
  MonotonicTime get_start_time() const { return start_time_; }

  // This is the only method that runs on the other thread. It undoes the transaction there too,
  // because that can take as long as the request.
  void run() {
    transaction_.measure_size_change();
    try {
      resources_.run_monitored(
          [&] {
            environment_.run_request(request_.get(), transaction_);
            // The worker will copy the effects into the log's buffer, and once more for the
            // sockets.
            if (!shard::exceeds_record(transaction_))
              announce_allocation(2 * transaction_.get_effects_bytes());
          },
          [this] { environment_.check_time_limit(); });
      if (transaction_.must_wait()) transaction_.roll_back();
      is_oversized_ = shard::exceeds_record(transaction_);
      if (is_oversized_)
        shard::refuse_oversized_transaction(transaction_, environment_.get_reply_buffer(), 0);
      std::optional<Failure> failure =
          limits_.find_failure(request_.get(), transaction_, environment_.get_reply_buffer());
      if (publisher_failure_ && has_published_message(environment_.get_messages()))
        failure = publisher_failure_;
      if (failure) {
        transaction_.roll_back();
        replace_reply(*std::move(failure));
      }
      if (transaction_.get_effects_bytes() > 0) wait_for_reservations();
    } catch (const RequestStopped& stop) {
      if (!reach_injection_point("bug_keep_writes_of_stopped_request")) transaction_.roll_back();
      stop_cause_ = stop.cause;
    } catch (const commands::RequestInterruption&) {
      transaction_.roll_back();
    }
    bool is_finished = false;
    thread_.call_on_worker([&] { is_finished = try_finish(); });
    if (reply_refusal_) {
      transaction_.roll_back();
      replace_reply(*std::exchange(reply_refusal_, {}));
      thread_.call_on_worker([&] { is_finished = try_finish(); });
    }
    if (is_finished) return;
    transaction_.roll_back();
    thread_.call_on_worker([this] { abandon(); });
  }

 private:
  void replace_reply(Failure failure) {
    std::string().swap(environment_.get_reply_buffer());
    failure.write_reply(environment_.get_reply());
    environment_.set_failure(std::move(failure));
    is_refused_ = true;
  }

  ShardExecutor* find_executor() const {
    ClientEnvironment* const client = environment_.find_client();
    return client == nullptr ? nullptr : &client->get_session().get_executor();
  }

  // Throws a RequestInterruption if a copy or the log has no room for the result.
  void wait_for_reservations() {
    resources_.set_result_size(transaction_.get_size_change(), transaction_.get_effects_bytes());
    if (!resources_.has_large_result()) return;
    shard::SpaceDecision decision = shard::SpaceDecision::kPending;
    while (true) {
      thread_.call_on_worker([&] { decision = resources_.reserve_space({}); });
      if (decision == shard::SpaceDecision::kGranted) return;
      if (decision != shard::SpaceDecision::kPending) throw commands::RequestInterruption();
      environment_.check_cancellation();
      std::this_thread::sleep_for(kReservationPollInterval);
    }
  }

  bool try_finish() {
    ShardExecutor* const executor = find_executor();
    const bool was_cancelled = stop_cause_ && stop_cause_->empty();
    if (executor == nullptr || was_cancelled ||
        !shard_.get_slow_command_runner().may_finish_offload())
      return false;
    if (transaction_.has_requested_write() && !transaction_.must_wait()) {
      // No stored reply is deleted while the shard is offloaded, so a wait repeats the request.
      ReplyDecision decision = executor->get_reply_guard().check_reply(
          request_.get(), environment_.get_reply_buffer(), transaction_.get_effects_bytes(),
          resources_.get_reserved_bytes());
      reply_refusal_ = std::move(decision.refusal);
      if (decision.must_wait || reply_refusal_) return false;
    }
    const Duration duration = port_.read_clock() - start_time_;
    std::vector<Message> messages = environment_.take_messages();
    if (stop_cause_) {
      report_stop(*stop_cause_);
    } else if (std::optional<Failure> failure = resources_.find_failure()) {
      replace_reply(*std::move(failure));
    } else {
      resources_.mark_committed();
      port_.get_write_limiter().record_growth(limits_, transaction_.get_size_change().growth_bytes);
      if (!is_oversized_ && !is_refused_) port_.get_outbox().set_messages(std::move(messages));
      if (duration >= kMinLoggedDuration) {
        log_warning("shard {}: {} of {} delayed the shard for {} ms", shard_.get_id(),
                    describe_request(request_.get()), client_description_, duration / 1ms);
      }
    }
    resources_.finish_request(environment_.get_reply_buffer().capacity());
    reach_injection_point("offload_finished");
    offloader_.finish_execution(duration);
    executor->finish_slow_request({operation_, request_.get(), environment_.get_reply_buffer(),
                                   environment_.take_failure(), duration});
    // A command must have blocked before the replica applies the entries that could unblock it.
    shard_.resume_after_offload();
    port_.serve_blocked_clients();
    return true;
  }

  // No stock client resends a request after an error with the code ERR.
  void report_stop(const std::string& cause) {
    reach_injection_point("offload_stopped");
    replace_reply(make_rejection(
        fmt::format("ERR {} stopped and its writes undone, because {}",
                    environment_.is_running_block() ? "Transaction" : "Script", cause)));
    ++port_.get_statistics().stopped_request_count;
    log_warning("shard {}: {} of {} was stopped and undone, because {}", shard_.get_id(),
                describe_request(request_.get()), client_description_, cause);
  }

  void abandon() {
    reach_injection_point("offload_abandoned");
    offloader_.finish_execution(port_.read_clock() - start_time_);
    shard_.get_slow_command_runner().abandon_offload();
    shard_.resume_after_offload();
    if (ShardExecutor* executor = find_executor()) executor->repeat_slow_request();
    port_.schedule_retry_of_blocked_commands();
  }

  RequestOffloader& offloader_;
  PortExecutor& port_;
  OffloadThread& thread_;
  shard::Shard& shard_;
  const shard::Operation operation_;
  RequestResources resources_;
  const WriteLimits limits_;
  const std::optional<Failure> publisher_failure_;  // It is empty if the request may publish.
  const OwnedRequest request_;
  DetachedEnvironment environment_;
  const std::string client_description_;
  const MonotonicTime start_time_;
  store::Transaction& transaction_;
  std::optional<std::string> stop_cause_;
  std::optional<Failure> reply_refusal_;
  bool is_oversized_ = false;
  bool is_refused_ = false;
};

bool RequestOffloader::try_start(ShardExecutor& executor, const shard::Operation& operation,
                                 const AtomicRequest& request) {
  Session& session = executor.get_session();
  // A new request must not overtake those that have not been woken yet.
  if (port_.read_clock() < next_start_time_ || !waiting_client_ids_.empty()) {
    if (std::ranges::count(waiting_client_ids_, session.get_id()) == 0) {
      waiting_client_ids_.push_back(session.get_id());
    }
    port_.schedule_next_timeout();
    return false;
  }
  ++port_.get_statistics().offloaded_request_count;
  // INFO repeats this result while the other thread has the script engine.
  port_.get_script_statistics();
  auto execution = std::make_unique<Execution>(*this, session, operation, request);
  execution_ = execution.get();
  port_.get_context().offload_thread->start_task(
      [execution = std::move(execution)] { execution->run(); });
  return true;
}

std::optional<MonotonicTime> RequestOffloader::find_start_time() const {
  return execution_ == nullptr ? std::nullopt : std::optional(execution_->get_start_time());
}

bool RequestOffloader::is_running_for(const ShardExecutor& executor) const {
  return execution_ != nullptr &&
         execution_->get_environment().find_client() == &executor.get_environment();
}

void RequestOffloader::detach_client(const ShardExecutor& executor) {
  if (is_running_for(executor)) execution_->get_environment().detach_client();
}

void RequestOffloader::cancel_request(const ShardExecutor& executor) {
  if (is_running_for(executor) && execution_->has_time_limit())
    execution_->get_environment().cancel();
}

void RequestOffloader::cancel_if_outdated() {
  if (execution_ != nullptr &&
      !port_.find_shard()->get_slow_command_runner().may_finish_offload()) {
    execution_->get_environment().cancel();
  }
}

void RequestOffloader::cancel_and_wait() {
  if (execution_ != nullptr) execution_->get_environment().cancel();
  if (OffloadThread* thread = port_.get_context().offload_thread) thread->finish_tasks();
}

void RequestOffloader::wake_waiting_clients() {
  for (const std::uint64_t id : std::exchange(waiting_client_ids_, {})) {
    if (Session* session = port_.find_session(id)) session->wake();
  }
}

void RequestOffloader::finish_execution(Duration duration) {
  execution_ = nullptr;
  next_start_time_ = port_.read_clock() + std::min(duration / kPauseDivisor, kMaxPause);
}

}  // namespace keelkv::server
