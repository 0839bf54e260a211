#pragma once

#include <optional>

#include "backup/archiver.h"
#include "io/endpoint.h"

namespace keelkv::backup {

// Runs rounds until the archive can restore the time of the call, and returns the first error.
Status run_backup_once(Archiver& archiver);

// Starts a round every `interval` until SIGTERM or SIGINT, which must be blocked in all threads.
// Errors are logged, exported as metrics and retried, unless the archive is of another cluster.
Status run_continuous_backup(Archiver& archiver, Duration interval,
                             const std::optional<io::Endpoint>& metrics_endpoint);

}  // namespace keelkv::backup
