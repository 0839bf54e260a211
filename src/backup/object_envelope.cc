#include "backup/object_envelope.h"

#include <zstd.h>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/types.h"

namespace keelkv::backup {
namespace {

constexpr std::string_view kMagic = "KEELBKUP";

Result<std::string> decompress(const std::string& name, std::string_view bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  std::string payload(size <= kGiB ? size : 0, '\0');
  if (ZSTD_decompress(payload.data(), payload.size(), bytes.data(), bytes.size()) != size ||
      size != payload.size()) {
    return make_error(ErrorCode::kCorruption, "archive object {} does not decompress", name);
  }
  return payload;
}

}  // namespace

std::string seal_object(const std::string& name, std::string_view payload, Compression compression,
                        std::uint32_t format_version) {
  std::string compressed;
  if (compression == Compression::kZstd) {
    compressed.resize(ZSTD_compressBound(payload.size()));
    compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), payload.data(),
                                    payload.size(), /*compressionLevel=*/1));
    payload = compressed;
  }
  std::string bytes(kMagic);
  ByteWriter writer(bytes);
  writer.write_fixed(format_version);
  writer.write_byte(std::to_underlying(compression));
  writer.write_bytes(payload);
  // The name is the seed, so that an object under another name is invalid.
  writer.write_fixed(compute_checksum(bytes, compute_checksum(name)));
  return bytes;
}

Result<Object> open_object(const std::string& name, std::string_view bytes) {
  ByteReader outer(bytes);
  const std::string_view contents = outer.read_bytes(bytes.size() - sizeof(std::uint64_t));
  ByteReader reader(contents);
  if (outer.read_fixed<std::uint64_t>() != compute_checksum(contents, compute_checksum(name)) ||
      reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in archive object {}", name);
  }
  const auto version = reader.read_fixed<std::uint32_t>();
  if (version == 0 || version > kNewestArchiveFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "archive object {} has format version {}, and this build reads 1 to {}", name,
                      version, kNewestArchiveFormatVersion);
  }
  if (reader.read_byte() != std::to_underlying(Compression::kZstd)) {
    return Object{version, std::string(reader.get_remaining())};
  }
  KEELKV_ASSIGN_OR_RETURN(std::string payload, decompress(name, reader.get_remaining()));
  return Object{version, std::move(payload)};
}

Result<Object> read_object(ObjectStore& store, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes, store.get_object(name));
  return open_object(name, bytes);
}

Result<std::string> read_payload(ObjectStore& store, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(Object object, read_object(store, name));
  return std::move(object.payload);
}

}  // namespace keelkv::backup
