#include "server/executor/message_outbox.h"

#include <fmt/format.h>

namespace keelkv::server {
namespace {

constexpr std::string_view kKeyspaceChannelPrefix = "__keyspace@0__:";

}  // namespace

std::string_view get_event_key(const Message& event) {
  const std::string_view channel = event.channel;
  return channel.starts_with(kKeyspaceChannelPrefix) ? channel.substr(kKeyspaceChannelPrefix.size())
                                                     : event.payload;
}

void MessageOutbox::add_keyspace_event(std::string_view event, std::string_view key) {
  if (!subscriptions_.has_event_receivers()) return;
  if (settings_.publishes_keyspace_channel) {
    add_message({MessageScope::kPort, fmt::format("{}{}", kKeyspaceChannelPrefix, key),
                 std::string(event)});
  }
  if (settings_.publishes_keyevent_channel) {
    add_message({MessageScope::kPort, fmt::format("__keyevent@0__:{}", event), std::string(key)});
  }
}

void MessageOutbox::add_creation_event(std::string_view name) {
  if ((settings_.commands.enabled_event_classes & commands::kNewKeyEvent) != 0) {
    add_keyspace_event("new", name);
  }
}

void MessageOutbox::add_expiry_event(std::string_view name) {
  if ((settings_.commands.enabled_event_classes & commands::kExpiredEvent) != 0) {
    add_keyspace_event("expired", name);
  }
}

void MessageOutbox::add_field_expiry_events(std::string_view name, bool is_key_deleted) {
  const std::uint32_t event_classes = settings_.commands.enabled_event_classes;
  if ((event_classes & commands::kExpiredEvent) != 0) add_keyspace_event("hexpired", name);
  if ((event_classes & commands::kGenericEvent) != 0 && is_key_deleted) {
    add_keyspace_event("del", name);
  }
}

}  // namespace keelkv::server
