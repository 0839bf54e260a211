#include "log/reader/committed_reader.h"

#include <algorithm>
#include <set>

#include "log/protocol/membership.h"

namespace keelkv::log {

// The member with the highest position has every committed entry. A longer log of an older epoch
// ends with entries that will be truncated.
std::optional<Lsn> LogExtents::find_acknowledged_bound() const {
  std::set<std::string_view> sites;
  for (const MemberExtent& member : members) sites.insert(member.node.site);
  if (sites.size() < kQuorumSize) return std::nullopt;
  return std::ranges::max_element(members, {}, &MemberExtent::get_end)->extent.last_lsn;
}

bool LogExtents::may_contain(Position position) const {
  const std::optional<Lsn> bound = find_acknowledged_bound();
  if (!bound || *bound > position.lsn) return true;
  const Position end = std::ranges::max_element(members, {}, &MemberExtent::get_end)->get_end();
  return *bound == position.lsn && (end.epoch == 0 || end.lsn != *bound || end == position);
}

bool LogExtents::is_trimmed(Lsn lsn) const {
  return !members.empty() && std::ranges::all_of(members, [lsn](const MemberExtent& member) {
    return member.extent.trim_lsn >= lsn;
  });
}

bool LogExtents::is_absent_from_every_site(Lsn lsn) const {
  std::set<std::string_view> sites;
  for (const std::vector<MemberExtent>* group : {&members, &nonvoting_members}) {
    for (const MemberExtent& member : *group) {
      if (member.extent.trim_lsn < lsn && lsn <= member.extent.last_lsn) return false;
      sites.insert(member.node.site);
    }
  }
  return sites.size() >= kMemberCount;
}

Lsn LogExtents::get_commit_lsn() const {
  Lsn lsn = 0;
  for (const MemberExtent& member : members) lsn = std::max(lsn, member.extent.commit_lsn);
  return lsn;
}

Position LogExtents::get_snapshot_position() const {
  Position position;
  for (const MemberExtent& member : members) position = std::max(position, member.extent.snapshot);
  return position;
}

std::vector<io::PeerAddress> LogExtents::list_nodes() const {
  std::vector<io::PeerAddress> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), &MemberExtent::node);
  return nodes;
}

CommittedReader::CommittedReader(LogNodes& nodes, ShardId shard, const LogExtents& extents,
                                 Position position)
    : nodes_(nodes),
      shard_(shard),
      members_(extents.members),
      commit_lsn_(extents.get_commit_lsn()),
      position_(position),
      member_index_(shard % std::max<std::size_t>(members_.size(), 1)) {}

Result<std::string> CommittedReader::read_entries() {
  std::string failures;
  for (std::size_t attempt = 0; attempt < members_.size(); ++attempt) {
    Result<std::string> entries = read_from_member(members_[member_index_]);
    if (entries) return entries;
    failures.append("; ").append(entries.error().message);
    member_index_ = (member_index_ + 1) % members_.size();
    connection_.reset();
  }
  return make_error(ErrorCode::kUnavailable, "no member continues the log after lsn {}{}",
                    position_.lsn, failures);
}

Result<std::string> CommittedReader::read_from_member(const MemberExtent& member) {
  if (!connection_) connection_ = nodes_.open_connection(member.node);
  // Above its own commit LSN, a member may hold entries that will be truncated.
  KEELKV_ASSIGN_OR_RETURN(std::string entries,
                          connection_->read_entries({shard_, position_, member.extent.commit_lsn}));
  Position position = position_;
  std::string_view remaining = entries;
  do {
    const std::optional<EntryView> entry = take_verified_entry(remaining);
    if (!entry || entry->header.first_lsn != position.lsn + 1) {
      return make_error(ErrorCode::kCorruption, "node {:?} sent a bad entry after lsn {}",
                        member.node.node, position.lsn);
    }
    position = entry->get_end();
  } while (!remaining.empty());
  position_ = position;
  return entries;
}

}  // namespace keelkv::log
