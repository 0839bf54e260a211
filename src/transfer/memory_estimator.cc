#include "transfer/memory_estimator.h"

#include "store/compression/key_compressor.h"
#include "store/database.h"
#include "store/keyspace_reader.h"

namespace keelkv::transfer {

Status MemoryEstimator::add_keys(std::span<rdb::EncodedKey> keys) {
  store::Database database;
  Lsn lsn = 0;
  for (rdb::EncodedKey& encoded : keys) {
    KEELKV_RETURN_IF_ERROR(encoded.decode_value());
    store::Transaction& transaction = database.begin({.lsn = ++lsn});
    store::Key key = transaction.open(encoded.name);
    rdb::put_value(transaction, key, *encoded.value,
                   std::max(encoded.deadline.value_or(0), store::kNoDeadline));
    encoded.value.reset();
    std::ignore = transaction.finish();
    database.mark_committed(lsn);
  }
  const auto report_keys = [&](store::MemoryReport& report) {
    const std::lock_guard lock(mutex_);
    store::Transaction& transaction = database.begin({});
    store::KeyspaceReader(transaction).report_memory(report, keys.size());
    std::ignore = transaction.finish();
  };
  report_keys(active_report_);
  database.get_compressor().set_context(compression_);
  database.get_compressor().compress_all_keys();
  report_keys(idle_report_);
  return {};
}

std::string MemoryEstimator::format_table() {
  constexpr std::size_t kMaxRowCount = 40;
  const std::lock_guard lock(mutex_);
  std::map<std::string, double> active_bytes_by_pattern;
  double total_active_bytes = 0;
  for (const store::PatternUsage& usage : active_report_.list_patterns(SIZE_MAX)) {
    active_bytes_by_pattern[usage.pattern] = usage.memory_bytes;
    total_active_bytes += usage.memory_bytes;
  }
  std::string table = fmt::format("{:<32} {:>12} {:>12} {:>12} {:>12}\n", "PATTERN", "KEYS",
                                  "LOGICAL_MB", "ACTIVE_MB", "IDLE_MB");
  const auto add_row = [&table](const store::PatternUsage& usage, double active_bytes) {
    table += fmt::format("{:<32} {:>12.0f} {:>12.1f} {:>12.1f} {:>12.1f}\n", usage.pattern,
                         usage.key_count, usage.logical_bytes / 1e6, active_bytes / 1e6,
                         usage.memory_bytes / 1e6);
  };
  store::PatternUsage total{"(total)"};
  double listed_active_bytes = 0;
  for (const store::PatternUsage& usage : idle_report_.list_patterns(kMaxRowCount)) {
    const double active_bytes = usage.pattern == store::MemoryReport::kOtherPattern
                                    ? total_active_bytes - listed_active_bytes
                                    : active_bytes_by_pattern[usage.pattern];
    add_row(usage, active_bytes);
    listed_active_bytes += active_bytes;
    total.key_count += usage.key_count;
    total.logical_bytes += usage.logical_bytes;
    total.memory_bytes += usage.memory_bytes;
  }
  add_row(total, total_active_bytes);
  return table;
}

}  // namespace keelkv::transfer
