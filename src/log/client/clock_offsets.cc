#include "log/client/clock_offsets.h"

namespace keelkv::log {

std::vector<ClockOffset> measure_clock_offsets(const LogSession& session,
                                               const std::string& local_node, Duration min_offset) {
  const MonotonicTime now = MonotonicClock::now();
  const auto offsets = session.get_clock().compute_offsets(now, get_unix_milliseconds());
  if (!offsets) return {};
  std::vector<ClockOffset> result{{local_node, offsets->local_ms}};
  const std::vector<MemberStatus>& members = session.get_status().members;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (const auto offset_ms = offsets->members_ms[index])
      result.push_back({members[index].node.name, *offset_ms});
  }
  std::erase_if(result, [min_offset](const ClockOffset& offset) {
    return std::chrono::abs(offset.offset_ms * 1ms) < min_offset;
  });
  return result;
}

}  // namespace keelkv::log
