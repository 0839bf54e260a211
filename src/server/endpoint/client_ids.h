// A session's ID is unique on its node, and small because requests and receipts carry it. Clients
// of an endpoint see it with a random offset for each process, which makes it unique in the
// cluster.
#pragma once

#include "server/session.h"

namespace keelkv::server {

// Returns the ID that the client of `session` knows as its own.
inline std::uint64_t get_client_id(const Session& session) {
  const PortExecutor& port = session.get_port_executor();
  return session.get_id() + (port.is_endpoint() ? port.get_context().client_id_base : 0);
}

// Converts an ID that a client of `port` has sent. One of another node names no session here.
inline std::uint64_t get_session_id(const PortExecutor& port, std::uint64_t client_id) {
  return client_id - (port.is_endpoint() ? port.get_context().client_id_base : 0);
}

}  // namespace keelkv::server
