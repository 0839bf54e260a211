#include "server/endpoint/relay_set.h"

#include "base/injection.h"
#include "server/endpoint/stream_protocol.h"
#include "server/forwarding/gateway.h"
#include "server/local_reads/relay_reader.h"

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
    reader_ = gateway_.make_relay_reader(index, link, number,
                                         [this](const Item& item) { forward_item(item); });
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
  [[gnu::always_inline]] void forward_item(const Item& item) {
    const Item relayed_item{item.type, index_, item.sequence, item.value, item.payload};
    if (item.type == ItemType::kOriginAcknowledgement) {
      gateway_.send_deferrable_item(relayed_item);
    } else {
      gateway_.get_statistics().request_count += item.type == ItemType::kEndpointRequest ? 1 : 0;
      gateway_.send_item(relayed_item);
    }
  }

  bool handle_item(const Item& item) override {
    if (is_request_item(item.type) && is_open_) [[likely]] {
      if (!reader_ || !reader_->try_take_item(item, gateway_.has_conditional_offer()))
        forward_item(item);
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
  std::unique_ptr<RelayReader> reader_;  // It is null without local reads.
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
  counted_item_count_ = 0;
  held_reads_.clear();
  absl::erase_if(relays_, [](const auto& entry) { return entry.second->is_open(); });
}

void RelaySet::close_relays() { relays_.clear(); }

inline bool RelaySet::is_durable(const Item& item) const {
  if (!is_reply(item)) return item.type != ItemType::kStreamEnd || held_reads_.empty();
  return decode_reply_lsn(item.value) <= gateway_.get_durable_lsn() ||
         (gateway_.has_conditional_offer() && gateway_.is_covered(item)) ||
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
  if (item.type == ItemType::kLocalReply) [[unlikely]] {
    return hold_read(item);
  }
  if (held_items_.empty()) {
    if (is_durable(item)) return pass_item(item);
    gateway_.start_durability_timeout();
  }
  held_items_.get_tail().push_back(
      {{item.type, item.session_index, item.sequence, item.value}, item.payload.size()});
  held_bytes_.get_tail().append(item.payload);
  if (gateway_.has_conditional_offer()) count_delayed_writes();
}

void RelaySet::hold_read(const Item& item) {
  held_reads_.push_back(
      {{item.type, item.session_index, item.sequence, item.value}, std::string(item.payload)});
  release_durable_reads();
  if (!held_reads_.empty()) gateway_.start_durability_timeout();
}

void RelaySet::release_durable_reads() {
  std::erase_if(held_reads_, [this](const HeldRead& read) {
    if (read.item.value > gateway_.get_durable_lsn() &&
        !reach_injection_point("bug_relay_unordered_reply_at_once")) {
      return false;
    }
    pass_item({read.item.type, read.item.session_index, read.item.sequence, 0, read.payload});
    return true;
  });
}

void RelaySet::count_delayed_writes() {
  const Lsn stored_lsn = gateway_.get_stored_lsn();
  for (; counted_item_count_ < held_items_.size(); ++counted_item_count_) {
    const Item& item = held_items_[counted_item_count_].item;
    if (!is_reply(item)) continue;
    const Lsn lsn = decode_reply_lsn(item.value);
    if (lsn > stored_lsn) return;
    if (item.value == encode_reply_position(lsn, /*has_record=*/true))
      gateway_.count_delayed_write();
  }
}

void RelaySet::release_durable_items() {
  if (!held_reads_.empty()) release_durable_reads();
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
  counted_item_count_ -= std::min(counted_item_count_, item_count);
  if (gateway_.has_conditional_offer()) count_delayed_writes();
}

}  // namespace keelkv::server
