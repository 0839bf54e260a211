#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"
#include "io/output_file.h"
#include "rdb/dump_payload.h"

namespace keelkv::rdb {

// Writes an RDB file of the lowest version that holds its contents. The file appears under its name
// only when finish() succeeds.
class FileWriter {
 public:
  // Fails if `path` exists.
  static Result<std::unique_ptr<FileWriter>> create(const std::filesystem::path& path,
                                                    Dialect dialect);

  Dialect get_dialect() const { return dialect_; }

  void add_function_library(std::string_view source);
  // `payload` is the reply of DUMP.
  Status add_key(std::string_view name, std::string_view payload,
                 std::optional<UnixMilliseconds> deadline);
  // Starts a key whose `element_count` encoded elements follow in calls of add_elements().
  void begin_collection(std::string_view name, Type type, std::uint64_t element_count,
                        std::optional<UnixMilliseconds> deadline);
  Status add_elements(std::string_view encoded);
  Status finish();

 private:
  FileWriter(io::OutputFile file, Dialect dialect);

  void begin_key(std::string_view name, Type type, std::optional<UnixMilliseconds> deadline);
  Status flush_buffer();

  io::OutputFile file_;
  Dialect dialect_;
  std::string buffer_;
  std::uint64_t flushed_crc_ = 0;
  int version_ = kCommonVersion;
};

}  // namespace keelkv::rdb
