#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <string_view>

#include "control/copy_load.h"
#include "server/hot_keys.h"

namespace keelkv::server {

// Attributes the accesses that a copy's HotKeys has sampled to slots and users. Not thread-safe.
class LoadSampler {
 public:
  static constexpr std::size_t kRangeCount = 16;
  static constexpr std::size_t kMaxNameCount = 5;

  explicit LoadSampler(MonotonicTime now) : window_start_(now) {}

  void record_sample(std::string_view key, const std::string& user_name);
  // Replaces the load with that since the last call.
  void finish_window(const HotKeys& hot_keys, MonotonicTime now);
  // The fields that describe the worker are not set.
  const control::CopyLoad& get_load() const { return load_; }

 private:
  MonotonicTime window_start_;
  std::map<Slot, std::uint32_t> slot_sample_counts_;
  absl::flat_hash_map<std::string, std::uint32_t> user_sample_counts_;
  control::CopyLoad load_;
};

}  // namespace keelkv::server
