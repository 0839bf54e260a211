#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "base/random.h"
#include "commands/command_table.h"
#include "config/configuration.h"
#include "io/fair_thread_pool.h"
#include "io/peer_channel.h"
#include "io/thread_pool.h"
#include "log/client/lease_table.h"
#include "server/buffer_account.h"
#include "server/endpoint/subscriber_counts.h"
#include "server/fan_out_registry.h"

namespace keelkv::io {
class ReservationClient;
}

namespace keelkv::log {
class WitnessStore;
}

namespace keelkv::control {
class ControlPlane;
}
#include "store/compression/compression_context.h"

namespace keelkv::server {

class ConnectionExchange;
class PortPlacement;
class Worker;
struct SnapshotContext;

// Holds what the threads of one data node share. Only the atomics change once the workers serve.
struct NodeContext {
  config::Configuration configuration;
  config::NodeConfiguration self;  // Its `worker_count` and `max_memory_bytes` are resolved.
  commands::CommandTable commands;
  io::PeerContext peer_context;
  std::shared_ptr<io::TlsContext> client_tls;
  std::string password;  // This is the default user's password, or empty if there is none.
  io::EventLoopOptions loop_options;

  MonotonicTime start_time = MonotonicClock::now();
  std::string run_id = generate_random_hex(40);
  // See endpoint/client_ids.h. With the IDs of the sessions, it stays below 2^53.
  std::uint64_t client_id_base = generate_random_integer() >> 12;
  log::LeaseTable* lease_table = nullptr;
  log::WitnessStore* witness_store = nullptr;
  io::ReservationClient* reservations = nullptr;
  control::ControlPlane* control_plane = nullptr;
  PortPlacement* placement = nullptr;
  std::vector<Worker*> workers = {};
  std::vector<ConnectionExchange*> exchanges = {};  // The vector is indexed by worker.
  std::shared_ptr<SnapshotContext> snapshots;
  FanOutRegistry fan_outs = {};
  SubscriberCounts endpoint_subscribers = {};
  io::ThreadPool disposal_pool{"disposal", 1, io::ThreadPriority::kBackground};
  store::CompressionContext compression{
      .idle_duration = configuration.server.compress_after,
      .run_task = [this](store::BackgroundTask task) { compression_pool.submit(std::move(task)); },
      .max_task_count = std::size_t{16} * self.worker_count,
      .is_enabled = configuration.server.compression};
  io::ThreadPool compression_pool{"compression", self.worker_count,
                                  io::ThreadPriority::kDeferrable};

  // It is read by every write command, so it has its own cache line.
  alignas(64) std::atomic<std::int64_t> data_bytes = 0;
  alignas(64) MemoryBudget memory_budget{self.max_memory_bytes, data_bytes};
  std::atomic<std::int64_t> open_group_bytes =
      0;  // This part of `data_bytes` is in open record groups.
  alignas(64) std::atomic<std::uint64_t> next_client_id = 1;
  std::atomic<std::uint64_t> client_count = 0;
  std::atomic<bool> is_near_memory_limit = false;
  std::atomic<std::size_t> defragmenting_worker_count = 0;
  std::atomic<std::uint64_t> fragmented_bytes = 0;
  std::atomic<std::uint64_t> defragmented_bytes = 0;  // Defragmentation has moved this much.
  // The cluster endpoint's ports agree through these on when to redirect. See EndpointRetirement.
  std::atomic<int> watching_port_count = 0;
  std::atomic<MonotonicTime> redirection_start_time = MonotonicTime::min();
  std::atomic<bool> is_exiting = false;  // Databases are then left to the operating system.
  BufferTotals buffer_totals{configuration.server.max_client_buffer_bytes};

  // These run the tasks of shard::ShardHost::run_task(), which use the members above.
  io::FairThreadPool long_task_pool{"long-task", std::max<std::size_t>(self.worker_count, 4)};
  io::FairThreadPool short_task_pool{"short-task", 4};
};

}  // namespace keelkv::server
