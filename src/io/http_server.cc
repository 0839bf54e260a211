#include "io/http_server.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "io/stream.h"

namespace keelkv::io {

namespace http = boost::beast::http;

// Represents one request and its response.
class HttpServer::Exchange final : public StreamHandler,
                                   public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(HttpServer& server, FileDescriptor socket)
      : server_(server),
        stream_(server.loop_, std::move(socket), *this),
        timeout_timer_(server.loop_, [this] { server_.exchanges_.erase(this); }) {
    parser_.header_limit(kMaxHeaderBytes);
    timeout_timer_.start_after(kConnectionTimeout);
  }

 private:
  std::size_t handle_input(std::string_view input) override {
    boost::system::error_code error;
    const std::size_t consumed_bytes =
        parser_.put(boost::asio::buffer(input.data(), input.size()), error);
    if (error == http::error::need_more) return consumed_bytes;
    if (error) {
      send_response({.status_code = 400, .body = error.message() + "\n"});
    } else {
      stream_.pause_input();
      route_request();
    }
    return input.size();
  }

  void handle_close(const Error& /*error*/) override { server_.exchanges_.erase(this); }
  bool handle_end_of_input() override { return parser_.is_header_done(); }

  void route_request() {
    const http::verb method = parser_.get().method();
    const std::string_view target = parser_.get().target();
    const auto route = server_.routes_.find(target.substr(0, target.find('?')));
    if (route == server_.routes_.end()) {
      send_response({.status_code = 404, .body = "unknown path\n"});
    } else if (method != http::verb::get && method != http::verb::head) {
      send_response({.status_code = 501, .body = "only GET and HEAD are supported\n"});
    } else {
      route->second(make_responder());
    }
  }

  Responder make_responder() {
    return [mailbox = server_.loop_.get_mailbox(), self = weak_from_this()](HttpResponse response) {
      mailbox->post([self, response = std::move(response)] {
        if (const auto exchange = self.lock()) exchange->send_response(response);
      });
    };
  }

  void send_response(const HttpResponse& response) {
    const std::string_view reason =
        http::obsolete_reason(http::int_to_status(response.status_code));
    stream_.write(fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
        response.status_code, reason, response.content_type, response.body.size()));
    if (parser_.get().method() != http::verb::head) stream_.write(response.body);
    stream_.close_after_flush();
  }

  HttpServer& server_;
  Stream stream_;
  Timer timeout_timer_;
  http::request_parser<http::empty_body> parser_;
};

Result<std::unique_ptr<HttpServer>> HttpServer::open(EventLoop& loop, const Endpoint& endpoint,
                                                     Routes routes) {
  auto server = std::make_unique<HttpServer>(loop, std::move(routes));
  KEELKV_ASSIGN_OR_RETURN(
      server->listener_,
      Listener::open(loop, endpoint,
                     std::bind_front(&HttpServer::accept_connection, server.get())));
  return server;
}

HttpServer::HttpServer(EventLoop& loop, Routes routes) : loop_(loop), routes_(std::move(routes)) {}

HttpServer::~HttpServer() = default;

void HttpServer::accept_connection(FileDescriptor socket) {
  if (exchanges_.size() >= kMaxConnectionCount) return;
  const auto exchange = std::make_shared<Exchange>(*this, std::move(socket));
  exchanges_.emplace(exchange.get(), exchange);
}

}  // namespace keelkv::io
