#pragma once

#include "backup/restore.h"

namespace keelkv::migration {

// Replaces a cluster's keys, tokens, functions and scripts with those of an archive, and unless
// `keeps_users`, also its users and settings. Clients cannot write meanwhile. It supplies the
// target and the callbacks of `options`, which has no selector.
Result<backup::RestoreSummary> restore_whole_cluster(backup::Archive& archive,
                                                     backup::RestoreOptions options,
                                                     client::ClusterOptions cluster,
                                                     bool keeps_users);

}  // namespace keelkv::migration
