#include "log/client/replicator.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "base/injection.h"
#include "log/protocol/entry_time.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kMaxAppendBytes = 256 * kKiB;
// A slow or silent member holds at most this much of the sender's memory per connection.
constexpr std::size_t kMaxQueuedBytes = 16 * kMiB;
constexpr Duration kCongestionRetryDelay = 1ms;
constexpr Duration kAcknowledgementTimeout = 250ms;
constexpr Duration kLeadInterval = 100ms;
constexpr Duration kMinRestartDelay = 2ms;
// A commit position travels with the next append, or alone after at most this long.
constexpr Duration kAnnouncementInterval = 4ms;

// A full journal frees much at once, which the streams that retry first take. So a stream backs off
// far only after more than a second, which suggests a full disk. See journal/overload.md.
Duration compute_restart_delay(int restart_count) {
  constexpr int kMaxQuickRestartCount = 100;
  const int doublings = restart_count < kMaxQuickRestartCount ? std::min(restart_count, 3) : 7;
  return kMinRestartDelay * ((1 << doublings) - 1);
}

std::optional<std::size_t> find_site_index(const Membership& membership, std::string_view site) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (membership[index].node.site == site) return index;
  }
  return std::nullopt;
}

}  // namespace

Replicator::Replicator(ClientContext& context, ShardClock& clock, const MemberTracker& members,
                       ShardId shard_id, ProposerId proposer, Position commit)
    : context_(context),
      clock_(clock),
      members_(members),
      shard_id_(shard_id),
      proposer_(proposer),
      buffer_(commit),
      commit_(commit) {}

void Replicator::start_epoch(Epoch epoch, const Membership& membership,
                             const std::optional<Exclusion>& exclusion, MonotonicTime now) {
  KEELKV_CHECK(epoch > epoch_, "shard {} would start epoch {} after epoch {}", shard_id_, epoch,
               epoch_);
  seal_entry();
  // The previous primary may have failed before it could report a suspension.
  const bool is_takeover = epoch_ == 0 && buffer_.get_last_lsn() > 0;
  epoch_ = epoch;
  membership_ = membership;
  local_index_ = find_site_index(membership, context_.get_options().site);
  exclusion_ = exclusion;
  epoch_record_lsn_ = append({});
  history_.append_epoch({epoch, epoch_record_lsn_});
  seal_entry(/*disputes_earlier_times=*/is_takeover);
  progress_time_ = now;

  std::vector<Stream> streams;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    Stream& stream =
        streams.emplace_back(make_stream(membership[index].node, membership[index].incarnation));
    stream.is_excluded = exclusion && exclusion->excludes(index) &&
                         !reach_injection_point("bug_count_excluded_acknowledgement");
    stream.is_connected &= !stream.is_excluded;
    if (const auto& predecessor = membership[index].predecessor) {
      stream.predecessor_connection.emplace(context_, predecessor->node);
    }
    if (streams_.empty()) continue;
    const Stream& previous = streams_[index];
    const Lsn offered_lsn =
        reach_injection_point("bug_vote_without_offered_records") ? Lsn() : previous.offered_lsn;
    stream.acknowledged_lsn =
        std::max({previous.durable_lsn, offered_lsn, previous.acknowledged_lsn.value_or(0)});
  }
  streams_ = std::move(streams);
  // The members most likely match, so the entries follow the Lead without waiting for its answer.
  for (Stream& stream : streams_) {
    if (!stream.is_connected) continue;
    send_lead(stream, now);
    start_streaming(stream, buffer_.get_base().lsn, now);
  }
}

void Replicator::seal_entry(bool disputes_earlier_times) {
  if (buffer_.get_open_entry_bytes() == 0) return;
  const Environment& environment = context_.get_environment();
  const MonotonicTime now = environment.get_time();
  const UnixMilliseconds wall_time = environment.get_unix_time();
  const ShardTime time = clock_.compute_time(now, wall_time);
  // After a suspension of this machine, the first entries precede the samples that reveal it.
  const bool has_jumped = clock_.detect_suspension(time, now, wall_time);
  const bool is_disputed =
      disputes_earlier_times || has_jumped || clock_.may_be_early(time, now, wall_time);
  buffer_.seal_entry(epoch_, is_disputed ? -time.now_ms : time.now_ms);
}

Lsn Replicator::get_offerable_lsn() const {
  if (!local_index_ || streams_[*local_index_].is_excluded || has_lost_records_ ||
      (commit_.lsn < epoch_record_lsn_ &&
       !reach_injection_point("bug_offer_before_epoch_commit"))) {
    return 0;
  }
  const Lsn lsn = reach_injection_point("bug_offer_unsynced_record")
                      ? buffer_.get_sealed_end().lsn
                      : streams_[*local_index_].durable_lsn;
  return lsn > commit_.lsn ? lsn : Lsn();
}

std::optional<Offer> Replicator::make_offer(std::string_view gateway_site, Lsn max_lsn) {
  const Lsn lsn = std::min(get_offerable_lsn(), max_lsn);
  if (lsn <= commit_.lsn) return std::nullopt;
  const std::optional<std::size_t> index = find_site_index(membership_, gateway_site);
  if (!index || index == local_index_ || !streams_[*index].is_connected) return std::nullopt;
  Stream& stream = streams_[*index];
  KEELKV_CHECK(!stream.is_excluded && !streams_[*local_index_].is_excluded,
               "shard {} would offer lsn {} to site {:?} with an excluded member", shard_id_, lsn,
               gateway_site);
  stream.offered_lsn = std::max(stream.offered_lsn, lsn);
  offered_lsn_ = std::max(offered_lsn_, lsn);
  return Offer{epoch_, stream.incarnation, lsn};
}

std::vector<std::uint64_t> Replicator::list_uncommitted_checksums() const {
  std::vector<std::uint64_t> checksums;
  if (commit_.lsn == buffer_.get_sealed_end().lsn) return checksums;
  std::string_view entries = buffer_.read_after(commit_.lsn, std::string_view::npos).bytes;
  while (const std::optional<EntryView> entry = parse_entry(entries)) {
    entries.remove_prefix(entry->bytes.size());
    checksums.push_back(entry->header.checksum);
  }
  std::ranges::reverse(checksums);
  return checksums;
}

void Replicator::set_space_level(SpaceLevel level) {
  if (std::exchange(space_level_, level) == level) return;
  // A restart repeats the Lead until the member answers.
  for (const Stream& stream : streams_) handle_connection_change(stream.connection.get_id());
}

void Replicator::set_learner(const NodeAddress& node, Incarnation incarnation) {
  if (streams_.size() > kMemberCount) {
    if (streams_.back().incarnation == incarnation) return;
    streams_.pop_back();
  }
  streams_.push_back(make_stream(node, incarnation));
}

bool Replicator::is_learner_current() const {
  return streams_.size() > kMemberCount && streams_.back().state == StreamState::kStreaming &&
         streams_.back().durable_lsn >= std::max(buffer_.get_base().lsn, epoch_record_lsn_);
}

bool Replicator::handle_append_result(ConnectionId connection, const AppendResult& result,
                                      MonotonicTime now) {
  if (result.epoch != epoch_) return false;
  has_lost_records_ |= result.matched_lsn > buffer_.get_sealed_end().lsn;
  if (has_lost_records_) return false;
  const auto stream = std::ranges::find_if(streams_, [connection](const Stream& other) {
    return other.connection.get_id() == connection;
  });
  if (stream == streams_.end() || stream->incarnation != result.incarnation) return false;
  update_stream(*stream, result, now);
  return advance_commit(now);
}

void Replicator::handle_connection_change(ConnectionId connection) {
  for (Stream& stream : streams_) {
    if (stream.connection.get_id() != connection) continue;
    stream.is_connected = can_send(stream);
    stream.state = StreamState::kRestarting;
    stream.deadline = MonotonicTime::min();
  }
}

void Replicator::apply_verifications() {
  for (const Stream& stream : streams_) {
    if (stream.is_connected != can_send(stream))
      handle_connection_change(stream.connection.get_id());
  }
}

MonotonicTime Replicator::poll(MonotonicTime now) {
  if (commit_.lsn == buffer_.get_sealed_end().lsn) progress_time_ = now;
  MonotonicTime deadline = MonotonicTime::max();
  if (buffer_.get_open_entry_bytes() > 0 && context_.try_start_append(shard_id_)) {
    const MonotonicTime append_time = context_.reserve_append_time(now);
    if (append_time > now) {
      deadline = append_time;
    } else {
      seal_entry();
    }
  }
  bool has_unannounced_commit = false;
  for (Stream& stream : streams_) {
    if (!stream.is_connected) continue;
    deadline = std::min(deadline, poll_stream(stream, now));
    has_unannounced_commit |= needs_announcement(stream);
  }
  if (!has_unannounced_commit) {
    announcement_time_ = MonotonicTime::max();
  } else if (announcement_time_ == MonotonicTime::max()) {
    announcement_time_ = get_next_tick(now + kAnnouncementInterval / 2, kAnnouncementInterval / 2);
  } else if (now >= announcement_time_) {
    announcement_time_ = MonotonicTime::max();
    for (Stream& stream : streams_) {
      if (needs_announcement(stream)) send_announcement(stream);
    }
  }
  return std::min(deadline, announcement_time_);
}

void Replicator::announce_commit() {
  for (Stream& stream : streams_) {
    if (stream.state != StreamState::kStreaming || stream.sent_lsn < buffer_.get_base().lsn) {
      continue;
    }
    if (stream.sent_lsn < commit_.lsn) send_entries(stream, context_.get_environment().get_time());
    if (stream.announced_commit_lsn < commit_.lsn) send_announcement(stream);
  }
}

// A stream with unsent entries needs none, because they carry the commit position.
bool Replicator::needs_announcement(const Stream& stream) const {
  return stream.state == StreamState::kStreaming && stream.announced_commit_lsn < commit_.lsn &&
         stream.sent_lsn == buffer_.get_sealed_end().lsn;
}

void Replicator::send_announcement(Stream& stream) {
  context_.send(stream.connection.get_id(), shard_id_,
                Append{epoch_, buffer_.get_position(stream.sent_lsn), commit_.lsn});
  stream.announced_commit_lsn = commit_.lsn;
}

void Replicator::run_maintenance() {
  buffer_.release_unused_capacity();
  for (Stream& stream : streams_) {
    stream.announced_commit_lsn = 0;
    if (stream.durable_lsn >= epoch_record_lsn_) stream.predecessor_connection.reset();
  }
}

void Replicator::release_entries() {
  Lsn needed_lsn = commit_.lsn;
  for (const Stream& stream : streams_) {
    if (stream.is_connected) needed_lsn = std::min(needed_lsn, stream.matched_lsn);
  }
  buffer_.drop_entries(needed_lsn, commit_.lsn, context_.get_options().max_retained_bytes);
  KEELKV_CHECK(buffer_.get_base().lsn <= commit_.lsn,
               "shard {} has dropped lsn {} with commit lsn {}", shard_id_, buffer_.get_base().lsn,
               commit_.lsn);
  retained_bytes_ =
      buffer_.get_bytes_after(buffer_.get_base().lsn) - buffer_.get_bytes_after(commit_.lsn);
}

bool Replicator::can_send(const Stream& stream) const {
  const ConnectionId connection = stream.connection.get_id();
  return context_.is_connected(connection) && !stream.is_excluded &&
         !members_.is_awaiting_verification(connection);
}

Replicator::Stream Replicator::make_stream(const NodeAddress& node, Incarnation incarnation) {
  Stream stream{.connection = ConnectionHandle(context_, node), .incarnation = incarnation};
  stream.is_connected = can_send(stream);
  return stream;
}

MonotonicTime Replicator::poll_stream(Stream& stream, MonotonicTime now) {
  if (stream.state == StreamState::kStreaming) {
    const bool has_timed_out = stream.durable_lsn < stream.sent_lsn && now >= stream.deadline;
    if (!has_timed_out && stream.sent_lsn >= buffer_.get_base().lsn) [[likely]] {
      if (!send_entries(stream, now)) return now + kCongestionRetryDelay;
      return stream.durable_lsn < stream.sent_lsn ? stream.deadline : MonotonicTime::max();
    }
    reach_injection_point(has_timed_out ? "log_stream_timed_out" : "log_stream_left_buffer");
    stream.state = StreamState::kRestarting;
    stream.deadline = now;
  }
  if (now >= stream.deadline) send_lead(stream, now);
  return stream.deadline;
}

// Returns false if the connection is congested.
bool Replicator::send_entries(Stream& stream, MonotonicTime now) {
  const ConnectionId connection = stream.connection.get_id();
  while (stream.sent_lsn < buffer_.get_sealed_end().lsn) {
    if (context_.get_environment().get_queued_bytes(connection) > kMaxQueuedBytes) return false;
    // A member that keeps rejecting gets one append at a time instead of the whole backlog.
    if (stream.restart_count > 1 && stream.sent_lsn > stream.matched_lsn) [[unlikely]] {
      break;
    }
    if (stream.durable_lsn >= stream.sent_lsn) stream.deadline = now + kAcknowledgementTimeout;
    const EntryBuffer::Range range = buffer_.read_after(stream.sent_lsn, kMaxAppendBytes);
    context_.send(connection, shard_id_, Append{epoch_, range.previous, commit_.lsn}, range.bytes);
    stream.sent_lsn = range.last_lsn;
    stream.announced_commit_lsn = commit_.lsn;
  }
  return true;
}

void Replicator::send_lead(Stream& stream, MonotonicTime now) {
  const MessageBody lead =
      Lead{.epoch = epoch_,
           .proposer = proposer_,
           .leader_name = context_.get_options().node_name,
           .membership = membership_,
           .learner = is_learner(stream) ? stream.incarnation : 0,
           .base = buffer_.get_base(),
           .commit = std::max(commit_, snapshot_),
           .history = history_,
           .exclusion = exclusion_,
           .acknowledged_lsn = stream.acknowledged_lsn,
           .space_level = space_level_,
           .read_promise_epoch =
               context_.get_options().has_local_reads ? epoch_ : earlier_read_promise_epoch_};
  context_.send(stream.connection.get_id(), shard_id_, lead);
  if (stream.predecessor_connection) {
    context_.send(stream.predecessor_connection->get_id(), shard_id_, lead);
  }
  stream.catch_up_lsn = buffer_.get_base().lsn;
  stream.deadline = now + kLeadInterval;
}

void Replicator::start_streaming(Stream& stream, Lsn lsn, MonotonicTime now) {
  stream.state = StreamState::kStreaming;
  stream.sent_lsn = lsn;
  stream.announced_commit_lsn = 0;
  stream.deadline = now + kAcknowledgementTimeout;
}

void Replicator::update_stream(Stream& stream, const AppendResult& result, MonotonicTime now) {
  if (result.outcome == AppendOutcome::kRejected) [[unlikely]] {
    if (stream.state != StreamState::kStreaming) return;
    reach_injection_point("log_append_rejected");
    stream.state = StreamState::kRestarting;
    stream.deadline = now + compute_restart_delay(stream.restart_count++);
    return;
  }
  if (result.durable_lsn > stream.durable_lsn) {
    // The member that is furthest ahead brings no commit closer by advancing alone.
    const auto is_ahead = [&stream](const Stream& other) {
      return other.durable_lsn > stream.durable_lsn;
    };
    const std::span members = std::span(streams_).first(kMemberCount);
    if (!is_learner(stream) && std::ranges::any_of(members, is_ahead)) progress_time_ = now;
    stream.durable_lsn = result.durable_lsn;
    stream.restart_count = 0;
    if (stream.state == StreamState::kStreaming) stream.deadline = now + kAcknowledgementTimeout;
  }
  // A member that restarts loses what it had matched but not synced.
  const bool is_lead_answer = result.outcome == AppendOutcome::kLeadAccepted;
  stream.matched_lsn =
      std::max(result.matched_lsn, is_lead_answer ? stream.durable_lsn : stream.matched_lsn);

  if (stream.state == StreamState::kStreaming) {
    stream.sent_lsn = std::max(stream.sent_lsn, stream.matched_lsn);
    if (!is_lead_answer || result.matched_lsn >= stream.catch_up_lsn) [[likely]]
      return;
  } else if (stream.state == StreamState::kRestarting && !is_lead_answer) {
    return;
  }
  if (result.matched_lsn >= buffer_.get_base().lsn) {
    start_streaming(stream, result.matched_lsn, now);
    return;
  }
  if (stream.state == StreamState::kStreaming) stream.deadline = now + kLeadInterval;
  stream.state = StreamState::kCatchingUp;
  if (result.matched_lsn >= stream.catch_up_lsn) stream.deadline = now;
}

bool Replicator::advance_commit(MonotonicTime now) {
  std::array<Lsn, kMemberCount> durable_lsns{};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    durable_lsns[index] = streams_[index].durable_lsn;
  }
  std::ranges::sort(durable_lsns, std::greater{});
  Lsn lsn = durable_lsns[reach_injection_point("bug_commit_on_one_site") ? 0 : kQuorumSize - 1];
  if (lsn > std::max(commit_limit_, commit_.lsn)) [[unlikely]] {
    lsn = buffer_.round_down_to_entry_end(std::max(commit_limit_, commit_.lsn));
    if (!limited_since_ || lsn > commit_.lsn) limited_since_ = now;
  } else {
    limited_since_.reset();
  }
  // Adopted entries commit only with the epoch record: until then a rival log can still win. That
  // record also makes a recovering member a voting one.
  if (lsn <= commit_.lsn || lsn < epoch_record_lsn_) return false;
  commit_ = buffer_.get_position(lsn);
  KEELKV_CHECK(commit_.epoch == epoch_, "shard {} would commit lsn {} of epoch {} in epoch {}",
               shard_id_, lsn, commit_.epoch, epoch_);
  retained_bytes_ = buffer_.get_bytes_after(buffer_.get_base().lsn) - buffer_.get_bytes_after(lsn);
  return true;
}

}  // namespace keelkv::log
