// This file defines the command-line options that `keelkv import` and `keelkv migration` share.
#pragma once

#include "cli/connection_options.h"
#include "migration/options.h"

namespace keelkv::cli {

struct MigrationOptions {
  ConnectionOptions target;
  ConnectionOptions source;
  std::optional<std::uint64_t> database;

  // Adds --database and the options of `source`, and returns --source.
  CLI::Option* add_source_to(CLI::App& command) {
    command.add_option("--database", database, "Use only the keys of this database of the source");
    return source.add_as_source_to(command);
  }

  Result<migration::Options> load() const {
    migration::Options options{.database = database};
    KEELKV_ASSIGN_OR_RETURN(options.target, target.load());
    KEELKV_ASSIGN_OR_RETURN(options.source, source.load());
    options.source.allows_standalone = true;
    options.source.database = database.value_or(0);
    return options;
  }
};

}  // namespace keelkv::cli
