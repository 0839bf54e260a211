// Runs the workload of support/slot_check against a cluster until its standard input ends. Then it
// reads every key, and exits with status 1 unless the replies are complete and linearizable.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "base/check.h"
#include "io/stream.h"
#include "resp/reply_writer.h"
#include "support/slot_check/slot_client.h"

namespace keelkv::slot_check {
namespace {

constexpr std::size_t kClientsPerTag = 6;
constexpr Duration kAuditTimeout = 60s;

struct Options {
  std::vector<std::string> hash_tags;
  std::vector<std::string> spread_tags;
  bool has_slot_order = false;
  // All nodes share this machine's clock, but a node may be descheduled while it samples another's.
  std::int64_t clock_tolerance_ms = 100;
  std::uint64_t seed = 0;
};

// Stays with one random address until that closes the connection or refuses a request.
class ClusterConnection final : private io::StreamHandler {
 public:
  ClusterConnection(io::EventLoop& loop, const std::vector<io::Endpoint>& endpoints,
                    SlotWorkload& workload, std::string hash_tag, ClientKind kind)
      : loop_(loop),
        endpoints_(endpoints),
        workload_(workload),
        hash_tag_(std::move(hash_tag)),
        kind_(kind),
        timer_(loop, [this] { start_operation(); }) {
    timer_.start_after({});
  }

  bool is_idle() const { return !client_ || client_->is_idle(); }

 private:
  void start_operation() {
    timer_.start_after(1us * workload_.draw_index(8000));
    if (!client_ || (client_->was_last_request_refused() && client_->is_idle())) reconnect();
    if (!client_->was_last_request_refused()) client_->start_operation();
  }

  void reconnect() {
    stream_.emplace(loop_, endpoints_[workload_.draw_index(endpoints_.size())],
                    static_cast<StreamHandler&>(*this));
    client_.emplace(workload_, hash_tag_, kind_, [this](const Command& command) {
      resp::ReplyWriter writer(stream_->get_output());
      writer.write_array_header(command.size());
      for (const std::string& word : command) writer.write_bulk_string(word);
    });
  }

  std::size_t handle_input(std::string_view input) override {
    for (std::size_t offset = 0;;) {
      resp::Reply reply;
      const resp::ParseResult result = resp::parse_reply(input.substr(offset), reply);
      if (result.status == resp::ParseStatus::kIncomplete) return offset;
      KEELKV_CHECK(result.status == resp::ParseStatus::kComplete, "invalid reply {:?}", input);
      offset += result.byte_count;
      client_->handle_reply(std::move(reply));
    }
  }

  void handle_close(const Error& /*error*/) override { client_.reset(); }

  io::EventLoop& loop_;
  const std::vector<io::Endpoint>& endpoints_;
  SlotWorkload& workload_;
  const std::string hash_tag_;
  const ClientKind kind_;
  io::Timer timer_;
  std::optional<io::Stream> stream_;
  std::optional<SlotClient> client_;
};

// Returns a report of the first violation, or an empty string.
std::string check_cluster(const std::vector<io::Endpoint>& endpoints, const Options& options) {
  io::EventLoop loop;
  SlotWorkload workload(options.seed,
                        [] { return std::chrono::system_clock::now().time_since_epoch() / 1ms; });
  std::deque<ClusterConnection> connections;
  workload.spread_keys(options.spread_tags);
  const ClientKind kind = options.has_slot_order ? ClientKind::kSlotOrder : ClientKind::kTotalOrder;
  for (const std::string& hash_tag : options.hash_tags) {
    for (std::size_t index = 0; index < kClientsPerTag; ++index) {
      const bool reads_replicas = index < 2 && options.spread_tags.empty();
      connections.emplace_back(loop, endpoints, workload, "{" + hash_tag + "}",
                               reads_replicas ? ClientKind::kReplicaReader : kind);
    }
  }
  const std::jthread input_reader([&] {
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    loop.post([&] { workload.start_audit(); });
  });
  loop.run_until([&] { return workload.is_auditing(); });
  const auto is_finished = [&] {
    return workload.is_audit_complete() &&
           std::ranges::all_of(connections, &ClusterConnection::is_idle);
  };
  if (!loop.run_until(is_finished, MonotonicClock::now() + kAuditTimeout))
    return fmt::format("a request got no result within {} s", kAuditTimeout / 1s);
  fmt::print(R"({{"answered": {}, "refused": {}, "unknown": {}}})"
             "\n",
             workload.count_operations(Outcome::kAnswered),
             workload.count_operations(Outcome::kRefused),
             workload.count_operations(Outcome::kUnknown));
  return workload.find_violation(options.clock_tolerance_ms);
}

}  // namespace
}  // namespace keelkv::slot_check

int main(int argument_count, char** arguments) {
  std::vector<std::string> addresses;
  keelkv::slot_check::Options options;
  CLI::App application("Check that the requests for groups of keys are strictly serializable");
  application.add_option("--address", addresses, "Every client port to use")->required();
  application.add_option("--hash-tag", options.hash_tags, "Tags that no key has yet")->required();
  application.add_option("--spread-over", options.spread_tags,
                         "Tags in braces, over which the keys of each group are spread");
  application.add_flag("--slot-order", options.has_slot_order,
                       "A connection's requests are ordered only within each slot");
  application.add_option("--clock-tolerance-ms", options.clock_tolerance_ms,
                         "How early or late a deadline may pass");
  application.add_option("--seed", options.seed);
  CLI11_PARSE(application, argument_count, arguments);

  std::vector<keelkv::io::Endpoint> endpoints;
  endpoints.reserve(addresses.size());
  for (const std::string& address : addresses)
    endpoints.push_back(keelkv::io::parse_endpoint(address).value());
  const std::string violation = keelkv::slot_check::check_cluster(endpoints, options);
  if (violation.empty()) return 0;
  fmt::print(stderr, "{}\n", violation);
  return 1;
}
