#pragma once

#include <memory>

#include "io/http_server.h"
#include "server/node_context.h"

namespace keelkv::server {

// Serves /metrics, /health and /ready on the node's metrics port (docs/operators/monitoring.md).
// Returns null if that port is 0. `loop` belongs to no worker, so that a stalled worker cannot
// delay /health.
Result<std::unique_ptr<io::HttpServer>> open_monitoring_server(io::EventLoop& loop,
                                                               NodeContext& node);

}  // namespace keelkv::server
