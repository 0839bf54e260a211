// Describes which log nodes store a log. docs/contributors/log-protocol.md explains incarnations
// and generations.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace keelkv::log {

// A log has one member in each site. A member's index in the Membership never changes.
inline constexpr std::size_t kMemberCount = 3;
inline constexpr std::size_t kQuorumSize = 2;

// Identifies a log node for as long as it can prove that its disk is current. It is random, and
// never 0.
using Incarnation = std::uint64_t;

// Identifies one LogSession. It is random, and never 0.
using ProposerId = std::uint64_t;

// An empty ID is unknown, and differs from no other.
inline bool are_different_clusters(std::string_view cluster_id, std::string_view other_id) {
  return !cluster_id.empty() && !other_id.empty() && cluster_id != other_id;
}

struct NodeAddress {
  std::string name;
  std::string site;
  std::string host;
  std::uint16_t port = 0;  // This is the peer port.

  auto operator<=>(const NodeAddress&) const = default;
};

// Represents the voting member that a move replaces.
struct Predecessor {
  NodeAddress node;
  Incarnation incarnation = 0;
  Epoch generation = 0;

  bool operator==(const Predecessor&) const = default;
};

struct Member {
  static constexpr std::size_t kReleasedFieldCount = 5;
  NodeAddress node;
  Incarnation incarnation = 0;
  // This is the epoch of the election that installed `incarnation`. 0 for a member named at
  // creation.
  Epoch generation = 0;
  // This is the epoch of the election in which `node` took over from another node of its site, or
  // was forced.
  Epoch move_epoch = 0;
  // This is the epoch of the last forced recovery that the member missed. It discards all older
  // data.
  Epoch discard_epoch = 0;
  // It votes in elections instead of this incarnation, until that has voted.
  std::optional<Predecessor> predecessor;

  bool operator==(const Member&) const = default;
};

using Membership = std::array<Member, kMemberCount>;

// Returns true if `member` replaces `other`, which has the same index.
bool supersedes(const Member& member, const Member& other);

// Returns true if merging `membership` into `other` would change `other`.
bool has_newer_member(const Membership& membership, const Membership& other);

// Replaces each member of `membership` that its counterpart in `other` supersedes, and keeps the
// higher discard_epoch of the two.
void merge_membership(Membership& membership, const Membership& other);

// Returns true if `membership` contains the predecessor of `successor`, or contains `successor`
// with a predecessor.
bool confirms_predecessor(const Membership& membership, const Member& successor);

// The bits of an epoch above these count the forced recoveries, so no clock can outrank one. Tools
// read an epoch as a double, which is exact for the first 63.
inline constexpr int kEpochTimeBits = 47;

std::uint64_t get_recovery_count(Epoch epoch);
// The result is at least the wall clock of the last election that skipped epochs.
std::uint64_t get_epoch_time(Epoch epoch);

// Returns the epoch of the last forced recovery, or a later one once all members have moved.
Epoch get_recovery_epoch(const Membership& membership);

// Returns true if a forced recovery has followed `epoch`, or all members have moved since.
bool was_forced_after(const Membership& membership, Epoch epoch);

std::optional<std::size_t> find_member_index(const Membership& membership,
                                             std::string_view node_name);

}  // namespace keelkv::log
