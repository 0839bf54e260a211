// This file defines the subcommands of `keelkv`. Each is defined in its own <name>_command.cc.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <initializer_list>

#include "base/result.h"

namespace keelkv::cli {

// Runs `action` when `command` is selected. An error is printed and gives exit status 1.
void set_action(CLI::App& command, std::function<Status()> action);

using AddCommand = void (*)(CLI::App& application);

void add_backup_command(CLI::App& application);
void add_restore_command(CLI::App& application);
void add_bench_command(CLI::App& application);
void add_export_command(CLI::App& application);
void add_import_command(CLI::App& application);
void add_data_node_command(CLI::App& application);
void add_cluster_command(CLI::App& application);
void add_local_command(CLI::App& application);
void add_log_node_command(CLI::App& application);
void add_migration_command(CLI::App& application);
void add_quarantine_command(CLI::App& application);
void add_relay_command(CLI::App& application);
void add_router_command(CLI::App& application);

inline constexpr std::initializer_list<AddCommand> kSubcommands = {
    add_backup_command,    add_restore_command,   add_bench_command,      add_cluster_command,
    add_data_node_command, add_local_command,     add_export_command,     add_import_command,
    add_log_node_command,  add_migration_command, add_quarantine_command, add_relay_command,
    add_router_command,
};

}  // namespace keelkv::cli
