#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "io/peer_handshake.h"

namespace keelkv::io {

// Represents the protocol version that one process requires of its peers, and the peers that a
// finalized upgrade would lock out. Thread-safe.
class PeerVersions {
 public:
  std::uint32_t get_required_version() const {
    return required_version_.load(std::memory_order_relaxed);
  }

  // Refuses peers that lack `version` from now on, also on open channels. It never lowers the
  // requirement.
  void require_cluster_version(ClusterVersion version);

  void record_handshake(const PeerHello& hello, MonotonicTime now);
  // Returns the peers whose latest handshake lacked the newest version and is under a minute old.
  // For backups, any such handshake counts. Each connects anew for each round, which is at least
  // every 30 s.
  std::set<std::string> list_outdated_peers(MonotonicTime now);

  void record_refusal(const PeerHello& hello, MonotonicTime now);
  // Returns a node of a release before 0.4 that has kept connecting for some seconds. By then, a
  // node that starts in a finalized cluster has learned the cluster version.
  std::optional<std::string> find_unsupported_node(MonotonicTime now);

 private:
  std::atomic<std::uint32_t> required_version_ = kOldestProtocolVersion;
  std::mutex mutex_;
  std::map<std::string, MonotonicTime> outdated_handshake_times_;
  std::string unsupported_node_;
  MonotonicTime first_refusal_time_;
  MonotonicTime last_refusal_time_;
};

// Returns the error with which a node exits instead of running beside `old_node` below
// kOldestClusterVersion.
std::string describe_refused_upgrade(std::string_view old_node);

}  // namespace keelkv::io
