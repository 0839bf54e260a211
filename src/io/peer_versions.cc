#include "io/peer_versions.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/release.h"

namespace keelkv::io {
namespace {

constexpr std::string_view kBackupName = "backup";  // The backups of all archives have this name.
constexpr Duration kMinRefusalDuration = 2s;
constexpr Duration kMaxRefusalInterval = 5s;

}  // namespace

void PeerVersions::require_cluster_version(ClusterVersion version) {
  const std::scoped_lock lock(mutex_);
  required_version_ = std::max(get_required_version(), get_protocol_version(version));
}

void PeerVersions::record_handshake(const PeerHello& hello, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  if (hello.newest_version < kNewestProtocolVersion) {
    outdated_handshake_times_[hello.source_node] = now;
  } else if (hello.source_node != kBackupName) {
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

void PeerVersions::record_refusal(const PeerHello& hello, MonotonicTime now) {
  if (hello.newest_version >= kOldestProtocolVersion || hello.source_node == kBackupName) return;
  const std::scoped_lock lock(mutex_);
  if (unsupported_node_.empty() || now - last_refusal_time_ > kMaxRefusalInterval)
    first_refusal_time_ = now;
  last_refusal_time_ = now;
  unsupported_node_ = hello.source_node;
}

std::optional<std::string> PeerVersions::find_unsupported_node(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  if (last_refusal_time_ - first_refusal_time_ < kMinRefusalDuration ||
      now - last_refusal_time_ > kMaxRefusalInterval) {
    return std::nullopt;
  }
  return unsupported_node_;
}

std::string describe_refused_upgrade(std::string_view old_node) {
  return fmt::format(
      "cannot run beside node {:?}: it has an earlier release, and the cluster version is below "
      "{}; "
      "for a rolling upgrade, first run release 0.4.0 on every node and `keelkv cluster "
      "finalize-upgrade`; otherwise stop all nodes before you start release {}",
      old_node, get_version_number(kOldestClusterVersion), get_release());
}

}  // namespace keelkv::io
