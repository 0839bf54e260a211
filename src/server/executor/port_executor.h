// Describes what the clients of one port share while they execute requests: routing, watches,
// blocked commands, messages and statistics. It performs no I/O: a subclass supplies the clock and
// the scheduling. Not thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "base/endpoint_kind.h"
#include "base/memory_budget.h"
#include "base/remote_reservation.h"
#include "commands/command_table.h"
#include "commands/script_engine.h"
#include "io/endpoint.h"
#include "server/acl/acl_log.h"
#include "server/acl/suspension_detector.h"
#include "server/acl/user_directory.h"
#include "server/endpoint/feed_senders.h"
#include "server/endpoint/known_scripts.h"
#include "server/executor/blocking_registry.h"
#include "server/executor/call_recorder.h"
#include "server/executor/client_pause.h"
#include "server/executor/message_outbox.h"
#include "server/executor/offload_thread.h"
#include "server/executor/request_offloader.h"
#include "server/executor/slot_locator.h"
#include "server/executor/tracking_registry.h"
#include "server/executor/watch_registry.h"
#include "server/executor/write_limits.h"
#include "server/forwarding/gateway.h"
#include "server/forwarding/primary_stream.h"
#include "server/hot_keys.h"
#include "server/load_sampler.h"

namespace keelkv::server {

namespace cross_shard {
class DecisionTimer;
class Participant;
}  // namespace cross_shard

class ClientConnection;
class EndpointStreams;
class FanOutRegistry;
class LocalReads;
class RequestScheduler;
class Session;
struct BufferTotals;
struct ClientRequest;
struct FanOutKey;

// The referenced objects outlive the port, and their values may change between requests.
struct ExecutorContext {
  const commands::CommandTable& commands;
  const SharedState& state;
  const UserDirectory& users;
  const RuntimeSettings& settings;
  const std::atomic<std::int64_t>& data_bytes;  // The memory of all copies on the node.
  RequestScheduler& scheduler;
  BufferTotals& buffer_totals;
  std::string_view node_name;
  std::string_view site = {};
  std::uint64_t client_id_base = 0;  // See endpoint/client_ids.h.
  std::uint64_t max_output_bytes = UINT64_MAX;
  bool reads_committed_version = true;
  bool offers_early_replies = true;
  // Requests that no primary confirms wait for a clock sample; see SuspensionDetector.
  bool detects_suspensions = false;
  // Without this thread, every request runs on the caller's, however long it takes.
  OffloadThread* offload_thread = nullptr;
  MemoryBudget* memory_budget = nullptr;  // Without it, slow requests may allocate any amount.
  FanOutRegistry* fan_outs = nullptr;     // Without it, each connection is told of each slot move.
  EndpointKind endpoint_kind = EndpointKind::kNone;
};

class PortExecutor : private store::KeyObserver {
 public:
  PortExecutor(const ExecutorContext& context, control::CopyAddress self, MonotonicTime now);
  PortExecutor(const PortExecutor&) = delete;
  PortExecutor& operator=(const PortExecutor&) = delete;
  ~PortExecutor() override;

  // The offload thread calls this too.
  virtual MonotonicTime read_clock() const = 0;

  const ExecutorContext& get_context() const { return context_; }
  // An endpoint's port never has a copy.
  EndpointKind get_endpoint_kind() const { return context_.endpoint_kind; }
  bool is_endpoint() const { return get_endpoint_kind() != EndpointKind::kNone; }
  const control::Topology& get_topology() const { return *context_.state.topology; }
  const UserTable& get_users() const { return context_.users.get_users(); }
  const RuntimeSettings& get_settings() const { return context_.settings; }

  // See control::compute_memory_headroom().
  void set_memory_headroom(std::uint64_t bytes) { memory_headroom_bytes_ = bytes; }
  std::size_t get_available_memory_bytes() const {
    return std::min<std::size_t>(get_available_data_bytes(), memory_headroom_bytes_);
  }
  // Considers only the counted size of this node's data, which is exact and current.
  std::size_t get_available_data_bytes() const {
    const std::size_t max_bytes = get_settings().max_memory_bytes;
    return max_bytes -
           std::min<std::size_t>(context_.data_bytes.load(std::memory_order_relaxed), max_bytes);
  }
  // Each second, a shard may grow by its share of the available memory without asking the other
  // copies. Returns false if `byte_count` exceeds what is left of that.
  bool try_use_growth_allowance(std::uint64_t byte_count);
  WriteLimiter& get_write_limiter() { return write_limiter_; }
  // These two return null if the cluster does not support reservations. Each decision schedules the
  // shard's background work.
  virtual std::unique_ptr<RemoteReservation> open_memory_reservation(bool /*is_removal*/) {
    return nullptr;
  }
  virtual std::unique_ptr<RemoteReservation> open_log_reservation() { return nullptr; }

  // --- The shard copy ---

  SlotLocator& get_locator() { return locator_; }
  const control::CopyAddress& get_self() const { return locator_.get_self(); }
  bool owns_slot(Slot slot) const { return locator_.owns_slot(slot); }
  shard::Shard* find_shard() const { return locator_.find_shard(); }
  // Call this with null before the shard is destroyed.
  void set_shard(shard::Shard* shard);
  // A port without a copy counts as loading.
  shard::Role get_role() const {
    return find_shard() == nullptr ? shard::Role::kLoading : find_shard()->get_role();
  }
  // Returns when the copy last stopped being the primary.
  MonotonicTime get_demotion_time() const { return demotion_time_; }
  void refresh_shard_time() const {
    if (find_shard() != nullptr) find_shard()->refresh_time();
  }
  // Precondition: the port has a copy.
  const SuspensionDetector& update_suspension_detector() {
    suspension_detector_.record_time(find_shard()->get_time(), find_shard()->get_refresh_time());
    return suspension_detector_;
  }
  // The shard's host calls this from handle_state_change() and handle_rollback().
  void handle_shard_state_change();

  RequestOffloader& get_offloader() { return offloader_; }
  commands::ScriptEngine& get_script_engine() { return script_engine_; }
  cross_shard::Participant& get_participant() { return *participant_; }
  cross_shard::DecisionTimer& get_decision_timer() { return *decision_timer_; }
  KnownScripts& get_known_scripts() { return known_scripts_; }

  // --- Sessions ---

  Session* find_session(std::uint64_t id) const;
  ClientConnection* find_connection(std::uint64_t id) const;
  // These are the connections and the forwarded clients.
  const std::map<std::uint64_t, Session*>& get_sessions() const { return sessions_; }
  // Returns an id that no session of the node has had.
  virtual std::uint64_t allocate_session_id() = 0;
  // Returns the round of the lease confirmations in which a request arrives now.
  virtual ReadRound get_read_round() const = 0;

  // Returns a thread-safe function that runs a task on the worker, if the session still exists.
  using SessionTask = std::move_only_function<void(Session&)>;
  virtual std::function<void(SessionTask)> make_session_poster(std::uint64_t session_id) = 0;
  // Works like that for a connection to any endpoint of the node. The result is empty if there is
  // none with `session_id`.
  virtual std::function<void(SessionTask)> find_endpoint_poster(std::uint64_t /*session_id*/) {
    return {};
  }
  // Runs `task` on another thread.
  virtual void run_short_task(std::function<void()> task) = 0;
  // The second destroys the connection after the running callback.
  virtual void destroy_connection(std::uint64_t id) = 0;
  virtual void schedule_connection_destruction(std::uint64_t id) = 0;
  // Brings the users up to date, and later calls handle_confirmation() of the session.
  virtual void confirm_users(std::uint64_t session_id, Duration timeout) = 0;
  // Later calls FanOutGuard::handle_confirmation(). A port with `fan_outs` implements it.
  virtual void confirm_fan_out(std::uint64_t /*session_id*/, const FanOutKey& /*key*/,
                               shard::MoveId /*move_id*/) {}
  // The session gets MOVED for `slot`.
  virtual void record_redirection(std::uint64_t /*session_id*/, Slot /*slot*/) {}

  // A retiring cluster endpoint redirects its clients to this address; see EndpointRetirement.
  const std::optional<io::Endpoint>& get_successor() const { return successor_; }
  void set_successor(std::optional<io::Endpoint> address) { successor_ = std::move(address); }

  const ClientPause& get_pause() const { return pause_; }
  void pause_clients(Duration duration, bool pauses_reads);
  void resume_clients();
  std::size_t count_paused_clients() const;

  TrackingRegistry& get_tracking() { return tracking_; }
  void schedule_invalidations() { schedule_deferred_work(); }
  WatchRegistry& get_watches() { return watches_; }
  BlockingRegistry& get_blocked_commands() { return blocked_commands_; }
  // `time_wait` is null, or belongs to the client whose request has just finished.
  void serve_blocked_clients(const shard::TimeWait* time_wait = nullptr) {
    if (blocked_commands_.has_ready_keys()) [[unlikely]] {
      serve_ready_keys(time_wait);
    }
  }
  void schedule_retry_of_blocked_commands();
  // Observes key changes only while something needs them, because that slows every write.
  void update_key_observer();
  store::KeyObserver& get_key_observer() { return *this; }
  // Schedules run_deferred_work() for the next timeout of a blocked command or of the pause.
  void schedule_next_timeout();
  void run_deferred_work();
  // Asks for a call of run_deferred_work().
  virtual void schedule_deferred_work() = 0;

  // --- Forwarding ---

  Gateway& get_gateway() { return gateway_; }
  PrimaryStreams& get_primary_streams() { return primary_streams_; }
  LocalReads& get_local_reads() { return *local_reads_; }
  FeedSenders& get_feeds() { return feeds_; }
  // An endpoint implements this; see EndpointFeeds::prepare_request().
  virtual bool prepare_feeds(std::uint64_t /*session_id*/, const ClientRequest& /*request*/) {
    return true;
  }
  // Returns the streams of the port's worker, if it has any.
  virtual EndpointStreams* find_endpoint_streams() { return nullptr; }
  // Returns the link to this shard's copy on `node_name`, or null while there is none.
  virtual Link* find_link(const std::string& node_name) = 0;

  // --- Pub/Sub ---

  SubscriptionRegistry& get_subscriptions() { return subscriptions_; }
  const SubscriptionRegistry& get_subscriptions() const { return subscriptions_; }
  virtual void handle_subscription_change() {}
  MessageOutbox& get_outbox() { return outbox_; }
  // Sends the outbox once a reply with `dependency` could leave. Returns the size of the messages.
  std::size_t publish_messages(const shard::Dependency& dependency);

  // --- Statistics ---

  CallRecorder& get_recorder() { return recorder_; }
  PortStatistics& get_statistics() { return recorder_.get_statistics(); }
  struct ScriptStatistics {
    std::size_t heap_bytes = 0;
    std::size_t script_count = 0;
  };
  // While another thread has the engine, this repeats the previous result.
  const ScriptStatistics& get_script_statistics();
  HotKeys& get_hot_keys() { return hot_keys_; }
  LoadSampler& get_load_sampler() { return load_sampler_; }
  AclLog& get_acl_log() { return acl_log_; }

 private:
  friend class Session;
  friend class ShardExecutor;

  // Asks for a call of run_deferred_work() at `time`, which replaces that of the previous call.
  virtual void schedule_deferred_work_at(MonotonicTime time) = 0;
  // A request has appended a record, so the size of the database may have changed.
  virtual void handle_write() = 0;
  // Delivers `messages` to their subscribers on all nodes.
  virtual void send_messages(std::vector<Message> messages) = 0;

  // store::KeyObserver
  void on_key_changed(std::string_view name) override;
  void on_all_keys_changed() override;
  void on_key_created(std::string_view name) override { outbox_.add_creation_event(name); }
  void on_key_expired(std::string_view name) override;
  void on_hash_fields_expired(std::string_view name, bool is_key_deleted) override;

  void serve_ready_keys(const shard::TimeWait* time_wait);
  bool is_offloaded() const { return find_shard() != nullptr && find_shard()->is_offloaded(); }

  const ExecutorContext context_;
  std::uint64_t memory_headroom_bytes_ = UINT64_MAX;
  std::uint64_t used_allowance_bytes_ = 0;
  MonotonicTime allowance_renewal_time_ = MonotonicTime::min();
  WriteLimiter write_limiter_;
  SlotLocator locator_;
  ClientPause pause_;
  SubscriptionRegistry subscriptions_;
  MessageOutbox outbox_;
  CallRecorder recorder_;
  HotKeys hot_keys_;
  LoadSampler load_sampler_;
  BlockingRegistry blocked_commands_;
  WatchRegistry watches_;
  TrackingRegistry tracking_{*this, get_context().memory_budget};
  commands::ScriptEngine script_engine_;
  ScriptStatistics script_statistics_;
  KnownScripts known_scripts_;
  const std::unique_ptr<cross_shard::Participant> participant_;
  const std::unique_ptr<cross_shard::DecisionTimer> decision_timer_;
  RequestOffloader offloader_{*this};
  AclLog acl_log_;
  std::optional<io::Endpoint> successor_;
  SuspensionDetector suspension_detector_;
  std::map<std::uint64_t, Session*> sessions_;
  std::vector<Message> ungated_messages_;  // These were published while the port had no copy.
  bool must_serve_all_blocked_ = false;
  bool is_primary_ = false;
  MonotonicTime demotion_time_ = MonotonicTime::min();
  const std::unique_ptr<LocalReads> local_reads_;
  Gateway gateway_{*this};
  PrimaryStreams primary_streams_{*this};
  FeedSenders feeds_{*this};
};

}  // namespace keelkv::server
