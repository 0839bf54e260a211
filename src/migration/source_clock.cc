#include "migration/source_clock.h"

#include <algorithm>

namespace keelkv::migration {

UnixMilliseconds SourceClock::find_latest_execution_time(std::int64_t offset) {
  // Each request to a lost primary delays the writes that have arrived.
  constexpr Duration kRetryDelay = 10s;
  if (offset <= first_info_.offset) return INT64_MAX;
  if (offset <= last_info_.offset) return last_info_.time;
  if (MonotonicClock::now() < retry_time_) return INT64_MAX;
  const auto reply = source_.execute_on_nodes({&shard_.primary, 1}, {"INFO"}).front();
  Result<ReplicationInfo> info =
      reply ? parse_replication_info(reply->text, shard_.primary) : std::unexpected(reply.error());
  const MonotonicTime now = MonotonicClock::now();
  if (!info || info->run_id != first_info_.run_id) {
    retry_time_ = now + kRetryDelay;
    return INT64_MAX;
  }
  const Duration elapsed = now - std::exchange(last_read_time_, now);
  info->time = std::max(info->time, last_info_.time + elapsed / 1ms);
  last_info_ = *std::move(info);
  return last_info_.time;
}

Status check_clock_difference(client::ClusterClient& source, std::span<const SourceShard> shards,
                              client::ClusterClient& target) {
  constexpr Duration kMaxDifference = 1s;
  KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds start_time, read_target_time(target));
  KEELKV_ASSIGN_OR_RETURN(const auto infos, read_replication_info(source, shards));
  KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds end_time, read_target_time(target));
  for (std::size_t index = 0; index < shards.size(); ++index) {
    const Duration lead = 1ms * (infos[index].time - end_time);
    const Duration lag = 1ms * (start_time - infos[index].time);
    if (std::max(lead, lag) <= kMaxDifference) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the clock of source {} is {:.1f} s {} KeelKV's, so keys would expire that "
                      "much {}; synchronize the clocks, or pass --allow-clock-difference",
                      io::format_endpoint(shards[index].primary), to_seconds(std::max(lead, lag)),
                      lead > lag ? "ahead of" : "behind", lead > lag ? "later" : "earlier");
  }
  return {};
}

}  // namespace keelkv::migration
