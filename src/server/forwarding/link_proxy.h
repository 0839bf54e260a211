#pragma once

#include <functional>
#include <optional>
#include <string>

#include "io/peer_link.h"

namespace keelkv::server {

class Worker;

inline constexpr Duration kLinkIdleTimeout = 1s;
inline constexpr std::string_view kProxyServiceName = "forwarding-proxy";

std::string make_forwarding_service_name(std::size_t worker_index);

// This is the first frame that a gateway sends to a LinkProxy.
struct ProxyTarget {
  std::string node_name;
  std::size_t worker_index = 0;
};

// Passes the frames of one link between a gateway and a primary whose sites cannot reach each
// other. The link ends when either connection closes, as a direct one does.
class LinkProxy {
 public:
  // `handle_close` must destroy this object.
  LinkProxy(Worker& worker, io::ReleasedStream gateway_connection,
            std::function<void(const LinkProxy*)> handle_close);

 private:
  void handle_gateway_frame(std::string_view frame);
  void close() const;

  Worker& worker_;
  const std::function<void(const LinkProxy*)> handle_close_;
  io::PeerChannel gateway_channel_;
  std::optional<io::PeerLink> primary_link_;
};

}  // namespace keelkv::server
