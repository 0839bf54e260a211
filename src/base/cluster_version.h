// The cluster version says which messages and formats every node of a cluster can read. Code that
// writes a newer one checks it first. It only rises, when the operator finalizes an upgrade.
#pragma once

#include <cstdint>
#include <utility>

namespace keelkv {

// Release 0.2 reports and stores no version, which decodes as k1.
enum class ClusterVersion : std::uint32_t {
  k1,  // This is the version of release 0.2.
  k2,  // This is the version of release 0.3.
  k3,  // This is the version of release 0.4.
  k4,  // This is the version of release 0.5.
  k5,  // This is the version of release 0.6.
};

// This build reads the stored data of every version, but writes and sends nothing below this one.
inline constexpr ClusterVersion kOldestClusterVersion = ClusterVersion::k3;
inline constexpr ClusterVersion kNewestClusterVersion = ClusterVersion::k5;

// Returns the number that operators see.
constexpr std::uint32_t get_version_number(ClusterVersion version) {
  return std::to_underlying(version) + 1;
}

}  // namespace keelkv
