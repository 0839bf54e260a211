#pragma once

#include "backup/archive.h"

namespace keelkv::backup {

// Converts the payload of a catalog of format version 1. That format recorded only each shard's
// last span, and kept the list of shards in a copy of the system log, so this reads other objects.
Result<Catalog> convert_version1_catalog(Archive& archive, std::string_view payload);

}  // namespace keelkv::backup
