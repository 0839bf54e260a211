#include "backup/backup_process.h"

#include <csignal>
#include <thread>

#include "base/logging.h"
#include "io/http_server.h"
#include "io/prometheus.h"
#include "io/watcher.h"

namespace keelkv::backup {
namespace {

constexpr Duration kOnceRoundInterval = 200ms;
// A log node that restarts has lost the hold.
constexpr Duration kHoldRenewalInterval = log::kRestartTrimDelay / 5;

// This is how long a log may keep an uncommitted tail before a single backup gives up.
constexpr Duration kCommitTimeout = 60s;

// Holds what the endpoints report about the archive.
struct ArchiveSummary {
  std::vector<TimeRange> ranges;
  std::size_t damaged_shard_count = 0;
  UnixMilliseconds round_time = 0;
};

ArchiveSummary summarize_archive(const Archiver& archiver) {
  const Catalog& catalog = archiver.get_catalog();
  const auto is_damaged = [](const auto& item) { return !item.second.damage.is_empty(); };
  return {list_restorable_ranges(catalog),
          static_cast<std::size_t>(std::ranges::count_if(catalog.shards, is_damaged)),
          archiver.get_round_time()};
}

// Runs the rounds on a second thread, so that the endpoints answer while the archive hangs.
class ContinuousBackup {
 public:
  ContinuousBackup(Archiver& archiver, const ContinuousBackupOptions& options)
      : archiver_(archiver),
        options_(options),
        round_timer_(loop_, [this] { start_round(); }),
        signal_watcher_(loop_, {SIGTERM, SIGINT, SIGHUP},
                        [this](int signal) { handle_signal(signal); }),
        round_thread_("backup", 1) {}

  Status run() {
    std::unique_ptr<io::HttpServer> server;
    if (options_.metrics_endpoint) {
      KEELKV_ASSIGN_OR_RETURN(
          server, io::HttpServer::open(loop_, *options_.metrics_endpoint, make_routes()));
    }
    start_round();
    hold_timer_.start_after(kHoldRenewalInterval);
    loop_.run_until([this] { return (is_stopping_ || is_misconfigured()) && !is_round_running_; });
    return is_stopping_ ? Status() : last_status_;
  }

 private:
  bool is_misconfigured() const {
    return !last_status_ && (last_status_.error().code == ErrorCode::kAlreadyExists ||
                             last_status_.error().code == ErrorCode::kUnsupportedVersion);
  }

  void handle_signal(int signal) {
    if (signal != SIGHUP) {
      is_stopping_ = true;
    } else if (const Status status = options_.reload_credentials()) {
      log_info("reloaded the credentials and certificates");
    } else {
      log_error("cannot reload the credentials and certificates: {}", status.error().message);
    }
  }

  void renew_trim_hold() {
    hold_thread_.submit([this] {
      archiver_.renew_trim_hold();
      loop_.post([this] { hold_timer_.start_after(kHoldRenewalInterval); });
    });
  }

  void start_round() {
    is_round_running_ = true;
    round_thread_.submit([this, start_time = MonotonicClock::now()] {
      Status status = archiver_.run_round();
      loop_.post(
          [this, start_time, status = std::move(status), summary = summarize_archive(archiver_)] {
            finish_round(status, summary, start_time);
            if (!is_stopping_) round_timer_.start_at(start_time + options_.interval);
          });
    });
  }

  void finish_round(const Status& status, const ArchiveSummary& summary, MonotonicTime start_time) {
    is_round_running_ = false;
    if (!summary.ranges.empty() && summary.round_time != summary_.round_time) {
      latest_restorable_time_ =
          start_time - 1ms * (summary.round_time - summary.ranges.back().latest);
    }
    summary_ = summary;
    if (!status) log_error("the backup is falling behind: {}", status.error().message);
    if (status && !last_status_) log_info("the backup works again");
    last_status_ = status;
  }

  std::string render_metrics() const {
    io::MetricSet metrics;
    const std::size_t gap_count = std::max<std::size_t>(summary_.ranges.size(), 1) - 1;
    metrics.add_gauge("keelkv_backup_failing", "1 if the last round failed.", !last_status_);
    metrics.add_gauge("keelkv_backup_lag_seconds", "Age of the latest restorable time.",
                      to_seconds(MonotonicClock::now() - latest_restorable_time_));
    metrics.add_gauge("keelkv_backup_gaps",
                      "Periods between restorable times that are not restorable.",
                      static_cast<double>(gap_count));
    metrics.add_gauge("keelkv_backup_gap_end_timestamp_seconds", "End of the latest gap, or 0.",
                      gap_count > 0 ? to_seconds(1ms * summary_.ranges.back().earliest) : 0);
    metrics.add_gauge("keelkv_backup_damaged_shards", "Shards with missing or corrupt objects.",
                      static_cast<double>(summary_.damaged_shard_count));
    metrics.add_counter("keelkv_backup_repaired_objects_total",
                        "Objects that were replaced from their parity.",
                        static_cast<double>(archiver_.get_repair_count()));
    return metrics.render_text();
  }

  io::HttpResponse check_readiness() const {
    if (!last_status_) return {503, last_status_.error().message + "\n"};
    if (summary_.ranges.empty()) return {503, "the first backup is not complete yet\n"};
    return {.body = "ok\n"};
  }

  io::HttpServer::Routes make_routes() {
    return {{"/health", [](const auto& respond) { respond({.body = "ok\n"}); }},
            {"/ready", [this](const auto& respond) { respond(check_readiness()); }},
            {"/metrics", [this](const auto& respond) {
               respond({.body = render_metrics(),
                        .content_type = std::string(io::kPrometheusContentType)});
             }}};
  }

  Archiver& archiver_;
  const ContinuousBackupOptions& options_;
  Status last_status_;
  ArchiveSummary summary_;
  // It is kept as elapsed time, so that the lag does not depend on this machine's wall clock.
  MonotonicTime latest_restorable_time_ = MonotonicClock::now();
  bool is_round_running_ = false;
  bool is_stopping_ = false;
  io::EventLoop loop_;
  io::Timer round_timer_;
  io::SignalWatcher signal_watcher_;
  io::ThreadPool round_thread_;
  io::Timer hold_timer_{loop_, [this] { renew_trim_hold(); }};
  io::ThreadPool hold_thread_{"trim-hold", 1};
};

}  // namespace

Status run_backup_once(Archiver& archiver) {
  std::optional<UnixMilliseconds> start_time;
  bool has_verified = false;
  for (Duration idle_time{}; idle_time < kCommitTimeout;) {
    // A snapshot copy may still make the damage irrelevant for the present.
    KEELKV_RETURN_IF_ERROR(archiver.run_round_ignoring_damage());
    if (!start_time) start_time = archiver.get_round_time();
    if (!std::exchange(has_verified, true)) {
      KEELKV_RETURN_IF_ERROR(archiver.verify_shards());
      continue;
    }
    const std::vector<TimeRange> ranges = list_restorable_ranges(archiver.get_catalog());
    if (!archiver.has_background_work()) {
      KEELKV_RETURN_IF_ERROR(
          check_no_damage(archiver.get_catalog(), DamageScope::kAfterNewestSnapshot));
      if (!ranges.empty() && ranges.back().latest >= start_time) return {};
      idle_time += kOnceRoundInterval;
    }
    std::this_thread::sleep_for(kOnceRoundInterval);
  }
  return make_error(ErrorCode::kTimeout, "a shard has not committed its last writes in {:g} s",
                    to_seconds(kCommitTimeout));
}

Status run_continuous_backup(Archiver& archiver, const ContinuousBackupOptions& options) {
  return ContinuousBackup(archiver, options).run();
}

}  // namespace keelkv::backup
