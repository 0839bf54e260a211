#pragma once

#include "control/messages.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

// Bounds each of the users and settings tables, keys included.
inline constexpr std::size_t kMaxSharedTableBytes = 16 * kMiB;

// Validates `request` and makes its changes. After an error the caller discards `editor`.
Status apply_map_request(MapEditor& editor, const ClusterView& view, const MapRequest& request);

}  // namespace keelkv::control
