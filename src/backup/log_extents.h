// Reading committed entries from the log nodes, without taking part in the log protocol.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "backup/log_nodes.h"

namespace keelkv::backup {

struct MemberExtent {
  io::PeerAddress node;
  log::LogExtent extent;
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
  bool may_contain(log::Position position) const;

  // A member that has rebooted votes again only under a leader, which a removed shard never gets.
  // If every site has answered, this counts those whose logs end in the latest epoch as members.
  void adopt_nonvoting_members();

  // Makes the whole log of the member with the highest position readable. That log has every
  // committed entry, and may end with uncommitted ones. Does nothing without two sites.
  void adopt_latest_log();

  // Returns true if every member has trimmed `lsn`.
  bool is_trimmed(Lsn lsn) const;

  Lsn get_commit_lsn() const;
  log::Position get_snapshot_position() const;
  std::vector<io::PeerAddress> list_nodes() const;
};

struct ClusterExtents {
  std::map<ShardId, LogExtents> logs;
  // The median of the sites' clocks before and after they listed their logs. Of two sites, they are
  // the earlier and the later clock, so that one wrong clock only widens the range.
  UnixMilliseconds start_time = 0;
  UnixMilliseconds end_time = 0;
};

// Asks `addresses` in parallel, and passes `hold` to each. Leaves out the nodes that do not answer,
// and those of another cluster than `cluster_id`, which is empty if it is unknown. Fails unless two
// sites remain, with kAlreadyExists if two sites have another cluster.
Result<ClusterExtents> query_extents(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                                     const std::optional<log::HoldTrimming>& hold,
                                     std::string_view cluster_id);

// Works like query_extents() for the system log alone, and takes whichever nodes answer.
Result<LogExtents> query_system_log(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                                    std::string_view cluster_id,
                                    const std::optional<log::HoldTrimming>& hold = {});

// A node that does not answer keeps its previous hold until that expires.
void send_trim_hold(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                    const log::HoldTrimming& hold);

// Reads one log's entries that were committed at the time of a query.
class CommittedReader {
 public:
  CommittedReader(LogNodes& nodes, ShardId shard, const LogExtents& extents,
                  log::Position position);

  log::Position get_position() const { return position_; }
  bool is_at_end() const { return position_.lsn >= commit_lsn_; }

  // Returns at least one verified entry, and advances the position. Precondition: !is_at_end().
  Result<std::string> read_entries();

 private:
  Result<std::string> read_from_member(const MemberExtent& member);

  LogNodes& nodes_;
  const ShardId shard_;
  const std::vector<MemberExtent> members_;
  const Lsn commit_lsn_;
  log::Position position_;
  std::size_t member_index_ = 0;
  std::unique_ptr<LogNodeConnection> connection_;
};

}  // namespace keelkv::backup
