#pragma once

#include <functional>
#include <optional>

#include "backup/archiver.h"
#include "io/endpoint.h"

namespace keelkv::backup {

// Runs rounds until the archive can restore the time of the call, and returns the first error.
Status run_backup_once(Archiver& archiver);

struct ContinuousBackupOptions {
  Duration interval{};
  std::optional<io::Endpoint> metrics_endpoint;
  std::function<Status()> reload_credentials;  // It may run during a round.
};

// Starts a round every interval until SIGTERM or SIGINT, and reloads the credentials on SIGHUP. All
// threads must block these signals. Errors are logged, exported as metrics and retried, unless the
// archive is of another cluster.
Status run_continuous_backup(Archiver& archiver, const ContinuousBackupOptions& options);

}  // namespace keelkv::backup
