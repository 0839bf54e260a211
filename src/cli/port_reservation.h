// The kernel gives outgoing connections any ephemeral port that is not reserved. One that takes the
// port of a stopped node keeps that node from starting.
#pragma once

#include "config/configuration.h"

namespace keelkv::cli {

// Warns if an outgoing connection could take a port of `node`.
void check_port_reservation(const config::NodeConfiguration& node);

// Adds the ports of `node` to net.ipv4.ip_local_reserved_ports, which also applies to IPv6.
Status reserve_ports(const config::NodeConfiguration& node);

}  // namespace keelkv::cli
