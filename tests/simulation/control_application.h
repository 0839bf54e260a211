// Exercises the controller, the system log and the authorization of clients. Each log of the
// simulated cluster is the system log of an independent set of users and settings. Clients on every
// node change and use them, and each answer is compared with a sequential model.
#pragma once

#include <memory>

#include "simulation/cluster.h"

namespace keelkv::simulation {

std::unique_ptr<Application> make_control_application(Cluster& cluster);

}  // namespace keelkv::simulation
