#include "server/memory/compression_job.h"

#include "server/client_port.h"

namespace keelkv::server {
namespace {

constexpr Duration kIdleInterval = 50ms;
constexpr Duration kTaskPollInterval = 2ms;

}  // namespace

CompressionJob::CompressionJob(Worker& worker)
    : worker_(worker),
      job_(worker.get_loop().get_background_scheduler(), [this] { run_step(); }),
      timer_(worker.get_loop(), [this] { schedule_step(); }) {
  timer_.start_after(kIdleInterval);
}

void CompressionJob::run_step() {
  for (auto port = worker_.get_ports().lower_bound(port_index_); port != worker_.get_ports().end();
       ++port) {
    const Progress progress = run_compressor(*port->second);
    round_progress_ = std::max(round_progress_, progress);
    port_index_ = port->first + 1;
    if (progress == Progress::kBusy) return schedule_step();
  }
  port_index_ = 0;
  const Progress progress = std::exchange(round_progress_, Progress::kIdle);
  if (progress == Progress::kBusy) return schedule_step();
  timer_.start_after(progress == Progress::kWaiting ? kTaskPollInterval : kIdleInterval);
}

CompressionJob::Progress CompressionJob::run_compressor(ClientPort& port) {
  const shard::Shard* const shard = port.find_shard();
  store::Database* const database = shard == nullptr ? nullptr : shard->find_database();
  if (database == nullptr) return Progress::kIdle;
  store::KeyCompressor& compressor = database->get_compressor();
  NodeContext& node = worker_.get_node();
  const bool is_enabled = node.compression.is_enabled;
  if (!is_enabled && database->get_statistics().compressed_key_count == 0) return Progress::kIdle;
  node.compression.trainer.set_time(get_unix_milliseconds());
  compressor.set_context(node.compression);
  const Progress progress = compressor.run_step(MonotonicClock::now());
  if (!is_enabled) compressor.allow_all_promotions();
  return progress;
}

// Near the limit, writes depend on this work.
void CompressionJob::schedule_step() {
  job_.schedule(worker_.get_node().compression.pressure == store::MemoryPressure::kNone
                    ? io::BackgroundGroup::kScan
                    : io::BackgroundGroup::kMaintenance);
}

}  // namespace keelkv::server
