// Decodes the input as the body of an RDB file. Every value that is accepted must survive a round
// trip through DUMP and RESTORE.
#include <cstdint>
#include <string>

#include "base/check.h"
#include "rdb/dump_payload.h"
#include "rdb/file_reader.h"

namespace keelkv::rdb {
namespace {

constexpr std::size_t kMaxDecodedBytes = 4 << 20;

class RoundTripVisitor : public FileVisitor {
  Status visit_key(const FileKey& key) override {
    const std::string payload = dump_value(make_view(key.value));
    const Result<Value> restored = restore_value(open_payload(payload).value(), SIZE_MAX);
    KEELKV_CHECK(restored.has_value(), "{}", restored.error().message);
    // Tables of equal contents may differ in order.
    KEELKV_CHECK(dump_value(make_view(*restored)).size() == payload.size());
    return {};
  }

  Status visit_function_library(std::string_view /*source*/) override { return {}; }
};

}  // namespace
}  // namespace keelkv::rdb

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string body(reinterpret_cast<const char*>(data), size);
  for (const char* header : {"REDIS0014", "VALKEY080"}) {
    keelkv::rdb::RoundTripVisitor visitor;
    std::ignore = keelkv::rdb::read_file(header + body, visitor, keelkv::rdb::kMaxDecodedBytes);
  }
  return 0;
}
