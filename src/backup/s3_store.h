#pragma once

#include "backup/object_store.h"

namespace keelkv::backup {

inline constexpr std::string_view kS3Scheme = "s3://";

// Uses path-style requests. The bucket must exist. Sends no request yet.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const ArchiveLocation& location);

}  // namespace keelkv::backup
