// This file defines the payloads of DUMP and FUNCTION DUMP: RDB data, the RDB version and a
// checksum.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "rdb/value.h"

namespace keelkv::rdb {

struct PayloadContents {
  std::string_view data;
  int version = 0;
};

// Appends the version and the checksum to `data`.
std::string seal_payload(std::string data, int version);
// Fails if the version is unknown or the checksum is wrong.
Result<PayloadContents> open_payload(std::string_view payload);

std::string dump_value(const ValueView& value);
// Refuses an empty collection, and a value that takes about `max_decoded_bytes` or more in memory.
Result<Value> restore_value(const PayloadContents& contents, std::size_t max_decoded_bytes);

// Each string is the source of one function library.
std::string dump_libraries(std::span<const std::string_view> sources);
Result<std::vector<std::string>> restore_libraries(const PayloadContents& contents,
                                                   std::size_t max_decoded_bytes);

}  // namespace keelkv::rdb
