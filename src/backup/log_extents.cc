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

log::Position get_end_position(const MemberExtent& member) {
  return {member.extent.last_epoch, member.extent.last_lsn};
}

}  // namespace

// The member with the highest position has every committed entry. A longer log of an older epoch
// ends with entries that will be truncated.
std::optional<Lsn> LogExtents::find_acknowledged_bound() const {
  std::set<std::string_view> sites;
  for (const MemberExtent& member : members) sites.insert(member.node.site);
  if (sites.size() < log::kQuorumSize) return std::nullopt;
  return std::ranges::max_element(members, {}, get_end_position)->extent.last_lsn;
}

bool LogExtents::may_contain(log::Position position) const {
  const std::optional<Lsn> bound = find_acknowledged_bound();
  if (!bound || *bound > position.lsn) return true;
  const log::Position end =
      get_end_position(*std::ranges::max_element(members, {}, get_end_position));
  return *bound == position.lsn && (end.epoch == 0 || end.lsn != *bound || end == position);
}

void LogExtents::adopt_nonvoting_members() {
  if (find_acknowledged_bound()) return;
  std::set<std::string_view> sites;
  Epoch latest_epoch = 0;
  for (const std::vector<MemberExtent>* group : {&members, &nonvoting_members}) {
    for (const MemberExtent& member : *group) {
      sites.insert(member.node.site);
      latest_epoch = std::max(latest_epoch, member.extent.last_epoch);
    }
  }
  if (sites.size() < log::kMemberCount || latest_epoch == 0) return;
  for (const MemberExtent& member : nonvoting_members) {
    if (member.extent.last_epoch == latest_epoch) members.push_back(member);
  }
}

void LogExtents::adopt_latest_log() {
  if (!find_acknowledged_bound()) return;
  log::LogExtent& latest = std::ranges::max_element(members, {}, get_end_position)->extent;
  latest.commit_lsn = latest.last_lsn;
  for (MemberExtent& member : members) {
    member.extent.last_lsn = std::min(member.extent.last_lsn, latest.last_lsn);
  }
}

bool LogExtents::is_trimmed(Lsn lsn) const {
  return !members.empty() && std::ranges::all_of(members, [lsn](const MemberExtent& member) {
    return member.extent.trim_lsn >= lsn;
  });
}

Lsn LogExtents::get_commit_lsn() const {
  Lsn lsn = 0;
  for (const MemberExtent& member : members) lsn = std::max(lsn, member.extent.commit_lsn);
  return lsn;
}

log::Position LogExtents::get_snapshot_position() const {
  log::Position position;
  for (const MemberExtent& member : members) position = std::max(position, member.extent.snapshot);
  return position;
}

std::vector<io::PeerAddress> LogExtents::list_nodes() const {
  std::vector<io::PeerAddress> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), &MemberExtent::node);
  return nodes;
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

CommittedReader::CommittedReader(LogNodes& nodes, ShardId shard, const LogExtents& extents,
                                 log::Position position)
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
  log::Position position = position_;
  std::string_view remaining = entries;
  do {
    const std::optional<log::EntryView> entry = log::take_verified_entry(remaining);
    if (!entry || entry->header.first_lsn != position.lsn + 1) {
      return make_error(ErrorCode::kCorruption, "node {:?} sent a bad entry after lsn {}",
                        member.node.node, position.lsn);
    }
    position = entry->get_end();
  } while (!remaining.empty());
  position_ = position;
  return entries;
}

}  // namespace keelkv::backup
