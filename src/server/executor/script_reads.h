#pragma once

#include <algorithm>
#include <iterator>
#include <string>
#include <vector>

#include "base/types.h"
#include "commands/command_spec.h"

namespace keelkv::server {

inline bool is_flush_command(const commands::CommandSpec& spec) {
  return spec.name == "flushall" || spec.name == "flushdb";
}

// Holds the keys that a request's scripts have read or written, declared or not, for CLIENT
// TRACKING.
struct ScriptReads {
  static constexpr std::size_t kMaxBytes = kMiB;
  static constexpr std::size_t kKeyOverheadBytes = 64;

  bool is_empty() const { return size_bytes == 0 && written_bytes == 0; }
  // Returns whether `keys` lacks some, because they were too many or were selected by a pattern.
  bool is_incomplete() const { return size_bytes > kMaxBytes; }
  bool has_unlisted_writes() const { return written_bytes > kMaxBytes; }

  void add_command(const commands::CommandSpec& spec, commands::Arguments arguments) {
    const bool reads = spec.has_flag(commands::kReadOnly);
    if (reads && commands::has_key_pattern(spec, arguments)) size_bytes = kMaxBytes + 1;
    if (is_flush_command(spec)) written_bytes = kMaxBytes + 1;
    for (std::size_t position = 0;
         const std::uint32_t index : commands::get_key_indexes(spec, arguments)) {
      if (reads) add_key(arguments[index], keys, size_bytes);
      if (may_write_key(spec, position++)) add_key(arguments[index], written_keys, written_bytes);
    }
  }

  void add_reads(ScriptReads reads) {
    size_bytes += reads.size_bytes;
    written_bytes += reads.written_bytes;
    std::ranges::move(reads.keys, std::back_inserter(keys));
    std::ranges::move(reads.written_keys, std::back_inserter(written_keys));
  }

  std::vector<std::string> keys;
  std::size_t size_bytes = 0;
  std::vector<std::string> written_keys;
  std::size_t written_bytes = 0;

 private:
  static void add_key(std::string_view key, std::vector<std::string>& list,
                      std::size_t& byte_count) {
    if (!list.empty() && list.back() == key) return;
    byte_count += kKeyOverheadBytes + key.size();
    if (byte_count <= kMaxBytes) list.emplace_back(key);
  }
};

}  // namespace keelkv::server
