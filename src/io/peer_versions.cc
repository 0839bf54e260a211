#include "io/peer_versions.h"

#include <algorithm>

namespace keelkv::io {

void PeerVersions::require_cluster_version(ClusterVersion version) {
  const std::scoped_lock lock(mutex_);
  required_version_ = std::max(get_required_version(), get_protocol_version(version));
}

std::shared_ptr<const std::string> PeerVersions::add_outdated_peer(const std::string& node) {
  auto registration = std::make_shared<const std::string>(node);
  const std::scoped_lock lock(mutex_);
  std::erase_if(outdated_peers_, [](const auto& peer) { return peer.expired(); });
  outdated_peers_.push_back(registration);
  return registration;
}

std::set<std::string> PeerVersions::list_outdated_peers() const {
  std::set<std::string> nodes;
  const std::scoped_lock lock(mutex_);
  for (const auto& peer : outdated_peers_) {
    if (const auto node = peer.lock()) nodes.insert(*node);
  }
  return nodes;
}

}  // namespace keelkv::io
