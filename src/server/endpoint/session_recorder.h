#pragma once

#include <optional>
#include <string>

#include "router/protocol.h"
#include "router/ticket.h"
#include "server/executor/shard_channel.h"

namespace keelkv::server {

class ClientConnection;
class RouterLink;

// Converts the state of a routed connection to what its router stores, and back.
class SessionRecorder {
 public:
  // A ticket outlasts a change of the user's password, so it expires. An endpoint renews it long
  // before, which tolerates that much difference between the clocks of two nodes.
  static constexpr Duration kTicketLifetime = 24h;
  static constexpr Duration kTicketRenewalAge = 10min;

  SessionRecorder(RouterLink& link, router::SessionId id, ClientConnection& connection)
      : link_(link), id_(id), connection_(connection) {}

  // --- Restoring ---

  // Restores all but the tracking.
  Status restore_ticket(std::string_view bytes);
  const std::optional<router::TicketTracking>& get_tracking() const { return ticket_.tracking; }
  // Enables the ticket's tracking, and invalidates all keys. `receiver` is null without REDIRECT.
  void restore_tracking(const ClientConnection* receiver);
  // Call this after the replayed requests, which have filled the open block.
  void restore_flags(std::uint32_t flags);

  // --- Recording ---

  // Returns whether the connection has subscribed as the target of a REDIRECT.
  bool receives_invalidations() const;
  // Returns the router::SessionFlag bits of the connection's present state.
  std::uint32_t read_flags() const;
  // These surround the execution of a request that is no data command.
  void begin_request(const ClientRequest& request);
  void finish_request(bool has_failed);
  // Returns whether take_update() should be called although no request has executed.
  bool check_state(UnixMilliseconds now, bool has_new_users);
  void set_resolved_request(router::Stamp stamp, std::string_view bytes, Duration age) {
    update_.resolved_stamp = stamp;
    update_.resolved_age = age;
    update_.resolved_request = bytes;
    is_dirty_ = true;
  }
  // Appends an encoded StateUpdate to `output`, if the state has changed since the last one.
  // The requests below `end_stamp` are answered.
  void take_update(router::Stamp end_stamp, std::string& output) {
    if (is_dirty_) [[unlikely]] {
      write_update(end_stamp, output);
    }
  }

 private:
  UnixMilliseconds get_issue_time() const { return ticket_.expiry_time - (kTicketLifetime / 1ms); }
  router::Ticket make_ticket() const;
  void write_update(router::Stamp end_stamp, std::string& output);
  void list_subscriptions();

  RouterLink& link_;
  const router::SessionId id_;
  ClientConnection& connection_;
  bool is_dirty_ = true;
  bool is_tracking_pending_ = false;  // The ticket's tracking has yet to be restored.
  bool is_caching_inversion_pending_ = false;
  bool must_renew_ticket_ = false;
  bool must_list_subscriptions_ = false;
  bool must_list_after_request_ = false;  // Replaying the current request would not do.
  router::Ticket ticket_;                 // The router has this one.
  router::StateUpdate update_;
  std::string subscription_request_;  // The current request changes the subscriptions.
  // The router's requests have this size, and lead to subscriptions of the second size.
  std::size_t replay_bytes_ = 0;
  std::size_t subscription_bytes_ = 0;
};

}  // namespace keelkv::server
