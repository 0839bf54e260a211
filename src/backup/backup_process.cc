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

// How long a log may keep an uncommitted tail before a single backup gives up.
constexpr Duration kCommitTimeout = 60s;

// Runs the rounds on a second thread, so that the endpoints answer while the archive hangs.
class ContinuousBackup {
 public:
  ContinuousBackup(Archiver& archiver, Duration interval)
      : archiver_(archiver),
        interval_(interval),
        round_timer_(loop_, [this] { start_round(); }),
        signal_watcher_(loop_, {SIGTERM, SIGINT}, [this](int) { is_stopping_ = true; }),
        round_thread_("backup", 1) {}

  Status run(const std::optional<io::Endpoint>& metrics_endpoint) {
    std::unique_ptr<io::HttpServer> server;
    if (metrics_endpoint) {
      KEELKV_ASSIGN_OR_RETURN(server,
                              io::HttpServer::open(loop_, *metrics_endpoint, make_routes()));
    }
    start_round();
    loop_.run_until([this] { return (is_stopping_ || is_misconfigured()) && !is_round_running_; });
    return is_stopping_ ? Status() : last_status_;
  }

 private:
  bool is_misconfigured() const {
    return !last_status_ && (last_status_.error().code == ErrorCode::kAlreadyExists ||
                             last_status_.error().code == ErrorCode::kUnsupportedVersion);
  }

  void start_round() {
    is_round_running_ = true;
    round_thread_.submit([this, start_time = MonotonicClock::now()] {
      Status status = archiver_.run_round();
      loop_.post([this, start_time, status = std::move(status),
                  range = find_restorable_range(archiver_.get_catalog())] {
        finish_round(status, range);
        round_timer_.start_at(start_time + interval_);
      });
    });
  }

  void finish_round(const Status& status, const std::optional<TimeRange>& range) {
    is_round_running_ = false;
    if (range) range_ = range;
    if (!status) log_error("the backup is falling behind: {}", status.error().message);
    if (status && !last_status_) log_info("the backup works again");
    last_status_ = status;
  }

  std::string render_metrics() const {
    io::MetricSet metrics;
    const UnixMilliseconds latest = range_ ? range_->latest : start_time_;
    metrics.add_gauge("keelkv_backup_failing", "1 if the last round failed.", !last_status_);
    metrics.add_gauge("keelkv_backup_lag_seconds", "Age of the latest restorable time.",
                      to_seconds(1ms * (get_unix_milliseconds() - latest)));
    return metrics.render_text();
  }

  io::HttpResponse check_readiness() const {
    if (!last_status_) return {503, last_status_.error().message + "\n"};
    if (!range_) return {503, "the first backup is not complete yet\n"};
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
  const Duration interval_;
  const UnixMilliseconds start_time_ = get_unix_milliseconds();
  Status last_status_;
  std::optional<TimeRange> range_;
  bool is_round_running_ = false;
  bool is_stopping_ = false;
  io::EventLoop loop_;
  io::Timer round_timer_;
  io::SignalWatcher signal_watcher_;
  io::ThreadPool round_thread_;
};

}  // namespace

Status run_backup_once(Archiver& archiver) {
  const UnixMilliseconds start_time = get_unix_milliseconds();
  for (Duration idle_time{}; idle_time < kCommitTimeout;) {
    KEELKV_RETURN_IF_ERROR(archiver.run_round());
    const std::optional<TimeRange> range = find_restorable_range(archiver.get_catalog());
    if (!archiver.has_background_work()) {
      if (range && range->latest >= start_time) return {};
      idle_time += kOnceRoundInterval;
    }
    std::this_thread::sleep_for(kOnceRoundInterval);
  }
  return make_error(ErrorCode::kTimeout, "a shard has not committed its last writes in {:g} s",
                    to_seconds(kCommitTimeout));
}

Status run_continuous_backup(Archiver& archiver, Duration interval,
                             const std::optional<io::Endpoint>& metrics_endpoint) {
  return ContinuousBackup(archiver, interval).run(metrics_endpoint);
}

}  // namespace keelkv::backup
