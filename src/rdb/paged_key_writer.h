#pragma once

#include "rdb/file_writer.h"
#include "store/database.h"
#include "store/effects.h"

namespace keelkv::rdb {

// Writes one key to an RDB file from the pages of DUMPSCAN. Lists, sets and sorted sets are
// converted page by page. The encoding of the other types depends on all their elements, so those
// are loaded into memory first.
class PagedKeyWriter {
 public:
  PagedKeyWriter(FileWriter& file, std::string_view name) : file_(file), name_(name) {}

  Status add_page(std::string_view effects);
  Status finish();

 private:
  Status convert_effect(const store::Effect& effect);

  FileWriter& file_;
  const std::string_view name_;
  bool is_first_page_ = true;
  store::Database loaded_;

  // These describe a key that is converted page by page.
  std::optional<Type> type_;
  std::optional<UnixMilliseconds> deadline_;
  std::uint64_t expected_count_ = 0;
  std::uint64_t converted_count_ = 0;
  std::string converted_;
};

}  // namespace keelkv::rdb
