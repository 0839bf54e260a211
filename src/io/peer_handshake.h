// The start of a connection between nodes. Each message is one frame: a 4-byte little-endian size,
// then the message encoded by base/codec.h.
//
//   connecting side:  [RelayRequest, outside TLS]  PeerHello  service frames...
//   accepting side:                                PeerHelloReply  service frames...
#pragma once

#include <cstdint>
#include <string>

#include "base/cluster_version.h"
#include "io/endpoint.h"

namespace keelkv::io {

using FrameSize = std::uint32_t;

inline constexpr std::uint32_t kMaxHandshakeBytes = 4096;
inline constexpr std::uint32_t kPeerMagic = 0x4C45454B;  // "KEEL"

// Protocol versions 1 and 2 precede the first cluster version.
constexpr std::uint32_t get_protocol_version(ClusterVersion version) {
  return get_version_number(version) + 2;
}

// The versions of the node-to-node messages that this build reads and writes.
inline constexpr std::uint32_t kOldestProtocolVersion = get_protocol_version(kOldestClusterVersion);
inline constexpr std::uint32_t kNewestProtocolVersion = get_protocol_version(kNewestClusterVersion);

// Asks the delay relay to forward the rest of the connection to `destination`.
struct RelayRequest {
  std::string source_site;
  std::string destination_site;
  Endpoint destination;
};

// May follow a RelayRequest in its frame, so that the delays of single nodes apply.
struct RelayedNodes {
  std::string source_node;
  std::string destination_node;
};

std::string encode_relay_frame(const RelayRequest& request, const RelayedNodes& nodes = {});

// The layouts of PeerHello and PeerHelloReply never change.
struct PeerHello {
  std::uint32_t magic = kPeerMagic;
  std::uint32_t oldest_version = kOldestProtocolVersion;
  std::uint32_t newest_version = kNewestProtocolVersion;
  std::string cluster;
  std::string source_node;
  std::string source_site;
  std::string destination_node;  // An empty name accepts any node.
  std::string service;
};

struct PeerHelloReply {
  std::uint32_t version = 0;  // This is the newest version that both sides have.
  std::string refusal;        // It is empty if the connection is accepted.
};

}  // namespace keelkv::io
