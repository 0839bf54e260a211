#pragma once

#include "io/event_loop.h"
#include "server/endpoint/endpoint_streams.h"

namespace keelkv::server {

class Worker;

// Runs the EndpointStreams of a worker on its event loop and its links.
class WorkerEndpoint final : private EndpointStreams::Host {
 public:
  explicit WorkerEndpoint(Worker& worker);

  EndpointStreams& get_streams() { return streams_; }

 private:
  MonotonicTime read_clock() const override { return MonotonicClock::now(); }
  UnixMilliseconds read_unix_time() const override { return get_unix_milliseconds(); }
  Link* find_link(const std::string& node_name, ShardId shard_id) override;
  void schedule_update_at(MonotonicTime time) override;

  Worker& worker_;
  io::Timer timer_;
  io::IterationHook update_hook_;
  EndpointStreams streams_;
};

}  // namespace keelkv::server
