#include "shard/divergence_monitor.h"

#include "base/bytes.h"
#include "base/injection.h"
#include "log/protocol/entry_time.h"
#include "store/database.h"

namespace keelkv::shard {

std::string encode_digest_record(std::uint64_t digest) {
  std::string record(1, static_cast<char>(RecordType::kDigest));
  ByteWriter(record).write_fixed(digest);
  return record;
}

std::string encode_digest_prefix(const store::Database& database) {
  std::string prefix(kDigestPrefixBytes, static_cast<char>(RecordType::kDigestPrefix));
  store_unaligned(&prefix[1], static_cast<std::uint32_t>(database.get_ordered_digest()));
  return prefix;
}

bool matches_digest_record(std::string_view record, const store::Database& database) {
  return record == encode_digest_record(database.get_ordered_digest()) ||
         record == encode_digest_record(database.get_digest());
}

bool DivergenceMonitor::try_schedule_digest(Lsn last_lsn, MonotonicTime now) {
  if (last_lsn == last_digest_lsn_ || now < next_digest_time_ ||
      reach_injection_point("bug_omit_digest") || reach_injection_point("bug_omit_periodic_digest"))
    return false;
  last_digest_lsn_ = last_lsn + 1;
  next_digest_time_ = now + kDigestInterval;
  return true;
}

void DivergenceMonitor::record_clock_offset(std::int64_t offset_ms, MonotonicTime now) {
  const std::int64_t jump_ms =
      offset_ms - std::exchange(clock_offset_ms_, offset_ms).value_or(offset_ms);
  if (jump_ms > log::kMaxUndisputedOffsetMs && now < next_digest_time_) last_digest_lsn_ = 0;
}

Status DivergenceMonitor::check_digest(std::string_view record, Epoch epoch, Lsn lsn,
                                       const store::Database& database) {
  checked_lsn_ = lsn;
  return matches_digest_record(record, database) ? Status() : handle_mismatch(epoch, lsn, database);
}

Status DivergenceMonitor::check_prefix(std::string_view prefix, Epoch epoch, Lsn lsn,
                                       const store::Database& database) {
  return prefix == encode_digest_prefix(database) ? Status()
                                                  : handle_mismatch(epoch, lsn, database);
}

Status DivergenceMonitor::handle_mismatch(Epoch epoch, Lsn lsn, const store::Database& database) {
  if (epoch <= diverged_epoch_) return {};
  if (std::exchange(mismatch_lsn_, lsn) == lsn) {
    reach_injection_point("shard_primary_diverged");
    diverged_epoch_ = epoch;
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "state digest {:016x} differs from the primary's at LSN {}",
                    database.get_ordered_digest(), lsn);
}

void DivergenceMonitor::report_rebuild(const Error& cause) {
  checked_lsn_ = 0;
  ++rebuild_count_;
  rebuild_cause_ = cause.message;
}

std::string DivergenceMonitor::describe_problem(Epoch epoch) const {
  if (!rebuild_cause_.empty()) return "the copy is being rebuilt: " + rebuild_cause_;
  if (!has_primary_diverged(epoch)) return {};
  return fmt::format("the primary's state differs from its log at LSN {}", mismatch_lsn_);
}

}  // namespace keelkv::shard
