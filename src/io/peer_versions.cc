#include "io/peer_versions.h"

#include <algorithm>
#include <ranges>

namespace keelkv::io {

void PeerVersions::require_cluster_version(ClusterVersion version) {
  const std::scoped_lock lock(mutex_);
  required_version_ = std::max(get_required_version(), get_protocol_version(version));
}

void PeerVersions::record_handshake(const PeerHello& hello, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  if (hello.newest_version < kNewestProtocolVersion) {
    outdated_handshake_times_[hello.source_node] = now;
  } else if (hello.source_node != "backup") {  // The backups of all archives have this name.
    outdated_handshake_times_.erase(hello.source_node);
  }
}

std::set<std::string> PeerVersions::list_outdated_peers(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(outdated_handshake_times_,
                [now](const auto& entry) { return now - entry.second > 1min; });
  const auto nodes = std::views::keys(outdated_handshake_times_);
  return {nodes.begin(), nodes.end()};
}

}  // namespace keelkv::io
