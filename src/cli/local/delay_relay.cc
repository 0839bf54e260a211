#include "cli/local/delay_relay.h"

#include <sys/prctl.h>

#include <future>
#include <list>
#include <thread>

#include "io/blocking_peer_channel.h"

namespace keelkv::cli {
namespace {

// This is the cluster, node and service name in the handshake of the control endpoint.
constexpr const char* kRelayName = "relay";
constexpr Duration kCommandTimeout = 10s;
// A network needs no wake-up, so a busy relay does not sleep.
constexpr Duration kPinnedPollDuration = 2ms;

}  // namespace

// Represents one thread and the connections that it forwards.
class DelayRelay::Forwarder {
 public:
  explicit Forwarder(const RelayTiming& timing)
      : timing_(timing), thread_([this] {
          // The default slack would add up to 50 us to every timer.
          prctl(PR_SET_TIMERSLACK, 1);
          loop_.run();
        }) {}

  ~Forwarder() { loop_.stop(); }

  void add_connection(io::FileDescriptor socket) {
    loop_.post([this, socket = std::move(socket)]() mutable {
      const auto position = connections_.emplace(connections_.end());
      position->emplace(loop_, std::move(socket), timing_, faults_,
                        [this, position] { connections_.erase(position); });
    });
  }

  // Blocks until the thread has applied `faults`.
  void set_faults(const RelayFaults& faults) {
    std::packaged_task<void()> task([this, &faults] {
      faults_ = faults;
      for (auto& connection : connections_) connection->apply_faults();
    });
    const std::future<void> completion = task.get_future();
    loop_.post(std::move(task));
    completion.wait();
  }

 private:
  const RelayTiming timing_;
  io::EventLoop loop_{{.should_pin_thread = true, .pinned_poll_duration = kPinnedPollDuration}};
  RelayFaults faults_;
  std::list<std::optional<RelayConnection>> connections_;
  std::jthread thread_;
};

Result<std::unique_ptr<DelayRelay>> DelayRelay::start(io::EventLoop& loop,
                                                      const RelayOptions& options) {
  for (const io::Endpoint& endpoint : {options.endpoint, options.control_endpoint}) {
    if (!io::is_loopback_host(endpoint.host)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the relay listens only on loopback addresses, not on {}", endpoint.host);
    }
  }
  std::unique_ptr<DelayRelay> relay(new DelayRelay);
  DelayRelay& self = *relay;
  for (unsigned index = 0; index < options.thread_count; ++index) {
    self.forwarders_.push_back(std::make_unique<Forwarder>(options.timing));
  }
  const auto distribute_connection = [&self](io::FileDescriptor socket) {
    const std::size_t index = self.connection_count_++ % self.forwarders_.size();
    self.forwarders_[index]->add_connection(std::move(socket));
  };
  KEELKV_ASSIGN_OR_RETURN(self.listener_,
                          io::Listener::open(loop, options.endpoint, distribute_connection));
  KEELKV_ASSIGN_OR_RETURN(self.control_listener_,
                          io::PeerListener::open(loop, {.cluster = kRelayName, .node = kRelayName},
                                                 options.control_endpoint));
  self.control_listener_->add_service(
      kRelayName, [&self](const io::PeerHello&, std::unique_ptr<io::PeerChannel> channel) {
        self.accept_control_channel(std::move(channel));
      });
  return relay;
}

DelayRelay::~DelayRelay() = default;

void DelayRelay::accept_control_channel(std::unique_ptr<io::PeerChannel> channel) {
  const auto position = control_channels_.insert(control_channels_.end(), std::move(channel));
  const auto handle_frame = [this, position](std::string_view frame) {
    const Result<RelayCommand> command = decode<RelayCommand>(frame);
    if (!command) return (*position)->close_after_flush();
    execute_command(*command);
    (*position)->send_frame({});
  };
  const auto handle_close = [this, position](const Error&) { control_channels_.erase(position); };
  (*position)->set_callbacks({.handle_frame = handle_frame, .handle_close = handle_close});
}

void DelayRelay::execute_command(const RelayCommand& command) {
  if (command.should_unblock_all) faults_ = {};
  for (const auto& [node, delay] : command.node_delays) faults_.node_delays[node] = delay;
  faults_.blocked_routes.insert(command.routes_to_block.begin(), command.routes_to_block.end());
  for (const auto& forwarder : forwarders_) forwarder->set_faults(faults_);
}

Status send_relay_command(const io::Endpoint& control_endpoint, const RelayCommand& command) {
  io::BlockingPeerChannel channel({.cluster = kRelayName},
                                  {.node = kRelayName, .endpoint = control_endpoint}, kRelayName,
                                  kCommandTimeout);
  KEELKV_RETURN_IF_ERROR(channel.send_message(command));
  KEELKV_RETURN_IF_ERROR(channel.receive_frame());
  return {};
}

}  // namespace keelkv::cli
