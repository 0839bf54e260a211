// The subcommands of the RESP command KEELKV, on which `keelkv cluster` is built.
#pragma once

#include <string>
#include <vector>

#include "control/control_plane.h"

namespace keelkv::control {

class ControlNode;

// `arguments` begins with the subcommand. Calls `callback` once, with JSON or an error.
void execute_admin_command(ControlNode& node, const std::vector<std::string>& arguments,
                           const ControlPlane::ReplyCallback& callback);

}  // namespace keelkv::control
