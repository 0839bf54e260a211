// Measures the floor of a durable write's latency: one round trip through the delay relay, with one
// synchronous 4 KiB overwrite of a pre-zeroed file at the far end. Prints JSON.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "base/check.h"
#include "base/histogram.h"
#include "io/blocking_peer_channel.h"
#include "io/peer_listener.h"

namespace keelkv {
namespace {

constexpr std::size_t kBlockBytes = 4 * kKiB;
constexpr std::size_t kBlockCount = 1024;
constexpr std::string_view kServiceName = "floor";

class BlockWriter {
 public:
  explicit BlockWriter(const std::string& path)
      : file_(open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_DIRECT | O_DSYNC, 0600)) {
    KEELKV_CHECK(file_.is_valid(), "cannot create {}: errno {}", path, errno);
    unlink(path.c_str());
    for (std::size_t index = 0; index < kBlockCount; ++index) write_block();
  }

  void write_block() {
    alignas(kBlockBytes) static constexpr std::array<char, kBlockBytes> kBlock{1};
    const off_t offset = write_count_++ % kBlockCount * kBlockBytes;
    KEELKV_CHECK(pwrite(file_.get(), kBlock.data(), kBlockBytes, offset) == kBlockBytes);
  }

 private:
  io::FileDescriptor file_;
  std::size_t write_count_ = 0;
};

// Answers the frames of one channel, each after a write, until the channel closes.
void serve_writes(const std::string& path, std::promise<io::Endpoint>& endpoint) {
  BlockWriter writer(path);
  io::EventLoop loop;
  const auto listener =
      io::PeerListener::open(loop, {.cluster = "floor", .node = "far", .site = "b"},
                             {"127.0.0.1", 0})
          .value();
  std::unique_ptr<io::PeerChannel> channel;
  const auto answer_frame = [&](std::string_view frame) {
    writer.write_block();
    channel->send_frame(frame);
  };
  listener->add_service(std::string(kServiceName), [&](const io::PeerHello&, auto accepted) {
    channel = std::move(accepted);
    channel->set_callbacks({answer_frame, [&loop](const Error&) { loop.stop(); }});
  });
  endpoint.set_value(listener->get_endpoint());
  loop.run();
}

Histogram measure_round_trips(const io::Endpoint& relay, const io::Endpoint& server,
                              Duration duration) {
  io::BlockingPeerChannel channel({.cluster = "floor", .node = "near", .site = "a", .relay = relay},
                                  {.node = "far", .site = "b", .endpoint = server}, kServiceName,
                                  10s);
  const auto measure_round_trip = [&channel] {
    const MonotonicTime start_time = MonotonicClock::now();
    KEELKV_CHECK(channel.send_frame("write") && channel.receive_frame(), "the relay failed");
    return MonotonicClock::now() - start_time;
  };
  // The first round trip includes the handshake.
  measure_round_trip();
  Histogram latency;
  while (Duration(latency.get_sum()) < duration) latency.record(measure_round_trip().count());
  return latency;
}

}  // namespace
}  // namespace keelkv

int main(int argument_count, char** arguments) {
  using namespace keelkv;
  std::string relay_address;
  std::string path;
  int seconds = 5;
  CLI::App application("Measure one round trip between sites plus one durable write");
  application.add_option("--relay", relay_address, "HOST:PORT of `keelkv relay`")->required();
  application.add_option("--file", path, "Scratch file to create on the log's disk")->required();
  application.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);

  std::promise<io::Endpoint> endpoint;
  const std::jthread server([&] { serve_writes(path, endpoint); });
  const Histogram latency =
      measure_round_trips(io::parse_endpoint(relay_address).value(), endpoint.get_future().get(),
                          std::chrono::seconds(seconds));
  fmt::print("{{\"p50_ms\": {}, \"p99_ms\": {}}}\n",
             to_milliseconds(Duration(latency.get_quantile(0.5))),
             to_milliseconds(Duration(latency.get_quantile(0.99))));
}
