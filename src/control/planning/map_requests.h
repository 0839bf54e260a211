#pragma once

#include <functional>

#include "control/messages.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

// Bounds each of the users and settings tables, keys included.
inline constexpr std::size_t kMaxSharedTableBytes = 16 * kMiB;

using EditPlanner = std::function<Result<std::vector<SharedEntry>>(const EditSharedState& edit)>;

// Validates `request` and makes its changes. After an error the caller discards `editor`. Only an
// EditSharedState needs `plan_edit`.
Status apply_map_request(MapEditor& editor, const ClusterView& view, const MapRequest& request,
                         const EditPlanner& plan_edit = {});

}  // namespace keelkv::control
