#include "log/client/log_client.h"

#include <algorithm>
#include <list>
#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "log/client/log_administration.h"
#include "log/client/log_end_query.h"
#include "log/client/quorum_session.h"

namespace keelkv::log {
namespace {

class LogClientImplementation final : public LogClient, private SessionOwner {
 public:
  LogClientImplementation(LogClientOptions options, Environment& environment,
                          LeaseTable& lease_table, std::uint64_t random_seed)
      : context_(std::move(options), environment, lease_table, random_seed) {}

  std::unique_ptr<LogSession> open_session(SessionOptions options,
                                           SessionListener& listener) override {
    const ShardId shard_id = options.shard_id;
    KEELKV_CHECK(!sessions_.contains(shard_id), "shard {} already has a session", shard_id);
    auto session = std::make_unique<QuorumSession>(context_, static_cast<SessionOwner&>(*this),
                                                   std::move(options), listener);
    sessions_[shard_id].session = session.get();
    session->request_poll();
    return session;
  }

  ReadRound get_read_round() const override { return context_.get_read_round(); }

  void set_log_nodes(const std::vector<NodeAddress>& nodes) override {
    context_.set_log_nodes(nodes);
  }

  void set_cluster_version(ClusterVersion version) override {
    if (version == context_.get_cluster_version()) return;
    context_.set_cluster_version(version);
    // Each sample updates the witness, which may now be stored.
    for (const auto& [shard_id, entry] : sessions_) entry.session->request_clock_samples();
  }

  void set_cluster_id(const std::string& cluster_id) override {
    if (!cluster_id.empty()) context_.set_cluster_id(cluster_id);
  }

  void create_log(ShardId shard_id, std::array<NodeAddress, kMemberCount> nodes,
                  StatusCallback callback) override {
    tasks_.emplace_back(context_, AdministrationTask::Kind::kCreate, shard_id, nodes,
                        std::move(callback));
    context_.get_environment().request_poll();
  }

  void delete_log(ShardId shard_id, NodeAddress node, std::string_view lineage,
                  StatusCallback callback) override {
    tasks_.emplace_back(context_, AdministrationTask::Kind::kDelete, shard_id, std::span(&node, 1),
                        std::move(callback));
    if (!lineage.empty()) tasks_.back().set_deletion(decode<DeleteLog>(lineage).value());
    context_.get_environment().request_poll();
  }

  void query_log_end(ShardId shard_id, const std::vector<NodeAddress>& nodes,
                     PositionCallback callback) override {
    queries_.emplace_back(context_, shard_id, nodes, std::move(callback));
    context_.get_environment().request_poll();
  }

  void handle_connected(ConnectionId connection) override { update_connection(connection, true); }
  void handle_disconnected(ConnectionId connection) override {
    update_connection(connection, false);
  }

  void handle_message(ConnectionId connection, std::string_view bytes) override {
    const std::optional<Message> message = decode_message(bytes);
    if (!message) return;
    if (const auto* confirmation = std::get_if<ConfirmationResult>(&message->body)) {
      handle_confirmation(connection, *confirmation);
    } else if (const auto* report = std::get_if<AcknowledgementReport>(&message->body)) {
      for (const Acknowledgement& acknowledgement : report->acknowledgements) {
        if (QuorumSession* session = find_session(acknowledgement.shard_id)) {
          session->handle_acknowledgement(acknowledgement);
        }
      }
    } else if (const auto* leases = std::get_if<LeaseResult>(&message->body)) {
      handle_lease_result(connection, *leases);
    } else if (const auto* result = std::get_if<StatusResult>(&message->body)) {
      if (context_.is_from_other_cluster(result->status)) return;
      for (AdministrationTask& task : tasks_) task.handle_status_result(connection, *result);
      for (LogEndQuery& query : queries_) query.handle_status_result(connection, *result);
    } else if (QuorumSession* session = find_session(message->shard_id)) {
      session->handle_message(connection, *message);
    }
  }

  MonotonicTime poll() override {
    const MonotonicTime now = context_.get_environment().get_time();
    is_polling_ = true;
    if (now >= next_deadline_) schedule_due_sessions(now);
    const MonotonicTime task_deadline =
        std::min({poll_tasks(tasks_, now), poll_tasks(queries_, now)});
    context_.take_deferred_shards(scheduled_shards_);
    poll_scheduled_sessions(now);
    context_.send_lease_claims();
    const MonotonicTime send_deadline = context_.poll_confirmation_requests(now);
    is_polling_ = false;
    return std::min({next_deadline_, task_deadline, send_deadline});
  }

 private:
  struct SessionEntry {
    QuorumSession* session = nullptr;
    MonotonicTime deadline = MonotonicTime::max();
  };

  void schedule_poll(QuorumSession& session) override {
    scheduled_shards_.push_back(session.get_shard_id());
    if (!is_polling_) context_.get_environment().request_poll();
  }

  void remove_session(QuorumSession& session) override { sessions_.erase(session.get_shard_id()); }

  QuorumSession* find_session(ShardId shard_id) const {
    const auto entry = sessions_.find(shard_id);
    return entry == sessions_.end() ? nullptr : entry->second.session;
  }

  void handle_confirmation(ConnectionId connection, const ConfirmationResult& result) {
    if (!context_.is_connected(connection)) return;
    const MonotonicTime now = context_.get_environment().get_time();
    context_.get_confirmation_channel(connection).record_result(result, now, confirmed_shards_);
    for (const ShardId shard_id : confirmed_shards_) {
      if (QuorumSession* session = find_session(shard_id)) session->handle_confirmation_result(now);
    }
  }

  void update_connection(ConnectionId connection, bool is_connected) {
    context_.set_connected(connection, is_connected);
    for (const auto& [shard_id, entry] : sessions_)
      entry.session->handle_connection_change(connection);
  }

  // A renewal is a clock sample too, so a leader's time is never further behind than its lease.
  void handle_lease_result(ConnectionId connection, const LeaseResult& result) {
    const WallClockSample sample = make_clock_sample(connection, result);
    if (sample.request_time == sample.response_time) {
      context_.record_stopped_clock(sample.response_time);
    }
    context_.get_lease_table().record_grants(result, sample.response_time);
    for (const LeaseClaim& claim : result.claims) {
      if (QuorumSession* session = find_session(claim.shard_id)) {
        session->handle_clock_sample(connection, result, sample);
        session->request_poll();
      }
    }
    if (!result.claims.empty()) return;
    for (const auto& [shard_id, entry] : sessions_) {
      entry.session->handle_clock_sample(connection, result, sample);
    }
  }

  WallClockSample make_clock_sample(ConnectionId connection, const LeaseResult& result) const {
    const MachineId local_id = context_.get_options().machine_id;
    const bool may_share_clocks = context_.is_in_local_site(connection) &&
                                  !are_different_machines(result.machine_id, local_id);
    return {
        may_share_clocks ? local_id : result.machine_id, result.unix_time,      result.send_time,
        context_.get_environment().get_time(),           result.lease_duration, result.reading.time,
        context_.get_environment().get_unix_time()};
  }

  // A session that is scheduled meanwhile is polled in the same call.
  void poll_scheduled_sessions(MonotonicTime now) {
    for (std::size_t index = 0; index < scheduled_shards_.size(); ++index) {
      const auto entry = sessions_.find(scheduled_shards_[index]);
      if (entry == sessions_.end()) continue;
      entry->second.deadline = entry->second.session->poll(now);
      next_deadline_ = std::min(next_deadline_, entry->second.deadline);
    }
    scheduled_shards_.clear();
  }

  void schedule_due_sessions(MonotonicTime now) {
    next_deadline_ = MonotonicTime::max();
    for (const auto& [shard_id, entry] : sessions_) {
      if (entry.deadline <= now) {
        entry.session->request_poll();
      } else {
        next_deadline_ = std::min(next_deadline_, entry.deadline);
      }
    }
  }

  template <typename Task>
  static MonotonicTime poll_tasks(std::list<Task>& tasks, MonotonicTime now) {
    MonotonicTime deadline = MonotonicTime::max();
    for (auto task = tasks.begin(); task != tasks.end();) {
      const MonotonicTime task_deadline = task->poll(now);
      if (task->is_finished()) {
        task->run_callback();
        task = tasks.erase(task);
      } else {
        deadline = std::min(deadline, task_deadline);
        ++task;
      }
    }
    return deadline;
  }

  ClientContext context_;
  std::map<ShardId, SessionEntry> sessions_;
  std::vector<ShardId> scheduled_shards_;
  std::vector<ShardId> confirmed_shards_;  // This is a buffer that handle_confirmation() reuses.
  std::list<AdministrationTask> tasks_;
  std::list<LogEndQuery> queries_;
  MonotonicTime next_deadline_ = MonotonicTime::max();  // No later than that of any session.
  bool is_polling_ = false;
};

}  // namespace

std::unique_ptr<LogClient> LogClient::create(LogClientOptions options, Environment& environment,
                                             LeaseTable& lease_table, std::uint64_t random_seed) {
  return std::make_unique<LogClientImplementation>(std::move(options), environment, lease_table,
                                                   random_seed);
}

}  // namespace keelkv::log
