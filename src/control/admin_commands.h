// This file defines the subcommands of the RESP command KEELKV, on which `keelkv cluster` is built.
#pragma once

#include <string>
#include <vector>

#include "control/control_plane.h"

namespace keelkv::control {

class ControlNode;

struct AdminCall {
  Requester requester;                 // Its command selects the subcommand, as in "keelkv|status".
  std::vector<std::string> arguments;  // The command table has checked their number.
  ControlPlane::ReplyCallback reply;
};

// Calls `call.reply` once, with JSON or an error.
void execute_admin_command(ControlNode& node, const AdminCall& call);

}  // namespace keelkv::control
