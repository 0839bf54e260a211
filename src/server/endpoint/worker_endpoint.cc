#include "server/endpoint/worker_endpoint.h"

#include "base/random.h"
#include "server/worker.h"

namespace keelkv::server {
namespace {

// A primary that is alive answers within write_timeout, and knows more about the request.
constexpr Duration kTimeoutMargin = 250ms;

EndpointStreams::Options make_options(NodeContext& node) {
  return {.node_name = node.self.name,
          .site = node.self.site,
          .origin_id = generate_random_integer(),
          .request_timeout = node.configuration.server.write_timeout + kTimeoutMargin,
          .has_local_reads = node.configuration.log.has_local_reads(),
          .memory_budget = &node.memory_budget};
}

}  // namespace

WorkerEndpoint::WorkerEndpoint(Worker& worker)
    : worker_(worker),
      timer_(worker.get_loop(), [this] { update_hook_.schedule(); }),
      update_hook_(worker.get_loop(), [this] { streams_.update_streams(); }),
      streams_(*this, make_options(worker.get_node())) {
  streams_.apply_topology(worker.get_state().topology);
}

Link* WorkerEndpoint::find_link(const std::string& node_name, ShardId shard_id) {
  return worker_.get_links().find_link(node_name, shard_id);
}

void WorkerEndpoint::schedule_update_at(MonotonicTime time) {
  if (time > read_clock()) return timer_.start_at(time);
  timer_.cancel();
  update_hook_.schedule();
}

}  // namespace keelkv::server
