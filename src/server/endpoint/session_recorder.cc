#include "server/endpoint/session_recorder.h"

#include "server/endpoint/client_ids.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/endpoint/router_link.h"

namespace keelkv::server {
namespace {

using namespace router;

// The router's requests are replaced by a list once they exceed the subscriptions by this much.
constexpr std::size_t kMaxExcessReplayBytes = 16 * kKiB;

// The nodes record a kill at different times, and by different clocks.
constexpr UnixMilliseconds kKillTimeMarginMs = 5000;

// Only the commands that subscribe and unsubscribe have this flag.
constexpr std::uint32_t kChangesSubscriptions = kIgnoresReplyMode;

}  // namespace

// --- Restoring ---

Status SessionRecorder::restore_ticket(std::string_view bytes) {
  if (bytes.empty()) return {};
  KEELKV_ASSIGN_OR_RETURN(
      ticket_, link_.get_signer().verify_ticket(id_, bytes, link_.get_host().read_unix_time()));
  if (ticket_.user) {
    connection_.get_authorization().adopt_user(ticket_.user->name, ticket_.user->id);
    if (connection_.get_user() == nullptr || !connection_.get_user()->is_enabled()) {
      return make_error(ErrorCode::kPermissionDenied, "its user {} has been deleted or disabled",
                        ticket_.user->name);
    }
    if (link_.get_host().find_kill_time(ticket_.user->name) >= get_issue_time())
      return make_error(ErrorCode::kPermissionDenied, "CLIENT KILL has selected its user {}",
                        ticket_.user->name);
    connection_.refresh_input_limits();
  }
  connection_.get_reply().set_protocol(ticket_.is_resp3 ? resp::Protocol::kResp3
                                                        : resp::Protocol::kResp2);
  connection_.set_read_only(ticket_.is_read_only);
  ClientInfo& info = connection_.get_info();
  info.has_redirect_capability = ticket_.has_redirect_capability;
  info.name = ticket_.name;
  info.library_name = ticket_.library_name;
  info.library_version = ticket_.library_version;
  is_tracking_pending_ = ticket_.tracking.has_value();
  if (is_tracking_pending_ && !ticket_.tracking->receiver_id) {
    return make_error(ErrorCode::kNotFound,
                      "its tracking is redirected to a client that does not use the same router");
  }
  return {};
}

void SessionRecorder::restore_tracking(const ClientConnection* receiver) {
  if (!std::exchange(is_tracking_pending_, false)) return;
  const TicketTracking& tracking = *ticket_.tracking;
  connection_.set_tracker(std::make_unique<ClientTracker>(
      connection_,
      TrackingOptions{.redirect_id = receiver == nullptr ? 0 : get_client_id(*receiver),
                      .is_broadcast = tracking.is_broadcast,
                      .is_opt_in = tracking.is_opt_in,
                      .is_opt_out = tracking.is_opt_out,
                      .ignores_own_writes = tracking.ignores_own_writes,
                      .prefixes = tracking.prefixes}));
  if (is_caching_inversion_pending_) connection_.find_tracker()->invert_next_default();
  connection_.find_tracker()->send_invalidation(std::nullopt);
}

void SessionRecorder::restore_flags(std::uint32_t flags) {
  if ((flags & kIsBlockRejected) != 0 && connection_.find_command_queue() != nullptr)
    connection_.get_command_queue().has_rejected_command = true;
  if ((flags & kIsWatching) != 0) {
    connection_.find_endpoint_channel()->restore_lost_watch(
        static_cast<Slot>((flags >> kWatchedSlotShift) % kSlotCount));
  }
  if ((flags & (kMutesReplies | kMutesNextReply)) != 0) {
    connection_.get_output().set_mode((flags & kMutesReplies) != 0 ? ReplyMode::kOff
                                                                   : ReplyMode::kSkipCurrent);
  }
  is_caching_inversion_pending_ = (flags & kInvertsCaching) != 0;
  must_list_subscriptions_ = false;
  replay_bytes_ = connection_.get_input().get_total_bytes() - connection_.get_input().get_size();
  subscription_bytes_ = connection_.get_subscription_bytes();
}

// --- Recording ---

bool SessionRecorder::receives_invalidations() const {
  return connection_.has_subscriptions() &&
         connection_.get_subscriptions(SubscriptionKind::kChannel).contains("__redis__:invalidate");
}

std::uint32_t SessionRecorder::read_flags() const {
  std::uint32_t flags = connection_.get_user() == nullptr ? std::uint32_t{kIsUnauthenticated} : 0;
  if (const CommandQueue* const queue = connection_.find_command_queue())
    flags |= queue->has_rejected_command ? kIsInBlock | kIsBlockRejected : kIsInBlock;
  if (const std::optional<Slot> slot = connection_.find_endpoint_channel()->find_watched_slot())
    flags |= kIsWatching | (std::uint32_t{*slot} << kWatchedSlotShift);
  if (const ReplyMode mode = connection_.get_output().get_mode(); mode != ReplyMode::kOn)
    flags |= mode == ReplyMode::kOff ? kMutesReplies : kMutesNextReply;
  const ClientTracker* const tracker = connection_.find_tracker();
  if (tracker != nullptr || is_tracking_pending_ || receives_invalidations()) flags |= kIsTracking;
  if (tracker != nullptr && tracker->is_default_inverted()) flags |= kInvertsCaching;
  return flags;
}

void SessionRecorder::begin_request(const ClientRequest& request) {
  const commands::CommandSpec& spec = *request.spec;
  subscription_request_.clear();
  const CommandQueue* const queue = connection_.find_command_queue();
  if (queue == nullptr && spec.has_flag(kChangesSubscriptions))
    subscription_request_ = request.bytes;
  must_list_after_request_ = (queue != nullptr && spec.has_flag(kExecutesQueue) &&
                              (queue->flags & kChangesSubscriptions) != 0) ||
                             spec.name == "monitor" || (spec.name == "reset" && replay_bytes_ > 0);
  // A subscription may have ended without a request.
  must_list_subscriptions_ |= subscription_bytes_ != connection_.get_subscription_bytes();
  if (spec.name == "reset" || spec.name == "client|tracking") is_tracking_pending_ = false;
}

void SessionRecorder::finish_request(bool has_failed) {
  is_dirty_ = true;
  must_list_subscriptions_ |= must_list_after_request_;
  std::string request = std::exchange(subscription_request_, {});
  if (request.empty() || has_failed) return;
  replay_bytes_ += request.size();
  subscription_bytes_ = connection_.get_subscription_bytes();
  update_.subscriptions.append({std::move(request), 1});
}

bool SessionRecorder::check_state(UnixMilliseconds now, bool has_new_users) {
  // The user may have lost a channel that only an earlier request names.
  must_list_subscriptions_ |= has_new_users && replay_bytes_ > 0;
  must_renew_ticket_ |=
      ticket_.expiry_time != 0 && (now - get_issue_time()) * 1ms > kTicketRenewalAge;
  // This session has outlived the kill, or has begun after it.
  must_renew_ticket_ |=
      ticket_.user && !connection_.is_closing() &&
      link_.get_host().find_kill_time(ticket_.user->name) > get_issue_time() - kKillTimeMarginMs;
  const bool is_admitted = connection_.get_authorization().is_admission_confirmed();
  return is_dirty_ |= must_list_subscriptions_ || must_renew_ticket_ ||
                      is_admitted != ticket_.user.has_value() ||
                      subscription_bytes_ != connection_.get_subscription_bytes();
}

Ticket SessionRecorder::make_ticket() const {
  const ClientInfo& info = connection_.get_info();
  Ticket ticket{.is_resp3 = connection_.get_reply().is_resp3(),
                .is_read_only = connection_.is_read_only(),
                .has_redirect_capability = info.has_redirect_capability,
                .name = info.name,
                .library_name = info.library_name,
                .library_version = info.library_version,
                .expiry_time = ticket_.expiry_time};
  if (connection_.get_authorization().is_admission_confirmed())
    ticket.user = {connection_.get_user_name(), connection_.get_user()->get_id()};
  if (is_tracking_pending_) ticket.tracking = ticket_.tracking;
  if (connection_.find_tracker() == nullptr) return ticket;
  const TrackingOptions& options = connection_.find_tracker()->get_options();
  ticket.tracking = {.is_broadcast = options.is_broadcast,
                     .is_opt_in = options.is_opt_in,
                     .is_opt_out = options.is_opt_out,
                     .ignores_own_writes = options.ignores_own_writes,
                     .prefixes = options.prefixes};
  const PortExecutor& port = connection_.get_port_executor();
  const ClientConnection* const receiver =
      port.find_connection(get_session_id(port, options.redirect_id));
  const RoutedSession* const session = receiver ? receiver->find_routed_session() : nullptr;
  if (options.redirect_id == 0) {
    ticket.tracking->receiver_id = 0;
  } else if (session != nullptr && link_.find_session(session->get_id()) == session) {
    ticket.tracking->receiver_id = session->get_id();
  }
  return ticket;
}

void SessionRecorder::write_update(Stamp end_stamp, std::string& output) {
  is_dirty_ = false;
  // A router of release 0.5.0 ignores the stamp, and would replace the next request.
  if (update_.resolved_stamp < end_stamp) update_.resolved_request.reset();
  if (Ticket ticket = make_ticket();
      std::exchange(must_renew_ticket_, false) || ticket != ticket_) {
    ticket_ = std::move(ticket);
    ticket_.expiry_time = link_.get_host().read_unix_time() + (kTicketLifetime / 1ms);
    update_.ticket = link_.get_signer().sign_ticket(id_, ticket_);
    update_.receiver_id = ticket_.tracking ? ticket_.tracking->receiver_id.value_or(0) : 0;
  }
  const std::size_t subscription_bytes = connection_.get_subscription_bytes();
  if (std::exchange(must_list_subscriptions_, false) || subscription_bytes != subscription_bytes_ ||
      replay_bytes_ > (subscription_bytes == 0 && !connection_.is_monitor()
                           ? 0
                           : (2 * subscription_bytes) + kMaxExcessReplayBytes)) {
    list_subscriptions();
  }
  if (update_.ticket || update_.clears_subscriptions || update_.subscriptions.request_count > 0 ||
      update_.resolved_request) {
    output.append(encode(std::exchange(update_, {})));
  }
}

// Each name has its own request, because shard channels may be in different slots.
void SessionRecorder::list_subscriptions() {
  constexpr std::array kCommandNames{"SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE"};
  Replay replay;
  resp::ReplyWriter writer(replay.bytes);
  for (const SubscriptionKind kind : kSubscriptionKinds) {
    for (const std::string_view name : connection_.get_subscriptions(kind)) {
      writer.write_bulk_string_array(
          std::array<std::string_view, 2>{kCommandNames.at(std::to_underlying(kind)), name});
      ++replay.request_count;
    }
  }
  if (connection_.is_monitor()) replay.append({"MONITOR\r\n", 1});
  replay_bytes_ = replay.bytes.size();
  subscription_bytes_ = connection_.get_subscription_bytes();
  update_.clears_subscriptions = true;
  update_.subscriptions = std::move(replay);
}

}  // namespace keelkv::server
