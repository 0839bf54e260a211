#include "backup/http_client.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "base/types.h"
#include "io/stream.h"

namespace keelkv::backup {
namespace {

namespace http = boost::beast::http;

constexpr Duration kProgressTimeout = 30s;
constexpr std::uint64_t kMaxBodyBytes = 2 * kGiB;

class HttpExchange final : private io::StreamHandler {
 public:
  HttpExchange(const io::Endpoint& server, const std::shared_ptr<io::TlsContext>& tls)
      : stream_(loop_, server, *this, {.tls = tls}) {
    parser_.body_limit(kMaxBodyBytes);
    parser_.eager(true);
  }

  Result<HttpReply> run(const HttpRequest& request) {
    write_request(request);
    std::uint64_t progress = 0;
    while (!loop_.run_until([this] { return error_ || parser_.is_done(); },
                            MonotonicClock::now() + kProgressTimeout)) {
      const std::uint64_t byte_count = received_bytes_ + stream_.get_total_sent_bytes();
      if (std::exchange(progress, byte_count) == byte_count) {
        return make_error(ErrorCode::kTimeout, "no progress in {:g} s",
                          to_seconds(kProgressTimeout));
      }
    }
    if (!parser_.is_done()) return std::unexpected(*error_);
    return HttpReply{parser_.get().result_int(), std::move(parser_.get().body())};
  }

 private:
  void write_request(const HttpRequest& request) {
    const auto output = std::back_inserter(stream_.get_output());
    fmt::format_to(output, "{} {}{}{} HTTP/1.1\r\n", request.method, request.path,
                   request.query.empty() ? "" : "?", request.query);
    for (const auto& [name, value] : request.headers) {
      fmt::format_to(output, "{}: {}\r\n", name, value);
    }
    fmt::format_to(output, "content-length: {}\r\nconnection: close\r\n\r\n", request.body.size());
    stream_.write(request.body);
  }

  std::size_t handle_input(std::string_view input) override {
    std::size_t consumed = 0;
    boost::system::error_code code;
    while (!code && !error_ && !parser_.is_done() && consumed < input.size()) {
      consumed += parser_.put(boost::asio::buffer(input.substr(consumed)), code);
    }
    if (code && code != http::error::need_more) {
      error_ = {ErrorCode::kIo, "malformed HTTP reply: " + code.message()};
    }
    received_bytes_ += consumed;
    return consumed;
  }

  void handle_close(const Error& error) override {
    if (!error_) error_ = error;
    if (!parser_.is_header_done() || parser_.is_done()) return;
    boost::system::error_code code;
    parser_.put_eof(code);  // Completes a body that has no declared length.
  }

  http::response_parser<http::string_body> parser_;
  std::optional<Error> error_;
  std::uint64_t received_bytes_ = 0;
  io::EventLoop loop_;
  io::Stream stream_;
};

}  // namespace

Result<HttpReply> send_http_request(const io::Endpoint& server,
                                    const std::shared_ptr<io::TlsContext>& tls,
                                    const HttpRequest& request) {
  return HttpExchange(server, tls).run(request);
}

}  // namespace keelkv::backup
