// The primary's end of the streams from gateways. Performs no I/O. Not thread-safe.
// See docs/contributors/forwarding.md.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "server/forwarding/link.h"
#include "server/subscription_registry.h"
#include "shard/commit_tracker.h"

namespace keelkv::server {

class EndpointExecutor;
class ForwardedClient;
class Gateway;
class PortExecutor;

// Represents one stream. It waits until the copy is the primary, logs its fence, and then serves
// requests for as long as that term and its link last.
class PrimaryStream final : public Link::Receiver, private shard::CommitTracker::Waiter {
 public:
  // The port's copy must outlive the stream.
  PrimaryStream(PortExecutor& port, Link& link, StreamNumber number, StreamRequest request);
  // Cancels all work of the stream that is not in the log yet.
  ~PrimaryStream() override;

  // --- For PrimaryStreams ---

  // Returns false if the stream has ended.
  bool update();
  void apply_users();
  void send_event(const Message& event);
  void send_ordering_lsn(Lsn lsn);
  const std::string& get_site() const { return request_.site; }
  bool is_remote() const;
  // The gateway's node has last had memory for a reply of this size.
  std::uint64_t get_reply_limit_bytes() const { return reply_limit_bytes_; }

  // --- For the gateway of the same copy ---

  // While `gateway` is not null, the items go to it directly instead of over the link.
  void set_local_gateway(Gateway* gateway) { local_gateway_ = gateway; }
  ForwardedClient* find_client(SessionIndex index) const {
    return index < clients_.size() ? clients_[index].get() : nullptr;
  }

  // --- For its clients ---

  PortExecutor& get_port() const { return port_; }
  Lsn get_fence_lsn() const { return fence_.lsn; }
  // This object owns the result until its destruction, which precedes the gateway's next fence.
  const std::shared_ptr<const void>& get_lifetime() const { return lifetime_; }
  // Once this is false, no request of the stream may execute.
  bool is_serving() const { return link_ != nullptr && is_in_term(); }
  // Ends the stream and returns true if this primary is about to be replaced. The gateway then
  // sends the unanswered requests to the successor.
  bool try_close_for_failover();
  void close();
  bool has_link() const { return link_ != nullptr; }
  void send_item(const Item& item);
  // After this has returned false, the endpoints' backlogs are sent.
  bool has_link_space(std::size_t byte_count) { return has_link() && link_->has_space(byte_count); }
  // After this has returned false, the client is woken.
  bool has_space(SessionIndex index, std::size_t byte_count);
  // Precedes replies, so that the gateway knows which state they may show.
  void report_commit();
  bool may_offer() const { return may_offer_; }
  // Returns whether a reply that depends on the uncommitted record `lsn` may be sent, because the
  // gateway can tell when that is durable.
  bool try_offer(Lsn lsn);
  // Call this when the endpoints' shared session has no request left.
  void finish_announcements() {
    if (announcement_number_ != 0) [[unlikely]] {
      report_finished_announcements();
    }
  }
  // Destroys the client after the running callback, and closes its connection to the gateway.
  void schedule_client_removal(SessionIndex index);

 private:
  // Link::Receiver
  bool handle_item(const Item& item) override;
  void handle_link_space() override;
  void handle_link_close() override;
  // shard::CommitTracker::Waiter
  void wake() override;

  bool is_in_term() const;
  bool is_failover_pending() const;
  void detach_local_gateway();
  void advance_fence();
  void report_finished_announcements();

  PortExecutor& port_;
  shard::CommitTracker& tracker_;
  Link* link_;
  Gateway* local_gateway_ = nullptr;
  const StreamNumber number_;
  const StreamRequest request_;
  const bool may_offer_;
  const std::shared_ptr<const void> lifetime_ = std::make_shared<char>();
  shard::Dependency fence_;
  bool is_open_ = false;
  Lsn reported_commit_lsn_ = 0;
  Lsn offered_lsn_ = 0;
  std::uint64_t reply_limit_bytes_ = UINT64_MAX;
  std::uint64_t announcement_number_ =
      0;  // The holders wait for the end of this one, unless it is 0.
  std::string offer_buffer_;
  std::vector<std::unique_ptr<ForwardedClient>> clients_;  // The vector is indexed by session.
  std::vector<SessionIndex> space_waiters_;
  std::vector<SessionIndex> aborted_indexes_;
  std::unique_ptr<EndpointExecutor> endpoint_executor_;  // The first relay creates it.
};

// The streams of one copy, at most one for each gateway.
class PrimaryStreams {
 public:
  explicit PrimaryStreams(PortExecutor& port) : port_(port) {}

  // Returns false if the port has no copy. The copy's gateway gets the stream of an endpoint.
  bool accept_stream(Link& link, StreamNumber number, const StreamRequest& request);
  // Call this as deferred work, and after every change of the copy's state.
  void update_streams();
  void close_streams();
  // Returns the open stream whose fence has `fence_lsn`, or null.
  PrimaryStream* find_stream(Lsn fence_lsn) const;
  void apply_users();
  // Passes a keyspace event to the gateways on other nodes.
  void send_event(const Message& event);
  // See ItemType::kOrderingLsn. A later stream needs none, because its fence commits first.
  void send_ordering_lsn(Lsn lsn);

 private:
  void handle_streams_change();

  PortExecutor& port_;
  // The keys are the names of the gateways' nodes.
  std::map<std::string, std::unique_ptr<PrimaryStream>> streams_;
};

}  // namespace keelkv::server
