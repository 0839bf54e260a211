#include "backup/log_survey.h"

#include <algorithm>
#include <future>

#include "base/logging.h"

namespace keelkv::backup {
namespace {

Result<std::vector<log::LogExtent>> query_node(const io::PeerContext& context,
                                               const io::PeerAddress& node,
                                               const std::optional<log::HoldTrimming>& hold) {
  log::BulkClient client(context, node);
  if (hold) KEELKV_RETURN_IF_ERROR(client.call(*hold));
  return client.call(log::ListLogs{});
}

}  // namespace

std::optional<Lsn> LogSurvey::find_acknowledged_bound() const {
  std::set<std::string_view> sites;
  Lsn bound = 0;
  for (const MemberExtent& member : members) {
    sites.insert(member.node.site);
    bound = std::max(bound, member.extent.last_lsn);
  }
  return sites.size() >= log::kQuorumSize ? std::optional(bound) : std::nullopt;
}

bool LogSurvey::is_trimmed(Lsn lsn) const {
  return !members.empty() && std::ranges::all_of(members, [lsn](const MemberExtent& member) {
    return member.extent.trim_lsn >= lsn;
  });
}

Lsn LogSurvey::get_commit_lsn() const {
  Lsn lsn = 0;
  for (const MemberExtent& member : members) lsn = std::max(lsn, member.extent.commit_lsn);
  return lsn;
}

Lsn LogSurvey::get_snapshot_lsn() const {
  Lsn lsn = 0;
  for (const MemberExtent& member : members) lsn = std::max(lsn, member.extent.snapshot.lsn);
  return lsn;
}

std::vector<io::PeerAddress> LogSurvey::list_nodes() const {
  std::vector<io::PeerAddress> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), &MemberExtent::node);
  return nodes;
}

std::map<ShardId, LogSurvey> survey_logs(const io::PeerContext& context,
                                         const std::set<io::PeerAddress>& nodes,
                                         const std::optional<log::HoldTrimming>& hold) {
  std::map<io::PeerAddress, std::future<Result<std::vector<log::LogExtent>>>> queries;
  for (const io::PeerAddress& node : nodes) {
    queries[node] = std::async(std::launch::async, query_node, context, node, hold);
  }
  std::map<ShardId, LogSurvey> surveys;
  for (auto& [node, query] : queries) {
    const Result<std::vector<log::LogExtent>> extents = query.get();
    if (!extents) {
      log_warning("{}", extents.error().message);
      continue;
    }
    for (const log::LogExtent& extent : *extents) {
      if (extent.is_voting) surveys[extent.shard].members.push_back({node, extent});
    }
  }
  return surveys;
}

CommittedReader::CommittedReader(const io::PeerContext& context, ShardId shard,
                                 const LogSurvey& survey, log::Position position)
    : context_(context),
      shard_(shard),
      members_(survey.members),
      commit_lsn_(survey.get_commit_lsn()),
      position_(position),
      member_index_(shard % std::max<std::size_t>(members_.size(), 1)) {}

Result<std::string> CommittedReader::read_entries() {
  std::string failures;
  for (std::size_t attempt = 0; attempt < members_.size(); ++attempt) {
    Result<std::string> entries = read_from_member(members_[member_index_]);
    if (entries) return entries;
    failures.append("; ").append(entries.error().message);
    member_index_ = (member_index_ + 1) % members_.size();
    client_.reset();
  }
  return make_error(ErrorCode::kUnavailable, "no member continues the log after lsn {}{}",
                    position_.lsn, failures);
}

Result<std::string> CommittedReader::read_from_member(const MemberExtent& member) {
  if (!client_) client_.emplace(context_, member.node);
  // Above its own commit LSN, a member may hold entries that will be truncated.
  KEELKV_ASSIGN_OR_RETURN(
      std::string entries,
      client_->call(log::ReadEntries{shard_, position_, member.extent.commit_lsn},
                    log::BulkClient::kTransferTimeout));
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
