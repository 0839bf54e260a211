#include "server/endpoint/feed_receiver.h"

#include <algorithm>

namespace keelkv::server {

class FeedReceiver::Feed final : private Link::Receiver {
 public:
  Feed(FeedReceiver& owner, ShardFeeds& shard, Link& link, ShardId shard_id)
      : owner_(owner),
        shard_(shard),
        link_(&link),
        number_(link.open_feed(shard_id, owner.topic_, *this)) {}
  ~Feed() override {
    if (link_ != nullptr) link_->close_stream(number_);
  }

  bool is_accepted() const { return is_accepted_; }
  bool has_ended() const { return link_ == nullptr; }

  void close() {
    if (link_ != nullptr) link_->close_stream(number_);
    handle_link_close();
  }

 private:
  // Link::Receiver
  bool handle_item(const Item& item) override {
    switch (item.type) {
      case ItemType::kFeedData:
        return item.session_index <= kSlotCount &&
               (owner_.is_overtaken(shard_, open_number_, item) ||
                owner_.callbacks_.handle_data(item.payload));
      case ItemType::kFeedHeartbeat:
        is_accepted_ = true;
        owner_.handle_heartbeat(shard_, *this, item.value);
        return true;
      case ItemType::kCloseStream:
        close();
        return true;
      default:
        return false;
    }
  }
  void handle_link_space() override {}
  void handle_link_close() override {
    link_ = nullptr;
    is_accepted_ = false;
    owner_.handle_heartbeat(shard_, *this, /*generation=*/0);
  }

  FeedReceiver& owner_;
  ShardFeeds& shard_;
  Link* link_;
  bool is_accepted_ = false;
  const std::uint64_t open_number_ = ++owner_.open_count_;
  const StreamNumber number_;
};

FeedReceiver::FeedReceiver(FeedTopic topic, Callbacks callbacks)
    : topic_(topic), callbacks_(std::move(callbacks)) {}

FeedReceiver::~FeedReceiver() = default;

// The last changes of a removed shard are covered by the generation that its slots' new owner
// began.
void FeedReceiver::update_feeds(const control::Topology& topology) {
  std::erase_if(shards_,
                [&](const auto& entry) { return topology.find_shard(entry.first) == nullptr; });
  const MonotonicTime now = callbacks_.read_clock();
  for (const control::ShardRoute& route : topology.shards) update_shard(route, now);
}

void FeedReceiver::update_shard(const control::ShardRoute& route, MonotonicTime now) {
  const auto [entry, is_new] = shards_.try_emplace(route.id);
  ShardFeeds& shard = entry->second;
  for (const auto& [node_name, feed] : shard.feeds_by_node) {
    if (route.find_copy(node_name) == nullptr) feed->close();
  }
  std::erase_if(shard.feeds_by_node, [](const auto& item) { return item.second->has_ended(); });
  for (const control::CopyAddress& copy : route.copies) {
    if (shard.feeds_by_node.contains(copy.node_name)) continue;
    if (Link* link = callbacks_.find_link(copy.node_name, route.id)) {
      shard.feeds_by_node[copy.node_name] = std::make_unique<Feed>(*this, shard, *link, route.id);
    }
  }
  if (is_new || route.slots.empty()) shard.heartbeat_time = now;
  if (topic_ != FeedTopic::kChangedKeys || now - shard.heartbeat_time < kSilenceTimeout) return;
  shard.source = nullptr;
  shard.heartbeat_time = now;
  callbacks_.handle_gap();
}

void FeedReceiver::handle_heartbeat(ShardFeeds& shard, const Feed& feed,
                                    std::uint64_t generation) const {
  if (generation == 0 && shard.source != &feed) return;
  const Feed* const source = generation == 0 ? nullptr : &feed;
  if (shard.source != source || shard.generation != generation) callbacks_.handle_gap();
  shard.source = source;
  shard.generation = generation;
  shard.heartbeat_time = callbacks_.read_clock();
}

// `sequence` is the epoch of the sender's last commit, and 0 from release 0.5. `session_index` is
// one more than the slot of an event, and `value` is then the ID of the sender's last move. Both
// shards of a move record its ID, so the IDs of a slot's successive owners ascend.
bool FeedReceiver::is_overtaken(ShardFeeds& shard, std::uint64_t feed_number, const Item& item) {
  // An invalidation is needed however late it is.
  if (topic_ == FeedTopic::kChangedKeys || item.sequence == 0) return false;
  if (!try_advance(shard.epoch, feed_number, item.sequence)) return true;
  if (item.session_index == 0) return false;
  move_ids_by_slot_.resize(kSlotCount);
  return !try_advance(move_ids_by_slot_[item.session_index - 1], feed_number, item.value);
}

// A forced recovery can lower both values. A feed keeps its own order, and one that was opened
// after the change has no data from before it.
bool FeedReceiver::try_advance(Position& position, std::uint64_t feed_number,
                               std::uint64_t value) const {
  if (value == position.value) return true;
  if (value < position.value && feed_number != position.feed_number &&
      feed_number <= position.open_count) {
    return false;
  }
  position = {value, feed_number, open_count_};
  return true;
}

bool FeedReceiver::is_complete(const control::Topology& topology) const {
  const auto is_shard_complete = [this](const control::ShardRoute& route) {
    const auto shard = shards_.find(route.id);
    if (shard == shards_.end() || shard->second.source == nullptr) return route.slots.empty();
    if (topic_ != FeedTopic::kShardMessages) return true;
    const auto& feeds = shard->second.feeds_by_node;
    return std::ranges::all_of(route.copies, [&feeds](const control::CopyAddress& copy) {
      const auto feed = feeds.find(copy.node_name);
      return !copy.is_reachable || (feed != feeds.end() && feed->second->is_accepted());
    });
  };
  return topology.is_initialized && std::ranges::all_of(topology.shards, is_shard_complete);
}

}  // namespace keelkv::server
