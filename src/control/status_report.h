#pragma once

#include <string>

#include "control/diagnosis.h"

namespace keelkv::control {

// Returns the JSON of `keelkv cluster status --json`, which docs/operators/status-json.md
// describes.
std::string make_status_report(const ClusterState& state);

}  // namespace keelkv::control
