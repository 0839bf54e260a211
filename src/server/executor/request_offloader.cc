#include "server/executor/request_offloader.h"

#include <thread>

#include "base/injection.h"
#include "base/logging.h"
#include "server/executor/client_executor.h"
#include "server/executor/detached_environment.h"
#include "server/executor/owned_request.h"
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
  Execution(RequestOffloader& offloader, RequestRunner& client, const shard::Request& shard_request,
            const AtomicRequest& request)
      : offloader_(offloader),
        port_(offloader.port_),
        thread_(*port_.get_context().offload_thread),
        shard_(*port_.find_shard()),
        shard_request_{.access = shard_request.access, .slot = shard_request.slot},
        resources_(port_, request),
        limits_(port_.get_write_limiter().sample_limits(port_)),
        publisher_refusal_(client.follows_failed_write() ? client.describe_publisher_refusal()
                                                         : ""),
        request_(request),
        environment_(client, thread_, resources_),
        client_description_(client.describe_for_log()),
        start_time_(port_.read_clock()),
        transaction_(shard_.get_slow_command_runner().begin_offload(
            client.get_output().get_gate(), shard_request_, environment_)) {}

  DetachedEnvironment& get_environment() { return environment_; }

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
      is_refused_ =
          limits_.undo_if_exceeded(request_.get(), transaction_, environment_.get_reply(), 0);
      if (!publisher_refusal_.empty() && has_published_message(environment_.get_messages())) {
        transaction_.roll_back();
        environment_.get_reply().truncate(0);
        environment_.get_reply().write_error(publisher_refusal_);
        is_refused_ = true;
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
    if (is_finished) return;
    transaction_.roll_back();
    thread_.call_on_worker([this] { abandon(); });
  }

 private:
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
    RequestRunner* const client = environment_.find_client();
    const bool was_cancelled = stop_cause_ && stop_cause_->empty();
    if (client == nullptr || was_cancelled ||
        !shard_.get_slow_command_runner().may_finish_offload())
      return false;
    const Duration duration = port_.read_clock() - start_time_;
    std::vector<Message> messages = environment_.take_messages();
    if (stop_cause_) {
      report_stop(*stop_cause_);
    } else if (!resources_.get_error().empty()) {
      std::string().swap(environment_.get_reply_buffer());
      environment_.get_reply().write_error(resources_.get_error());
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
    client->finish_slow_request(
        {shard_request_, request_.get(), environment_.get_reply_buffer(), duration});
    // A command must have blocked before the replica applies the entries that could unblock it.
    shard_.resume_after_offload();
    port_.serve_blocked_clients();
    return true;
  }

  // No stock client resends a request after an error with the code ERR.
  void report_stop(const std::string& cause) {
    reach_injection_point("offload_stopped");
    environment_.get_reply().truncate(0);
    environment_.get_reply().write_error(
        fmt::format("ERR {} stopped and its writes undone, because {}",
                    request_.get().is_block() ? "Transaction" : "Script", cause));
    ++port_.get_statistics().stopped_request_count;
    log_warning("shard {}: {} of {} was stopped and undone, because {}", shard_.get_id(),
                describe_request(request_.get()), client_description_, cause);
  }

  void abandon() {
    reach_injection_point("offload_abandoned");
    offloader_.finish_execution(port_.read_clock() - start_time_);
    shard_.get_slow_command_runner().abandon_offload();
    shard_.resume_after_offload();
    if (RequestRunner* client = environment_.find_client()) client->repeat_slow_request();
    port_.schedule_retry_of_blocked_commands();
  }

  RequestOffloader& offloader_;
  PortExecutor& port_;
  OffloadThread& thread_;
  shard::Shard& shard_;
  const shard::Request shard_request_;
  RequestResources resources_;
  const WriteLimits limits_;
  std::string publisher_refusal_;  // It is empty if the request may publish.
  const OwnedRequest request_;
  DetachedEnvironment environment_;
  const std::string client_description_;
  const MonotonicTime start_time_;
  store::Transaction& transaction_;
  std::optional<std::string> stop_cause_;
  bool is_oversized_ = false;
  bool is_refused_ = false;
};

bool RequestOffloader::try_start(RequestRunner& client, const shard::Request& shard_request,
                                 const AtomicRequest& request) {
  // A new request must not overtake those that have not been woken yet.
  if (port_.read_clock() < next_start_time_ || !waiting_client_ids_.empty()) {
    if (std::ranges::count(waiting_client_ids_, client.get_id()) == 0) {
      waiting_client_ids_.push_back(client.get_id());
    }
    port_.schedule_next_timeout();
    return false;
  }
  ++port_.get_statistics().offloaded_request_count;
  // INFO repeats this result while the other thread has the script engine.
  port_.get_script_statistics();
  auto execution = std::make_unique<Execution>(*this, client, shard_request, request);
  execution_ = execution.get();
  port_.get_context().offload_thread->start_task(
      [execution = std::move(execution)] { execution->run(); });
  return true;
}

void RequestOffloader::detach_client(const RequestRunner& client) {
  if (execution_ != nullptr && execution_->get_environment().find_client() == &client) {
    execution_->get_environment().detach_client();
  }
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
    if (RequestRunner* client = port_.find_client(id)) client->wake();
  }
}

void RequestOffloader::finish_execution(Duration duration) {
  execution_ = nullptr;
  next_start_time_ = port_.read_clock() + std::min(duration / kPauseDivisor, kMaxPause);
}

}  // namespace keelkv::server
