#include "server/endpoint/router_link.h"

#include "io/endpoint.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {
namespace {

using namespace router;

// The sessions stop at kMaxLinkQueuedBytes, so only a router that sends without reading reaches it.
constexpr std::size_t kMaxQueuedBytes = 16 * kMiB;
constexpr std::size_t kMaxAddressBytes = 256;
// Tickets are renewed, and follow a confirmation of the users, at this interval.
constexpr Duration kRefreshInterval = 1s;

std::unexpected<Error> make_protocol_error(std::string_view cause) {
  return make_error(ErrorCode::kCorruption, "protocol error: {}", cause);
}

}  // namespace

RouterLink::RouterLink(Host& host, PortExecutor& port, std::string ticket_key)
    : host_(host), port_(port), ticket_key_(std::move(ticket_key)) {}

RouterLink::~RouterLink() {
  is_closing_ = true;
  if (origin_) origin_->has_ended = true;
  for (const auto& [id, session] : std::exchange(sessions_, {})) session->destroy_connection();
}

void RouterLink::start() {
  host_.get_connection().get_output().append(kUpgradeReply);
  update_directory();
  send_status(host_.poll_health(/*has_late_request=*/false), /*answers_heartbeat=*/true);
}

// --- Input ---

std::size_t RouterLink::handle_input(std::string_view input) {
  Result<std::size_t> consumed_bytes =
      read_frames<RouterFrame>(input, [this](const auto& frame) { return handle_frame(frame); });
  if (host_.get_connection().get_queued_bytes() > kMaxQueuedBytes)
    consumed_bytes = make_protocol_error("the router does not read");
  if (!consumed_bytes) {
    host_.close_link(consumed_bytes.error());
  } else if (!is_authenticated_) [[unlikely]] {
    host_.charge_unauthenticated_bytes(input.size() - *consumed_bytes +
                                       host_.get_connection().get_queued_bytes());
  }
  return consumed_bytes.value_or(input.size());
}

Status RouterLink::handle_frame(const Attach& frame) {
  if (origin_ || frame.host.size() > kMaxAddressBytes) return make_protocol_error("invalid Attach");
  signer_.emplace(ticket_key_, frame.secret);
  origin_ = std::make_shared<Origin>();
  origin_->id = signer_->derive_origin_id() | 1U;
  origin_->generation = frame.generation;
  if (frame.silent_node != port_.get_context().node_name) silent_node_ = frame.silent_node;
  failed_site_ = frame.failed_site.substr(0, kMaxAddressBytes);
  if (frame.message_ids.size() > kMaxMessageSourceCount)
    return make_protocol_error("too many sources");
  for (const MessageId& id : frame.message_ids) earlier_sequences_[id.source] = id.sequence;
  // A cluster client cannot be sent to a Unix socket, and ignores a topology with one.
  router_address_ = io::format_endpoint({frame.host, std::max<std::uint16_t>(frame.port, 1)});
  return {};
}

Status RouterLink::handle_frame(const Heartbeat& frame) {
  send_status(host_.poll_health(frame.has_late_request), /*answers_heartbeat=*/true);
  return {};
}

Status RouterLink::handle_frame(const AcknowledgeOrigin& frame) {
  if (!origin_) return make_protocol_error("an acknowledgement precedes Attach");
  Stamp end_stamp = frame.end_stamp;
  std::vector<std::pair<Stamp, Stamp>> ranges;
  for (const StampRange& range : frame.pending_ranges) {
    if (!ranges.empty() && range.first < ranges.back().second)
      return make_protocol_error("the pending stamps do not ascend");
    if (range.first >= end_stamp || range.count > end_stamp - range.first ||
        ranges.size() == kMaxPendingRangeCount) {
      end_stamp = std::min(range.first, end_stamp);
      break;
    }
    ranges.emplace_back(range.first, range.first + range.count);
  }
  origin_->acknowledgement.end_stamp = end_stamp;
  origin_->acknowledgement.pending_ranges = std::move(ranges);
  return {};
}

Status RouterLink::handle_frame(const OpenSession& frame) {
  if (!origin_ || frame.session_id == 0 || sessions_.contains(frame.session_id) ||
      frame.client_address.size() > kMaxAddressBytes ||
      std::ranges::any_of(frame.client_address, [](unsigned char byte) { return byte < ' '; })) {
    return make_protocol_error("invalid OpenSession");
  }
  RoutedSession* session = nullptr;
  const auto make_transport = [&](io::StreamHandler& handler) {
    auto transport = std::make_unique<RoutedSession>(*this, frame.session_id, handler);
    session = transport.get();
    return transport;
  };
  // One connection without a password must not use up max_clients.
  const bool is_refused =
      !is_authenticated_ && !sessions_.empty() && host_.is_near_max_clients() &&
      !signer_->verify_ticket(frame.session_id, frame.ticket, host_.read_unix_time())
           .value_or(Ticket())
           .user;
  ClientConnection* const connection = is_refused ? nullptr : host_.add_connection(make_transport);
  if (connection == nullptr) {
    write_frame(SessionClosed{frame.session_id, "max number of clients reached"});
    return {};
  }
  sessions_.emplace(frame.session_id, session);
  ClientInfo& info = connection->get_info();
  info.is_routed = true;
  info.address = make_client_address(frame.client_address);
  if (port_.get_endpoint_kind() == EndpointKind::kCluster) info.endpoint_address = router_address_;
  session->open(*connection, origin_, frame);
  record_authentication(*session);
  // That node may also be a relay, whose silence the resends would otherwise have to wait for
  // again.
  if (!silent_node_.empty() && connection->get_user() != nullptr)
    connection->find_endpoint_channel()->suspect_node(std::exchange(silent_node_, {}));
  return {};
}

Status RouterLink::handle_frame(const AbortSession& frame) {
  if (const auto session = sessions_.extract(frame.session_id))
    session.mapped()->destroy_connection();
  return {};
}

// The router may not know yet that a session has ended.
template <typename SessionFrame>
Status RouterLink::handle_frame(const SessionFrame& frame) {
  RoutedSession* const session = find_session(frame.session_id);
  if (session == nullptr || session->handle_frame(frame)) return {};
  return make_protocol_error("a session's input exceeds its credit, or its stamps do not ascend");
}

// --- Sessions ---

// A router's clients are on its own machine, whose loopback address identifies none of them.
std::string RouterLink::make_client_address(std::string_view stated_address) const {
  const Result<io::Endpoint> address = io::parse_endpoint(stated_address);
  return io::format_endpoint({host_.get_peer_host(), address ? address->port : std::uint16_t{0}});
}

void RouterLink::record_authentication(const RoutedSession& session) {
  if (is_authenticated_ || !session.is_authenticated()) [[likely]] {
    return;
  }
  is_authenticated_ = true;
  host_.charge_unauthenticated_bytes(0);
  update_directory();
}

// This node may not have noticed the crash of the router's previous endpoint yet.
bool RouterLink::have_two_sites_lost_nodes(Duration duration) const {
  std::set<std::string> sites = host_.list_sites_with_lost_nodes(port_.read_clock() - duration);
  if (!failed_site_.empty()) sites.insert(failed_site_);
  return sites.size() >= 2;
}

RoutedSession* RouterLink::find_session(SessionId id) const {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() ? nullptr : entry->second;
}

void RouterLink::remove_session(SessionId id, std::string_view error) {
  if (is_closing_) return;
  timers_.erase(timers_.lower_bound({id, {}}),
                timers_.lower_bound({id, ClientTransport::Timer::kCount}));
  std::erase_if(trackers_by_receiver_, [id](const auto& entry) { return entry.second == id; });
  if (sessions_.erase(id) > 0) write_frame(SessionClosed{id, std::string(error)});
}

void RouterLink::await_receiver(SessionId tracker_id, SessionId receiver_id) {
  trackers_by_receiver_.emplace(receiver_id, tracker_id);
  const RoutedSession* const receiver = find_session(receiver_id);
  if (receiver != nullptr && receiver->is_restored()) handle_restored_session(receiver_id);
}

void RouterLink::handle_restored_session(SessionId id) {
  while (const auto entry = trackers_by_receiver_.extract(id))
    find_session(entry.mapped())->restore_tracking(find_session(id));
}

bool RouterLink::accept_message(const MessageId& id) {
  const auto earlier = earlier_sequences_.find(id.source);
  if (id.source != 0 && earlier != earlier_sequences_.end() && id.sequence <= earlier->second)
    return false;
  std::uint64_t& sequence = unreported_sequences_[id.source];
  sequence = std::max(sequence, id.sequence);
  return true;
}

void RouterLink::flush() {
  Connection& connection = host_.get_connection();
  while (!ready_sessions_.empty()) {
    if (connection.get_queued_bytes() >= kMaxLinkQueuedBytes)
      return connection.request_drain_notification();
    // Only the sessions' frames have messages, so the router learns of each before it gets it.
    for (const auto& [source, sequence] : std::exchange(unreported_sequences_, {}))
      write_frame(MessagePosition{{source, sequence}});
    RoutedSession& session = ready_sessions_.front();
    ready_sessions_.pop_front();
    record_authentication(session);
    session.send_frames();
  }
}

// --- Status and timers ---

void RouterLink::send_status(Health health, bool answers_heartbeat) {
  health_ = health;
  min_stamp_ = std::max<Stamp>(min_stamp_, host_.read_unix_time() * (1ms / 1us));
  write_frame(EndpointStatus{health_, answers_heartbeat, min_stamp_});
}

void RouterLink::raise_min_stamp(Stamp stamp) {
  if (stamp <= min_stamp_) return;
  min_stamp_ = stamp;
  send_status(health_, /*answers_heartbeat=*/false);
}

void RouterLink::update_directory() {
  const ExecutorContext& context = port_.get_context();
  const control::Topology& topology = port_.get_topology();
  Directory directory{.cluster_id = topology.cluster_id,
                      .kind = port_.get_endpoint_kind(),
                      .node_name = std::string(context.node_name),
                      .site = std::string(context.site),
                      .write_timeout = host_.get_write_timeout()};
  const User& default_user = *context.users.find_user(kDefaultUserName);
  directory.needs_password = !default_user.is_enabled() || !default_user.accepts_any_password();
  // A router of release 0.5 would forget the endpoints that it has learned.
  directory.is_partial = directory.needs_password && !is_authenticated_ &&
                         topology.cluster_version >= ClusterVersion::k5;
  for (const control::NodeEndpoints& node : topology.endpoints) {
    if (directory.is_partial && node.node_name != context.node_name) continue;
    if (const std::uint16_t port = node.ports.get_port(directory.kind); port != 0)
      directory.endpoints.push_back({node.node_name, node.site, node.host, port});
  }
  if (directory == directory_) return;
  directory_ = std::move(directory);
  write_frame(directory_);
}

void RouterLink::tick() {
  const MonotonicTime now = port_.read_clock();
  const SharedState previous = std::exchange(state_, port_.get_context().state);
  if (state_.topology != previous.topology || state_.users != previous.users) update_directory();
  if (const Health health = host_.poll_health(/*has_late_request=*/false); health != health_)
    send_status(health, /*answers_heartbeat=*/false);
  if (const bool has_new_users = state_.users != previous.users;
      has_new_users || now >= next_refresh_time_) {
    next_refresh_time_ = now + kRefreshInterval;
    const UnixMilliseconds unix_time = host_.read_unix_time();
    for (const auto& [id, session] : sessions_) session->refresh_state(unix_time, has_new_users);
  }
  run_timers(now);
}

void RouterLink::start_timer(SessionId id, ClientTransport::Timer timer, Duration delay,
                             std::function<void()> action) {
  timers_.try_emplace({id, timer}, RunningTimer{port_.read_clock() + delay, std::move(action)});
}

// An action only wakes or aborts its connection.
void RouterLink::run_timers(MonotonicTime now) {
  for (auto next = timers_.begin(); next != timers_.end();) {
    const auto entry = next++;
    if (now >= entry->second.deadline) timers_.extract(entry).mapped().action();
  }
}

}  // namespace keelkv::server
