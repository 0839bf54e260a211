// keelkv with its injection points active. Two environment variables list point names, separated
// by commas: the process kills itself at those in KEELKV_CRASH_AT, and those in KEELKV_ENABLE
// return true. KEELKV_THRESHOLD_SEED selects the values of the limits of base/threshold.h.
#include <absl/strings/str_split.h>

#include <csignal>
#include <cstdlib>
#include <set>
#include <string>

#include "base/injection.h"
#include "base/logging.h"
#include "base/threshold.h"
#include "cli/command_line.h"

namespace {

using NameSet = std::set<std::string, std::less<>>;

NameSet read_names(const char* variable) {
  const char* value = std::getenv(variable);
  return absl::StrSplit(value != nullptr ? value : "", ',', absl::SkipEmpty());
}

bool handle_injection_point(std::string_view name) {
  static const NameSet& crash_names = *new NameSet(read_names("KEELKV_CRASH_AT"));
  static const NameSet& enabled_names = *new NameSet(read_names("KEELKV_ENABLE"));
  if (crash_names.contains(name)) {
    keelkv::log_warning("crashing at injection point {}", name);
    std::raise(SIGKILL);
  }
  return enabled_names.contains(name);
}

}  // namespace

int main(int argument_count, char** arguments) {
  keelkv::injection_handler = handle_injection_point;
  if (const char* seed = std::getenv("KEELKV_THRESHOLD_SEED"))
    keelkv::threshold_seed = std::stoull(seed);
  return keelkv::cli::run_command_line(argument_count, arguments);
}
