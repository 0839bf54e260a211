#include "log/protocol/membership.h"

#include <tuple>

namespace keelkv::log {

bool supersedes(const Member& member, const Member& other) {
  return std::tie(member.generation, member.discard_epoch, member.incarnation) >
         std::tie(other.generation, other.discard_epoch, other.incarnation);
}

bool has_newer_member(const Membership& membership, const Membership& other) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (supersedes(membership[index], other[index])) return true;
  }
  return false;
}

void merge_membership(Membership& membership, const Membership& other) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (supersedes(other[index], membership[index])) membership[index] = other[index];
  }
}

std::optional<std::size_t> find_member_index(const Membership& membership,
                                             std::string_view node_name) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (membership[index].node.name == node_name) return index;
  }
  return std::nullopt;
}

}  // namespace keelkv::log
