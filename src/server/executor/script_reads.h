#pragma once

#include <algorithm>
#include <iterator>
#include <string>
#include <vector>

#include "base/types.h"
#include "commands/command_spec.h"

namespace keelkv::server {

// Holds the keys that a request's scripts have read, declared or not, for CLIENT TRACKING.
struct ScriptReads {
  static constexpr std::size_t kMaxBytes = kMiB;
  static constexpr std::size_t kKeyOverheadBytes = 64;

  bool is_empty() const { return size_bytes == 0; }
  // Returns whether `keys` lacks some, because they were too many or were selected by a pattern.
  bool is_incomplete() const { return size_bytes > kMaxBytes; }

  void add_command(const commands::CommandSpec& spec, commands::Arguments arguments) {
    if (!spec.has_flag(commands::kReadOnly)) return;
    if (commands::has_key_pattern(spec, arguments)) size_bytes = kMaxBytes + 1;
    for (const std::uint32_t index : commands::get_key_indexes(spec, arguments)) {
      if (is_incomplete()) return;
      if (!keys.empty() && keys.back() == arguments[index]) continue;
      size_bytes += kKeyOverheadBytes + arguments[index].size();
      if (!is_incomplete()) keys.emplace_back(arguments[index]);
    }
  }

  void add_reads(ScriptReads reads) {
    size_bytes += reads.size_bytes;
    std::ranges::move(reads.keys, std::back_inserter(keys));
  }

  std::vector<std::string> keys;
  std::size_t size_bytes = 0;
};

}  // namespace keelkv::server
