// This file has every way in which the server adapts to a client library. Each is explained in
// docs/developers: in pubsub.md, shard-addresses.md or blocking-commands.md.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/clock.h"

namespace keelkv::server {

struct ClientLibrary {
  std::string_view name_prefix = {};  // CLIENT SETINFO LIB-NAME supplies the name.
  // It resends a redirected request by that request's own key. Others follow the address in MOVED.
  bool routes_resend_by_key = false;
  // It ignores the address in MOVED, and accepts an empty range in CLUSTER SLOTS.
  bool needs_current_slot_owners = false;
  // Once a port has left its topology, it would try for about 4 s to end each subscription there
  // before it subscribes again. Some others would never renew a subscription that the server ends.
  bool needs_ended_subscriptions = false;
  // It subscribes to a shard channel on the new gateway only after a disconnection, and keeps its
  // subscriptions on each port that is listed.
  bool needs_closed_shard_subscriber = false;
  // It fails a blocking call this long after its timeout, and discards a later element.
  std::optional<Duration> late_pop_margin = {};
};

inline constexpr std::array kClientLibraries{
    ClientLibrary{.name_prefix = "redis-py", .routes_resend_by_key = true},
    ClientLibrary{.name_prefix = "valkey-py", .routes_resend_by_key = true},
    ClientLibrary{.name_prefix = "node-redis",
                  .routes_resend_by_key = true,
                  .needs_current_slot_owners = true},
    ClientLibrary{
        .name_prefix = "Glide", .needs_ended_subscriptions = true, .late_pop_margin = 500ms},
    ClientLibrary{.name_prefix = "ioredis", .needs_closed_shard_subscriber = true},
};

// Returns the defaults for an unknown `library_name`.
constexpr ClientLibrary get_client_library(std::string_view library_name) {
  for (const ClientLibrary& library : kClientLibraries) {
    if (library_name.starts_with(library.name_prefix)) return library;
  }
  return {};
}

}  // namespace keelkv::server
