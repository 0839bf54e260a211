#include "backup/hold_retirement.h"

#include <mutex>
#include <thread>

#include "base/parallel.h"
#include "log/snapshot/bulk_client.h"

namespace keelkv::backup {
namespace {

// A running backup renews its hold five times as often.
constexpr Duration kMinIdleTime = log::kRestartTrimDelay;
constexpr std::size_t kConcurrentNodeCount = 16;

// Sends `records` to the nodes, and returns their active hold of `archive_id` afterwards.
Result<std::optional<log::ArchiveHold>> exchange_holds(const io::PeerContext& context,
                                                       const std::set<io::PeerAddress>& nodes,
                                                       std::uint64_t archive_id,
                                                       std::vector<log::ArchiveHold> records) {
  const std::vector<io::PeerAddress> addresses(nodes.begin(), nodes.end());
  const log::ExchangeArchiveHolds request{.holds = std::exchange(records, {})};
  std::mutex mutex;
  std::set<std::string> sites;
  std::string failures;
  const auto exchange_with_node = [&](std::size_t index) {
    const auto holds = log::BulkClient(context, addresses[index]).call(request);
    const std::lock_guard lock(mutex);
    if (holds) {
      sites.insert(addresses[index].site);
      std::ranges::copy_if(*holds, std::back_inserter(records), [&](const log::ArchiveHold& hold) {
        return hold.archive_id == archive_id;
      });
    } else {
      failures += fmt::format("; {}: {}", addresses[index].node, holds.error().message);
    }
    return Status();
  };
  KEELKV_RETURN_IF_ERROR(run_in_parallel(nodes.size(), kConcurrentNodeCount, exchange_with_node));
  if (sites.size() < log::kQuorumSize)
    return make_error(ErrorCode::kUnavailable, "fewer than two sites answer{}", failures);
  records = log::find_active_holds(std::move(records));
  return records.empty() ? std::nullopt : std::optional(records.front());
}

}  // namespace

Result<bool> retire_hold(const io::PeerContext& context, const std::set<io::PeerAddress>& nodes,
                         std::uint64_t archive_id) {
  KEELKV_ASSIGN_OR_RETURN(auto hold, exchange_holds(context, nodes, archive_id, {}));
  if (hold && 1ms * hold->idle_ms < kMinIdleTime) {
    std::this_thread::sleep_for(kMinIdleTime);
    KEELKV_ASSIGN_OR_RETURN(hold, exchange_holds(context, nodes, archive_id, {}));
  }
  if (!hold) return false;
  if (1ms * hold->idle_ms < kMinIdleTime) {
    return make_error(ErrorCode::kAlreadyExists, "a backup is writing archive {:?}; stop it first",
                      hold->location);
  }
  hold->is_retired = true;
  hold->archived_lsns.clear();
  KEELKV_RETURN_IF_ERROR(exchange_holds(context, nodes, archive_id, {*hold}));
  return true;
}

}  // namespace keelkv::backup
