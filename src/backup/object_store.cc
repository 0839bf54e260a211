#include "backup/object_store.h"

#include "backup/directory_store.h"
#include "backup/s3_store.h"

namespace keelkv::backup {

Result<std::unique_ptr<ObjectStore>> open_object_store(const ArchiveLocation& location) {
  if (location.url.starts_with(kS3Scheme)) return open_s3_store(location);
  if (location.url.empty() || location.url.contains("://")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "archive {:?} is neither a directory nor s3://BUCKET[/PREFIX]", location.url);
  }
  return open_directory_store(location.url);
}

}  // namespace keelkv::backup
