#include "server/endpoint/feed_senders.h"

#include "base/codec.h"
#include "server/executor/message_outbox.h"
#include "server/executor/port_executor.h"

namespace keelkv::server {
namespace {

constexpr std::uint64_t kMonitorId = 0;  // No session has this ID.

}  // namespace

class FeedSenders::Sender final : private Link::Receiver {
 public:
  Sender(FeedSenders& owner, Link& link, StreamNumber number, FeedTopic topic)
      : owner_(owner), link_(&link), number_(number), topic_(topic) {
    link.attach_receiver(number, *this);
  }
  ~Sender() override {
    if (link_ != nullptr) link_->close_stream(number_);
  }

  void begin_generation() {
    has_gap_ = true;
    send_heartbeat();
  }

  void send_heartbeat() {
    if (std::exchange(has_gap_, false)) ++generation_;
    link_->send_item(
        number_, {.type = ItemType::kFeedHeartbeat, .value = owner_.is_primary_ ? generation_ : 0});
  }

  // The link also carries requests, so a slow receiver loses data, and MONITOR does so first.
  void send_data(const Item& item) {
    if (link_->has_space(topic_ == FeedTopic::kCommands ? kMaxChunkBytes : item.payload.size())) {
      link_->send_item(number_, item);
    } else {
      has_gap_ = true;
    }
  }

 private:
  // Link::Receiver
  bool handle_item(const Item& item) override {
    if (item.type != ItemType::kCloseStream) return false;
    destroy();
    return true;
  }
  void handle_link_space() override {
    if (has_gap_) send_heartbeat();
  }
  void handle_link_close() override {
    link_ = nullptr;
    destroy();
  }

  void destroy() {
    FeedSenders& owner = owner_;
    owner.get_senders(topic_).erase(this);
    owner.update_observers();
  }

  FeedSenders& owner_;
  Link* link_;
  const StreamNumber number_;
  const FeedTopic topic_;
  std::uint64_t generation_ = 0;
  bool has_gap_ = false;
};

FeedSenders::FeedSenders(PortExecutor& port) : port_(port) {}

FeedSenders::~FeedSenders() = default;

bool FeedSenders::accept_feed(Link& link, StreamNumber number, FeedTopic topic) {
  if (port_.find_shard() == nullptr) return false;
  update_role();
  auto sender = std::make_unique<Sender>(*this, link, number, topic);
  sender->begin_generation();
  const Sender* const key = sender.get();
  get_senders(topic).emplace(key, std::move(sender));
  update_observers();
  return true;
}

void FeedSenders::update_role() {
  const bool is_primary = port_.get_role() == shard::Role::kPrimary;
  if (std::exchange(is_primary_, is_primary) == is_primary) return;
  update_observers();
  for (const SenderMap& senders : senders_) {
    for (const auto& [key, sender] : senders) sender->begin_generation();
  }
}

void FeedSenders::close_feeds() {
  senders_ = {};
  is_primary_ = false;
  update_observers();
}

void FeedSenders::tick(MonotonicTime now) {
  if (!is_sending(FeedTopic::kChangedKeys) || now < next_heartbeat_time_) return;
  next_heartbeat_time_ = now + kHeartbeatInterval;
  for (const auto& [key, sender] : get_senders(FeedTopic::kChangedKeys)) sender->send_heartbeat();
}

void FeedSenders::send_event(const Message& event) {
  if (is_sending(FeedTopic::kKeyspaceEvents))
    send_data(FeedTopic::kKeyspaceEvents, encode(event) + encode(event.id.value),
              get_key_slot(get_event_key(event)));
}

void FeedSenders::send_changes(std::span<const KeyChange> changes) {
  send_data(FeedTopic::kChangedKeys, encode(changes));
}

void FeedSenders::send_change_of_all_keys() {
  for (const auto& [key, sender] : get_senders(FeedTopic::kChangedKeys)) sender->begin_generation();
}

// FeedReceiver::is_overtaken() uses the item's integers.
void FeedSenders::send_data(FeedTopic topic, std::string_view payload, std::optional<Slot> slot) {
  Item item{.type = ItemType::kFeedData, .payload = payload};
  if (const shard::Shard* const shard = port_.find_shard()) {
    item.sequence = shard->get_log_session().get_commit_position().epoch;
    if (slot && shard->get_slot_ownership().is_owned(*slot)) {
      item.session_index = *slot + 1U;
      item.value = shard->get_slot_ownership().get_state().finished.attempt.move_id;
    }
  }
  for (const auto& [key, sender] : get_senders(topic)) sender->send_data(item);
}

void FeedSenders::update_observers() {
  port_.get_subscriptions().set_has_feeds(is_sending(FeedTopic::kKeyspaceEvents));
  port_.get_tracking().set_has_feeds(is_sending(FeedTopic::kChangedKeys));
  if (is_sending(FeedTopic::kCommands)) {
    port_.get_recorder().add_monitor(
        kMonitorId, [this](std::string_view line) { send_data(FeedTopic::kCommands, line); });
  } else {
    port_.get_recorder().remove_monitor(kMonitorId);
  }
  port_.update_key_observer();
}

}  // namespace keelkv::server
