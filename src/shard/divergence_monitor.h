// Finds a copy whose state differs from what the log produces. The primary logs its state digest
// every second, and half of it with each change. Each replica compares its own at the same LSN.
//
// The log is the source of truth, so a replica that differs is rebuilt from it. If it then differs
// at the same record again, the digest's author is the copy that diverged.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"
#include "base/types.h"
#include "shard/record_type.h"

namespace keelkv::store {
class Database;
}  // namespace keelkv::store

namespace keelkv::shard {

std::string encode_digest_record(std::uint64_t digest);
std::string encode_digest_prefix(const store::Database& database);
// Accepts the digest with or without the order of lists, as `record` does not say which it has.
bool matches_digest_record(std::string_view record, const store::Database& database);

class DivergenceMonitor {
 public:
  static constexpr Duration kDigestInterval = 1s;

  // Returns whether the primary should append a digest record after `last_lsn` now.
  bool try_schedule_digest(Lsn last_lsn, MonotonicTime now);

  // `offset_ms` is the shard's time minus `now`. If it jumps soon after a digest, another one
  // becomes due, whose entry tells a restore that the preceding timestamps may be early.
  void record_clock_offset(std::int64_t offset_ms, MonotonicTime now);

  // Checks `record` on a replica whose state before it is `database`. After an error the copy must
  // be rebuilt.
  Status check_digest(std::string_view record, Epoch epoch, Lsn lsn,
                      const store::Database& database);

  // Works like check_digest(), for the prefix of the last record that `database` has applied.
  Status check_prefix(std::string_view prefix, Epoch epoch, Lsn lsn,
                      const store::Database& database);

  void report_rebuild(const Error& cause);
  void report_recovery() { rebuild_cause_.clear(); }

  // Returns whether the primary of `epoch` has logged a digest that its log does not produce. It
  // must hand the shard over; as a replica it then finds the difference and is rebuilt.
  bool has_primary_diverged(Epoch epoch) const { return epoch != 0 && epoch == diverged_epoch_; }

  // Returns the LSN of the last digest record that this copy's state has passed.
  Lsn get_checked_lsn() const { return checked_lsn_; }

  std::uint64_t get_rebuild_count() const { return rebuild_count_; }

  // Returns a description for operators, or an empty string if nothing is wrong in `epoch`.
  std::string describe_problem(Epoch epoch) const;

 private:
  Status handle_mismatch(Epoch epoch, Lsn lsn, const store::Database& database);

  Lsn last_digest_lsn_ = 0;
  MonotonicTime next_digest_time_ = MonotonicTime::min();
  std::optional<std::int64_t> clock_offset_ms_;
  Lsn checked_lsn_ = 0;
  Lsn mismatch_lsn_ = 0;
  Epoch diverged_epoch_ = 0;
  std::uint64_t rebuild_count_ = 0;
  std::string rebuild_cause_;
};

}  // namespace keelkv::shard
