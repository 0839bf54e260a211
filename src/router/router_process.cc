#include "router/router_process.h"

#include <csignal>
#include <set>

#include "base/logging.h"
#include "io/http_server.h"
#include "io/lingering_sockets.h"
#include "io/peer_handshake.h"
#include "router/child_program.h"
#include "router/listener_handover.h"
#include "router/router_metrics.h"

namespace keelkv::router {
namespace {

constexpr std::initializer_list<int> kSignals = {SIGTERM, SIGINT,  SIGHUP, SIGQUIT,
                                                 SIGUSR1, SIGUSR2, SIGCHLD};
// A takeover and a program wait this long for the first endpoint.
constexpr Duration kStartTimeout = 5s;
// After the first, a stopping router no longer waits for transactions and blocked commands. After
// the second, it no longer waits for clients to read their replies.
constexpr Duration kGracefulStopDuration = 2s;
constexpr Duration kMaxStopDuration = 10s;
constexpr Duration kFinalFlushDuration = 2ms;
// No cluster has this ID.
constexpr std::string_view kUnknownClusterId = "unknown";

class RouterProcess final : private Host {
 public:
  explicit RouterProcess(const ProcessOptions& options)
      : options_(options), router_(*this, options.router) {
    tick_timer_.start_periodic(Router::kTickInterval);
  }

  Result<int> run();

 private:
  // Host
  MonotonicTime read_clock() const override { return MonotonicClock::now(); }
  std::unique_ptr<Connection> connect(const io::Endpoint& address, std::string_view site,
                                      io::StreamHandler& handler) override;
  void schedule_flush() override { flush_hook_.schedule(); }

  std::string make_identity(std::string_view cluster_id) const;
  std::string get_identity() const;
  const std::optional<Error>& get_conflict() const { return router_.get_selector().get_conflict(); }
  Status wait_for_cluster();
  Result<TakenListener> acquire_listener();
  Result<TakenListener> take_over_listener();
  Status open_listener();
  Status open_metrics_server();
  void accept_client(io::FileDescriptor socket);
  void close_listeners();
  void handle_signal(int signal);
  void begin_stop();
  void tick();

  const ProcessOptions& options_;
  io::EventLoop loop_;
  io::IterationHook flush_hook_{loop_, [this] { router_.flush(); }};
  io::Timer tick_timer_{loop_, [this] { tick(); }};
  Router router_;
  io::SignalWatcher signal_watcher_{loop_, kSignals, [this](int signal) { handle_signal(signal); }};
  std::string address_;  // Clients connect to this.
  std::unique_ptr<io::Listener> listener_;
  std::unique_ptr<ListenerOffer> offer_;
  std::unique_ptr<io::HttpServer> metrics_server_;
  std::optional<ChildProgram> program_;
  bool has_taken_over_ = false;
  bool is_replaced_ = false;
  std::optional<MonotonicTime> stop_time_;
};

Result<int> RouterProcess::run() {
  KEELKV_RETURN_IF_ERROR(open_listener());
  // The previous router closes its server after the takeover, so tick() tries again.
  if (!has_taken_over_) KEELKV_RETURN_IF_ERROR(open_metrics_server());
  if (!options_.program.empty()) {
    if (const Status status = wait_for_cluster(); !status)
      log_warning("{}", status.error().message);
    if (get_conflict()) return std::unexpected(*get_conflict());
    if (stop_time_) return 0;
    KEELKV_ASSIGN_OR_RETURN(program_, ChildProgram::start(options_.program, address_));
  }
  loop_.run_until([this] {
    return ((stop_time_ || is_replaced_) && router_.get_session_count() == 0) ||
           (stop_time_ && read_clock() - *stop_time_ >= kMaxStopDuration);
  });
  router_.send_final_acknowledgement();
  loop_.run_until([] { return false; }, read_clock() + kFinalFlushDuration);
  loop_.run_until([this] { return io::LingeringSockets::get_instance(loop_).is_empty(); },
                  std::min(read_clock() + io::LingeringSockets::kExitTimeout,
                           stop_time_.value_or(read_clock()) + kMaxStopDuration));
  if (get_conflict()) return std::unexpected(*get_conflict());
  return program_ ? *program_->poll_exit_status() : 0;
}

std::unique_ptr<Connection> RouterProcess::connect(const io::Endpoint& address,
                                                   std::string_view site,
                                                   io::StreamHandler& handler) {
  if (const auto entry = options_.endpoint_sites.find(address);
      entry != options_.endpoint_sites.end()) {
    site = entry->second;
  }
  io::StreamOptions options{.tls = options_.tls, .is_urgent = true};
  const bool is_relayed = options_.relay && !site.empty() && site != options_.site;
  if (is_relayed)
    options.preamble = io::encode_relay_frame({options_.site, std::string(site), address});
  return std::make_unique<StreamConnection>(loop_, is_relayed ? *options_.relay : address, handler,
                                            options);
}

// --- Listeners ---

std::string RouterProcess::make_identity(std::string_view cluster_id) const {
  return fmt::format("{}/{}", cluster_id,
                     std::to_underlying(router_.get_selector().get_directory().kind));
}

std::string RouterProcess::get_identity() const {
  const std::string& cluster_id = router_.get_selector().get_directory().cluster_id;
  return cluster_id.empty() ? "" : make_identity(cluster_id);
}

Status RouterProcess::wait_for_cluster() {
  loop_.run_until(
      [this] {
        return (!get_identity().empty() &&
                !router_.get_selector().awaits_first_answer(read_clock())) ||
               stop_time_;
      },
      read_clock() + kStartTimeout);
  if (!get_identity().empty()) return {};
  return make_error(ErrorCode::kUnavailable, "no endpoint is available: {}",
                    router_.get_selector().describe_errors());
}

Result<TakenListener> RouterProcess::acquire_listener() {
  Result<io::FileDescriptor> socket = open_client_socket(options_.listen_address);
  if (socket) return TakenListener{.client_socket = *std::move(socket)};
  if (!options_.program.empty() || !take_listener(options_.listen_address, ""))
    return std::unexpected(socket.error());
  KEELKV_RETURN_IF_ERROR(wait_for_cluster());
  has_taken_over_ = true;
  return take_over_listener();
}

// The previous router does not name its cluster, but accepts only that one, or any if it has none.
Result<TakenListener> RouterProcess::take_over_listener() {
  const MonotonicTime deadline = read_clock() + kStartTimeout;
  const EndpointSelector& selector = router_.get_selector();
  Result<TakenListener> sockets =
      take_listener(options_.listen_address, make_identity(kUnknownClusterId));
  std::set<std::string> refused_ids;
  const auto find_untried_id = [&]() -> std::optional<std::string> {
    for (const std::string& id : selector.list_cluster_ids()) {
      if (!refused_ids.contains(id)) return id;
    }
    return std::nullopt;
  };
  while (!sockets && sockets.error().code == ErrorCode::kAlreadyExists) {
    loop_.run_until([&] { return find_untried_id() || selector.has_all_answers() || stop_time_; },
                    deadline);
    const std::optional<std::string> id = find_untried_id();
    if (!id) break;
    sockets = take_listener(options_.listen_address, make_identity(*id));
    sockets ? router_.inherit_cluster(*id) : void(refused_ids.insert(*id));
  }
  return sockets;
}

Status RouterProcess::open_listener() {
  KEELKV_ASSIGN_OR_RETURN(TakenListener sockets, acquire_listener());
  const int socket = sockets.client_socket.get();
  const io::Endpoint address = get_listening_address(socket);
  address_ = address.port == 0 ? address.host : io::format_endpoint(address);
  router_.set_advertised_address(address);
  listener_ = std::make_unique<io::Listener>(loop_, std::move(sockets.client_socket),
                                             std::bind_front(&RouterProcess::accept_client, this));
  log_info("{} {}", has_taken_over_ ? "took over" : "listening on", address_);
  // A program's connections must all end with its own router.
  if (!options_.program.empty()) return {};
  const auto handle_takeover = [this] {
    log_info("a new router has taken over; this one ends with its last client");
    is_replaced_ = true;
    loop_.post([this] { close_listeners(); });
  };
  auto offer = ListenerOffer::open(loop_, address_, socket, std::move(sockets.control_socket),
                                   {[this] { return get_identity(); }, handle_takeover});
  if (!offer) log_warning("no router can take over from this one: {}", offer.error().message);
  offer_ = std::move(offer).value_or(nullptr);
  return {};
}

Status RouterProcess::open_metrics_server() {
  if (!options_.metrics_address) return {};
  const auto serve_metrics = [this](const io::HttpServer::Responder& respond) {
    respond({200, collect_metrics(router_).render_text(), std::string(io::kPrometheusContentType)});
  };
  const auto serve_health = [this](const io::HttpServer::Responder& respond) {
    const EndpointSelector& selector = router_.get_selector();
    respond(selector.find_path() != nullptr ? io::HttpResponse{200, "ready\n"}
                                            : io::HttpResponse{503, selector.describe_errors()});
  };
  KEELKV_ASSIGN_OR_RETURN(metrics_server_, io::HttpServer::open(loop_, *options_.metrics_address,
                                                                {{"/metrics", serve_metrics},
                                                                 {"/ready", serve_health}}));
  return {};
}

void RouterProcess::accept_client(io::FileDescriptor socket) {
  const bool is_unix_socket = address_.contains('/');
  router_.add_client(
      is_unix_socket ? address_ + ":0" : io::format_endpoint(io::get_remote_endpoint(socket.get())),
      [&](io::StreamHandler& handler) {
        return std::make_unique<StreamConnection>(loop_, std::move(socket), handler);
      });
}

void RouterProcess::close_listeners() {
  offer_.reset();
  listener_.reset();
  metrics_server_.reset();
}

// --- Signals and the end ---

// A program decides itself when it ends, and needs the router until then.
void RouterProcess::handle_signal(int signal) {
  if (signal == SIGHUP && options_.tls) {
    const Status status = options_.tls->reload();
    status ? log_info("reloaded the certificates") : log_error("{}", status.error().message);
  }
  if (!program_) {
    if (signal == SIGTERM || signal == SIGINT || signal == SIGQUIT) begin_stop();
  } else if (signal != SIGCHLD) {
    program_->send_signal(signal);
  } else if (program_->poll_exit_status()) {
    begin_stop();
  }
}

void RouterProcess::begin_stop() {
  if (stop_time_) return;
  stop_time_ = read_clock();
  close_listeners();
  router_.stop_sessions(/*is_forced=*/false);
}

void RouterProcess::tick() {
  // Before it has its listener, a router may still inherit a cluster.
  if (get_conflict() && listener_) {
    if (program_) program_->send_signal(SIGTERM);
    begin_stop();
  }
  if (stop_time_ && read_clock() - *stop_time_ >= kGracefulStopDuration)
    router_.stop_sessions(/*is_forced=*/true);
  if (has_taken_over_ && listener_ && !metrics_server_) std::ignore = open_metrics_server();
  router_.tick();
}

}  // namespace

Result<int> run_router(const ProcessOptions& options) {
  io::block_signals(kSignals);
  return RouterProcess(options).run();
}

}  // namespace keelkv::router
