// The gateway of one shard copy: it keeps one stream to the shard's primary open for the clients of
// the copy's site ports, and replaces it after an interruption. If this copy is the primary, the
// stream is a function call. Performs no I/O. Not thread-safe.
// See docs/contributors/forwarding.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/client/log_session.h"
#include "server/endpoint/relay_set.h"
#include "server/forwarding/link.h"
#include "server/forwarding/primary_stream.h"
#include "shard/receipt.h"

namespace keelkv::server {

class GatewayClient;
class PortExecutor;
class RelayReader;

struct GatewayStatistics {
  std::uint64_t request_count = 0;
  std::uint64_t stream_count = 0;
  // These replies were released before the primary reported their commit.
  std::uint64_t early_reply_count = 0;
  std::uint64_t recovered_reply_count = 0;  // It is taken from the log after an interruption.
  std::uint64_t resent_request_count = 0;
  std::uint64_t failed_request_count = 0;
};

class Gateway final : public shard::ReceiptListener, public Link::Receiver {
 public:
  explicit Gateway(PortExecutor& port) : port_(port) {}
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway() override;

  // --- For the port ---

  // Opens, replaces or activates the stream, and applies the timeouts. Call it after every change
  // of the copy's state, and at get_next_deadline().
  void update_stream();
  MonotonicTime get_next_deadline() const { return next_update_time_; }
  // The port has lost its copy or has a new one.
  void handle_copy_change();
  // On an overloaded worker, long pipelines wait here, where a refusal costs no forwarding.
  // Call this at each tick.
  void set_overloaded(bool is_overloaded);
  // Tells the primary the size of the largest reply that this node has memory for, if it has
  // changed.
  void report_reply_limit();
  void wake_room_waiters() { handle_link_space(); }

  std::size_t get_client_count() const { return sessions_.size() - free_indexes_.size(); }
  bool has_clients() const { return get_client_count() > 0 || !relays_.is_empty(); }
  // Relays the endpoint stream `number` of `link`.
  void accept_endpoint_stream(Link& link, StreamNumber number);
  // Returns null unless this copy may answer reads. See the constructor of RelayReader.
  std::unique_ptr<RelayReader> make_relay_reader(
      SessionIndex index, Link& link, StreamNumber number,
      std::function<void(const Item&)> forward_item) const;
  bool has_unanswered_request() const;
  // Call this when another copy may have become the gateway of a view.
  void wake_blocked_clients() const;
  GatewayStatistics& get_statistics() { return statistics_; }
  // Calls ClientTracker::attribute_changes() for the client that has sent the request.
  void attribute_changes(std::uint64_t index, SequenceNumber sequence,
                         std::uint64_t executor_id) const;

  // --- For its clients ---

  // Returns the client's index and its first sequence number.
  std::pair<SessionIndex, SequenceNumber> add_client(GatewayClient& client);
  void remove_client(SessionIndex index, SequenceNumber next_sequence);

  // Only an active stream carries requests.
  bool is_active() const { return state_ == State::kActive; }
  // Returns whether the stream's primary supports ClusterVersion::k4, and so reports failures.
  bool has_version_4_primary() const { return has_version_4_primary_; }
  // Returns whether the active stream leads to this copy itself.
  bool has_local_stream() const { return local_stream_ != nullptr; }
  // Returns the primary's side of the client `index` on such a stream, or null.
  ForwardedClient* find_local_client(SessionIndex index) const {
    return local_stream_ == nullptr ? nullptr : local_stream_->find_client(index);
  }
  // Either end of a local stream calls this when it ends. The other learns of that over the link.
  void detach_local_stream() {
    if (local_stream_ != nullptr) std::exchange(local_stream_, nullptr)->set_local_gateway(nullptr);
  }
  // Returns whether the clients wait for a stream because of a failure or a change of primary.
  bool is_interrupted() const { return is_interrupted_; }
  // Counts the requests to open a stream.
  std::uint64_t get_open_count() const { return open_count_; }
  // Returns whether a new request may wait for an active stream, and starts the timeout if so.
  bool try_wait_for_stream();
  // These three require is_active(). After has_space() has returned false, the client is woken.
  void send_item(const Item& item) {
    local_stream_ != nullptr ? link_->deliver_item(*local_stream_, item)
                             : link_->send_item(stream_number_, item);
    bytes_until_probe_ -= std::ssize(item.payload);
    if (bytes_until_probe_ < 0) [[unlikely]] {
      send_probe();
    }
  }
  void send_deferrable_item(const Item& item) {
    local_stream_ != nullptr ? send_item(item) : link_->send_deferrable_item(stream_number_, item);
  }
  bool has_space(SessionIndex index, std::size_t byte_count);
  // Returns the limit of one client's unanswered requests.
  std::size_t get_max_request_count() const { return max_request_count_; }
  bool has_space_waiters() const { return !space_waiters_.empty(); }

  // The stream's records up to this LSN are durable in two sites. No released reply has shown a
  // later state.
  Lsn get_durable_lsn() const { return durable_lsn_; }
  // Returns whether get_durable_lsn() also covers the replies of earlier processes and copies. They
  // precede the fence of this copy's first stream.
  bool has_activated_stream() const { return active_fence_lsn_ != 0; }
  Lsn get_commit_lsn() const { return commit_lsn_; }
  Lsn get_fence_lsn() const { return active_fence_lsn_; }
  // Returns whether the shard had holders of read promises at the latest offer.
  bool has_conditional_offer() const { return has_conditional_offer_; }
  // Returns whether the relayed `reply` may leave although get_durable_lsn() is below its LSN.
  // Precondition: has_conditional_offer().
  bool is_covered(const Item& reply) const;
  // Returns the LSN up to which two sites have stored the latest offer, whatever its conditions.
  Lsn get_stored_lsn() const;
  void count_delayed_write();
  // Calls release_durable_replies() of the client when get_durable_lsn() advances.
  void wait_for_durability(SessionIndex index);
  // Ends the stream unless get_durable_lsn() advances in time.
  void start_durability_timeout();

  // shard::ReceiptListener
  void handle_receipt(const shard::Receipt& receipt, const Context& context) override;
  bool needs_record_ends() const override;
  void handle_record_end() override;
  void handle_fence() override;
  void handle_log_gap() override;
  void handle_member_acknowledgement() override;

 private:
  enum class State : std::uint8_t {
    kClosed,
    kOpening,  // The primary has yet to commit the fence.
    kFenced,   // This copy has yet to apply the fence, and so to learn what must be resent.
    kActive,
  };

  struct SessionEntry {
    GatewayClient* client = nullptr;
    SequenceNumber next_sequence = 1;  // This is valid while `client` is null.
  };

  // Link::Receiver
  bool handle_item(const Item& item) override;
  void handle_link_space() override;
  void handle_link_close() override;

  template <typename Visit>
  void visit_clients(Visit visit) const;
  GatewayClient* find_client(std::uint64_t index) const {
    return index < sessions_.size() ? sessions_[index].client : nullptr;
  }
  bool awaits_durability() const {
    return !durability_waiters_.empty() || relays_.has_held_items();
  }
  bool is_stream_outdated() const;
  void open_stream();
  void try_activate_stream();
  void end_stream();
  // Ends a stream that the primary has not closed.
  void end_lost_stream();
  void send_probe();
  bool handle_probe(std::uint64_t byte_count);
  void apply_timeout(MonotonicTime now);
  Duration get_timeout() const;
  void advance_durable_lsn(Lsn lsn);
  bool handle_offer(std::string_view payload);
  bool handle_conditional_offer(std::string_view payload);
  // Tells the primary of a holder whose acknowledgements keep arriving after the commits.
  void report_late_holder(Lsn commit_lsn);
  bool handle_event(std::string_view payload);

  PortExecutor& port_;
  State state_ = State::kClosed;
  bool has_version_4_primary_ = false;
  bool is_interrupted_ = false;
  std::uint64_t open_count_ = 0;
  Link* link_ = nullptr;
  PrimaryStream* local_stream_ = nullptr;
  StreamNumber stream_number_ = 0;
  std::size_t max_request_count_ = kMaxForwardedRequestCount;
  std::int64_t bytes_until_probe_ = 0;
  std::uint64_t reply_limit_bytes_ = 0;  // The stream has got this last.
  std::uint64_t probed_bytes_ = 0;  // The probes that have not returned cover this much payload.
  std::string primary_node_;        // The stream leads to this node.
  Lsn opened_fence_lsn_ = 0;
  // Every request whose outcome is unknown was sent on the stream with this fence.
  Lsn active_fence_lsn_ = 0;
  Lsn durable_lsn_ = 0;
  Lsn commit_lsn_ = 0;
  log::Offer offer_;  // This is the latest offer of the stream, which covers the earlier ones.
  bool has_conditional_offer_ = false;  // The OfferGuard has the conditions of `offer_`.

  std::vector<SessionEntry> sessions_;
  std::vector<SessionIndex> free_indexes_;
  std::vector<SessionIndex> space_waiters_;
  std::vector<SessionIndex> durability_waiters_;
  std::vector<SessionIndex> released_waiters_;

  MonotonicTime next_update_time_ = MonotonicTime::max();
  MonotonicTime next_open_time_ = MonotonicTime::min();
  // This is when requests began to wait, for a stream or for durability.
  std::optional<MonotonicTime> waiting_since_;
  MonotonicTime relay_arrival_time_ = MonotonicTime::min();
  GatewayStatistics statistics_;
  RelaySet relays_{*this};
};

}  // namespace keelkv::server
