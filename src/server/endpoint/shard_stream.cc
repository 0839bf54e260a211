#include "server/endpoint/shard_stream.h"

#include "base/checksum.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/endpoint/endpoint_streams.h"

namespace keelkv::server {
namespace {

// journal/endpoint-channel.md explains these values.
constexpr Duration kProbeInterval = 30ms;
constexpr Duration kSilenceTimeout = 110ms;
constexpr Duration kRemoteSiteSilenceTimeout = 400ms;
constexpr Duration kSuspicionDuration = 2s;
// While no relay opens a stream, one more is tried after each of these intervals.
constexpr Duration kStaggerInterval = 40ms;
constexpr Duration kUrgentRetryInterval = 2ms;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMaxDrainDuration = 150ms;
constexpr Duration kWatchDuration = 500ms;
constexpr Duration kMaxWatchDelay = 1s;
constexpr Duration kMaxAcknowledgementDelay = 1s;
// A list of pending stamps is sent after this many replies, or as many as it has stamps.
constexpr std::size_t kMinRepliesPerStampList = 32;
// The node has memory for this many of the largest replies that need no reservation.
constexpr std::int64_t kUnreservedReplyCount = 64;

LostNode identify_lost_node(std::string_view node_name) {
  return node_name.empty() ? 0 : 1 + (compute_checksum(node_name) % UINT16_MAX);
}

}  // namespace

// Represents one copy of the shard, and the stream through it, if any.
class ShardStream::Relay final : public EndpointStream::Listener {
 public:
  Relay(ShardStream& owner, const control::CopyAddress& copy)
      : node_name(copy.node_name), site(copy.site), owner_(owner), streams_(owner.streams_) {}

  bool is_open() const { return stream && stream->is_open(); }

  void try_open_stream() {
    const Duration now = streams_.get_time();
    if (stream || now < retry_time_) return;
    Link* const link = streams_.get_host().find_link(node_name, owner_.shard_id_);
    // A link that closes with its stream shows that the relay has stopped.
    if (std::exchange(has_lost_stream_, false) && link == nullptr)
      suspicion_end_time = now + kSuspicionDuration;
    if (link != nullptr) stream.emplace(*link, owner_.shard_id_, *this);
  }

  const std::string node_name;
  const std::string site;
  std::optional<EndpointStream> stream;
  Duration open_time{};
  Duration suspicion_end_time{};

 private:
  void handle_stream_open() override {
    streams_.schedule_update();
    open_time = streams_.get_time();
    suspicion_end_time = {};
  }

  void handle_stream_end(const std::optional<Redirection>& redirection) override {
    streams_.schedule_update();
    has_lost_stream_ = true;
    if (owner_.active_relay_ != this) {
      retry_time_ = streams_.get_time() + (owner_.stream_ != nullptr || owner_.is_unavailable()
                                               ? kRetryInterval
                                               : kUrgentRetryInterval);
      return stream.reset();
    }
    owner_.deactivate_relay(
        identify_lost_node(stream->has_lost_link() ? node_name : stream->get_lost_primary()));
    if (redirection) streams_.handle_redirection(owner_, *redirection);
  }

  void handle_stream_space() override { owner_.wake_waiters(); }

  bool handle_reply(const StreamReply& reply) override {
    if (EndpointChannel* channel = streams_.find_channel(reply.tag)) [[likely]] {
      return channel->handle_reply(owner_, reply);
    }
    streams_.get_sender().handle_reply(owner_, reply);
    return true;
  }

  void handle_reply_part(RequestTag tag, std::string_view part, std::uint64_t following_bytes,
                         bool has_record) override {
    if (EndpointChannel* channel = streams_.find_channel(tag))
      return channel->handle_reply_part(owner_, tag, part, following_bytes, has_record);
    streams_.get_sender().handle_reply_part(tag, part, following_bytes, has_record);
  }

  std::uint64_t get_unreserved_reply_bytes() const override {
    const MemoryBudget* const budget = streams_.get_options().memory_budget;
    if (budget == nullptr) return kReplyWindowBytes;
    return std::clamp<std::int64_t>(
        budget->get_available_bytes(MemoryUse::kWrite) / kUnreservedReplyCount,
        kMaxUncreditedReplyBytes, kReplyWindowBytes);
  }

  std::optional<Outcome> reserve_reply(RequestTag tag, const ReplyMemoryRequest& request) override {
    EndpointChannel* const channel = streams_.find_channel(tag);
    std::unique_ptr<MemoryReservation>* const memory =
        channel != nullptr ? channel->find_reply_memory(owner_, tag)
                           : streams_.get_sender().find_reply_memory(tag);
    if (memory == nullptr) return std::nullopt;
    const EndpointStreams::Options& options = streams_.get_options();
    return reserve_write_reply(
        request.node_name == options.node_name ? nullptr : options.memory_budget,
        request.reply_bytes, *memory);
  }

  void handle_progress(RequestTag tag, Progress progress,
                       std::string_view resolved_request) override {
    if (progress == Progress::kRunning) {
      owner_.running_time_ = streams_.get_time();
      if (tag == kWholeStreamTag) owner_.shared_running_time_ = owner_.running_time_;
    }
    if (EndpointChannel* channel = streams_.find_channel(tag))
      return channel->handle_progress(owner_, tag, progress, resolved_request);
    streams_.get_sender().handle_progress(tag, progress);
  }

  void handle_script_reads(RequestTag tag, const ScriptReads& reads, Lsn /*lsn*/) override {
    if (EndpointChannel* channel = streams_.find_channel(tag))
      return channel->handle_script_reads(owner_, tag, reads);
    streams_.get_sender().handle_script_reads(tag, reads);
  }

  void handle_stamp_floor(RequestTag tag, shard::Stamp floor) override {
    if (EndpointChannel* channel = streams_.find_channel(tag))
      return channel->handle_stamp_floor(floor);
    streams_.get_sender().handle_stamp_floor(tag, floor);
  }

  ShardStream& owner_;
  EndpointStreams& streams_;
  Duration retry_time_{};
  bool has_lost_stream_ = false;
};

ShardStream::ShardStream(EndpointStreams& streams, ShardId shard_id)
    : streams_(streams), shard_id_(shard_id), interruption_time_(streams.get_time()) {}

ShardStream::~ShardStream() = default;

bool ShardStream::is_unavailable() const {
  return stream_ == nullptr && !relays_.empty() &&
         streams_.get_time() - interruption_time_ >= streams_.get_options().request_timeout;
}

void ShardStream::record_timeout() {
  interruption_time_ = streams_.get_time() - streams_.get_options().request_timeout;
}

void ShardStream::record_watch() { watch_time_ = streams_.get_time(); }

void ShardStream::wake_waiters() {
  for (const ChannelIndex index : std::exchange(waiters_, {})) streams_.wake_waiter(index);
}

// --- Contexts ---

void ShardStream::define_context(ContextIndex index) {
  const ContextTable::Entry& entry = streams_.get_contexts().get_entry(index);
  RequestContext context = entry.context;
  context.path.attempt = attempt_;
  stream_->send_context(index, context);
  if (index >= contexts_.size()) contexts_.resize(index + 1);
  contexts_[index] = {.version = entry.version};
  std::erase(unacknowledged_contexts_, index);
}

void ShardStream::release_context(ContextIndex index) {
  if (index >= contexts_.size() || contexts_[index].version == 0) return;
  if (const ContextTable::Entry& entry = streams_.get_contexts().get_entry(index);
      entry.version == contexts_[index].version) {
    stream_->acknowledge_origin(index, entry.origin->acknowledgement);
  }
  stream_->release_context(index);
  contexts_[index] = {};
  std::erase(unacknowledged_contexts_, index);
}

void ShardStream::list_context(ContextIndex index) {
  unacknowledged_contexts_.push_back(index);
  contexts_[index].first_reply_time = streams_.get_time();
}

void ShardStream::send_acknowledgements() {
  std::erase_if(unacknowledged_contexts_,
                [this](ContextIndex index) { return acknowledge_context(index); });
}

bool ShardStream::acknowledge_context(ContextIndex index) {
  ContextState& state = contexts_[index];
  const ContextTable::Entry& entry = streams_.get_contexts().get_entry(index);
  if (entry.version == state.version) {
    const shard::Acknowledgement& acknowledgement = entry.origin->acknowledgement;
    const std::size_t pending_count =
        acknowledgement.pending_stamps.size() + acknowledgement.pending_ranges.size();
    const bool is_overdue =
        streams_.get_time() - state.first_reply_time >= kMaxAcknowledgementDelay;
    const bool is_due = acknowledgement.end_stamp > state.acknowledged_end_stamp &&
                        (pending_count == 0 ||
                         state.reply_count >= std::max(kMinRepliesPerStampList, pending_count));
    if (!is_due && !is_overdue) return false;
    stream_->acknowledge_origin(index, acknowledgement);
    state.acknowledged_end_stamp = acknowledgement.end_stamp;
    // A router may have received the last replies only after a list that has their stamps.
    // Its client may take much longer to read a large one.
    const bool may_list_large_reply = state.has_large_reply &&
                                      !acknowledgement.pending_ranges.empty() &&
                                      acknowledgement.pending_ranges[0].first <= state.last_stamp;
    if (acknowledgement.end_stamp <= state.last_stamp || (pending_count > 0 && !is_overdue) ||
        may_list_large_reply) {
      state.reply_count = 1;
      state.first_reply_time = streams_.get_time();
      return false;
    }
  }
  state.reply_count = 0;
  state.has_large_reply = false;
  return true;
}

// --- Relays ---

void ShardStream::set_route(const control::ShardRoute* route, const control::CopyAddress* gateway) {
  std::vector<const control::CopyAddress*> copies;
  if (route != nullptr) {
    for (const control::CopyAddress& copy : route->copies) copies.push_back(&copy);
  }
  // Outside the site, the primary saves a hop.
  std::ranges::stable_sort(copies, {}, [&](const control::CopyAddress* copy) {
    return std::array{gateway == nullptr || copy->node_name != gateway->node_name,
                      !copy->is_serving, copy->site != streams_.get_options().site,
                      copy != &route->get_primary()};
  });
  if (active_relay_ != nullptr &&
      (route == nullptr || route->find_copy(active_relay_->node_name) == nullptr)) {
    deactivate_relay();
  }
  std::vector<std::unique_ptr<Relay>> previous_relays = std::exchange(relays_, {});
  for (const control::CopyAddress* copy : copies) {
    const auto previous = std::ranges::find_if(previous_relays, [copy](const auto& relay) {
      return relay && relay->node_name == copy->node_name;
    });
    relays_.push_back(previous == previous_relays.end() ? std::make_unique<Relay>(*this, *copy)
                                                        : std::move(*previous));
  }
}

void ShardStream::restart_stream() {
  if (active_relay_ == nullptr) return;
  streams_.schedule_update();
  deactivate_relay();
}

void ShardStream::handle_slot_move() {
  follows_slot_move_ = true;
  drain_stream();
  wake_waiters();
}

void ShardStream::drain_stream() {
  if (accepting_stream_ == nullptr) return;
  if (request_count_ == 0) return restart_stream();
  streams_.schedule_update();
  streams_.add_draining_stream();
  drain_start_time_ = streams_.get_time();
  std::exchange(accepting_stream_, nullptr)->request_drain();
}

bool ShardStream::is_suspect(const Relay& relay) const {
  return streams_.get_time() < relay.suspicion_end_time;
}

// A relay with unanswered requests has its own evidence.
void ShardStream::suspect_node(const std::string& node_name) {
  for (const std::unique_ptr<Relay>& relay : relays_) {
    const bool is_active = relay.get() == active_relay_;
    if (relay->node_name != node_name || (is_active && request_count_ > 0)) continue;
    relay->suspicion_end_time = streams_.get_time() + kSuspicionDuration;
    if (!is_active) relay->stream.reset();
  }
}

void ShardStream::detect_silence() {
  const Duration now = streams_.get_time();
  const EndpointStreams::Options& options = streams_.get_options();
  const bool has_received = std::exchange(received_count_, stream_->get_received_count()) !=
                            stream_->get_received_count();
  if (has_received) active_relay_->suspicion_end_time = {};
  // A busy worker of this process is no reason to leave it.
  if (has_received || request_count_ == 0 || active_relay_->node_name == options.node_name) {
    silence_start_time_ = probe_time_ = now;
    return;
  }
  if (now - probe_time_ >= kProbeInterval) {
    probe_time_ = now;
    stream_->send_probe();
  }
  if (now - silence_start_time_ <
      (active_relay_->site == options.site ? kSilenceTimeout : kRemoteSiteSilenceTimeout)) {
    return;
  }
  const bool is_new = !is_suspect(*active_relay_);
  active_relay_->suspicion_end_time = now + kSuspicionDuration;
  if (is_new) streams_.suspect_node(active_relay_->node_name);
}

void ShardStream::update_relays() {
  const Duration now = streams_.get_time();
  if (is_draining() && now - drain_start_time_ >= kMaxDrainDuration) deactivate_relay();
  if (stream_ != nullptr) detect_silence();
  const bool is_searching = active_relay_ == nullptr || is_suspect(*active_relay_);
  search_start_time_ =
      is_searching ? std::optional(search_start_time_.value_or(now)) : std::nullopt;
  std::size_t remaining_count = 1 + ((now - search_start_time_.value_or(now)) / kStaggerInterval);
  // A suspect is tried last. After the active relay, only a search continues.
  const bool tries_suspects = is_searching && remaining_count >= relays_.size();
  for (const std::unique_ptr<Relay>& relay : relays_) {
    if (relay.get() == active_relay_) {
      if (!is_searching) remaining_count = 0;
    } else if (relay->is_open() && (is_searching || remaining_count > 0)) {
      if (!is_searching && may_leave_relay(*relay)) drain_stream();
      if (follows_slot_move_ && streams_.has_draining_stream()) return;
      if (is_searching || stream_ == nullptr) return activate_relay(*relay);
      remaining_count = 0;
    } else if (remaining_count > 0 && (tries_suspects || !is_suspect(*relay))) {
      relay->try_open_stream();
      if (!is_suspect(*relay)) --remaining_count;
    } else if (!is_searching) {
      relay->stream.reset();
    }
  }
}

// A slow request would start again on the next stream.
bool ShardStream::may_leave_relay(const Relay& better_relay) const {
  const Duration now = streams_.get_time();
  return now - running_time_ >= 2 * kProgressInterval &&
         (now - watch_time_ >= kWatchDuration || now - better_relay.open_time >= kMaxWatchDelay);
}

void ShardStream::activate_relay(Relay& relay) {
  if (active_relay_ != nullptr) deactivate_relay();
  active_relay_ = &relay;
  stream_ = accepting_stream_ = &*relay.stream;
  follows_slot_move_ = false;
  attempt_ = streams_.allocate_attempt();
  received_count_ = stream_->get_received_count();
  silence_start_time_ = probe_time_ = streams_.get_time();
  search_start_time_.reset();
  for (auto worse = relays_.rbegin(); worse->get() != &relay; ++worse) (*worse)->stream.reset();
  wake_waiters();
}

void ShardStream::deactivate_relay(LostNode lost_node) {
  std::exchange(active_relay_, nullptr)->stream.reset();
  if (is_draining()) streams_.remove_draining_stream();
  stream_ = accepting_stream_ = nullptr;
  attempt_ = 0;
  contexts_.clear();
  unacknowledged_contexts_.clear();
  interruption_time_ = streams_.get_time();
  search_start_time_.reset();
  streams_.handle_stream_end(*this, /*has_requests=*/std::exchange(request_count_, 0) > 0,
                             lost_node);
}

std::optional<Duration> ShardStream::get_update_delay() const {
  if (relays_.empty()) return std::nullopt;
  if (stream_ == nullptr) return is_unavailable() ? kRetryInterval : kUrgentRetryInterval;
  if (is_draining() || (search_start_time_ && request_count_ > 0)) return kUrgentRetryInterval;
  const bool is_settled = !search_start_time_ && active_relay_ == relays_.front().get();
  return is_settled && unacknowledged_contexts_.empty() ? std::nullopt
                                                        : std::optional(kRetryInterval);
}

}  // namespace keelkv::server
