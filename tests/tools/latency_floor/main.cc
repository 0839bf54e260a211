// Measures the floor of a durable write's latency: one round trip, with one synchronous 4 KiB
// overwrite of a pre-zeroed file at the far end. Prints JSON. With --relay, one process is both
// ends. On separate machines, one process has --listen and the other --server.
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
void serve_writes(const std::string& path, const io::Endpoint& listen_endpoint,
                  std::promise<io::Endpoint>& bound_endpoint) {
  BlockWriter writer(path);
  io::EventLoop loop;
  const auto listener = io::PeerListener::open(
                            loop, {.cluster = "floor", .node = "far", .site = "b"}, listen_endpoint)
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
  bound_endpoint.set_value(listener->get_endpoint());
  loop.run();
}

Histogram measure_round_trips(const std::optional<io::Endpoint>& relay, const io::Endpoint& server,
                              Duration duration) {
  io::BlockingPeerChannel channel({.cluster = "floor", .node = "near", .site = "a", .relay = relay},
                                  {.node = "far", .site = "b", .endpoint = server}, kServiceName,
                                  10s);
  const auto measure_round_trip = [&] {
    const MonotonicTime start_time = MonotonicClock::now();
    KEELKV_CHECK(channel.send_frame("write") && channel.receive_frame(),
                 "the connection to {} failed", io::format_endpoint(server));
    return MonotonicClock::now() - start_time;
  };
  // The first round trip includes the handshake.
  measure_round_trip();
  Histogram latency;
  while (Duration(latency.get_sum()) < duration) latency.record(measure_round_trip().count());
  return latency;
}

void print_latency(const Histogram& latency) {
  fmt::print("{{\"p50_ms\": {}, \"p99_ms\": {}}}\n",
             to_milliseconds(Duration(latency.get_quantile(0.5))),
             to_milliseconds(Duration(latency.get_quantile(0.99))));
}

}  // namespace
}  // namespace keelkv

int main(int argument_count, char** arguments) {
  using namespace keelkv;
  std::string relay_address;
  std::string listen_address;
  std::string server_address;
  std::string path;
  int seconds = 5;
  CLI::App application("Measure one round trip between sites plus one durable write");
  CLI::Option* file_option =
      application.add_option("--file", path, "Scratch file to create on the log's disk");
  CLI::App& modes = *application.add_option_group("Mode")->require_option(1);
  modes.add_option("--relay", relay_address, "HOST:PORT of `keelkv relay`")->needs(file_option);
  modes.add_option("--listen", listen_address, "HOST:PORT on which to serve one measurement")
      ->needs(file_option);
  modes.add_option("--server", server_address, "HOST:PORT of a process with --listen");
  application.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);

  const std::chrono::seconds duration(seconds);
  std::promise<io::Endpoint> endpoint;
  if (!listen_address.empty()) {
    serve_writes(path, io::parse_endpoint(listen_address).value(), endpoint);
  } else if (!server_address.empty()) {
    print_latency(
        measure_round_trips(std::nullopt, io::parse_endpoint(server_address).value(), duration));
  } else {
    const std::jthread server([&] { serve_writes(path, {"127.0.0.1", 0}, endpoint); });
    print_latency(measure_round_trips(io::parse_endpoint(relay_address).value(),
                                      endpoint.get_future().get(), duration));
  }
}
