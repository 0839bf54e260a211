// Keeps the statuses of other clusters from one session, and finds the cluster's ID for a client
// that does not know it yet.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "log/client/client_context.h"

namespace keelkv::log {

class ClusterIdentifier {
 public:
  ClusterIdentifier(ClientContext& context, ShardId shard_id)
      : context_(context), shard_id_(shard_id) {}

  // Returns false, and withholds `status`, if it names a cluster that is not known to be the
  // client's.
  bool admit_status(const NodeAddress& node, const LogStatus& status);
  std::optional<LogStatus> take_withheld_status(const std::string& node_name);
  bool is_in_other_cluster(const std::string& node_name) const;

  // Sets the client's cluster ID if it is unknown, to the one with which most sites report the log.
  // Returns true if it has. Otherwise call it again at get_next_attempt_time().
  bool identify_cluster(MonotonicTime now);
  MonotonicTime get_next_attempt_time() const { return next_attempt_time_; }

  // Returns true if two sites report the log of another cluster, and two have never reported it
  // with the client's ID.
  bool has_misidentified_cluster() const;

 private:
  struct WithheldStatus {
    std::string site;
    LogStatus status;
  };

  // Returns the sites that report the log, for each cluster ID among the withheld statuses.
  std::map<std::string, std::set<std::string>> list_withheld_sites() const;

  ClientContext& context_;
  const ShardId shard_id_;
  std::map<std::string, WithheldStatus> withheld_statuses_;  // The keys are node names.
  std::set<std::string> own_cluster_sites_;  // They have reported the log with the client's ID.
  // One site is enough to identify the cluster from this time on.
  MonotonicTime second_site_deadline_ = MonotonicTime::max();
  MonotonicTime next_attempt_time_ = MonotonicTime::max();
};

}  // namespace keelkv::log
