#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "server/runtime_settings.h"
#include "server/subscription_registry.h"

namespace keelkv::server {

// Returns the key of a keyspace event.
std::string_view get_event_key(const Message& event);

// Collects the messages and keyspace events of the running transaction, which are published
// together once its reply may leave.
class MessageOutbox {
 public:
  MessageOutbox(const RuntimeSettings& settings, const SubscriptionRegistry& subscriptions)
      : settings_(settings), subscriptions_(subscriptions) {}

  void add_message(Message message) { messages_.push_back(std::move(message)); }
  void add_keyspace_event(std::string_view event, std::string_view key);

  // These add an event only if its class is enabled.
  void add_creation_event(std::string_view name);
  void add_expiry_event(std::string_view name);
  void add_field_expiry_events(std::string_view name, bool is_key_deleted);

  const std::vector<Message>& get_messages() const { return messages_; }
  bool is_empty() const { return messages_.empty(); }
  std::size_t get_message_count() const { return messages_.size(); }
  void discard_messages(std::size_t first_index) { messages_.resize(first_index); }
  void keep_only_events() {
    std::erase_if(messages_,
                  [](const Message& message) { return message.scope != MessageScope::kPort; });
  }
  std::vector<Message> take_messages() { return std::exchange(messages_, {}); }
  // Precondition: is_empty().
  void set_messages(std::vector<Message> messages) { messages_ = std::move(messages); }

 private:
  std::vector<Message> messages_;
  const RuntimeSettings& settings_;
  const SubscriptionRegistry& subscriptions_;
};

}  // namespace keelkv::server
