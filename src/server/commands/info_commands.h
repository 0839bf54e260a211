#pragma once

#include <string_view>
#include <vector>

#include "server/client_port.h"

namespace keelkv::server {

// Clients select features by this version. Valkey reports the same.
inline constexpr std::string_view kRedisVersion = "7.2.4";

// A port without a copy appears as a primary without slots, and a gateway as a primary.
bool is_shown_as_replica(const Session& session);

// Returns the copy whose time TIME shows: that of the port, or for an endpoint any on its worker.
shard::Shard* find_time_source(const ClientPort& port);

// Returns the other copies of the port's shard that are serving.
std::vector<const control::CopyAddress*> list_replicas(const ClientPort& port);

}  // namespace keelkv::server
