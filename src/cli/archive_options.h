// This file defines the command-line options of tools that read or write a backup archive.
#pragma once

#include <CLI/CLI.hpp>

#include "backup/archive.h"
#include "backup/restore.h"

namespace keelkv::cli {

// Returns --archive, which is required. `location` must stay at its address.
CLI::Option* add_archive_options(CLI::App& command, backup::ArchiveLocation& location);
// Adds --time and --allow-later-writes, which need `archive`. `options` must stay at its address.
void add_time_options(CLI::App& command, CLI::Option* archive, std::optional<std::string>& time,
                      backup::RestoreOptions& options);

Result<backup::Archive> open_archive(const backup::ArchiveLocation& location);

}  // namespace keelkv::cli
