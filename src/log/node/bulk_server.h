#pragma once

#include <list>
#include <memory>

#include "io/peer_listener.h"
#include "io/thread_pool.h"
#include "log/node/node_resources.h"

namespace keelkv::log {

// Serves log/snapshot/bulk_messages.h from its own event loop. A connection is not read while its
// request runs on the thread pool or its response is unsent, which bounds memory.
class BulkServer {
 public:
  explicit BulkServer(NodeResources& resources);
  ~BulkServer();

  Status listen(const io::Endpoint& endpoint);

  // Runs the event loop on the calling thread, and never returns.
  void run();

 private:
  struct Connection;
  using ConnectionIterator = std::list<Connection>::iterator;

  void accept_channel(std::unique_ptr<io::PeerChannel> channel);
  void start_request(ConnectionIterator connection, std::string_view frame);
  void finish_request(ConnectionIterator connection, const Result<std::string>& response);
  void close_connection(ConnectionIterator connection);
  void close_idle_connections();

  NodeResources& resources_;
  io::EventLoop loop_;
  io::Timer idle_timer_;
  std::list<Connection> connections_;
  std::unique_ptr<io::PeerListener> listener_;
  io::ThreadPool workers_;
};

}  // namespace keelkv::log
