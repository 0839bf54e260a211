// This file defines the rows of each command family. To add a family, declare it here and list it
// in command_table.cc.
#pragma once

#include <span>

#include "commands/command_spec.h"

namespace keelkv::commands {

std::span<const CommandSpec> get_bitfield_commands();
std::span<const CommandSpec> get_bitmap_commands();
std::span<const CommandSpec> get_dump_commands();
std::span<const CommandSpec> get_token_commands();
std::span<const CommandSpec> get_expiry_commands();
std::span<const CommandSpec> get_geo_commands();
std::span<const CommandSpec> get_hash_commands();
std::span<const CommandSpec> get_hash_expiry_commands();
std::span<const CommandSpec> get_hyperloglog_commands();
std::span<const CommandSpec> get_key_commands();
std::span<const CommandSpec> get_lcs_commands();
std::span<const CommandSpec> get_list_commands();
std::span<const CommandSpec> get_set_commands();
std::span<const CommandSpec> get_sort_commands();
std::span<const CommandSpec> get_sorted_set_algebra_commands();
std::span<const CommandSpec> get_sorted_set_commands();
std::span<const CommandSpec> get_sorted_set_range_commands();
std::span<const CommandSpec> get_stream_commands();
std::span<const CommandSpec> get_stream_group_commands();
std::span<const CommandSpec> get_stream_info_commands();
std::span<const CommandSpec> get_stream_read_commands();
std::span<const CommandSpec> get_string_commands();
std::span<const CommandSpec> get_function_commands();
std::span<const CommandSpec> get_script_commands();
std::span<const CommandSpec> get_scope_commands();
std::span<const CommandSpec> get_introspection_commands();

}  // namespace keelkv::commands
