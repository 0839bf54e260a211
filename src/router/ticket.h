// This file defines the signed state with which a router resumes a session on another endpoint.
// Only endpoints read it.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::router {

struct TicketUser {
  std::string name;
  std::uint64_t id = 0;

  bool operator==(const TicketUser&) const = default;
};

struct TicketTracking {
  // This is the router's ID of the session that gets the invalidations. It is 0 for the tracking
  // session itself, and absent for a client of another router or endpoint.
  std::optional<std::uint64_t> receiver_id;
  bool is_broadcast = false;
  bool is_opt_in = false;
  bool is_opt_out = false;
  bool ignores_own_writes = false;
  std::set<std::string, std::less<>> prefixes;

  bool operator==(const TicketTracking&) const = default;
};

struct Ticket {
  static constexpr bool kHasSchema = true;
  std::optional<TicketUser> user;
  bool is_resp3 = false;
  bool is_read_only = false;
  bool has_redirect_capability = false;
  std::string name;
  std::string library_name;
  std::string library_version;
  std::optional<TicketTracking> tracking;
  UnixMilliseconds expiry_time = 0;

  bool operator==(const Ticket&) const = default;
};

// Signs and verifies the tickets of one router.
class TicketSigner {
 public:
  // `cluster_key` is known only to the nodes, and `router_secret` is that of Attach.
  TicketSigner(std::string_view cluster_key, std::string_view router_secret);

  // No router can choose the result, or reach another's without that router's secret.
  std::uint64_t derive_origin_id() const;
  std::string sign_ticket(std::uint64_t session_id, const Ticket& ticket) const;
  Result<Ticket> verify_ticket(std::uint64_t session_id, std::string_view bytes,
                               UnixMilliseconds now) const;

 private:
  std::string compute_signature(std::uint64_t session_id, std::string_view body) const;

  const std::string key_;
};

}  // namespace keelkv::router
