// Reading committed entries from the log nodes, without taking part in the log protocol.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "log/snapshot/bulk_client.h"

namespace keelkv::backup {

struct MemberExtent {
  io::PeerAddress node;
  log::LogExtent extent;
};

// One log, as the members that answered describe it.
struct LogSurvey {
  // Only voting members: another may hold a history that a forced recovery has discarded.
  std::vector<MemberExtent> members;

  // Returns an LSN at or above every write that was acknowledged before the survey began. Such a
  // write is in two sites, so one of any two sites has it. Returns nothing without two sites.
  std::optional<Lsn> find_acknowledged_bound() const;

  // Returns true if every member has trimmed `lsn`.
  bool is_trimmed(Lsn lsn) const;

  Lsn get_commit_lsn() const;
  Lsn get_snapshot_lsn() const;
  std::vector<io::PeerAddress> list_nodes() const;
};

// Asks `nodes` in parallel, and passes `hold` to each. Leaves out those that do not answer.
std::map<ShardId, LogSurvey> survey_logs(const io::PeerContext& context,
                                         const std::set<io::PeerAddress>& nodes,
                                         const std::optional<log::HoldTrimming>& hold);

// Reads one log's entries that were committed at the time of a survey.
class CommittedReader {
 public:
  CommittedReader(const io::PeerContext& context, ShardId shard, const LogSurvey& survey,
                  log::Position position);

  log::Position get_position() const { return position_; }
  bool is_at_end() const { return position_.lsn >= commit_lsn_; }

  // Returns at least one verified entry, and advances the position. Precondition: !is_at_end().
  Result<std::string> read_entries();

 private:
  Result<std::string> read_from_member(const MemberExtent& member);

  const io::PeerContext& context_;
  const ShardId shard_;
  const std::vector<MemberExtent> members_;
  const Lsn commit_lsn_;
  log::Position position_;
  std::size_t member_index_ = 0;
  std::optional<log::BulkClient> client_;
};

}  // namespace keelkv::backup
