#include "log/client/quorum_session.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/injection.h"
#include "base/overloaded.h"
#include "log/client/member_summary.h"

namespace keelkv::log {
namespace {

// Repeating the watches refreshes the members' positions, and repairs lost messages.
constexpr Duration kWatchInterval = 1s;
constexpr Duration kClockSampleInterval = ShardClock::kMaxSampleAge / 2;

// The watches of all shards at once would hold every worker and log node for milliseconds, so each
// shard has a phase within kWatchInterval. See journal/log-tail-latency.md.
MonotonicTime get_next_watch_time(MonotonicTime now, ShardId shard_id) {
  constexpr int kPhaseCount = 101;  // It is prime, because a worker's shard IDs have a stride.
  const Duration phase = kWatchInterval * (shard_id % kPhaseCount) / kPhaseCount;
  return get_next_tick(now + phase, kWatchInterval) - phase;
}

}  // namespace

QuorumSession::QuorumSession(ClientContext& context, SessionOwner& owner, SessionOptions options,
                             SessionListener& listener)
    : context_(context),
      owner_(owner),
      listener_(listener),
      shard_id_(options.shard_id),
      proposer_(context.generate_id()),
      members_(context, shard_id_, witness_, std::move(options.seeds)),
      feed_(context, shard_id_, members_),
      is_eligible_(options.is_eligible),
      election_rank_(options.election_rank),
      open_time_(context.get_environment().get_time()) {}

QuorumSession::~QuorumSession() {
  release_leases({});
  owner_.remove_session(*this);
}

void QuorumSession::handle_message(ConnectionId connection, const Message& message) {
  request_poll();
  if (is_interrupted_ && !is_follower()) become_follower("it was told not to campaign");
  is_interrupted_ = false;
  std::visit(
      Overloaded{
          [&](const AppendResult& body) { handle_append_result(connection, body); },
          [&](const FeedData& body) { handle_feed_data(connection, body, message.payload); },
          [&](const LogStatus& body) { members_.record_status(connection, body); },
          [&](const PrepareResult& body) { handle_prepare_result(connection, body); },
          [&](const ReadResult& body) { handle_read_result(connection, body, message.payload); },
          [](const auto&) {},
      },
      message.body);
}

void QuorumSession::handle_connection_change(ConnectionId connection) {
  members_.handle_connection_change(connection);
  guard_.handle_connection_change(connection);
  if (feed_.is_source(connection)) feed_.stop();
  if (Replicator* replicator = find_replicator()) replicator->handle_connection_change(connection);
  request_poll();
}

void QuorumSession::request_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) owner_.schedule_poll(*this);
}

MonotonicTime QuorumSession::poll(MonotonicTime now) {
  is_poll_scheduled_ = false;
  if (is_interrupted_ && !is_follower()) become_follower("it was told not to campaign");
  is_interrupted_ = false;
  if (now >= next_watch_time_) [[unlikely]] {
    next_watch_time_ = get_next_watch_time(now, shard_id_);
    members_.schedule_watches();
    if (Replicator* replicator = find_replicator()) replicator->run_maintenance();
  }
  const MonotonicTime identification_time = members_.identify_cluster(now);
  if (members_.update()) [[unlikely]] {
    update_sampled_connections();
    is_status_stale_ = true;
    make_election_check_due();
    if (Leadership* leadership = find_leadership()) leadership->handle_members_changed();
  }
  if (members_.observe_leases(now)) [[unlikely]] {
    make_election_check_due();
  }
  if (is_status_stale_) [[unlikely]]
    update_status();
  if (now >= next_clock_sample_time_) [[unlikely]] {
    sample_clocks(now);
  }

  const MonotonicTime deadline =
      std::visit([this, now](auto& role) { return poll_role(role, now); }, role_);
  members_.send_watches([this](const MemberTracker::Peer& peer) { return make_watch(peer); });
  return std::min({deadline, next_watch_time_, next_clock_sample_time_,
                   members_.get_next_observation_time(), identification_time});
}

void QuorumSession::request_clock_samples() {
  next_clock_sample_time_ = {};
  request_poll();
}

void QuorumSession::sample_clocks(MonotonicTime now) {
  next_clock_sample_time_ = get_next_tick(now, kClockSampleInterval);
  for (const ConnectionId connection : sampled_connections_) {
    if (context_.is_connected(connection)) context_.request_clock_sample(connection);
  }
}

// A member that has just become reachable is sampled at once.
void QuorumSession::update_sampled_connections() {
  const std::optional<Membership>& membership = members_.get_membership();
  for (std::size_t index = 0; membership && index < kMemberCount; ++index) {
    const MemberTracker::Peer* peer = members_.find_peer((*membership)[index].node.name);
    const ConnectionId connection = peer != nullptr && peer->status ? peer->connection.get_id() : 0;
    if (std::exchange(sampled_connections_[index], connection) != connection)
      next_clock_sample_time_ = {};
    member_clocks_.set_member(index, connection, connection == 0 ? nullptr : &*peer->status);
  }
}

void QuorumSession::handle_clock_sample(ConnectionId connection, const LeaseResult& result,
                                        const WallClockSample& sample) {
  if (members_.record_answer(connection, result, sample.response_time)) request_poll();
  const auto member = std::ranges::find(sampled_connections_, connection);
  if (member == sampled_connections_.end()) return;
  clock_.record_sample(member - sampled_connections_.begin(), sample);
  listener_.handle_clock_sample();
}

Lsn QuorumSession::get_last_lsn() const {
  return is_leader() ? get_replicator().get_buffer().get_last_lsn() : applied_.lsn;
}

Epoch QuorumSession::get_epoch() const {
  return is_leader() ? get_replicator().get_epoch()
                     : std::max(status_.leader_epoch, applied_.epoch);
}

Lsn QuorumSession::append_prefixed(std::string_view prefix, std::string_view record) {
  KEELKV_CHECK(is_leader() && prefix.size() + record.size() <= kMaxRecordBytes,
               "append of {} bytes to shard {} with is_leader {}", record.size(), shard_id_,
               is_leader());
  request_poll();
  return get_replicator().append(record, prefix);
}

Position QuorumSession::seal_entry() {
  if (!is_leader()) return applied_;
  get_replicator().seal_entry();
  return get_replicator().get_buffer().get_sealed_end();
}

std::uint64_t QuorumSession::get_backlog_bytes() const {
  return is_leader() ? get_replicator().get_backlog_bytes() : 0;
}

bool QuorumSession::is_backlog_full() const { return get_backlog_bytes() >= backlog_limit_bytes_; }

void QuorumSession::set_backlog_limit(std::uint64_t byte_count) {
  backlog_limit_bytes_ = std::min(byte_count, context_.get_options().max_backlog_bytes);
}

std::optional<Offer> QuorumSession::make_offer(std::string_view gateway_site, Lsn max_lsn) {
  return is_leader() ? get_replicator().make_offer(gateway_site, max_lsn) : std::nullopt;
}

Lsn QuorumSession::get_offered_lsn() const {
  return is_leader() && !reach_injection_point("bug_hide_offered_lsn")
             ? get_replicator().get_offered_lsn()
             : Lsn();
}

void QuorumSession::set_gateway(bool is_gateway) {
  if (std::exchange(is_gateway_, is_gateway) == is_gateway) return;
  members_.schedule_watches();
  request_poll();
}

void QuorumSession::set_needs_acknowledgements(bool needs_acknowledgements) {
  if (std::exchange(needs_acknowledgements_, needs_acknowledgements) == needs_acknowledgements)
    return;
  members_.schedule_watches();
  request_poll();
}

Lsn QuorumSession::get_durable_lsn(const Offer& offer) const {
  if (reach_injection_point("bug_treat_offer_as_commit")) return offer.lsn;
  // A later leader may have copied or replaced the records, and a learner counts toward no commit.
  if ((acknowledgement_.epoch != offer.epoch &&
       !reach_injection_point("bug_release_in_any_epoch")) ||
      (acknowledgement_.incarnation != offer.incarnation &&
       !reach_injection_point("bug_release_for_any_incarnation"))) {
    return 0;
  }
  return std::min(offer.lsn, acknowledgement_.durable_lsn);
}

void QuorumSession::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  acknowledgement_ = acknowledgement;
  listener_.handle_member_acknowledgement();
}

ReadRound QuorumSession::get_confirmed_round(MonotonicTime now) {
  return is_leader() ? get_leadership().get_read_confirmer().get_confirmed_round(now) : 0;
}

void QuorumSession::request_confirmation(ReadRound round) {
  if (is_leader() && get_leadership().get_read_confirmer().request_round(round)) request_poll();
}

// Reporting before the poll lets the replies leave ahead of the iteration's commands.
void QuorumSession::handle_confirmation_result(MonotonicTime now) {
  report_confirmation(now);
  member_clocks_.handle_result();
  request_poll();
}

void QuorumSession::set_commit_limit(Lsn lsn) {
  if (!is_leader()) return;
  get_replicator().set_commit_limit(lsn);
  if (get_replicator().is_commit_limited()) request_poll();
}

Duration QuorumSession::get_commit_delay(MonotonicTime now) const {
  return is_leader() ? get_replicator().get_commit_delay(now) : Duration();
}

Leadership* QuorumSession::find_leadership() const {
  const auto get_pointer = [](const auto& role) -> Leadership* {
    if constexpr (requires { role.leadership; }) return role.leadership.get();
    return nullptr;
  };
  return std::visit(get_pointer, role_);
}

Replicator* QuorumSession::find_replicator() const {
  const Leadership* leadership = find_leadership();
  return leadership == nullptr ? nullptr : leadership->get_replicator();
}

void QuorumSession::set_applied(Position position) {
  applied_ = position;
  witness_.record_commit(position);
}

void QuorumSession::report_confirmation(MonotonicTime now) {
  if (is_leader() && get_leadership().get_read_confirmer().take_progress(now)) {
    listener_.handle_confirmation();
  }
}

void QuorumSession::release_leadership(std::string successor_name) {
  Leader* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || leader->handover) return;
  leader->handover = {std::move(successor_name), context_.get_environment().get_time() +
                                                     context_.get_options().lease_duration};
  request_poll();
}

void QuorumSession::set_eligible(bool is_eligible) {
  if (std::exchange(is_eligible_, is_eligible) == is_eligible) return;
  if (!is_eligible && !is_follower()) interrupt();
  members_.schedule_watches();
  schedule_election_check();
}

void QuorumSession::set_election_rank(std::uint32_t election_rank) {
  if (std::exchange(election_rank_, election_rank) != election_rank) schedule_election_check();
}

void QuorumSession::set_seeds(std::vector<NodeAddress> seeds) {
  members_.set_seeds(std::move(seeds));
  request_poll();
}

void QuorumSession::pause_feed() {
  is_paused_ = true;
  interrupt();
}

void QuorumSession::resume_feed() {
  is_paused_ = false;
  schedule_election_check();
}

void QuorumSession::restart_from(Position position) {
  KEELKV_CHECK(!is_leader(), "restart_from on the leader of shard {}", shard_id_);
  set_applied(position);
  feed_.discard_retained_data();
  is_waiting_for_snapshot_ = false;
  is_caught_up_ = has_reached_feed_end_ = false;
  is_status_stale_ = true;
  if (force_request_) force_request_->resume_expiry(context_.get_environment().get_time());
  interrupt();
}

void QuorumSession::replace_member(NodeAddress node) {
  if (!is_leader()) return;
  get_leadership().replace_member(std::move(node));
  request_poll();
}

std::string QuorumSession::encode_lineage() const {
  if (!is_leader()) return {};
  return encode(DeleteLog{.membership = get_leadership().get_membership(),
                          .history = get_replicator().get_history()});
}

void QuorumSession::discard_former_member(NodeAddress node) {
  if (!is_leader()) return;
  get_leadership().discard_former_member(std::move(node));
  request_poll();
}

void QuorumSession::force_recover(const std::vector<std::string>& required_nodes) {
  if (is_leader()) return;
  force_request_.emplace(members_, required_nodes, context_.get_environment().get_time());
  // A candidacy that waits for non-members could outlast the request.
  const Candidate* candidate = std::get_if<Candidate>(&role_);
  if (candidate != nullptr && !candidate->candidacy->get_election().get_non_members().empty())
    interrupt();
  schedule_election_check();
}

Watch QuorumSession::make_watch(const MemberTracker::Peer& peer) const {
  Watch watch = feed_.make_watch(peer.connection.get_id(), applied_);
  const LogClientOptions& options = context_.get_options();
  if (is_eligible_ && peer.node.site == options.site) {
    watch.tie_breaker = {options.node_name, proposer_};
  }
  watch.machine_id = options.machine_id;
  watch.leader_epoch = status_.leader_epoch;
  watch.witnessed_commit = witness_.get_earlier_commit();
  watch.is_gateway = is_gateway_ && !is_leader();
  watch.needs_acknowledgements = needs_acknowledgements_ && peer.node.site == options.site;
  const RevertDetector& detector = members_.get_detector();
  if (is_leader() && detector.is_verified(peer.node.name) &&
      detector.has_verified_quorum(members_.make_view())) {
    const Environment& environment = context_.get_environment();
    const ShardTime time = clock_.compute_time(environment.get_time(), environment.get_unix_time());
    // An unknown time may be that of one wrong clock.
    if (time.is_known) watch.shard_time = time.now_ms;
  }
  return watch;
}

void QuorumSession::update_status() {
  is_status_stale_ = false;
  SessionStatus status = summarize_members(members_);
  if (is_leader()) {
    status.leader_epoch = get_replicator().get_epoch();
    status.leader_name = context_.get_options().node_name;
    status.has_live_leader = true;
    // A member's own report includes what still waits for its disk, up to a whole journal.
    for (std::size_t index = 0; index < status.members.size(); ++index) {
      Lsn& lsn = status.members[index].end.lsn;
      const Lsn durable_lsn = get_replicator().get_durable_lsn(index);
      if (durable_lsn != 0) lsn = std::min(lsn, durable_lsn);
    }
  } else {
    if (status.leader_epoch < status_.leader_epoch) {
      status.leader_epoch = status_.leader_epoch;
      status.leader_name = status_.leader_name;
      status.has_live_leader = false;
    }
    if (status.leader_name == context_.get_options().node_name) status.has_live_leader = false;
  }
  if (status.has_live_leader) {
    guard_.handle_live_leader();
    members_.record_live_leader();
  }
  // The operator's permission does not extend to a failure after the shard has served again.
  if (force_request_ && status.has_live_leader && applied_.epoch == status.leader_epoch &&
      !reach_injection_point("bug_keep_force_request")) {
    force_request_.reset();
  }
  const MemberFlags is_unreadable = feed_.find_unreadable_members(applied_);
  for (std::size_t index = 0; index < status.members.size(); ++index)
    status.members[index].is_unreadable = is_unreadable[index];
  guard_.mark_conflicting_source(applied_, status.members);
  if (!status.has_live_leader) {
    guard_.mark_required_members(status.members);
    if (is_eligible_) guard_.mark_quorum(proposer_, status.members);
  }
  status.commit_loss = guard_.get_commit_loss();
  is_caught_up_ |=
      has_reached_feed_end_ && applied_.lsn >= status.known_commit_lsn && is_commit_lsn_known();
  status.is_caught_up = is_caught_up_;
  if (status == status_) return;
  status_ = std::move(status);
  listener_.handle_status_changed();
}

// A damaged member may be empty, and a single intact one far behind.
bool QuorumSession::is_commit_lsn_known() const {
  const bool has_waited = context_.get_environment().get_time() >= open_time_ + kFirstStatusTimeout;
  return members_.count_intact_members() >= (has_waited ? 1 : kQuorumSize) ||
         reach_injection_point("bug_catch_up_with_any_member");
}

void QuorumSession::make_election_check_due() {
  if (Follower* follower = std::get_if<Follower>(&role_)) follower->next_check_time = {};
}

void QuorumSession::schedule_election_check() {
  make_election_check_due();
  request_poll();
}

}  // namespace keelkv::log
