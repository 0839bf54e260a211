// Every object of an archive has an envelope with a format version and a checksum.
#pragma once

#include "backup/object_store.h"

namespace keelkv::backup {

inline constexpr std::uint32_t kArchiveFormatVersion = 2;
// Only a catalog has this version, so that release 0.5 refuses the archive before it changes
// anything. It would ignore the locks of transactions across shards, and abort at their decisions.
inline constexpr std::uint32_t kNewestArchiveFormatVersion = 3;

enum class Compression : std::uint8_t { kNone, kZstd };

struct Object {
  std::uint32_t format_version = 0;
  std::string payload;
};

// Returns the bytes to store under `name`.
std::string seal_object(const std::string& name, std::string_view payload, Compression compression,
                        std::uint32_t format_version = kArchiveFormatVersion);
// Fails with kCorruption unless `bytes` were sealed for `name`.
Result<Object> open_object(const std::string& name, std::string_view bytes);

Result<Object> read_object(ObjectStore& store, const std::string& name);
Result<std::string> read_payload(ObjectStore& store, const std::string& name);

// Returns whether `error` is a property of the object, which a retry does not change. A bad
// sector, and a checksum error of the file system, are kIo.
inline bool is_damage(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption ||
         error.code == ErrorCode::kIo;
}

}  // namespace keelkv::backup
