// Until the cutover, only the source may expire data: a write that it executed before a deadline
// can reach the target after it. The target therefore stores each deadline postponed by a constant,
// and each slot has an index of the keys whose deadlines the cutover must restore.
#pragma once

#include "client/cluster_client.h"
#include "rdb/value.h"

namespace keelkv::migration {

// This is about 71,000 years. Deadlines up to it are postponed into the range above it, which Lua's
// numbers hold exactly, so a stored deadline shows whether it is postponed.
inline constexpr std::int64_t kPostponementMs = std::int64_t{1} << 51;

// Refuses a deadline in the range of the postponed ones, and returns a later one unchanged.
Result<UnixMilliseconds> postpone_deadline(UnixMilliseconds deadline);
// Inverts postpone_deadline(), and returns any other deadline unchanged.
UnixMilliseconds restore_deadline(UnixMilliseconds deadline);
// Returns whether `value` is a hash with field deadlines.
Result<bool> postpone_field_deadlines(rdb::Value& value);

// Which deadlines of a key may be postponed. The value is the first byte of its index entry.
enum class DeadlineScope : char { kKey = 'k', kKeyAndFields = 'f' };

// The fields of a larger hash get their own index entries, so that a write causes no further scan.
inline constexpr std::size_t kMaxSmallHashSize = 256;

client::Request make_index_insertion(std::string_view key, DeadlineScope scope);
// Only the script of SlotWriter can execute the result.
client::Request make_field_index_insertion(std::string_view key, std::vector<std::string> fields);
client::Request make_index_removal(std::string_view key);

// Restores the deadlines after `horizon`, while writes continue, and returns the number of keys
// that it examined. A slot's marker expires with the first of these deadlines, which forces a
// reload if no cutover has succeeded by then.
Result<std::uint64_t> restore_distant_deadlines(client::ClusterClient& target,
                                                UnixMilliseconds horizon);

// Restores the remaining deadlines and deletes the markers and checkpoints. Fails if a marker is
// not of the generation that `generations` holds for its slot.
Status finish_slots(client::ClusterClient& target, std::span<const std::string> generations);

}  // namespace keelkv::migration
