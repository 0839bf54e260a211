#pragma once

#include <optional>
#include <string>
#include <vector>

#include "commands/command_spec.h"
#include "shard/shard.h"

namespace keelkv::server {

// A forwarded XREAD BLOCK whose IDs `$` no primary has resolved yet. They mean the last IDs at the
// arrival of the request. The gateway's copy may lag, so it gives only a lower bound for that
// state.
class UnresolvedRead {
 public:
  // An endpoint's clock and that of a primary are assumed to differ by at most this much.
  static constexpr Duration kMaxClockDifference = 250ms;
  static constexpr std::string_view kSkippedEntryCause =
      "A failure has delayed this read from '$', which may have missed an entry; nothing was "
      "executed";

  static bool has_unresolved_id(const commands::CommandSpec& spec, commands::Arguments arguments);

  // An endpoint has no copy. This returns whether `resolved_bytes` replace each `$` of
  // `request_bytes` with the ID of an empty stream, or with one that was generated before `time`.
  static bool has_only_ids_before(std::string_view request_bytes, std::string_view resolved_bytes,
                                  UnixMilliseconds time);

  // Precondition: has_unresolved_id(). `shard` may be null.
  UnresolvedRead(const commands::CommandSpec& spec, commands::Arguments arguments,
                 const shard::Shard* shard, std::uint64_t open_count);

  // Returns Gateway::get_open_count() at the arrival of the request.
  std::uint64_t get_open_count() const { return open_count_; }

  // Returns `request_bytes` with the IDs resolved, or nullopt if a last ID may have changed since
  // the arrival. Precondition: `shard` has applied a record that was logged after the arrival.
  std::optional<std::string> resolve_request(std::string_view request_bytes,
                                             const shard::Shard& shard) const;

 private:
  // Returns an ID for each `$`, or none if `shard` cannot tell all of them.
  std::vector<std::string> read_last_ids(commands::Arguments arguments,
                                         const shard::Shard& shard) const;

  const commands::CommandSpec& spec_;
  std::uint64_t open_count_;
  std::vector<std::string> initial_ids_;
};

}  // namespace keelkv::server
