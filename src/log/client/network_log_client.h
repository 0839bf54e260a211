// The log client as a data node runs it: one LeaseThread per process, and one NetworkLogClient per
// event loop.
#pragma once

#include <memory>
#include <thread>

#include "io/event_loop.h"
#include "io/peer_channel.h"
#include "log/client/feed_deferrer.h"
#include "log/client/lease_duration_policy.h"
#include "log/client/lease_table.h"
#include "log/client/log_client.h"
#include "log/client/peer_environment.h"

namespace keelkv::log {

// Runs a LeaseKeeper until it is destroyed, which must happen after every client that uses it.
class LeaseThread {
 public:
  LeaseThread(io::PeerContext context, LeaseDurationRange durations);
  ~LeaseThread();

  LeaseTable& get_lease_table() { return lease_table_; }

 private:
  LeaseTable lease_table_;
  io::EventLoop loop_;
  std::jthread thread_;
};

class NetworkLogClient {
 public:
  NetworkLogClient(io::EventLoop& loop, io::PeerContext context, LogClientOptions options,
                   LeaseTable& lease_table);

  LogClient& get_client() { return *client_; }

 private:
  PeerEnvironment environment_;
  std::unique_ptr<LogClient> client_;
  FeedDeferrer feed_deferrer_;
};

}  // namespace keelkv::log
