#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::log {

// Chooses the rate at which a log node writes routine snapshots. They only have to keep up with the
// log, and anything faster delays commits. See journal/snapshot-storage.md.
class SnapshotRateController {
 public:
  struct Sample {
    Duration interval;  // This is the time since the previous sample.
    std::uint64_t total_appended_bytes = 0;
    std::size_t snapshot_count = 0;  // These are those that are being received.
    bool is_space_low = false;
  };

  explicit SnapshotRateController(std::uint64_t max_bytes_per_second)
      : max_bytes_per_second_(max_bytes_per_second), bytes_per_second_(max_bytes_per_second) {}

  // Thread-safe.
  std::uint64_t get_bytes_per_second() const { return bytes_per_second_; }

  // Thread-safe. Returns a peak of get_append_rate() that decays within seconds. Snapshots and
  // deletions must reach a multiple of it however busy the disk is, or the log fills the disk.
  std::uint64_t get_peak_append_rate() const { return peak_append_rate_; }

  // Returns a moving average, in bytes per second.
  double get_append_rate() const { return append_rate_; }

  void add_sample(const Sample& sample) {
    const auto appended_bytes =
        static_cast<double>(sample.total_appended_bytes - total_appended_bytes_);
    total_appended_bytes_ = sample.total_appended_bytes;
    append_rate_ += (appended_bytes / to_seconds(sample.interval) - append_rate_) * kSampleWeight;
    peak_append_rate_ =
        std::max(peak_append_rate_ / 64 * 63, static_cast<std::uint64_t>(append_rate_));
    const std::uint64_t needed_rate =
        std::max(kMinRate, kMinRatePerSnapshot * sample.snapshot_count) +
        static_cast<std::uint64_t>(kAppendRateFactor * append_rate_);
    bytes_per_second_ =
        sample.is_space_low ? max_bytes_per_second_ : std::min(needed_rate, max_bytes_per_second_);
  }

 private:
  // Rates are in bytes per second. An uploader's timeout assumes half of kMinRatePerSnapshot.
  static constexpr std::uint64_t kMinRate = 96 * kMiB;
  static constexpr std::uint64_t kMinRatePerSnapshot = 20 * kMiB;
  static constexpr double kAppendRateFactor = 2;
  static constexpr double kSampleWeight = 0.1;

  const std::uint64_t max_bytes_per_second_;
  std::atomic<std::uint64_t> bytes_per_second_;
  std::atomic<std::uint64_t> peak_append_rate_ = 0;
  std::uint64_t total_appended_bytes_ = 0;
  double append_rate_ = 0;
};

}  // namespace keelkv::log
