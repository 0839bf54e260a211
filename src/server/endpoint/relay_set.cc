#include "server/endpoint/relay_set.h"

#include "base/injection.h"
#include "server/endpoint/stream_protocol.h"
#include "server/forwarding/gateway.h"

namespace keelkv::server {
namespace {

bool is_reply(const Item& item) {
  return item.type == ItemType::kEndpointReply || item.type == ItemType::kLargeReply;
}

}  // namespace

class RelaySet::Relay final : public Link::Receiver {
 public:
  Relay(RelaySet& set, SessionIndex index, Link& link, StreamNumber number)
      : set_(set), gateway_(set.gateway_), link_(&link), number_(number), index_(index) {
    link.attach_receiver(number, *this);
  }
  ~Relay() override {
    if (link_ != nullptr) link_->close_stream(number_);
  }

  bool is_open() const { return is_open_; }
  void open() {
    is_open_ = true;
    gateway_.send_item({ItemType::kOpenRelay, index_});
    send_item({.type = ItemType::kEndpointStreamOpened});
  }
  void send_item(const Item& item) {
    link_->send_item(number_, {item.type, 0, item.sequence, item.value, item.payload});
  }

 private:
  bool handle_item(const Item& item) override {
    if (is_request_item(item.type) && is_open_) [[likely]] {
      const Item relayed_item{item.type, index_, item.sequence, item.value, item.payload};
      if (item.type == ItemType::kOriginAcknowledgement) {
        gateway_.send_deferrable_item(relayed_item);
      } else {
        gateway_.get_statistics().request_count += item.type == ItemType::kEndpointRequest ? 1 : 0;
        gateway_.send_item(relayed_item);
      }
      return true;
    }
    if (item.type == ItemType::kRelayProbe) {
      send_item(item);
      return true;
    }
    if (item.type != ItemType::kCloseStream) return false;
    remove();
    return true;
  }
  // The credit of the stream's two ends bounds what a relay adds to its links.
  void handle_link_space() override {}
  void handle_link_close() override {
    link_ = nullptr;
    remove();
  }

  // Destroys this object.
  void remove() {
    if (is_open_) gateway_.send_item({ItemType::kCloseRelay, index_});
    set_.relays_.erase(auto(index_));
  }

  RelaySet& set_;
  Gateway& gateway_;
  Link* link_;
  const StreamNumber number_;
  const SessionIndex index_;
  bool is_open_ = false;
};

RelaySet::RelaySet(Gateway& gateway) : gateway_(gateway) {}

RelaySet::~RelaySet() = default;

void RelaySet::accept_stream(Link& link, StreamNumber number) {
  const SessionIndex index = next_index_++;
  relays_[index] = std::make_unique<Relay>(*this, index, link, number);
  if (gateway_.is_active()) handle_stream_start();
}

void RelaySet::handle_stream_start() {
  if (!gateway_.has_version_4_primary()) return close_relays();
  for (const auto& [index, relay] : relays_) {
    if (!relay->is_open()) relay->open();
  }
}

void RelaySet::handle_primary_loss(std::string_view node_name) {
  for (const auto& [index, relay] : relays_) {
    if (relay->is_open()) relay->send_item({.type = ItemType::kCloseStream, .payload = node_name});
  }
}

void RelaySet::handle_stream_end() {
  held_items_.clear();
  held_bytes_.clear();
  absl::erase_if(relays_, [](const auto& entry) { return entry.second->is_open(); });
}

void RelaySet::close_relays() { relays_.clear(); }

inline bool RelaySet::is_durable(const Item& item) const {
  return !is_reply(item) || decode_reply_lsn(item.value) <= gateway_.get_durable_lsn() ||
         reach_injection_point("bug_relay_early_reply_at_once");
}

inline void RelaySet::pass_item(const Item& item) {
  const auto entry = relays_.find(item.session_index);
  if (entry == relays_.end()) return;
  if (is_reply(item) && decode_reply_lsn(item.value) > gateway_.get_commit_lsn())
    ++gateway_.get_statistics().early_reply_count;
  entry->second->send_item(item);
}

void RelaySet::handle_item(const Item& item) {
  if (held_items_.empty()) {
    if (is_durable(item)) return pass_item(item);
    gateway_.start_durability_timeout();
  }
  held_items_.get_tail().push_back(
      {{item.type, item.session_index, item.sequence, item.value}, item.payload.size()});
  held_bytes_.get_tail().append(item.payload);
}

void RelaySet::release_durable_items() {
  std::size_t item_count = 0;
  std::size_t byte_count = 0;
  for (; item_count < held_items_.size() && is_durable(held_items_[item_count].item);
       ++item_count) {
    auto [item, payload_bytes] = held_items_[item_count];
    item.payload = {held_bytes_.data() + byte_count, payload_bytes};
    byte_count += payload_bytes;
    pass_item(item);
  }
  held_items_.remove_prefix(item_count);
  held_bytes_.remove_prefix(byte_count);
}

}  // namespace keelkv::server
