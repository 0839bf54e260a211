#include "log/protocol/hosted_log.h"

#include <limits>

#include "base/check.h"
#include "base/injection.h"
#include "base/overloaded.h"

namespace keelkv::log {
namespace {

// The receiver verifies and copies this much without interruption, in about half a millisecond.
constexpr std::size_t kMaxReadBytes = 1 * kMiB;

// Followers repeat their Watch every second.
constexpr Duration kReaderTimeout = 3s;
// The sender of a Watch that follows a longer silence may have been suspended with stopped clocks.
constexpr Duration kMaxLeaderWatchInterval = 2s;

}  // namespace

HostedLog::HostedLog(ServiceContext& context, ShardId shard_id)
    : context_(context),
      shard_id_(shard_id),
      acceptor_(shard_id, context.options.node_name, context.lease_grantor, context.storage),
      initial_wall_offset_ms_(context.environment.get_unix_time() -
                              context.environment.get_time().time_since_epoch() / 1ms) {
  // An earlier process may have acknowledged every stored record.
  if (const StoredLog* log = context.storage.find_log(shard_id)) acknowledged_end_ = log->get_end();
}

ReadRequest HostedLog::make_catch_up_request() const {
  const Lsn matched_lsn = acceptor_.get_matched_lsn();
  return {.epoch = acceptor_.get_accepted_epoch(),
          .previous = {acceptor_.get_log()->get_epoch_at(matched_lsn), matched_lsn},
          .last_lsn = acceptor_.get_catch_up_lsn(),
          .is_catch_up = true};
}

std::optional<Lsn> HostedLog::admit_read(const ReadRequest& request) {
  if (check_read(request) != ReadOutcome::kSucceeded) return std::nullopt;
  record_reader(request);
  return get_last_readable_lsn(request);
}

void HostedLog::handle_message(ConnectionId connection, const Message& message) {
  std::visit(Overloaded{
                 [&](const Append& body) { handle_append(connection, body, message.payload); },
                 [&](const Lead& body) { handle_lead(connection, body); },
                 [&](const Prepare& body) { handle_prepare(connection, body); },
                 [&](const Release& body) { is_status_due_ |= acceptor_.release_lease(body); },
                 [&](const Watch& body) { handle_watch(connection, body); },
                 [&](const Unwatch&) { remove_watcher(connection); },
                 [&](const FeedCredit& body) { handle_feed_credit(connection, body); },
                 [&](const ReadRequest& body) { handle_read(connection, body); },
                 [&](const StatusRequest& body) { handle_status_request(connection, body); },
                 [&](const CreateLog& body) { handle_creation(body); },
                 [&](const DeleteLog& body) {
                   acceptor_.delete_log(body);
                   schedule_acknowledgement();
                   schedule_status();
                 },
                 [&](const auto&) { ++context_.counters.malformed_message_count; },
             },
             message.body);
}

void HostedLog::remove_watcher(ConnectionId connection) {
  const auto watcher = std::ranges::find(watchers_, connection, &Watcher::connection);
  if (watcher == watchers_.end()) return;
  is_status_due_ |= watcher->tie_breaker.proposer != 0;
  watchers_.erase(watcher);
}

bool HostedLog::is_missing() const {
  return acceptor_.get_log() == nullptr && std::ranges::any_of(watchers_, &Watcher::is_member);
}

void HostedLog::schedule_acknowledgement() {
  if (acknowledged_epoch_ != acceptor_.get_accepted_epoch()) {
    acknowledged_epoch_ = acceptor_.get_accepted_epoch();
    unsynced_matches_.clear();
    scheduled_lsn_ = 0;
    durable_lsn_ = 0;
  }
  has_unsequenced_match_ = false;
  const Lsn matched_lsn = acceptor_.get_matched_lsn();
  if (acknowledged_epoch_ == 0 || matched_lsn <= scheduled_lsn_) return;
  const Lsn sequenced_lsn = reach_injection_point("bug_acknowledge_unsequenced_entry")
                                ? matched_lsn
                                : std::min(matched_lsn, acceptor_.get_log()->get_sequenced_lsn());
  has_unsequenced_match_ = sequenced_lsn < matched_lsn;
  if (sequenced_lsn <= scheduled_lsn_) return;
  scheduled_lsn_ = sequenced_lsn;
  const bool skips_sync = reach_injection_point("bug_acknowledge_before_sync");
  unsynced_matches_.push_back(
      {skips_sync ? 0 : context_.storage.get_write_sequence(), scheduled_lsn_});
}

void HostedLog::send_synced_replies() {
  if (has_unsequenced_match_) schedule_acknowledgement();
  const std::uint64_t synced_sequence = context_.storage.get_synced_sequence();
  if (!deferred_status_requests_.empty() && creation_sequence_ <= synced_sequence) {
    for (const auto& [connection, request] : std::exchange(deferred_status_requests_, {}))
      handle_status_request(connection, request);
  }
  if (unsynced_promise_ && unsynced_promise_->write_sequence <= synced_sequence) {
    const auto [sequence, connection, epoch] = *std::exchange(unsynced_promise_, std::nullopt);
    const bool is_promised = acceptor_.get_state().promised_epoch == epoch;
    PrepareResult result{epoch, is_promised, make_status()};
    if (is_promised) result.history = acceptor_.get_log()->get_epoch_history();
    context_.sender.send(connection, shard_id_, std::move(result));
  }
  const Lsn previous_durable_lsn = durable_lsn_;
  while (!unsynced_matches_.empty() &&
         unsynced_matches_.front().write_sequence <= synced_sequence) {
    durable_lsn_ = unsynced_matches_.front().matched_lsn;
    acknowledged_end_ = std::max(acknowledged_end_, Position{acknowledged_epoch_, durable_lsn_});
    unsynced_matches_.pop_front();
  }
  if (durable_lsn_ != previous_durable_lsn &&
      acknowledged_epoch_ == acceptor_.get_accepted_epoch()) {
    send_append_result(AppendOutcome::kAcknowledged);
    for (const Watcher& watcher : watchers_) report_acknowledgement(watcher);
  }
}

void HostedLog::send_feeds() {
  fed_commit_lsn_ = acceptor_.get_commit_lsn();
  for (const Watcher& watcher : watchers_) {
    if (watcher.feed) send_feed(*watcher.feed);
  }
}

bool HostedLog::has_reader_before(Lsn lsn) const {
  const MonotonicTime since = context_.environment.get_time() - kReaderTimeout;
  const std::optional<CatchUpRead>& read = last_catch_up_read_;
  if (read && read->time > since && read->previous_lsn < lsn) return true;
  const Lsn start_lsn = acceptor_.get_log() == nullptr ? lsn : acceptor_.get_log()->get_start().lsn;
  return std::ranges::any_of(watchers_, [&](const Watcher& watcher) {
    if (watcher.watch_time <= since) return false;
    // A gateway whose own member has stopped receiving will continue its feed here.
    return watcher.feed ? watcher.feed->is_before(lsn)
                        : watcher.gateway_lsn != 0 && watcher.gateway_lsn >= start_lsn &&
                              watcher.gateway_lsn < lsn;
  });
}

void HostedLog::send_status_if_changed(MonotonicTime now) {
  const bool is_voting = acceptor_.is_voting();
  const Epoch exclusion_epoch = acceptor_.get_state().exclusion_commit_epoch;
  is_status_due_ |= std::exchange(reported_exclusion_epoch_, exclusion_epoch) != exclusion_epoch;
  if (!is_status_due_ && !has_lease_changed(now) && is_voting == is_reported_voting_) {
    return;
  }
  is_status_due_ = false;
  reported_lease_ = acceptor_.get_lease().get_status(now);
  is_reported_voting_ = is_voting;
  if (watchers_.empty()) return;
  // A follower that learns that the lease has ended is then current, and can campaign at once.
  send_feeds();
  LogStatus status = make_status();
  status.lease = reported_lease_;
  const MessageBody body = std::move(status);
  for (const Watcher& watcher : watchers_)
    context_.sender.send(watcher.connection, shard_id_, body);
}

void HostedLog::handle_creation(const CreateLog& request) {
  if (acceptor_.get_log() != nullptr) return;
  acceptor_.create_log(request.membership);
  creation_sequence_ = context_.storage.get_write_sequence();
  schedule_status();
}

// The creator activates the shard on this answer. A member that lost the log in a reboot afterwards
// would count as a lost disk.
void HostedLog::handle_status_request(ConnectionId connection, const StatusRequest& request) {
  if (creation_sequence_ > context_.storage.get_synced_sequence() &&
      !reach_injection_point("bug_report_unsynced_creation")) {
    deferred_status_requests_[connection] = request;
    return;
  }
  context_.sender.send(
      connection, shard_id_,
      StatusResult{request.request_id, make_status(), context_.environment.get_time(),
                   context_.storage.is_cluster_id_required()});
}

void HostedLog::handle_append(ConnectionId connection, const Append& request,
                              std::string_view entries) {
  if (acceptor_.append(request, entries)) [[likely]] {
    context_.counters.appended_entry_count += entries.empty() ? 0 : 1;
    context_.counters.appended_bytes += entries.size();
  } else {
    ++context_.counters.rejected_append_count;
    context_.sender.send(
        connection, shard_id_,
        AppendResult{request.epoch, context_.storage.get_incarnation(), AppendOutcome::kRejected});
  }
  schedule_acknowledgement();
}

void HostedLog::handle_lead(ConnectionId connection, const Lead& lead) {
  const bool is_new_epoch = lead.epoch != acceptor_.get_accepted_epoch();
  const std::uint64_t deletion_count = acceptor_.get_deletion_count();
  if (!acceptor_.accept_leader(lead, context_.environment.get_time())) {
    context_.sender.send(connection, shard_id_, make_status());
    return;
  }
  // A predecessor that becomes a learner discards its log within one epoch.
  if (acceptor_.get_deletion_count() != deletion_count) acknowledged_epoch_ = 0;
  is_status_due_ |= is_new_epoch;
  leader_connection_ = connection;
  // A promise of this epoch to a candidate that lost must not be reported any more.
  if (is_new_epoch) unsynced_promise_.reset();
  schedule_acknowledgement();
  send_append_result(AppendOutcome::kLeadAccepted);
}

void HostedLog::handle_prepare(ConnectionId connection, const Prepare& prepare) {
  if (!acceptor_.promise(prepare, context_.environment.get_time())) {
    context_.sender.send(connection, shard_id_, PrepareResult{prepare.epoch, false, make_status()});
    return;
  }
  ++context_.counters.promise_count;
  unsynced_promise_ = {context_.storage.get_write_sequence(), connection, prepare.epoch};
  schedule_status();
}

void HostedLog::handle_watch(ConnectionId connection, const Watch& watch) {
  if (are_different_clusters(watch.cluster_id, context_.storage.get_cluster_id()) &&
      !reach_injection_point("bug_accept_watch_of_other_cluster")) {
    return context_.sender.send(connection, shard_id_, make_status());
  }
  acceptor_.record_reported_commit(watch.commit);
  auto watcher = std::ranges::find(watchers_, connection, &Watcher::connection);
  if (watcher == watchers_.end()) watcher = watchers_.insert(watcher, {connection});
  const MonotonicTime now = context_.environment.get_time();
  if (watch.shard_time != 0 && watch.leader_epoch == acceptor_.get_accepted_epoch() &&
      watcher->watch_time > now - kMaxLeaderWatchInterval &&
      (!context_.has_stalled_recently(now) ||
       reach_injection_point("bug_take_time_from_delayed_watch"))) {
    shard_time_offset_ms_ = watch.shard_time - now.time_since_epoch() / 1ms;
  }
  if (watch.min_shard_time != 0 && shard_time_offset_ms_) {
    shard_time_offset_ms_ =
        std::max(*shard_time_offset_ms_, watch.min_shard_time - now.time_since_epoch() / 1ms);
  }
  watcher->watch_time = now;
  watcher->gateway_lsn = watch.is_gateway ? watch.commit.lsn : Lsn();
  watcher->is_member = watch.is_member;
  watcher->leader_epoch = watch.leader_epoch;
  // Another copy may be about to campaign without these records.
  if (std::exchange(watcher->witnessed_commit, watch.witnessed_commit) < watch.witnessed_commit)
    is_status_due_ |= watch.witnessed_commit > acceptor_.get_status(now).end;
  watcher->needs_acknowledgements = watch.needs_acknowledgements && watch.is_member;
  // A copy on this machine would not outlast a reboot.
  if (are_different_machines(watch.machine_id, context_.options.machine_id)) {
    is_status_due_ |= std::exchange(watcher->tie_breaker, watch.tie_breaker) != watch.tie_breaker;
  }
  std::shared_ptr<FeedSender>& feed = watcher->feed;
  if (watch.feed_id == 0) {
    feed.reset();
  } else if (feed && feed->get_feed_id() == watch.feed_id && !feed->has_ended()) {
    feed->raise_byte_limit(watch.byte_limit);
  } else {
    // Restarting an ended feed repeats its last message, which the follower may have missed.
    feed = std::make_shared<FeedSender>(context_, acceptor_, shard_id_, connection, watch);
  }
  context_.sender.send(connection, shard_id_, make_status());
  if (feed) send_feed(*feed);
}

void HostedLog::handle_feed_credit(ConnectionId connection, const FeedCredit& credit) {
  const auto watcher = std::ranges::find(watchers_, connection, &Watcher::connection);
  if (watcher == watchers_.end() || !watcher->feed) return;
  if (watcher->feed->get_feed_id() != credit.feed_id) return;
  watcher->feed->raise_byte_limit(credit.byte_limit);
  send_feed(*watcher->feed);
}

void HostedLog::handle_read(ConnectionId connection, ReadRequest request) {
  while (verify_read(connection, request)) {
    record_reader(request);
    StoredLog& log = *acceptor_.get_log();
    const Lsn first_lsn = request.previous.lsn + 1;
    const Lsn last_lsn = get_last_readable_lsn(request);
    if (const auto entries = log.read_cached(first_lsn, last_lsn, kMaxReadBytes);
        !entries.empty()) {
      if (send_read_entries(connection, request, entries)) continue;
      return;
    }
    log.read(
        first_lsn, last_lsn, kMaxReadBytes,
        [weak_log = weak_from_this(), connection, request](const Result<std::string>& entries) {
          if (const auto self = weak_log.lock())
            self->finish_disk_read(connection, request, entries);
        });
    return;
  }
}

void HostedLog::finish_disk_read(ConnectionId connection, ReadRequest request,
                                 const Result<std::string>& entries) {
  // A later leader may have truncated the log during the read.
  if (!verify_read(connection, request)) return;
  if (!entries) {
    // This may be the only log, so the member has to skip an unreadable entry through the snapshot.
    const bool is_in_snapshot =
        request.is_catch_up &&
        acceptor_.get_log()->get_snapshot_position().lsn > request.previous.lsn &&
        !reach_injection_point("bug_retry_unreadable_entry");
    context_.sender.send(
        connection, shard_id_,
        ReadResult{request.epoch, request.previous.lsn,
                   is_in_snapshot ? ReadOutcome::kTrimmed : ReadOutcome::kUnavailable});
  } else if (send_read_entries(connection, request, *entries)) {
    handle_read(connection, request);
  }
}

// Advances `request` past `entries`, and returns whether it asks for more.
bool HostedLog::send_read_entries(ConnectionId connection, ReadRequest& request,
                                  std::string_view entries) {
  const Lsn previous_lsn = request.previous.lsn;
  std::string_view remaining = entries;
  while (const std::optional<EntryView> entry = parse_entry(remaining)) {
    request.previous = entry->get_end();
    remaining.remove_prefix(entry->bytes.size());
  }
  request.max_bytes -= std::min<std::uint64_t>(request.max_bytes, entries.size());
  const bool is_last =
      request.max_bytes == 0 || request.previous.lsn >= get_last_readable_lsn(request);
  context_.sender.send(connection, shard_id_,
                       ReadResult{request.epoch, previous_lsn, ReadOutcome::kSucceeded, is_last},
                       entries);
  return !is_last;
}

void HostedLog::record_reader(const ReadRequest& request) {
  if (!request.is_catch_up) return;
  last_catch_up_read_ = {request.previous.lsn, context_.environment.get_time()};
}

// Answers a request that cannot be served, and returns false then.
bool HostedLog::verify_read(ConnectionId connection, const ReadRequest& request) {
  const ReadOutcome outcome = check_read(request);
  if (outcome == ReadOutcome::kSucceeded) return true;
  context_.sender.send(connection, shard_id_,
                       ReadResult{request.epoch, request.previous.lsn, outcome});
  return false;
}

Lsn HostedLog::get_last_readable_lsn(const ReadRequest& request) const {
  return std::min(request.last_lsn, request.is_catch_up ? acceptor_.get_matched_lsn()
                                                        : acceptor_.get_log()->get_end().lsn);
}

ReadOutcome HostedLog::check_read(const ReadRequest& request) const {
  const StoredLog* log = acceptor_.get_log();
  const Epoch epoch =
      request.is_catch_up ? acceptor_.get_accepted_epoch() : acceptor_.get_state().promised_epoch;
  if (log == nullptr || epoch == 0 || request.epoch != epoch) return ReadOutcome::kUnavailable;
  if (request.previous.lsn < log->get_start().lsn) return ReadOutcome::kTrimmed;
  if (request.previous.lsn >= get_last_readable_lsn(request)) return ReadOutcome::kUnavailable;
  return acceptor_.contains(request.previous) ? ReadOutcome::kSucceeded : ReadOutcome::kDiverged;
}

void HostedLog::send_feed(FeedSender& feed) {
  // Any value but the commit LSN makes the service call send_feeds() again.
  if (!feed.send_entries()) fed_commit_lsn_ = std::numeric_limits<Lsn>::max();
}

void HostedLog::send_append_result(AppendOutcome outcome) {
  KEELKV_CHECK(
      acknowledged_epoch_ == acceptor_.get_state().promised_epoch &&
          durable_lsn_ <= acceptor_.get_matched_lsn(),
      "shard {} would acknowledge lsn {} in epoch {} with matched lsn {} and promised_epoch {}",
      shard_id_, durable_lsn_, acknowledged_epoch_, acceptor_.get_matched_lsn(),
      acceptor_.get_state().promised_epoch);
  context_.sender.send(leader_connection_, shard_id_,
                       AppendResult{acknowledged_epoch_, context_.storage.get_incarnation(),
                                    outcome, acceptor_.get_matched_lsn(), durable_lsn_});
}

void HostedLog::report_acknowledgement(const Watcher& watcher) {
  if (!watcher.needs_acknowledgements) return;
  context_.acknowledgement_reporter.add_acknowledgement(
      watcher.connection,
      {shard_id_, acknowledged_epoch_, context_.storage.get_incarnation(), durable_lsn_});
}

LogStatus HostedLog::make_status() {
  const MonotonicTime now = context_.environment.get_time();
  LogStatus status = acceptor_.get_status(now);
  status.has_explicit_machine = context_.options.has_explicit_machine;
  status.last_recovery_time = context_.last_recovery_time;
  status.acknowledged_end = std::min(acknowledged_end_, status.end);
  status.sequence = context_.make_status_sequence(now);
  if (shard_time_offset_ms_) {
    status.shard_time = *shard_time_offset_ms_ + now.time_since_epoch() / 1ms;
  } else if (status.leader_epoch == 0 ||
             (!status.lease.is_unexpired() &&
              !reach_injection_point("bug_report_no_time_after_first_leader"))) {
    status.shard_time = context_.environment.get_unix_time();
    // The wall clock of a machine that has resumed from an image may have been corrected.
    if (!reach_injection_point("bug_report_corrected_wall_clock")) {
      status.shard_time =
          std::min(status.shard_time, initial_wall_offset_ms_ + now.time_since_epoch() / 1ms);
    }
  }
  for (const Watcher& watcher : watchers_) {
    status.watcher_epoch = std::max(status.watcher_epoch, watcher.leader_epoch);
    status.witnessed_commit = std::max(status.witnessed_commit, watcher.witnessed_commit);
    // The choice must not depend on the order in which the watchers have connected.
    if (watcher.tie_breaker.proposer > status.tie_breaker.proposer) {
      status.tie_breaker = watcher.tie_breaker;
    }
  }
  return status;
}

}  // namespace keelkv::log
