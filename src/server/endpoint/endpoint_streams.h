// This file defines what the endpoint connections of one worker share: a stream to each shard, the
// owners of the slots, and their origin. Performs no I/O. Not thread-safe.
// See docs/contributors/endpoints.md.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "server/endpoint/internal_request_sender.h"
#include "server/endpoint/shard_stream.h"
#include "server/endpoint/slot_table.h"

namespace keelkv::server {

namespace cross_shard {
struct FrontState;
}

class EndpointChannel;

// A channel is listed while it has unanswered requests, and until the next tick.
struct ActiveChannelHook
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  bool is_active = false;  // It is listed, but not among the blocked channels.
};

struct EndpointStatistics {
  std::uint64_t request_count = 0;
  std::uint64_t stream_count = 0;
  std::uint64_t resent_request_count = 0;
  std::uint64_t failed_request_count = 0;  // These have timed out, or had no stream.
  std::uint64_t transaction_count = 0;
  std::uint64_t transaction_retry_count = 0;
};

// Returns the failure of a request that no stream to the shard of `slot` has taken in time.
Failure make_unanswered_failure(Slot slot);

class EndpointStreams {
 public:
  class Host {
   public:
    virtual ~Host() = default;

    virtual MonotonicTime read_clock() const = 0;
    virtual UnixMilliseconds read_unix_time() const = 0;
    // Returns the link to the shard's copy on `node_name`, or null while there is none.
    virtual Link* find_link(const std::string& node_name, ShardId shard_id) = 0;
    // Asks for a call of update_streams() at `time`, which replaces that of the previous call.
    virtual void schedule_update_at(MonotonicTime time) = 0;
  };

  struct Options {
    std::string node_name;
    std::string site;
    shard::OriginId origin_id = 0;  // It is random, and new in each process.
    // A request without progress for this long gets an error.
    Duration request_timeout = 1750ms;
    bool has_local_reads = false;
    MemoryBudget* memory_budget = nullptr;
  };

  // A tag has the index of a channel above this many low bits of a sequence number.
  static constexpr int kSequenceBits = 24;
  static constexpr Duration kTickInterval = 20ms;

  // `host` must outlive the set, and the set its channels.
  EndpointStreams(Host& host, Options options);
  ~EndpointStreams();

  // --- For the worker ---

  void apply_topology(std::shared_ptr<const control::Topology> topology);
  // Opens and replaces streams, applies the timeouts and sends the acknowledgements. No stream is
  // opened before the first request.
  void update_streams();
  // Call this at each tick of the worker. While that is overloaded, long pipelines wait in their
  // input, where they can be refused.
  void handle_worker_tick(bool is_overloaded);
  EndpointStatistics& get_statistics() { return statistics_; }

  InternalRequestSender& get_sender() { return sender_; }
  cross_shard::FrontState& get_front() { return *front_; }

  // --- For the channels ---

  // Returns the channel's index and its first sequence number.
  std::pair<ChannelIndex, SequenceNumber> add_channel(EndpointChannel& channel);
  void remove_channel(ChannelIndex index, SequenceNumber next_sequence);
  shard::ClientId allocate_client_id() { return ++last_client_id_; }
  // Makes each tick visit the channel. This must precede each request.
  void activate_channel(ActiveChannelHook& channel);
  // Makes the time advance, and the streams open.
  void start_ticks();
  // The result of a slot without a known owner never has an active stream. Each unanswered request
  // that has been sent is on the active stream of its slot, or on one that drains.
  ShardStream& get_stream(Slot slot) const { return *streams_[stream_indexes_.get_value(slot)]; }
  // Two slots have the same index if they have the same stream.
  std::uint16_t get_stream_index(Slot slot) const { return stream_indexes_.get_value(slot); }
  bool has_single_shard() const { return has_single_shard_; }
  // Transactions across shards, local reads and kOnlySeeksReceipt need ClusterVersion::k5.
  bool has_version_5() const { return has_version_5_; }
  const std::shared_ptr<Origin>& get_origin() const { return origin_; }
  shard::StampSource& get_stamps() { return stamps_; }
  ContextTable& get_contexts() { return contexts_; }
  // Returns the limit of one channel's unanswered requests.
  std::size_t get_max_request_count() const { return max_request_count_; }
  // Counts the ends of active streams, and the moves of slots.
  std::uint64_t get_route_change_count() const { return route_change_count_; }
  // Returns the time as of the last update. It stands still while this worker is idle or stalled,
  // so that such a stall is not taken for one of a shard.
  Duration get_time() const { return time_; }
  const Options& get_options() const { return options_; }
  Host& get_host() const { return host_; }

  // --- For the shards' streams ---

  EndpointChannel* find_channel(RequestTag tag) const {
    const RequestTag index = tag >> kSequenceBits;
    return index < channels_.size() ? channels_[index].channel : nullptr;
  }
  void wake_waiter(ChannelIndex index);
  std::uint64_t allocate_attempt() { return ++statistics_.stream_count; }
  void schedule_update();
  void add_draining_stream() { ++draining_stream_count_; }
  void remove_draining_stream() { --draining_stream_count_; }
  bool has_draining_stream() const { return draining_stream_count_ > 0; }
  void suspect_node(const std::string& node_name) const;
  void handle_stream_end(ShardStream& stream, bool has_requests, LostNode lost_node);
  void handle_redirection(const ShardStream& source, const Redirection& redirection);

 private:
  using StreamIndex = std::uint16_t;
  using ChannelList =
      boost::intrusive::list<ActiveChannelHook, boost::intrusive::constant_time_size<false>>;

  struct ChannelEntry {
    EndpointChannel* channel = nullptr;
    SequenceNumber next_sequence = 1;  // This is valid while `channel` is null.
  };

  // A shard has redirected the slot without naming a known shard.
  struct HeldSlot {
    StreamIndex stream_index = 0;
    Duration end_time{};
  };

  static constexpr StreamIndex kUnroutedIndex = 0;

  void advance_time();
  void schedule_update_after(Duration delay);
  void run_tick();
  void update_routes(const control::Topology* previous);
  StreamIndex find_owner_index(const control::Topology& topology, Slot slot) const;
  // Gives each slot of `slots` the stream that `select_index(slot)` returns.
  void move_slots(SlotRange slots, const auto& select_index);
  void release_held_slots();

  // A removed shard keeps its entry, so that no pointer to it dangles.
  std::vector<std::unique_ptr<ShardStream>> streams_;
  std::vector<ChannelEntry> channels_;
  shard::StampSource stamps_;
  Duration time_{};
  std::size_t max_request_count_ = kMaxForwardedRequestCount;
  EndpointStatistics statistics_;
  ContextTable contexts_;
  Host& host_;
  const Options options_;
  const std::shared_ptr<Origin> origin_;
  std::shared_ptr<const control::Topology> topology_;
  std::map<ShardId, StreamIndex> indexes_by_shard_;  // This has the topology's shards.
  std::map<Slot, HeldSlot> held_slots_;
  bool has_single_shard_ = false;
  bool has_version_5_ = false;
  bool has_had_request_ = false;
  std::vector<ChannelIndex> free_indexes_;
  ChannelList active_channels_;
  // A blocked command has no timeout here, so few ticks visit these. Their stamps ascend, and may
  // include some that have been answered since `blocked_tick_time_`.
  ChannelList blocked_channels_;
  std::vector<shard::Stamp> blocked_stamps_;
  Duration blocked_tick_time_{};
  shard::ClientId last_client_id_ = 0;
  std::uint64_t route_change_count_ = 0;
  std::size_t draining_stream_count_ = 0;
  MonotonicTime clock_time_;  // This corresponds to `time_`.
  Duration tick_time_{};
  std::optional<Duration> update_delay_;  // It is absent while no update is scheduled.
  InternalRequestSender sender_{*this};
  const std::unique_ptr<cross_shard::FrontState> front_;
  SlotTable stream_indexes_;
};

}  // namespace keelkv::server
