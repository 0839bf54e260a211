#include "log/client/cluster_identifier.h"

#include <algorithm>

#include "base/logging.h"

namespace keelkv::log {
namespace {

constexpr Duration kSecondSiteTimeout = 1s;

}  // namespace

bool ClusterIdentifier::admit_status(const NodeAddress& node, const LogStatus& status) {
  const bool is_unidentified = context_.get_cluster_id().empty() && !status.cluster_id.empty();
  if (is_unidentified || context_.is_from_other_cluster(status)) {
    if (!is_unidentified && !withheld_statuses_.contains(node.name)) {
      log_warning("shard {}: ignoring log node {:?}, whose directory has cluster ID {} and not {}",
                  shard_id_, node.name, status.cluster_id, context_.get_cluster_id());
    }
    withheld_statuses_[node.name] = {node.site, status};
    return false;
  }
  if (status.exists && !status.cluster_id.empty()) own_cluster_sites_.insert(node.site);
  withheld_statuses_.erase(node.name);
  return true;
}

std::optional<LogStatus> ClusterIdentifier::take_withheld_status(const std::string& node_name) {
  auto entry = withheld_statuses_.extract(node_name);
  return entry ? std::optional(std::move(entry.mapped().status)) : std::nullopt;
}

bool ClusterIdentifier::is_in_other_cluster(const std::string& node_name) const {
  const auto entry = withheld_statuses_.find(node_name);
  return entry != withheld_statuses_.end() && context_.is_from_other_cluster(entry->second.status);
}

bool ClusterIdentifier::identify_cluster(MonotonicTime now) {
  next_attempt_time_ = MonotonicTime::max();
  if (!context_.get_cluster_id().empty()) [[likely]]
    return false;
  const auto sites_by_id = list_withheld_sites();
  if (sites_by_id.empty()) {
    second_site_deadline_ = MonotonicTime::max();
    return false;
  }
  second_site_deadline_ = std::min(second_site_deadline_, now + kSecondSiteTimeout);
  const auto count_sites = [](const auto& entry) { return entry.second.size(); };
  const auto& [cluster_id, sites] = *std::ranges::max_element(sites_by_id, {}, count_sites);
  if (std::ranges::count(sites_by_id, sites.size(), count_sites) > 1) return false;
  if (sites.size() < kQuorumSize && now < second_site_deadline_) {
    next_attempt_time_ = second_site_deadline_;
    return false;
  }
  context_.set_cluster_id(cluster_id);
  return true;
}

bool ClusterIdentifier::has_misidentified_cluster() const {
  // A status of the own cluster is withheld too, if it arrived before the map supplied the ID.
  const auto is_other_quorum = [this](const auto& entry) {
    return entry.first != context_.get_cluster_id() && entry.second.size() >= kQuorumSize;
  };
  return !own_cluster_sites_.empty() && own_cluster_sites_.size() < kQuorumSize &&
         std::ranges::any_of(list_withheld_sites(), is_other_quorum);
}

std::map<std::string, std::set<std::string>> ClusterIdentifier::list_withheld_sites() const {
  std::map<std::string, std::set<std::string>> sites_by_id;
  for (const auto& [node_name, withheld] : withheld_statuses_) {
    if (withheld.status.exists) sites_by_id[withheld.status.cluster_id].insert(withheld.site);
  }
  return sites_by_id;
}

}  // namespace keelkv::log
