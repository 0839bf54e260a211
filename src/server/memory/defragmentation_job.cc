#include "server/memory/defragmentation_job.h"

#include <algorithm>

#include "server/client_port.h"

namespace keelkv::server {
namespace {

constexpr Duration kOffloadPollInterval = 10ms;

}  // namespace

DefragmentationJob::DefragmentationJob(Worker& worker)
    : worker_(worker),
      job_(worker.get_loop().get_background_scheduler(), [this] { run_step(); }),
      retry_timer_(worker.get_loop(), [this] { schedule_step(); }) {}

void DefragmentationJob::start_pass() {
  store::flush_thread_cache();
  port_index_ = 0;
  schedule_step();
}

void DefragmentationJob::run_step() {
  NodeContext& node = worker_.get_node();
  // This skips the endpoints' ports, because incrementing the last one's index would overflow.
  const auto port =
      std::find_if(worker_.get_ports().lower_bound(port_index_), worker_.get_ports().end(),
                   [](const auto& entry) { return entry.second->find_shard() != nullptr; });
  if (port == worker_.get_ports().end()) {
    --node.defragmenting_worker_count;
    return;
  }
  store::Database* const database = port->second->find_shard()->find_database();
  if (database == nullptr) return retry_timer_.start_after(kOffloadPollInterval);
  const bool is_finished = !defragmenter_.run_step(*database);
  node.defragmented_bytes += defragmenter_.take_moved_bytes();
  port_index_ = port->first + (is_finished ? 1 : 0);
  schedule_step();
}

// Near the limit, writes depend on this work.
void DefragmentationJob::schedule_step() {
  job_.schedule(worker_.get_node().is_near_memory_limit ? io::BackgroundGroup::kMaintenance
                                                        : io::BackgroundGroup::kScan);
}

}  // namespace keelkv::server
