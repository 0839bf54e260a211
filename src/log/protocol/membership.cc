#include "log/protocol/membership.h"

#include <algorithm>
#include <tuple>

namespace keelkv::log {

bool supersedes(const Member& member, const Member& other) {
  // A move outranks any generation of the former node, whose data is stale but looks intact.
  const auto get_order = [](const Member& value) {
    return std::tie(value.move_epoch, value.generation, value.incarnation);
  };
  return get_order(member) > get_order(other);
}

bool has_newer_member(const Membership& membership, const Membership& other) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (supersedes(membership[index], other[index]) ||
        membership[index].discard_epoch > other[index].discard_epoch) {
      return true;
    }
  }
  return false;
}

void merge_membership(Membership& membership, const Membership& other) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    Member& member = membership[index];
    const Epoch discard_epoch = std::max(member.discard_epoch, other[index].discard_epoch);
    if (supersedes(other[index], member)) member = other[index];
    member.discard_epoch = discard_epoch;
  }
}

bool confirms_predecessor(const Membership& membership, const Member& successor) {
  const auto get_identity = [](const auto& member) {
    return std::pair(member.incarnation, member.generation);
  };
  return successor.predecessor && std::ranges::any_of(membership, [&](const Member& member) {
           return get_identity(member) == get_identity(*successor.predecessor) ||
                  (get_identity(member) == get_identity(successor) && member.predecessor);
         });
}

std::uint64_t get_recovery_count(Epoch epoch) { return std::uint64_t{epoch} >> kEpochTimeBits; }

std::uint64_t get_epoch_time(Epoch epoch) {
  return std::uint64_t{epoch} % (std::uint64_t{1} << kEpochTimeBits);
}

Epoch get_recovery_epoch(const Membership& membership) {
  return std::ranges::min_element(membership, {}, &Member::move_epoch)->move_epoch;
}

bool was_forced_after(const Membership& membership, Epoch epoch) {
  return get_recovery_epoch(membership) > epoch;
}

std::optional<std::size_t> find_member_index(const Membership& membership,
                                             std::string_view node_name) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (membership[index].node.name == node_name) return index;
  }
  return std::nullopt;
}

}  // namespace keelkv::log
