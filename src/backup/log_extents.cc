#include "backup/log_extents.h"

#include <algorithm>
#include <future>

#include "base/injection.h"
#include "base/logging.h"
#include "base/thread_start.h"
#include "log/protocol/membership.h"

namespace keelkv::backup {
namespace {

// A wider range would delay the recorded removal of a shard beyond the trim hold on its log.
constexpr Duration kMaxClockDifference = 10s;

struct NodeQuery {
  io::PeerAddress address;
  std::unique_ptr<LogNodeConnection> connection;
  UnixMilliseconds start_time = 0;
  std::vector<log::LogExtent> extents;
  UnixMilliseconds end_time = 0;
};

// Runs `step` for all queries in parallel, and removes those for which it fails.
void run_step(std::vector<NodeQuery>& queries, const std::function<Status(NodeQuery&)>& step) {
  std::vector<std::future<Status>> results;
  results.reserve(queries.size());
  for (NodeQuery& query : queries) {
    results.push_back(start_async([&] { return step(query); }));
  }
  std::vector<NodeQuery> remaining_queries;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    if (const Status status = results[index].get()) {
      remaining_queries.push_back(std::move(queries[index]));
    } else {
      log_warning("{}", status.error().message);
    }
  }
  queries = std::move(remaining_queries);
}

std::vector<NodeQuery> start_queries(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                                     const std::optional<log::HoldTrimming>& hold) {
  std::vector<NodeQuery> queries;
  queries.reserve(addresses.size());
  for (const io::PeerAddress& address : addresses) queries.push_back({address});
  run_step(queries, [&](NodeQuery& query) {
    query.connection = nodes.open_connection(query.address);
    return hold ? query.connection->hold_trimming(*hold) : Status();
  });
  return queries;
}

Status read_extents(NodeQuery& query) {
  KEELKV_ASSIGN_OR_RETURN(query.extents, query.connection->list_logs());
  return {};
}

std::map<ShardId, LogExtents> group_extents(const std::vector<NodeQuery>& queries) {
  std::map<ShardId, LogExtents> logs;
  for (const NodeQuery& query : queries) {
    for (const log::LogExtent& extent : query.extents) {
      LogExtents& log = logs[extent.shard];
      (extent.is_voting ? log.members : log.nonvoting_members).push_back({query.address, extent});
    }
  }
  return logs;
}

// Returns the lower median in the order of `compare`.
UnixMilliseconds find_median(std::vector<UnixMilliseconds> times, auto compare) {
  std::ranges::sort(times, compare);
  return times[(times.size() - 1) / 2];
}

// Each site has one vote, because its log nodes may share a machine. So may the archiver, whose
// clock has no vote.
UnixMilliseconds find_median_time(const std::vector<NodeQuery>& queries,
                                  UnixMilliseconds NodeQuery::* reading, auto compare) {
  std::map<std::string_view, std::vector<UnixMilliseconds>> times_by_site;
  for (const NodeQuery& query : queries)
    times_by_site[query.address.site].push_back(query.*reading);
  std::vector<UnixMilliseconds> site_times;
  site_times.reserve(times_by_site.size());
  for (const auto& [site, times] : times_by_site) site_times.push_back(find_median(times, compare));
  return find_median(std::move(site_times), compare);
}

Status remove_other_clusters(std::vector<NodeQuery>& queries, std::string_view cluster_id) {
  std::set<std::string> other_sites;
  std::string other_id;
  std::erase_if(queries, [&](const NodeQuery& query) {
    const auto other = std::ranges::find_if(query.extents, [&](const log::LogExtent& extent) {
      return log::are_different_clusters(cluster_id, extent.cluster_id);
    });
    if (other == query.extents.end()) return false;
    other_id = other->cluster_id;
    other_sites.insert(query.address.site);
    log_warning("node {:?} belongs to cluster {:?}", query.address.node, other_id);
    return true;
  });
  if (other_sites.size() < log::kQuorumSize) return {};
  return make_error(ErrorCode::kAlreadyExists, "the archive is of cluster {:?}, not of {:?}",
                    cluster_id, other_id);
}

}  // namespace

void adopt_nonvoting_members(LogExtents& extents) {
  if (extents.find_acknowledged_bound()) return;
  std::set<std::string_view> sites;
  Epoch latest_epoch = 0;
  for (const std::vector<MemberExtent>* group : {&extents.members, &extents.nonvoting_members}) {
    for (const MemberExtent& member : *group) {
      sites.insert(member.node.site);
      latest_epoch = std::max(latest_epoch, member.extent.last_epoch);
    }
  }
  if (sites.size() < log::kMemberCount || latest_epoch == 0) return;
  for (const MemberExtent& member : extents.nonvoting_members) {
    if (member.extent.last_epoch == latest_epoch) extents.members.push_back(member);
  }
}

void adopt_latest_log(LogExtents& extents) {
  if (!extents.find_acknowledged_bound()) return;
  log::LogExtent& latest =
      std::ranges::max_element(extents.members, {}, &MemberExtent::get_end)->extent;
  latest.commit_lsn = latest.last_lsn;
  for (MemberExtent& member : extents.members) {
    member.extent.last_lsn = std::min(member.extent.last_lsn, latest.last_lsn);
  }
}

void collect_late_entries(const LogExtents& extents, Lsn base_lsn, log::Position end,
                          UnixMilliseconds now, std::vector<log::LateEntries>& ranges) {
  constexpr std::size_t kMaxRangeCount = 64;
  // A member of an earlier epoch may end with other entries.
  const auto get_shared_lsn = [&](const log::LogExtent& extent) {
    return extent.last_epoch >= end.epoch ? extent.last_lsn : extent.commit_lsn;
  };
  // Between two of these, no member's arrival time changes.
  std::set<Lsn> last_lsns{end.lsn};
  for (const MemberExtent& member : extents.members) {
    last_lsns.insert(get_shared_lsn(member.extent));
    for (const log::LateEntries& range : member.extent.late_entries)
      last_lsns.insert({range.first_lsn - 1, range.last_lsn});
  }
  for (const Lsn lsn : last_lsns) {
    if (lsn <= base_lsn || lsn > end.lsn) continue;
    std::vector<UnixMilliseconds> times;
    for (const auto& [address, extent] : extents.members) {
      if (lsn > get_shared_lsn(extent)) continue;
      times.push_back(extent.reports_late_entries ? log::find_late_arrival(extent.late_entries, lsn)
                                                  : now);
    }
    if (times.empty()) times.push_back(now);
    std::ranges::sort(times);
    const Lsn first_lsn = std::exchange(base_lsn, lsn) + 1;
    if (const UnixMilliseconds time = times[std::min(times.size(), log::kQuorumSize) - 1];
        time != 0)
      log::add_late_entries({first_lsn, lsn, time}, kMaxRangeCount, ranges);
  }
}

Result<ClusterExtents> query_extents(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                                     const std::optional<log::HoldTrimming>& hold,
                                     std::string_view cluster_id) {
  // The steps are separate, so that every node's readings enclose every node's list.
  std::vector<NodeQuery> queries = start_queries(nodes, addresses, hold);
  run_step(queries, [](NodeQuery& query) -> Status {
    KEELKV_ASSIGN_OR_RETURN(query.start_time, query.connection->read_clock());
    return {};
  });
  run_step(queries, read_extents);
  run_step(queries, [](NodeQuery& query) -> Status {
    KEELKV_ASSIGN_OR_RETURN(query.end_time, query.connection->read_clock());
    return {};
  });
  KEELKV_RETURN_IF_ERROR(remove_other_clusters(queries, cluster_id));

  ClusterExtents cluster{.logs = group_extents(queries)};
  std::set<std::string_view> sites;
  for (const NodeQuery& query : queries) sites.insert(query.address.site);
  if (sites.size() < log::kQuorumSize) {
    return make_error(ErrorCode::kUnavailable, "fewer than two sites answer");
  }
  cluster.start_time = find_median_time(queries, &NodeQuery::start_time, std::less());
  cluster.end_time = find_median_time(queries, &NodeQuery::end_time, std::greater());
  const Duration difference =
      1ms *
      (find_median_time(queries, &NodeQuery::start_time, std::greater()) - cluster.start_time);
  if (difference > kMaxClockDifference) {
    return make_error(
        ErrorCode::kUnavailable,
        "the log nodes' clocks differ by {:g} s, and too few answer to tell which is right",
        to_seconds(difference));
  }
  if (reach_injection_point("bug_trust_archiver_clock")) {
    cluster.start_time = cluster.end_time = nodes.read_local_clock();
  }
  return cluster;
}

Result<LogExtents> query_system_log(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                                    std::string_view cluster_id,
                                    const std::optional<log::HoldTrimming>& hold) {
  std::vector<NodeQuery> queries = start_queries(nodes, addresses, hold);
  run_step(queries, read_extents);
  KEELKV_RETURN_IF_ERROR(remove_other_clusters(queries, cluster_id));
  return group_extents(queries)[kSystemShardId];
}

void send_trim_hold(LogNodes& nodes, const std::set<io::PeerAddress>& addresses,
                    const log::HoldTrimming& hold) {
  std::vector<NodeQuery> queries = start_queries(nodes, addresses, std::nullopt);
  // The rounds report the nodes that do not answer.
  run_step(queries, [&](NodeQuery& query) {
    std::ignore = query.connection->hold_trimming(hold);
    return Status();
  });
}

}  // namespace keelkv::backup
