#include "io/http_server.h"

#include <gmock/gmock.h>

#include <thread>

#include "io/prometheus.h"
#include "io/stream.h"

namespace keelkv::io {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public testing::Test, public StreamHandler {
 protected:
  std::string send_request(std::string_view request) {
    const auto respond_from_thread = [](const HttpServer::Responder& respond) {
      std::jthread([&respond] { respond({.body = "payload"}); }).join();
    };
    const auto server =
        HttpServer::open(loop_, {"127.0.0.1", 0}, {{"/metrics", respond_from_thread}}).value();
    Stream stream(loop_, server->get_endpoint(), *this);
    stream.write(request);
    EXPECT_TRUE(loop_.run_until([this] { return is_closed_; }, MonotonicClock::now() + 30s));
    return response_;
  }

 private:
  std::size_t handle_input(std::string_view input) override {
    response_ += input;
    return input.size();
  }
  void handle_close(const Error& /*error*/) override { is_closed_ = true; }

  EventLoop loop_;
  std::string response_;
  bool is_closed_ = false;
};

TEST_F(HttpServerTest, AnswersGetAndIgnoresQuery) {
  const std::string response = send_request("GET /metrics?a=1 HTTP/1.1\r\nHost: x\r\n\r\n");
  EXPECT_THAT(response, StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(response, EndsWith("\r\n\r\npayload"));
}

TEST_F(HttpServerTest, OmitsBodyForHead) {
  EXPECT_THAT(send_request("HEAD /metrics HTTP/1.1\r\n\r\n"), EndsWith("\r\n\r\n"));
}

TEST_F(HttpServerTest, RejectsUnknownPath) {
  EXPECT_THAT(send_request("GET /other HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
}

TEST_F(HttpServerTest, RejectsOversizedHeader) {
  EXPECT_THAT(send_request("GET /" + std::string(HttpServer::kMaxHeaderBytes, 'a')),
              StartsWith("HTTP/1.1 400"));
}

TEST(MetricSetTest, GroupsSamplesAndEscapesLabels) {
  MetricSet first;
  first.add_gauge("keys", "Keys.", 1, {{"node", "a\"\\\n"}});
  MetricSet second;
  second.add_counter("commands_total", "Commands.", 3);
  second.add_gauge("keys", "Keys.", 2, {{"node", "b"}, {"shard", "0"}});
  first.merge(second);
  EXPECT_EQ(first.render_text(),
            "# HELP commands_total Commands.\n# TYPE commands_total counter\ncommands_total 3\n"
            "# HELP keys Keys.\n# TYPE keys gauge\n"
            "keys{node=\"a\\\"\\\\\\n\"} 1\nkeys{node=\"b\",shard=\"0\"} 2\n");
}

TEST(MetricSetTest, ExportsCumulativeBucketsInSeconds) {
  Histogram nanoseconds;
  nanoseconds.record(2'500'000);
  MetricSet metrics;
  metrics.add_latency_histogram("wait_seconds", "Wait.", nanoseconds);
  EXPECT_THAT(
      metrics.render_text(),
      HasSubstr("wait_seconds_bucket{le=\"0.00225\"} 0\nwait_seconds_bucket{le=\"0.0025\"} 1\n"));
  EXPECT_THAT(metrics.render_text(), EndsWith("wait_seconds_sum 0.0025\nwait_seconds_count 1\n"));
}

}  // namespace
}  // namespace keelkv::io
