// Deadlines are copied as absolute times, so a migration depends on the source's wall clock.
#pragma once

#include "migration/source.h"

namespace keelkv::migration {

// Gives an upper bound of the time at which a primary has executed a write, by its own clock.
class SourceClock {
 public:
  // `info` is from the start of the replication connection. `source` and `shard` must outlive the
  // clock.
  SourceClock(client::ClusterClient& source, const SourceShard& shard, ReplicationInfo info)
      : source_(source), shard_(shard), first_info_(std::move(info)), last_info_(first_info_) {}

  // Precondition: the write that ends at `offset` has arrived. Returns INT64_MAX if no bound is
  // known: the primary does not answer, or the write precedes the connection, so that another
  // machine's clock may have applied to it.
  UnixMilliseconds find_latest_execution_time(std::int64_t offset);

 private:
  client::ClusterClient& source_;
  const SourceShard& shard_;
  const ReplicationInfo first_info_;
  // Its `time` is the highest reading plus the time that has elapsed since, in case the clock has
  // stepped back.
  ReplicationInfo last_info_;
  MonotonicTime last_read_time_ = MonotonicClock::now();
  MonotonicTime retry_time_ = MonotonicTime::min();
};

// Fails if the clock of a primary differs from that of `target` by over 1 s. A key would then
// expire early on the target, or return after it has expired on the source.
Status check_clock_difference(client::ClusterClient& source, std::span<const SourceShard> shards,
                              client::ClusterClient& target);

}  // namespace keelkv::migration
