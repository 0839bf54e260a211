// Asks the log nodes for their logs and clocks, and passes them the trim hold.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "log/reader/committed_reader.h"

namespace keelkv::backup {

using log::CommittedReader;
using log::LogExtents;
using log::LogNodeConnection;
using log::LogNodes;
using log::MemberExtent;

// A member that has rebooted votes again only under a leader, which a removed shard never gets.
// If every site has answered, this counts those whose logs end in the latest epoch as members.
void adopt_nonvoting_members(LogExtents& extents);

// Makes the whole log of the member with the highest position readable. That log has every
// committed entry, and may end with uncommitted ones. Does nothing without two sites.
void adopt_latest_log(LogExtents& extents);

// Appends to `ranges` those of the committed entries in (base_lsn, end.lsn] that fewer than two
// members have received soon after their timestamps. If only one of `extents` has an entry, that
// member decides. All were committed by `now`.
void collect_late_entries(const LogExtents& extents, Lsn base_lsn, log::Position end,
                          UnixMilliseconds now, std::vector<log::LateEntries>& ranges);

struct ClusterExtents {
  std::map<ShardId, LogExtents> logs;
  // The median of the sites' clocks before and after they listed their logs. Of two sites, they are
  // the earlier and the later clock, so that one wrong clock only widens the range.
  UnixMilliseconds start_time = 0;
  UnixMilliseconds end_time = 0;
  bool may_run_previous_release = false;  // The archiver sets this from the cluster version.
  bool was_upgraded = false;              // An earlier release may have written a part of the logs.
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

}  // namespace keelkv::backup
