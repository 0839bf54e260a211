// Loads the three log nodes of a configuration file directly, without data nodes, and prints the
// commit latency and the snapshot transfer rates as JSON. bench/log_node.py runs it.
#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <random>

#include "base/check.h"
#include "base/histogram.h"
#include "base/parallel.h"
#include "config/configuration.h"
#include "log/client/network_log_client.h"
#include "log/snapshot/bulk_messages.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::log {
namespace {

struct Arguments {
  std::string configuration_path;
  ShardId shard_count = 64;
  double records_per_second = 10'000;
  std::size_t record_bytes = 100;
  double duration_seconds = 5;
  std::size_t snapshot_mib = 0;
  // This is about the size of a compressed section of the game's data.
  std::size_t section_kib = 128;

  std::size_t get_section_count() const { return snapshot_mib * kMiB / (section_kib * kKiB); }
};

class ShardLoad final : public SessionListener {
 public:
  ShardLoad(LogClient& client, SessionOptions options, Histogram& latency)
      : latency_(latency), session_(client.open_session(std::move(options), *this)) {}

  LogSession& get_session() { return *session_; }
  bool is_idle() const { return pending_records_.empty(); }

  // Returns false if the record is refused.
  bool append(std::string_view record, MonotonicTime intended_time) {
    if (!session_->is_leader() || session_->is_backlog_full()) return false;
    pending_records_.emplace_back(session_->append(record), intended_time);
    return true;
  }

 private:
  void handle_commit(Lsn commit_lsn) override {
    const MonotonicTime now = MonotonicClock::now();
    while (!pending_records_.empty() && pending_records_.front().first <= commit_lsn) {
      latency_.record((now - pending_records_.front().second).count());
      pending_records_.pop_front();
    }
  }

  void handle_snapshot_required(bool /*has_diverged*/) override {
    session_->restart_from(session_->get_status().snapshot);
  }

  void handle_leadership_ended() override { pending_records_.clear(); }
  void apply_entry(const EntryView& /*entry*/, bool /*is_own*/) override {}
  void handle_leadership_started() override {}
  void handle_confirmation() override {}

  Histogram& latency_;
  std::deque<std::pair<Lsn, MonotonicTime>> pending_records_;
  std::unique_ptr<LogSession> session_;
};

class LogLoad {
 public:
  LogLoad(const Arguments& arguments, const config::Configuration& configuration)
      : arguments_(arguments),
        context_{.cluster = configuration.cluster.name, .node = "log-load"},
        lease_thread_(context_,
                      {configuration.log.min_lease_duration, configuration.log.lease_duration}),
        client_(loop_, context_, {.node_name = context_.node}, lease_thread_.get_lease_table()) {
    for (const config::NodeConfiguration& node : configuration.nodes) {
      if (node.role != config::NodeRole::kLog) continue;
      nodes_.push_back({node.name, node.site, node.host, node.peer_port});
      addresses_.push_back(get_peer_address(nodes_.back()));
    }
    KEELKV_CHECK(nodes_.size() == kMemberCount, "expected {} log nodes", kMemberCount);
  }

  nlohmann::json run() {
    for (ShardId shard = 0; shard < arguments_.shard_count; ++shard) open_shard(shard);
    wait_for_shards([](ShardLoad& shard) { return shard.get_session().is_leader(); });
    auto transfer = std::async(std::launch::async, &LogLoad::transfer_snapshot, this,
                               shards_.front().get_session().get_commit_position());
    const std::uint64_t refused_count = append_records();
    wait_for_shards([](ShardLoad& shard) { return shard.is_idle(); });
    nlohmann::json result = {{"records", latency_.get_count()},
                             {"refused", refused_count},
                             {"p50_us", latency_.get_quantile(0.5) / 1000},
                             {"p99_us", latency_.get_quantile(0.99) / 1000},
                             {"p999_us", latency_.get_quantile(0.999) / 1000},
                             {"max_us", latency_.get_max() / 1000}};
    result.update(transfer.get());
    return result;
  }

 private:
  void open_shard(ShardId shard) {
    std::optional<Status> status;
    client_.get_client().create_log(shard, {nodes_[0], nodes_[1], nodes_[2]},
                                    [&](Status result) { status = std::move(result); });
    loop_.run_until([&] { return status.has_value(); });
    KEELKV_CHECK(status->has_value(), "{}", status->error().message);
    shards_.emplace_back(client_.get_client(), SessionOptions{shard, nodes_}, latency_);
  }

  void wait_for_shards(const std::function<bool(ShardLoad&)>& condition) {
    KEELKV_CHECK(loop_.run_until([&] { return std::ranges::all_of(shards_, condition); },
                                 MonotonicClock::now() + 60s));
  }

  // Appends open-loop, with Poisson arrivals. Returns the number of refused records.
  std::uint64_t append_records() {
    std::mt19937_64 random(std::random_device{}());
    std::exponential_distribution<double> gap_ns(arguments_.records_per_second / 1e9);
    const std::string record(arguments_.record_bytes, 'r');
    MonotonicTime next_time = MonotonicClock::now();
    const auto end_time = next_time + arguments_.duration_seconds * 1s;
    std::uint64_t refused_count = 0;
    io::IterationHook hook(loop_, [&] {
      for (const MonotonicTime now = MonotonicClock::now(); next_time <= now;) {
        refused_count += shards_[random() % shards_.size()].append(record, next_time) ? 0 : 1;
        next_time += Duration(std::llround(gap_ns(random)));
      }
      hook.schedule_next_iteration();
    });
    hook.schedule_next_iteration();
    loop_.run_until([&] { return next_time >= end_time; });
    return refused_count;
  }

  // Uploads and then downloads a snapshot of shard 0.
  nlohmann::json transfer_snapshot(Position position) const {
    if (arguments_.snapshot_mib == 0) return nlohmann::json::object();
    const auto measure_rate = [this](const std::function<Status()>& transfer) {
      const MonotonicTime start_time = MonotonicClock::now();
      const Status status = transfer();
      KEELKV_CHECK(status, "{}", status.error().message);
      return std::llround(arguments_.snapshot_mib / to_seconds(MonotonicClock::now() - start_time));
    };
    return {{"upload_mib_per_s", measure_rate([&] { return upload_snapshot(position); })},
            {"download_mib_per_s", measure_rate([&] { return download_snapshot(position); })}};
  }

  Status upload_snapshot(Position position) const {
    SnapshotUpload upload(context_, addresses_, /*shard=*/0);
    const std::string section(arguments_.section_kib * kKiB, 's');
    for (std::size_t index = 0; index < arguments_.get_section_count(); ++index) {
      KEELKV_RETURN_IF_ERROR(upload.add_section(index, section));
    }
    return upload.publish({.lsn = position.lsn, .epoch = position.epoch});
  }

  Status download_snapshot(Position position) const {
    KEELKV_ASSIGN_OR_RETURN(const auto download,
                            SnapshotDownload::open(context_, addresses_, 0, position.lsn));
    return run_in_parallel(arguments_.get_section_count(), 8, [&](std::size_t index) -> Status {
      KEELKV_RETURN_IF_ERROR(download->read_section(index));
      return {};
    });
  }

  const Arguments& arguments_;
  const io::PeerContext context_;
  std::vector<NodeAddress> nodes_;
  std::vector<io::PeerAddress> addresses_;
  Histogram latency_;
  io::EventLoop loop_;
  LeaseThread lease_thread_;
  NetworkLogClient client_;
  std::deque<ShardLoad> shards_;
};

}  // namespace
}  // namespace keelkv::log

int main(int argument_count, char** argument_values) {
  keelkv::log::Arguments arguments;
  CLI::App application("Load three log nodes without data nodes");
  application.option_defaults()->take_last();
  application.add_option("--config", arguments.configuration_path)->required();
  application.add_option("--shards", arguments.shard_count)->check(CLI::PositiveNumber);
  application.add_option("--rate", arguments.records_per_second)->check(CLI::PositiveNumber);
  application.add_option("--record-bytes", arguments.record_bytes);
  application.add_option("--duration", arguments.duration_seconds);
  application.add_option("--snapshot-mib", arguments.snapshot_mib);
  application.add_option("--section-kib", arguments.section_kib)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, argument_values);

  keelkv::set_log_level(keelkv::LogLevel::kWarning);
  const auto configuration = keelkv::config::load_configuration(arguments.configuration_path);
  KEELKV_CHECK(configuration, "{}", configuration.error().message);
  fmt::print("{}\n", keelkv::log::LogLoad(arguments, *configuration).run().dump());
}
