// Reads committed entries from the log nodes, without taking part in the log protocol.
#pragma once

#include <optional>
#include <vector>

#include "log/reader/log_nodes.h"

namespace keelkv::log {

struct MemberExtent {
  io::PeerAddress node;
  LogExtent extent;

  Position get_end() const { return {extent.last_epoch, extent.last_lsn}; }
};

// One log, as the members that answered describe it.
struct LogExtents {
  // Only voting members: another may hold a history that a forced recovery has discarded.
  std::vector<MemberExtent> members;
  std::vector<MemberExtent> nonvoting_members = {};

  // Returns an LSN at or above every write that was acknowledged before the query began. Such a
  // write is in two sites, so one of any two sites has it. Returns nothing without two sites.
  std::optional<Lsn> find_acknowledged_bound() const;

  // Returns false if the log is known to lack the entry at `position`, which was committed. A
  // longer log is checked when its entries are read.
  bool may_contain(Position position) const;

  // Returns true if every member has trimmed `lsn`.
  bool is_trimmed(Lsn lsn) const;
  // Returns true if every site has answered, and no member, voting or not, has `lsn`.
  bool is_absent_from_every_site(Lsn lsn) const;

  Lsn get_commit_lsn() const;
  Position get_snapshot_position() const;
  std::vector<io::PeerAddress> list_nodes() const;
};

// Reads one log's entries that were committed at the time of a query.
class CommittedReader {
 public:
  CommittedReader(LogNodes& nodes, ShardId shard, const LogExtents& extents, Position position);

  Position get_position() const { return position_; }
  bool is_at_end() const { return position_.lsn >= commit_lsn_; }

  // Returns at least one verified entry, and advances the position. Precondition: !is_at_end().
  Result<std::string> read_entries();

 private:
  Result<std::string> read_from_member(const MemberExtent& member);

  LogNodes& nodes_;
  const ShardId shard_;
  const std::vector<MemberExtent> members_;
  const Lsn commit_lsn_;
  Position position_;
  std::size_t member_index_ = 0;
  std::unique_ptr<LogNodeConnection> connection_;
};

}  // namespace keelkv::log
