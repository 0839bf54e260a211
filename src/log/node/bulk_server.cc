#include "log/node/bulk_server.h"

#include "base/logging.h"
#include "log/node/bulk_session.h"

namespace keelkv::log {
namespace {

// Most of them sleep in a rate limiter.
constexpr std::size_t kWorkerCount = 32;

// A peer that vanishes without closing must not keep a partial upload or an old snapshot for ever.
constexpr Duration kIdleTimeout = 5min;
// An open snapshot keeps its file after it has been replaced. This applies while space is low.
constexpr Duration kIdleDownloadTimeout = 30s;
constexpr Duration kIdleCheckInterval = 250ms;

}  // namespace

struct BulkServer::Connection {
  Connection(std::unique_ptr<io::PeerChannel> accepted_channel, NodeResources& resources)
      : channel(std::move(accepted_channel)), session(resources) {}

  std::unique_ptr<io::PeerChannel> channel;  // It is null once it has closed during a request.
  BulkSession session;
  bool is_busy = false;
  bool has_failed = false;
  MonotonicTime last_activity_time = MonotonicClock::now();
};

BulkServer::BulkServer(NodeResources& resources)
    : resources_(resources),
      idle_timer_(loop_, [this] { close_idle_connections(); }),
      workers_("bulk-worker", kWorkerCount) {}

BulkServer::~BulkServer() = default;

Status BulkServer::listen(const io::Endpoint& endpoint) {
  KEELKV_ASSIGN_OR_RETURN(listener_, io::PeerListener::open(loop_, resources_.context, endpoint));
  listener_->add_service(std::string(kBulkService), [this](const io::PeerHello&, auto channel) {
    accept_channel(std::move(channel));
  });
  return {};
}

void BulkServer::run() {
  idle_timer_.start_periodic(kIdleCheckInterval);
  loop_.run();
}

void BulkServer::accept_channel(std::unique_ptr<io::PeerChannel> channel) {
  const auto connection = connections_.emplace(connections_.end(), std::move(channel), resources_);
  connection->channel->set_callbacks(
      {.handle_frame = [this, connection](auto frame) { start_request(connection, frame); },
       .handle_close = [this, connection](const Error&) { close_connection(connection); },
       .handle_output_drained =
           [connection] {
             if (!connection->is_busy) connection->channel->resume_input();
           }});
}

void BulkServer::start_request(ConnectionIterator connection, std::string_view frame) {
  if (connection->has_failed) return;
  connection->is_busy = true;
  connection->channel->pause_input();
  workers_.submit([this, connection, request = std::string(frame)] {
    loop_.post([this, connection, response = connection->session.handle_frame(request)] {
      finish_request(connection, response);
    });
  });
}

void BulkServer::finish_request(ConnectionIterator connection,
                                const Result<std::string>& response) {
  connection->is_busy = false;
  connection->last_activity_time = MonotonicClock::now();
  if (!connection->channel) return close_connection(connection);
  io::PeerChannel& channel = *connection->channel;
  if (response && response->empty()) return channel.resume_input();
  if (!response && response.error().code != ErrorCode::kNotFound) {
    log_warning("bulk request failed: {}", response.error().message);
  }
  // The client closes after an error. Closing here could reset the connection before it is read.
  connection->has_failed = !response;
  if (response) {
    channel.send_frame(*response);
  } else {
    channel.send_frame(encode_response(response));
  }
  channel.request_drain_notification();
}

void BulkServer::close_connection(ConnectionIterator connection) {
  connection->channel.reset();
  if (!connection->is_busy) connections_.erase(connection);
}

void BulkServer::close_idle_connections() {
  const MonotonicTime now = MonotonicClock::now();
  connections_.remove_if([this, now](const Connection& connection) {
    if (connection.is_busy) return false;
    const Duration idle_duration = now - connection.last_activity_time;
    const bool wastes_space =
        connection.session.has_superseded_upload(now) ||
        (connection.session.has_open_snapshot() && idle_duration > kIdleDownloadTimeout);
    return idle_duration > kIdleTimeout || (wastes_space && resources_.catalog.is_space_low());
  });
}

}  // namespace keelkv::log
