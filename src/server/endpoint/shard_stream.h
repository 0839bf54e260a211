// This file defines how an endpoint's worker reaches one shard. Performs no I/O. Not thread-safe.
// See docs/contributors/endpoints.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/topology.h"
#include "server/endpoint/context_table.h"
#include "server/endpoint/endpoint_stream.h"

namespace keelkv::server {

class EndpointStreams;

// Identifies an EndpointChannel among those of its worker.
using ChannelIndex = std::uint32_t;

// This is a hash of the name of the relay or primary whose stop has ended a stream, or 0. One
// failure stops only one node, however many streams it interrupts.
using LostNode = std::uint16_t;

// Keeps one EndpointStream to its shard active. It replaces that stream when it ends, when its
// relay is silent, and when a better relay has opened another. Each active stream has a new
// attempt. All times are those of EndpointStreams::get_time().
class ShardStream {
 public:
  ShardStream(EndpointStreams& streams, ShardId shard_id);
  ~ShardStream();

  ShardId get_shard_id() const { return shard_id_; }

  // --- For the channels ---

  // Returns null while no stream is active.
  EndpointStream* find_stream() const { return stream_; }
  // Returns null also while the active stream drains, and so takes no further request.
  EndpointStream* find_accepting_stream() const { return accepting_stream_; }
  // Returns 0 while no stream is active.
  std::uint64_t get_attempt() const { return attempt_; }
  // Counts the times that the shard has lost slots, which need not end its stream.
  std::uint64_t get_slot_loss_count() const { return slot_loss_count_; }
  // Returns whether no stream has been active for as long as a request may wait, or since the
  // timeout of one.
  bool is_unavailable() const;
  void record_timeout();
  // These two return when the primary last reported a slow request, and one for which all wait.
  Duration get_running_time() const { return running_time_; }
  Duration get_shared_running_time() const { return shared_running_time_; }
  // Wakes the channel once a stream is active or has space.
  void add_waiter(ChannelIndex index) { waiters_.push_back(index); }
  // Precedes any use of a context. Precondition of both: a stream is active.
  void prepare_context(ContextIndex index, std::uint64_t version) {
    if (index >= contexts_.size() || contexts_[index].version != version) [[unlikely]] {
      define_context(index);
    }
  }
  // Precedes the first part of a request.
  void begin_request(ContextIndex index, std::uint64_t context_version) {
    ++request_count_;
    prepare_context(index, context_version);
  }
  // A request that was begun on the active stream is answered or given up.
  void end_request(ContextIndex index, shard::Stamp stamp) {
    --request_count_;
    ContextState& state = contexts_[index];
    state.last_stamp = std::max(state.last_stamp, stamp);
    if (state.reply_count++ == 0) [[unlikely]] {
      list_context(index);
    }
  }
  // Call this after end_request(). The shard stores the reply until it is acknowledged, so a large
  // one counts as several.
  void count_stored_reply(ContextIndex index, std::size_t reply_bytes) {
    constexpr std::size_t kBytesPerReply = 4 * kKiB;
    contexts_[index].reply_count += reply_bytes / kBytesPerReply;
    contexts_[index].has_large_reply = true;
  }
  // A change of stream aborts a WATCH, so a voluntary one waits for a while.
  void record_watch();

  // --- For the worker's set ---

  // `route` is null if the shard has been removed.
  void set_route(const control::ShardRoute* route, const control::CopyAddress* gateway);
  // Ends the active stream at once. The next has a higher attempt.
  void restart_stream();
  // The shard has gained slots, or lost some with requests. Its active stream drains, and the next
  // becomes active only when no shard's stream does.
  void handle_slot_move();
  void handle_slot_loss() {
    ++slot_loss_count_;
    wake_waiters();
  }
  // Another shard's relay on `node_name` is silent.
  void suspect_node(const std::string& node_name);
  // The origin of the context has ended, so the shard may forget it.
  void release_context(ContextIndex index);
  void wake_waiters();
  // Detects silence, and opens and activates streams.
  void update_relays();
  void send_acknowledgements();
  // Returns the longest delay until the next calls of these two, or nothing if none is needed.
  std::optional<Duration> get_update_delay() const;

 private:
  class Relay;

  // Describes a context on the active stream.
  struct ContextState {
    std::uint64_t version = 0;
    // These describe the replies that no acknowledgement has covered.
    std::size_t reply_count = 0;
    bool has_large_reply = false;
    shard::Stamp last_stamp = 0;
    Duration first_reply_time{};
    shard::Stamp acknowledged_end_stamp = 0;
  };

  void define_context(ContextIndex index);
  void list_context(ContextIndex index);
  // Returns whether the context needs no further acknowledgement.
  bool acknowledge_context(ContextIndex index);
  void detect_silence();
  bool is_suspect(const Relay& relay) const;
  bool may_leave_relay(const Relay& better_relay) const;
  // Lets the primary send its replies, and their messages, before the active stream ends.
  void drain_stream();
  bool is_draining() const { return stream_ != accepting_stream_; }
  void activate_relay(Relay& relay);
  void deactivate_relay(LostNode lost_node = 0);

  EndpointStream* stream_ = nullptr;
  EndpointStream* accepting_stream_ = nullptr;
  std::uint64_t attempt_ = 0;
  std::size_t request_count_ = 0;  // These are unanswered on `stream_`.
  std::vector<ContextState> contexts_;
  std::vector<ContextIndex> unacknowledged_contexts_;
  EndpointStreams& streams_;
  const ShardId shard_id_;
  std::vector<std::unique_ptr<Relay>> relays_;  // The first is the best.
  Relay* active_relay_ = nullptr;
  std::vector<ChannelIndex> waiters_;
  // Since this time, no relay has been both active and unsuspected.
  std::optional<Duration> search_start_time_;
  Duration interruption_time_;  // This is when the last active stream ended.
  Duration drain_start_time_{};
  bool follows_slot_move_ = false;
  std::uint64_t received_count_ = 0;
  Duration
      silence_start_time_{};  // This is when `received_count_` last changed, or no reply was due.
  Duration probe_time_{};
  Duration running_time_ = -1h;
  Duration shared_running_time_ = -1h;
  Duration watch_time_ = -1h;
  std::uint64_t slot_loss_count_ = 0;
};

}  // namespace keelkv::server
