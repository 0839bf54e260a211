// The rows of each command family. To add a family, declare it here and list it in
// command_table.cc.
#pragma once

#include <span>

#include "commands/command_spec.h"

namespace keelkv::commands {

std::span<const CommandSpec> get_introspection_commands();

}  // namespace keelkv::commands
