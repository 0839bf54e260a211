#include "server/endpoint/endpoint_streams.h"

#include <set>

#include "server/cross_shard/front_state.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {
namespace {

// A longer interval between two updates is a stall of this worker, and counts only as this much.
constexpr Duration kMaxTimeStep = 60ms;
// Each redirection ends a stream, so a slot without a known owner is tried only at this interval.
constexpr Duration kSlotHoldDuration = 50ms;
// The acknowledgement lists the requests of a channel that has waited this long, and passes them.
constexpr Duration kMaxAcknowledgementDelay = 100ms;
constexpr Duration kBlockedTickInterval = 500ms;

EndpointChannel& get_channel(ActiveChannelHook& hook) {
  return static_cast<EndpointChannel&>(hook);
}

// The first `sorted_count` of `stamps` ascend. Afterwards, all do.
void merge_new_stamps(std::vector<shard::Stamp>& stamps, std::size_t sorted_count) {
  const auto middle = stamps.begin() + static_cast<std::ptrdiff_t>(sorted_count);
  if (middle == stamps.end()) return;
  std::sort(middle, stamps.end());
  std::inplace_merge(stamps.begin(), middle, stamps.end());
  stamps.erase(std::unique(stamps.begin(), stamps.end()), stamps.end());
}

}  // namespace

Failure make_unanswered_failure(Slot slot) {
  return make_unavailability(fmt::format(
      "This node has no answer from the primary of slot {}; nothing was executed", slot));
}

EndpointStreams::EndpointStreams(Host& host, Options options)
    : host_(host),
      options_(std::move(options)),
      origin_(std::make_shared<Origin>(options_.origin_id)),
      front_(std::make_unique<cross_shard::FrontState>(*this)) {
  streams_.push_back(std::make_unique<ShardStream>(*this, ShardId()));
}

EndpointStreams::~EndpointStreams() = default;

// --- Channels ---

std::pair<ChannelIndex, SequenceNumber> EndpointStreams::add_channel(EndpointChannel& channel) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(channels_.size());
    channels_.emplace_back();
  }
  const ChannelIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  channels_[index].channel = &channel;
  return {index, channels_[index].next_sequence};
}

void EndpointStreams::remove_channel(ChannelIndex index, SequenceNumber next_sequence) {
  channels_[index] = {.next_sequence = next_sequence};
  free_indexes_.push_back(index);
}

void EndpointStreams::activate_channel(ActiveChannelHook& channel) {
  if (std::exchange(channel.is_active, true)) return;
  channel.unlink();
  active_channels_.push_back(channel);
  start_ticks();
}

void EndpointStreams::start_ticks() {
  if (update_delay_ && *update_delay_ <= kTickInterval) return;
  advance_time();
  schedule_update_after(std::exchange(has_had_request_, true) ? kTickInterval : Duration::zero());
}

void EndpointStreams::wake_waiter(ChannelIndex index) {
  if (index == InternalRequestSender::kIndex) return sender_.handle_stream_space();
  if (EndpointChannel* channel = channels_[index].channel) channel->handle_stream_space();
}

void EndpointStreams::handle_worker_tick(bool is_overloaded) {
  contexts_.remove_ended_origins([this](ContextIndex index) {
    for (const std::unique_ptr<ShardStream>& stream : streams_) stream->release_context(index);
  });
  max_request_count_ = is_overloaded ? kMaxOverloadedRequestCount : kMaxForwardedRequestCount;
  // The LoadShedder sees a waiting request only when it is woken.
  for (ActiveChannelHook& hook : active_channels_) {
    if (get_channel(hook).is_waiting_for_link()) get_channel(hook).wake();
  }
}

// --- Time ---

void EndpointStreams::advance_time() {
  const MonotonicTime now = host_.read_clock();
  if (update_delay_) time_ += std::clamp(now - clock_time_, Duration::zero(), kMaxTimeStep);
  clock_time_ = now;
  stamps_.advance_to(static_cast<shard::Stamp>(host_.read_unix_time()) * 1000);
}

void EndpointStreams::schedule_update() {
  if (!has_had_request_ || update_delay_ == Duration::zero()) return;
  advance_time();
  schedule_update_after(Duration::zero());
}

void EndpointStreams::schedule_update_after(Duration delay) {
  update_delay_ = delay;
  host_.schedule_update_at(clock_time_ + delay);
}

void EndpointStreams::update_streams() {
  advance_time();
  update_delay_ = Duration::zero();
  release_held_slots();
  if (time_ - tick_time_ >= kTickInterval) run_tick();
  for (const std::unique_ptr<ShardStream>& stream : streams_) stream->update_relays();
  sender_.update_requests();
  Duration delay = active_channels_.empty() && blocked_channels_.empty() && held_slots_.empty() &&
                           sender_.get_request_count() == 0 &&
                           !front_->finisher.has_unsent_request()
                       ? Duration::max()
                       : tick_time_ + kTickInterval - time_;
  for (const std::unique_ptr<ShardStream>& stream : streams_)
    delay = std::min(delay, stream->get_update_delay().value_or(delay));
  delay == Duration::max() ? update_delay_.reset() : schedule_update_after(delay);
}

void EndpointStreams::run_tick() {
  tick_time_ = time_;
  sender_.apply_timeouts();
  front_->finisher.send_forget_requests();
  shard::Acknowledgement& acknowledgement = origin_->acknowledgement;
  std::vector<shard::Stamp>& pending_stamps = acknowledgement.pending_stamps;
  pending_stamps.clear();
  shard::Stamp end_stamp = stamps_.get_end_stamp();
  if (time_ - blocked_tick_time_ >= kBlockedTickInterval || blocked_channels_.empty()) {
    blocked_tick_time_ = time_;
    blocked_stamps_.clear();
    active_channels_.splice(active_channels_.end(), blocked_channels_);
  }
  const std::size_t previous_count = blocked_stamps_.size();
  for (auto next = active_channels_.begin(); next != active_channels_.end();) {
    EndpointChannel& channel = get_channel(*next++);
    channel.is_active = true;
    channel.handle_tick();
    if (channel.has_unanswered_request() && !channel.only_waits_for_key()) {
      if (!channel.is_routed())
        channel.report_pending_stamps(time_ - kMaxAcknowledgementDelay, end_stamp, pending_stamps);
      continue;
    }
    channel.is_active = false;
    channel.unlink();
    if (!channel.has_unanswered_request()) continue;
    blocked_channels_.push_back(channel);
    if (!channel.is_routed()) blocked_stamps_.push_back(*channel.find_first_unanswered_stamp());
  }
  merge_new_stamps(blocked_stamps_, previous_count);
  pending_stamps.insert(pending_stamps.begin(), blocked_stamps_.begin(), blocked_stamps_.end());
  merge_new_stamps(pending_stamps, blocked_stamps_.size());
  pending_stamps.erase(std::ranges::lower_bound(pending_stamps, end_stamp), pending_stamps.end());
  acknowledgement.end_stamp = end_stamp;
  for (const std::unique_ptr<ShardStream>& stream : streams_) stream->send_acknowledgements();
}

// --- Streams ---

void EndpointStreams::suspect_node(const std::string& node_name) const {
  for (const std::unique_ptr<ShardStream>& stream : streams_) stream->suspect_node(node_name);
}

void EndpointStreams::handle_stream_end(ShardStream& stream, bool has_requests,
                                        LostNode lost_node) {
  ++route_change_count_;
  if (!has_requests) return;
  sender_.handle_stream_end(stream, lost_node);
  active_channels_.splice(active_channels_.end(), blocked_channels_);
  for (ActiveChannelHook& hook : active_channels_) {
    hook.is_active = true;
    get_channel(hook).handle_stream_end(stream, lost_node);
  }
}

// --- Slots ---

void EndpointStreams::apply_topology(std::shared_ptr<const control::Topology> topology) {
  const std::shared_ptr<const control::Topology> previous =
      std::exchange(topology_, std::move(topology));
  if (previous == topology_) return;
  has_version_5_ = topology_->cluster_version >= ClusterVersion::k5;
  schedule_update();
  std::erase_if(indexes_by_shard_, [this](const auto& entry) {
    if (topology_->find_shard(entry.first) != nullptr) return false;
    streams_[entry.second]->set_route(nullptr, nullptr);
    return true;
  });
  const auto view =
      std::ranges::find(topology_->site_views, options_.site, &control::SiteView::site);
  for (const control::ShardRoute& route : topology_->shards) {
    const auto [entry, is_new] = indexes_by_shard_.try_emplace(route.id, streams_.size());
    if (is_new) streams_.push_back(std::make_unique<ShardStream>(*this, route.id));
    streams_[entry->second]->set_route(
        &route, view == topology_->site_views.end() ? nullptr : view->find_gateway(route.id));
  }
  const auto get_id = &control::ShardRoute::id;
  if (!previous || previous->shard_index_by_slot != topology_->shard_index_by_slot ||
      !std::ranges::equal(previous->shards, topology_->shards, {}, get_id, get_id)) {
    update_routes(previous.get());
  }
}

EndpointStreams::StreamIndex EndpointStreams::find_owner_index(const control::Topology& topology,
                                                               Slot slot) const {
  const control::ShardRoute* const owner = topology.find_slot_owner(slot);
  const auto entry = owner == nullptr ? indexes_by_shard_.end() : indexes_by_shard_.find(owner->id);
  return entry == indexes_by_shard_.end() ? kUnroutedIndex : entry->second;
}

// A target gets a new stream, so that its attempt is above that of every earlier send. A source
// does only if it has a request of those slots, which no later one may overtake.
void EndpointStreams::move_slots(SlotRange slots, const auto& select_index) {
  std::set<ShardStream*> sources;
  std::set<ShardStream*> replaced_streams;
  for (std::size_t slot = slots.first; slot <= slots.last; ++slot) {
    const StreamIndex index = select_index(static_cast<Slot>(slot));
    if (index == stream_indexes_.get_value(slot)) continue;
    sources.insert(streams_[stream_indexes_.exchange_value(slot, index)].get());
    replaced_streams.insert(streams_[index].get());
    held_slots_.erase(slot);
  }
  if (!sources.empty()) {
    ++route_change_count_;
    sender_.list_outdated_streams(replaced_streams);
    for (ChannelList* channels : {&active_channels_, &blocked_channels_}) {
      for (ActiveChannelHook& hook : *channels)
        get_channel(hook).list_outdated_streams(replaced_streams);
    }
  }
  for (const std::unique_ptr<ShardStream>& stream : streams_) {
    if (replaced_streams.contains(stream.get())) stream->handle_slot_move();
    if (sources.contains(stream.get())) stream->handle_slot_loss();
  }
  has_single_shard_ =
      stream_indexes_.get_value(0) != kUnroutedIndex && stream_indexes_.is_uniform();
}

// A redirection is more recent than a topology in which its slot has not changed.
void EndpointStreams::update_routes(const control::Topology* previous) {
  move_slots({0, kSlotCount - 1}, [&](Slot slot) {
    const StreamIndex owner_index = find_owner_index(*topology_, slot);
    const StreamIndex index = stream_indexes_.get_value(slot);
    const bool is_unchanged =
        previous != nullptr && find_owner_index(*previous, slot) == owner_index &&
        (index == kUnroutedIndex || indexes_by_shard_.contains(streams_[index]->get_shard_id()));
    return is_unchanged ? index : owner_index;
  });
}

void EndpointStreams::handle_redirection(const ShardStream& source,
                                         const Redirection& redirection) {
  const auto is_from_source = [&](Slot slot) { return &get_stream(slot) == &source; };
  if (redirection.slot >= kSlotCount || !is_from_source(redirection.slot)) return;
  const auto target = redirection.new_shard_id ? indexes_by_shard_.find(*redirection.new_shard_id)
                                               : indexes_by_shard_.end();
  if (target != indexes_by_shard_.end() && redirection.last_slot < kSlotCount) {
    move_slots({redirection.first_slot, redirection.last_slot}, [&](Slot slot) {
      return is_from_source(slot) ? target->second : stream_indexes_.get_value(slot);
    });
  }
  if (!is_from_source(redirection.slot)) return;
  // The source's next stream would otherwise end at the same request, before all later ones.
  held_slots_[redirection.slot] = {stream_indexes_.exchange_value(redirection.slot, kUnroutedIndex),
                                   time_ + kSlotHoldDuration};
}

void EndpointStreams::release_held_slots() {
  while (!held_slots_.empty()) {
    const auto entry = std::ranges::min_element(
        held_slots_, {}, [](const auto& candidate) { return candidate.second.end_time; });
    if (entry->second.end_time > time_) return;
    const auto [slot, hold] = *entry;
    held_slots_.erase(entry);
    const StreamIndex owner_index = find_owner_index(*topology_, slot);
    // A slot that returns to the same shard needs no new stream.
    if (owner_index == hold.stream_index) stream_indexes_.exchange_value(slot, owner_index);
    move_slots({slot, slot}, [owner_index](Slot) { return owner_index; });
    streams_[kUnroutedIndex]->wake_waiters();
  }
}

}  // namespace keelkv::server
