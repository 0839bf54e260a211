#include "control/member_lag_monitor.h"

namespace keelkv::control {

void MemberLagMonitor::update_view(ClusterView& view, MonotonicTime now) {
  if (now < next_sample_time_) return;
  const MonotonicTime due_time = std::exchange(next_sample_time_, now + kSampleInterval);

  std::map<ShardId, LogSample> samples;
  for (const auto& [id, primary] : view.find_primaries()) {
    samples[id] = sample_log(*primary, view, now);
    const auto previous = samples_.find(id);
    if (previous == samples_.end() || samples[id].newest_lsn < previous->second.newest_lsn)
      continue;
    const std::uint64_t record_count = samples[id].newest_lsn - previous->second.newest_lsn;
    // The rate decays slowly, because a log that waits for a lagging member stalls now and then.
    std::uint64_t& rate = view.log_bytes_per_second[id];
    rate =
        std::max<std::uint64_t>(rate * 3 / 4, record_count * compute_mean_record_bytes(*primary) /
                                                  to_seconds(now - due_time + kSampleInterval));
  }
  std::erase_if(view.log_bytes_per_second,
                [&samples](const auto& entry) { return !samples.contains(entry.first); });
  samples_ = std::move(samples);

  for (auto& [name, node] : view.nodes) {
    node.is_behind = false;
    node.lagging_logs.clear();
    node.slow_disk_logs.clear();
  }
  for (const auto& [id, sample] : samples_) {
    for (const auto& [name, period] : sample.periods) {
      NodeView& node = view.nodes.at(name);
      node.is_behind = true;
      if (!period.is_lagging) continue;
      node.lagging_logs.insert(id);
      last_lagging_times_[name] = now;
    }
    for (const auto& [name, start_time] : sample.slow_disk_start_times) {
      if (now - start_time < lag_timeout_) continue;
      view.nodes.at(name).slow_disk_logs.insert(id);
      last_lagging_times_[name] = now;
    }
  }
  // A node that was restarted since may have been repaired.
  std::erase_if(last_lagging_times_, [&](const auto& entry) {
    const auto& [name, lagging_time] = entry;
    return now - lagging_time >= kSlowNodeDuration ||
           view.get_node(name).change_time > lagging_time;
  });
  for (auto& [name, node] : view.nodes) node.is_slow = last_lagging_times_.contains(name);
}

MemberLagMonitor::LogSample MemberLagMonitor::sample_log(const CopyStatus& primary,
                                                         const ClusterView& view,
                                                         MonotonicTime now) const {
  LogSample sample{.newest_lsn = get_newest_member_lsn(primary)};
  const auto previous = samples_.find(primary.shard_id);
  if (previous == samples_.end()) return sample;
  for (const log::MemberStatus& member : primary.log_members) {
    const std::string& name = member.node.name;
    if (view.is_disk_slow(name, primary)) {
      const auto& start_times = previous->second.slow_disk_start_times;
      sample.slow_disk_start_times[name] = start_times.contains(name) ? start_times.at(name) : now;
    }
    const Lsn lag = get_member_lag(primary, member);
    if (lag == 0 || member.end.lsn >= previous->second.newest_lsn || !view.is_available(name)) {
      continue;
    }
    const auto known = previous->second.periods.find(name);
    LagPeriod period =
        known == previous->second.periods.end() ? LagPeriod{now, lag} : known->second;
    if (now - period.start_time >= lag_timeout_) {
      period = {now, lag, /*is_lagging=*/lag > period.start_lag / 2};
    }
    sample.periods.emplace(name, period);
  }
  return sample;
}

}  // namespace keelkv::control
