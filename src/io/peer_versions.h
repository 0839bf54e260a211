#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "io/peer_handshake.h"

namespace keelkv::io {

// The protocol version that one process requires of its peers, and the peers that a finalized
// upgrade would lock out. Thread-safe.
class PeerVersions {
 public:
  std::uint32_t get_required_version() const {
    return required_version_.load(std::memory_order_relaxed);
  }

  // Refuses peers that lack `version` from now on, also on open channels. It never lowers the
  // requirement.
  void require_cluster_version(ClusterVersion version);

  // Lists `node` as outdated for as long as the result exists.
  [[nodiscard]] std::shared_ptr<const std::string> add_outdated_peer(const std::string& node);
  std::set<std::string> list_outdated_peers() const;

 private:
  std::atomic<std::uint32_t> required_version_ = kOldestProtocolVersion;
  mutable std::mutex mutex_;
  std::vector<std::weak_ptr<const std::string>> outdated_peers_;
};

}  // namespace keelkv::io
