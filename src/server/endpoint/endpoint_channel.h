// This file defines the channel of an endpoint's connection, which leads to every shard.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "server/connection/remote_channel.h"
#include "server/endpoint/origin.h"

namespace keelkv::server {

// Represents the end of one part of an InternalRequest.
struct InternalReply {
  SlotRange slots;                   // One shard has owned all of these when it answered.
  const Failure* failure = nullptr;  // It is null if that shard has executed the part.
  std::string_view reply;            // It has the connection's protocol.
  bool is_last = false;              // No other internal request of the connection is unanswered.
};

// Represents a request that the endpoint makes for the connection's current one, as its user. The
// channel splits `slots` by their owners, and again after a move, so that the parts cover each slot
// exactly once. The parts execute in any order.
struct InternalRequest {
  std::string bytes;  // This is one command in RESP.
  SlotRange slots = {0, kSlotCount - 1};
  bool may_write = false;
  // It is called once for each part, never within submit_internal_request(), and not after the
  // connection's destruction. It may submit further requests.
  std::function<void(const InternalReply&)> handle_reply;
};

class EndpointChannel final : public RemoteChannel {
 public:
  explicit EndpointChannel(ClientConnection& client) : RemoteChannel(client) {}

  // --- For commands that cover the cluster ---

  // Precondition: the connection has called Session::delegate_request() while the channel had no
  // unanswered request. Session::finish_delegated_request() writes its reply, for example from the
  // last InternalRequest::handle_reply.
  void submit_internal_request(InternalRequest request);
  bool has_unanswered_request() const { return false; }

  // --- For a router ---

  // Makes `origin` name the requests, in place of the worker. `client_id` identifies the connection
  // within it. Precondition: no request has been submitted. `source` outlives the channel.
  void set_origin(std::shared_ptr<const Origin> origin, std::uint64_t client_id,
                  RequestSource& source);
  // The origin has the replies of this connection's requests up to `stamp`.
  void acknowledge_replies(std::uint64_t stamp);
  // Returns the stamp of the oldest submitted request whose reply is not in the connection's
  // output. That output has the replies of all earlier requests, also of the connection's own.
  std::optional<std::uint64_t> find_first_unanswered_stamp() const;
  // Returns the slot of the WATCH that is in effect.
  std::optional<Slot> find_watched_slot() const;
  // The client has sent WATCH for `slot` to another endpoint. Its next EXEC gets the reply that the
  // shard has stored, or else a conflict.
  void restore_lost_watch(Slot slot);

  // RemoteChannel
  bool must_wait(const ClientRequest& /*request*/) override { return false; }
  bool is_waiting_for_link() const override { return false; }
  bool accepts_request(const commands::CommandSpec& spec) override;
  Dispatch submit_request(const ClientRequest& request) override;
  void start_request(const ClientRequest& /*request*/, MonotonicTime& /*now*/) override {}
  bool only_forwards() const override { return true; }
  void prefetch_state() const override {}
  void finish_turn() override {}
  void flush(bool /*is_output_full*/) override {}
  bool is_blocked() const override { return false; }
  bool has_blocking_request() const override { return false; }
  bool is_abandoned() const override { return false; }
  void unblock(std::optional<Failure> /*failure*/) override {}
  void free_empty_buffers() override {}
  std::size_t get_buffered_bytes() const override { return 0; }
};

}  // namespace keelkv::server
