#pragma once

namespace keelkv::cli {

// Parses the arguments, runs the selected subcommand and returns the process exit status.
int run_command_line(int argument_count, char** arguments);

}  // namespace keelkv::cli
