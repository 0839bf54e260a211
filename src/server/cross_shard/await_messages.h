// KEELKV AWAIT header key ... tells a front which keys of a blocking command have something to
// take. It changes nothing. await_messages.proto has the schemas, and
// docs/contributors/transactions.md the rules.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace keelkv::server::cross_shard {

struct AwaitRequest {
  static constexpr bool kHasSchema = true;

  std::string command;  // This is the name of the client's command.
  // XREAD waits for an entry above the ID of each key, which may be `$`.
  std::vector<std::string> last_ids = {};
  std::string group = {};  // XREADGROUP waits for an entry that this group has not received.
  bool blocks = false;     // The reply waits until a key is ready.
  // Otherwise such a key is ready for the WRONGTYPE error of a pop or XREAD.
  bool ignores_other_types = false;
  bool is_secondary = false;  // See BlockingRequest.
};

struct AwaitResult {
  static constexpr bool kHasSchema = true;

  std::optional<std::uint32_t> ready_index = {};  // This is the lowest one.
  std::vector<std::string> last_ids = {};         // These resolve the IDs of XREAD.
  bool has_stale_slot = false;                    // The shard does not serve one of the keys.
};

}  // namespace keelkv::server::cross_shard
