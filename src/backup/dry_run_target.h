#pragma once

#include "store/transaction.h"
#include "transfer/import_target.h"

namespace keelkv::backup {

// Returns a target that executes a restore's commands in this process, with the server's handlers
// and its limit on a log record. It deletes the keys after each batch, and first calls
// `inspect_batch` if that is set.
std::unique_ptr<transfer::ImportTarget> make_dry_run_target(
    std::function<void(store::Transaction&)> inspect_batch = nullptr);

}  // namespace keelkv::backup
