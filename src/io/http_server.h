// A minimal HTTP/1.1 server for metrics and health checks: GET and HEAD, one request a connection.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "io/event_loop.h"
#include "io/listener.h"

namespace keelkv::io {

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

class HttpServer {
 public:
  static constexpr std::size_t kMaxHeaderBytes = 16 * 1024;
  static constexpr std::size_t kMaxConnectionCount = 128;
  static constexpr Duration kConnectionTimeout = 10s;

  // May be called later and from any thread, also after the server is destroyed.
  using Responder = std::function<void(HttpResponse response)>;
  // Runs on the loop's thread.
  using Handler = std::function<void(Responder respond)>;
  // The keys are paths such as "/metrics". The query string is ignored.
  using Routes = std::map<std::string, Handler, std::less<>>;

  static Result<std::unique_ptr<HttpServer>> open(EventLoop& loop, const Endpoint& endpoint,
                                                  Routes routes);

  HttpServer(EventLoop& loop, Routes routes);
  ~HttpServer();

  Endpoint get_endpoint() const { return listener_->get_endpoint(); }

 private:
  class Exchange;

  void accept_connection(FileDescriptor socket);

  EventLoop& loop_;
  const Routes routes_;
  std::map<const Exchange*, std::shared_ptr<Exchange>> exchanges_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace keelkv::io
