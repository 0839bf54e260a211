#pragma once

#include "migration/options.h"

namespace keelkv::migration {

// Starts a migration into an empty target or resumes one, and follows the source until a cutover
// has succeeded. Prints the progress to standard error.
Status run_live_import(const Options& options);

}  // namespace keelkv::migration
