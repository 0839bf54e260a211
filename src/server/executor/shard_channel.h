// This file defines how a client's request reaches a shard. See docs/contributors/architecture.md.
#pragma once

#include <optional>
#include <string_view>

#include "base/slot.h"
#include "commands/command_spec.h"
#include "store/database.h"

namespace keelkv::server {

// Represents a parsed request. It refers to its session's input.
struct ClientRequest {
  const commands::CommandSpec* spec = nullptr;  // It is null if the command table rejects it.
  commands::Arguments arguments;
  const store::KeyLocation* first_key = nullptr;  // It is null, or locates argument 1.
  std::string_view bytes = {};                    // This is the request's encoding.
  std::optional<Slot> slot = {};                  // locate_request() sets this.
  // Only an endpoint admits this. `slot` is then that of any key.
  bool has_several_slots = false;
};

// Says how an attempt to execute a request has ended.
enum class Dispatch : std::uint8_t {
  kExecuted,   // Its handler has run. The session's RequestState tells whether it has finished.
  kRefused,    // Session::write_failure() has written its reply.
  kQueued,     // It is part of an open MULTI block.
  kForwarded,  // A channel has taken it, and completes it later.
  kWaiting,    // It has had no effect, and is submitted again after the session's wakeup.
};

// Takes the checked requests of one client for one shard, which executes them in order.
class ShardChannel {
 public:
  virtual ~ShardChannel() = default;

  // Precondition: the session's state is kExecuting, and locate_request() has succeeded.
  virtual Dispatch submit_request(const ClientRequest& request) = 0;
};

inline constexpr std::string_view kCrossSlotError =
    "CROSSSLOT Keys in request don't hash to the same slot";

inline bool has_single_key(const commands::CommandSpec& spec) {
  return spec.keys.first == 1 && spec.keys.last == 1 && !spec.has_movable_keys();
}

// Stores the slot of the request's keys in `slot`, unless it has none. Returns false if they are in
// several slots, or in another one than `slot` already holds.
bool merge_key_slots(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot>& slot);

// Sets the slot of `request`, unless it has no keys. Returns false if they are in several slots.
inline bool locate_request(ClientRequest& request) {
  if (!has_single_key(*request.spec)) [[unlikely]] {
    return merge_key_slots(*request.spec, request.arguments, request.slot);
  }
  request.slot =
      request.first_key != nullptr ? request.first_key->table : get_key_slot(request.arguments[1]);
  return true;
}

}  // namespace keelkv::server
