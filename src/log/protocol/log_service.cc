#include "log/protocol/log_service.h"

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <map>

#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "log/protocol/catch_up.h"
#include "log/protocol/hosted_log.h"
#include "log/protocol/identity_check.h"

namespace keelkv::log {
namespace {

// Returns get_epoch_time() of the last forced recovery that `log` has followed, or 0.
std::uint64_t get_recovery_time(const HostedLog& log) {
  const AcceptorState& state = log.get_acceptor().get_state();
  const Epoch epoch = get_recovery_epoch(state.membership);
  return epoch <= state.followed_epoch ? get_epoch_time(epoch) : 0;
}

class LogServiceImplementation final : public LogService {
 public:
  LogServiceImplementation(LogServiceOptions options, LogStorage& storage, Environment& environment)
      : context_{std::move(options), storage, environment}, catch_up_(context_) {}

  Status load_logs() {
    const MonotonicTime now = context_.environment.get_time();
    const Duration lease_duration = context_.storage.get_max_lease_duration();
    if (lease_duration > context_.options.lease_duration &&
        !reach_injection_point("bug_forget_longer_lease")) {
      context_.lease_grantor.earlier_duration = lease_duration;
      context_.lease_grantor.earlier_expiry = now + lease_duration;
    }
    for (const ShardId shard_id : context_.storage.list_logs()) {
      HostedLog& log = *activate_log(shard_id).log;
      KEELKV_RETURN_IF_ERROR(log.get_acceptor().load(now));
      record_recovery_time(log);
    }
    // Each log's state now carries the damage, and a log that is missing counts as damaged.
    if (context_.storage.is_damaged()) context_.storage.clear_damaged();
    if (context_.storage.predates_cluster_ids()) start_identity_check();
    return {};
  }

  void handle_connected(ConnectionId connection) override {
    if (identity_check_) return identity_check_->handle_connected(connection);
    catch_up_.handle_connected(connection);
  }

  void handle_disconnected(ConnectionId connection) override {
    if (identity_check_) identity_check_->handle_disconnected(connection);
    catch_up_.handle_disconnected(connection);
    context_.acknowledgement_reporter.remove_connection(connection);
    for (auto& [shard_id, registration] : registrations_) {
      registration.log->remove_watcher(connection);
      const bool is_revoked =
          registration.log->get_acceptor().revoke_lease(get_confirmer_id(connection));
      context_.counters.revoked_lease_count += is_revoked ? 1 : 0;
      if (is_revoked || registration.log->is_status_due() || registration.log->is_unused())
        activate_registration(registration);
    }
  }

  void handle_message(ConnectionId connection, std::string_view bytes) override {
    const std::optional<Message> message = decode_message(bytes);
    if (!message) {
      ++context_.counters.malformed_message_count;
    } else if (identity_check_) [[unlikely]] {
      handle_identity_message(connection, *message);
    } else if (const auto* confirmation = std::get_if<ConfirmationRequest>(&message->body)) {
      send_confirmation(connection, *confirmation);
    } else if (const auto* request = std::get_if<LeaseRequest>(&message->body)) {
      renew_leases(connection, *request);
    } else if (const auto* result = std::get_if<ReadResult>(&message->body)) {
      activate_log(message->shard_id);
      catch_up_.handle_read_result(message->shard_id, *result, message->payload);
    } else {
      if (const auto* watch = std::get_if<Watch>(&message->body)) check_sync_mark(watch->sync_mark);
      const std::shared_ptr<HostedLog>& log = activate_log(message->shard_id).log;
      log->handle_message(connection, *message);
      if (std::holds_alternative<Lead>(message->body)) {
        record_recovery_time(*log);
        catch_up_.handle_lead(message->shard_id);
      }
      if (log->is_behind()) catch_up_.add_log(log);
    }
  }

  MonotonicTime poll() override {
    const MonotonicTime now = context_.environment.get_time();
    context_.record_poll(now);
    const MonotonicTime identity_check_time = poll_identity_check(now);
    if (now >= lease_check_time_) find_changed_leases(now);
    report_space_level();

    std::vector<std::shared_ptr<HostedLog>> changed_logs;
    const MonotonicTime catch_up_time = catch_up_.poll(now, changed_logs);
    for (const auto& log : changed_logs) activate_log(log->get_shard_id());

    activate_synced_logs();
    poll_active_logs(now);
    context_.acknowledgement_reporter.send_reports(context_.sender);
    if (now >= next_feed_time_) send_feeds(now);
    return std::min({lease_check_time_, catch_up_time, identity_check_time,
                     unfed_registrations_.empty() ? MonotonicTime::max() : next_feed_time_});
  }

  bool is_checking_identity() const override { return identity_check_.has_value(); }

  void handle_snapshot_stored(ShardId shard_id) override {
    activate_log(shard_id).log->schedule_status();
    context_.environment.request_poll();
  }

  bool discard_unreadable_entries(ShardId shard_id, Lsn first_lsn) override {
    if (!has_log(shard_id)) return false;
    HostedLog& log = *activate_log(shard_id).log;
    if (!log.get_acceptor().discard_unreadable_entries(first_lsn)) return false;
    log.schedule_status();
    context_.environment.request_poll();
    return true;
  }

  std::optional<ReadRequest> make_catch_up_request(ShardId shard_id) const override {
    if (!has_log(shard_id)) return std::nullopt;
    const HostedLog& log = *registrations_.at(shard_id).log;
    const ReadRequest request = log.make_catch_up_request();
    if (!log.is_behind() || request.previous != log.get_acceptor().get_log()->get_end()) return {};
    return request;
  }

  std::optional<Lsn> admit_catch_up_read(ShardId shard_id, const ReadRequest& request) override {
    if (!has_log(shard_id) || !request.is_catch_up) return std::nullopt;
    return registrations_.at(shard_id).log->admit_read(request);
  }

  void handle_segment_appended(ShardId shard_id, std::uint64_t size_bytes) override {
    HostedLog& log = *activate_log(shard_id).log;
    log.get_acceptor().match_appended_segment();
    log.schedule_acknowledgement();
    context_.counters.catch_up_bytes += size_bytes;
    context_.environment.request_poll();
  }

  void finish_segment_copy(ShardId shard_id, bool has_failed) override {
    catch_up_.finish_segment_copy(shard_id, has_failed);
    context_.environment.request_poll();
  }

  bool has_log(ShardId shard_id) const override {
    const auto registration = registrations_.find(shard_id);
    if (registration == registrations_.end()) return false;
    const Acceptor& acceptor = registration->second.log->get_acceptor();
    return acceptor.get_log() != nullptr && !acceptor.get_state().is_tombstone();
  }

  std::vector<ShardId> list_logs() const override {
    std::vector<ShardId> shard_ids = context_.storage.list_logs();
    std::erase_if(shard_ids, [this](ShardId shard_id) { return !has_log(shard_id); });
    return shard_ids;
  }

  std::optional<LogStatus> get_status(ShardId shard_id) const override {
    const auto registration = registrations_.find(shard_id);
    if (registration == registrations_.end() ||
        registration->second.log->get_acceptor().get_log() == nullptr)
      return {};
    return registration->second.log->get_acceptor().get_status(context_.environment.get_time());
  }

  bool is_voting(ShardId shard_id) const override {
    const auto registration = registrations_.find(shard_id);
    return registration != registrations_.end() &&
           registration->second.log->get_acceptor().is_voting();
  }

  std::size_t count_missing_logs() const override {
    return std::ranges::count_if(registrations_, [](const auto& registration) {
      return registration.second.log->is_missing();
    });
  }

  bool has_reader_before(ShardId shard_id, Lsn lsn) const override {
    const auto registration = registrations_.find(shard_id);
    return registration != registrations_.end() && registration->second.log->has_reader_before(lsn);
  }

  const LogServiceCounters& get_counters() const override { return context_.counters; }

 private:
  // A registration is in one queue for each event that its log waits for, so that a poll visits
  // only the logs that can make progress. Its destructor removes it from them.
  template <typename Tag>
  using QueueHook =
      boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using ActiveHook = QueueHook<struct ActiveTag>;
  using UnsyncedHook = QueueHook<struct UnsyncedTag>;
  using UnfedHook = QueueHook<struct UnfedTag>;

  struct Registration : ActiveHook, UnsyncedHook, UnfedHook {
    std::shared_ptr<HostedLog> log;
  };

  template <typename Hook>
  struct Queue : boost::intrusive::list<Registration, boost::intrusive::base_hook<Hook>,
                                        boost::intrusive::constant_time_size<false>> {
    void add_registration(Registration& registration) {
      if (!registration.Hook::is_linked()) this->push_back(registration);
    }
  };

  void activate_synced_logs() {
    const std::uint64_t sequence = context_.storage.get_synced_sequence();
    if (std::exchange(polled_synced_sequence_, sequence) == sequence) return;
    unsynced_registrations_.clear_and_dispose(
        [this](Registration* registration) { activate_registration(*registration); });
  }

  void poll_active_logs(MonotonicTime now) {
    for (auto next = active_registrations_.begin(); next != active_registrations_.end();) {
      Registration& registration = *next++;
      HostedLog& log = *registration.log;
      log.send_synced_replies();
      log.send_status_if_changed(now);
      lease_check_time_ = std::min(lease_check_time_, log.get_lease_check_time());
      if (log.has_unsent_commits()) unfed_registrations_.add_registration(registration);
      // The storage sequences a large entry without advancing its synced sequence.
      if (log.has_unsequenced_match()) continue;
      registration.ActiveHook::unlink();
      if (log.is_waiting_for_sync()) {
        unsynced_registrations_.add_registration(registration);
      } else if (log.is_unused()) {
        registrations_.erase(log.get_shard_id());
      }
    }
  }

  void send_feeds(MonotonicTime now) {
    if (unfed_registrations_.empty()) return;
    next_feed_time_ = now + context_.options.feed_interval;
    unfed_registrations_.remove_if([](const Registration& registration) {
      HostedLog& log = *registration.log;
      if (log.has_unsent_commits()) log.send_feeds();
      return !log.has_unsent_commits();
    });
  }

  // Returns the log's registration, and has poll() visit it. An absent log has one while it is
  // watched.
  Registration& activate_log(ShardId shard_id) {
    Registration& registration = registrations_[shard_id];
    if (!registration.log) registration.log = std::make_shared<HostedLog>(context_, shard_id);
    activate_registration(registration);
    return registration;
  }

  void start_identity_check() {
    std::map<ShardId, Membership> memberships;
    for (const ShardId shard_id : list_logs()) {
      const LogStatus status = *get_status(shard_id);
      if (status.end.lsn > 0) memberships[shard_id] = status.state.membership;
    }
    identity_check_.emplace(context_, std::move(memberships));
  }

  void handle_identity_message(ConnectionId connection, const Message& message) {
    const auto* request = std::get_if<StatusRequest>(&message.body);
    if (request != nullptr && request->is_identity_check) {
      activate_log(message.shard_id).log->handle_message(connection, message);
    } else if (const auto* result = std::get_if<StatusResult>(&message.body)) {
      identity_check_->handle_result(connection, message.shard_id, *result);
    }
  }

  MonotonicTime poll_identity_check(MonotonicTime now) {
    if (!identity_check_) [[likely]]
      return MonotonicTime::max();
    const Result<bool> has_passed = identity_check_->poll(now);
    if (!has_passed) context_.options.handle_foreign_directory(has_passed.error());
    if (!has_passed.value_or(false)) return identity_check_->get_next_poll_time();
    identity_check_.reset();
    return MonotonicTime::max();
  }

  void record_recovery_time(const HostedLog& log) {
    if (reach_injection_point("bug_omit_recovery_from_sync_mark")) return;
    context_.last_recovery_time = std::max(context_.last_recovery_time, get_recovery_time(log));
  }

  // A forced recovery that has followed `mark` has accepted whatever the log had lost by then.
  static bool is_recovered_since(const HostedLog& log, const SyncMark& mark) {
    return mark.precedes_recovery(get_recovery_time(log)) &&
           !reach_injection_point("bug_damage_recovered_log");
  }

  void check_sync_mark(const SyncMark& mark) {
    LogStorage& storage = context_.storage;
    if (mark.incarnation != storage.get_incarnation() ||
        mark.synced_sequence <= storage.get_synced_sequence() ||
        reach_injection_point("bug_ignore_sync_mark")) {
      return;
    }
    const std::vector<ShardId> shard_ids = list_logs();
    const auto is_recovered = [&](ShardId shard_id) {
      return is_recovered_since(*registrations_.at(shard_id).log, mark);
    };
    if (!shard_ids.empty() && std::ranges::all_of(shard_ids, is_recovered)) return;
    reach_injection_point("log_revert_detected");
    log_warning(
        "this machine was reverted, and will be repaired from the other sites: the journal ends at "
        "record {}, but record {} was synced",
        storage.get_synced_sequence(), mark.synced_sequence);
    ++context_.counters.revert_count;
    for (const ShardId shard_id : storage.list_logs()) {
      HostedLog& log = *activate_log(shard_id).log;
      if (!is_recovered(shard_id)) log.get_acceptor().mark_damaged();
      log.schedule_status();
    }
    storage.replace_incarnation(mark.nonce);
  }

  void activate_registration(Registration& registration) {
    active_registrations_.add_registration(registration);
  }

  ConfirmerId get_confirmer_id(ConnectionId connection) const {
    return {context_.options.run_id, connection};
  }

  void send_confirmation(ConnectionId connection, const ConfirmationRequest& request) {
    ++context_.counters.confirmation_count;
    const ConfirmerReading reading{get_confirmer_id(connection), context_.environment.get_time()};
    context_.sender.send(
        connection, 0,
        ConfirmationResult{request.round, request.send_time, reading, context_.options.machine_id});
  }

  void renew_leases(ConnectionId connection, const LeaseRequest& request) {
    const MonotonicTime now = context_.environment.get_time();
    LeaseResult result{.send_time = request.send_time,
                       .incarnation = context_.storage.get_incarnation(),
                       .lease_duration = context_.options.lease_duration,
                       .machine_id = context_.options.machine_id,
                       .unix_time = context_.environment.get_unix_time(),
                       .round = request.round,
                       .reading = {get_confirmer_id(connection), now}};
    context_.counters.quorum_round_count += request.round == 0 ? 0 : 1;
    for (const LeaseClaim& claim : request.claims) {
      const auto registration = registrations_.find(claim.shard_id);
      if (registration == registrations_.end()) continue;
      HostedLog& log = *registration->second.log;
      const std::optional<LeaseClaim> grant = log.get_acceptor().renew_lease(claim, now);
      if (!grant) continue;
      result.claims.push_back(*grant);
      if (log.has_lease_changed(now)) activate_registration(registration->second);
    }
    context_.sender.send(connection, 0, std::move(result));
  }

  void report_space_level() {
    const SpaceLevel level = context_.storage.get_space_level();
    if (std::exchange(reported_space_level_, level) == level) return;
    for (auto& [shard_id, registration] : registrations_) {
      registration.log->schedule_status();
      activate_registration(registration);
    }
  }

  void find_changed_leases(MonotonicTime now) {
    lease_check_time_ = MonotonicTime::max();
    for (auto& [shard_id, registration] : registrations_) {
      const MonotonicTime check_time = registration.log->get_lease_check_time();
      if (check_time <= now) {
        activate_registration(registration);
      } else {
        lease_check_time_ = std::min(lease_check_time_, check_time);
      }
    }
  }

  ServiceContext context_;
  std::map<ShardId, Registration> registrations_;
  Queue<ActiveHook> active_registrations_;      // The next poll visits these.
  Queue<UnsyncedHook> unsynced_registrations_;  // These wait for a sync.
  Queue<UnfedHook> unfed_registrations_;        // These wait for next_feed_time_.
  std::uint64_t polled_synced_sequence_ = 0;
  CatchUp catch_up_;
  std::optional<IdentityCheck> identity_check_;
  MonotonicTime lease_check_time_ = MonotonicTime::max();
  MonotonicTime next_feed_time_;
  SpaceLevel reported_space_level_ = SpaceLevel::kAvailable;
};

}  // namespace

Result<std::unique_ptr<LogService>> LogService::create(LogServiceOptions options,
                                                       LogStorage& storage,
                                                       Environment& environment) {
  KEELKV_CHECK(options.run_id != 0, "log node {:?} has no run_id", options.node_name);
  auto service =
      std::make_unique<LogServiceImplementation>(std::move(options), storage, environment);
  KEELKV_RETURN_IF_ERROR(service->load_logs());
  return service;
}

}  // namespace keelkv::log
