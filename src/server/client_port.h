// What Redis Cluster clients see as one node: a listening port, its sessions, and at most one shard
// copy. A port stays open after its copy is removed, and redirects its clients.
//
//   client_port.cc            sessions, the copy and routing
//   client_port_messages.cc   Pub/Sub and keyspace events
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/listener.h"
#include "server/acl/acl_log.h"
#include "server/hot_keys.h"
#include "server/key_waiters.h"
#include "server/session.h"
#include "server/shard_copy.h"
#include "server/slow_log.h"
#include "server/statistics.h"
#include "server/worker.h"

namespace keelkv::server {

inline constexpr std::string_view kReadOnlyError =
    "READONLY You can't write against a read only replica.";

inline constexpr std::string_view kUninitializedError =
    "CLUSTERDOWN This node has not read the cluster map";

class ClientPort final : private store::KeyObserver {
 public:
  using SessionMap = std::map<std::uint64_t, std::unique_ptr<Session>>;

  ClientPort(Worker& worker, std::uint16_t port_index);
  ~ClientPort() override;

  // --- For the worker ---

  // After a failure, tick() tries again.
  Status open_listener();
  // Starts, updates or, if `assignment` is null, stops the copy.
  void apply_assignment(const control::CopyAssignment* assignment);
  void apply_users(bool must_authenticate_again);
  void apply_settings();
  void tick(MonotonicTime now);
  // Stops listening, and closes each session once it has answered the requests received so far.
  void close_sessions();

  // --- Surroundings ---

  Worker& get_worker() const { return worker_; }
  NodeContext& get_node() const { return worker_.get_node(); }
  const control::Topology& get_topology() const { return *worker_.get_state().topology; }
  const UserTable& get_users() const { return *worker_.get_state().users; }
  const RuntimeSettings& get_settings() const { return worker_.get_settings(); }
  const control::Endpoint& get_self() const { return self_; }
  // Empty while the port listens.
  const std::string& get_listener_problem() const { return listener_problem_; }

  // --- The copy ---

  ShardCopy* find_copy() const { return copy_.get(); }
  ShardCopy& get_copy() const { return *copy_; }
  shard::Shard* find_shard() const { return copy_ ? &copy_->get_shard() : nullptr; }
  // A port without a copy counts as loading.
  shard::Role get_role() const { return copy_ ? find_shard()->get_role() : shard::Role::kLoading; }
  MonotonicTime get_demotion_time() const { return copy_->get_demotion_time(); }
  void refresh_shard_time() const {
    if (copy_) copy_->get_shard().refresh_time();
  }
  // Follows a change of the copy's role or slots, or a rollback.
  void handle_shard_change();

  // --- Routing ---

  bool owns_slot(Slot slot) const {
    return copy_ && copy_->get_shard().get_slot_ownership().is_owned(slot);
  }
  // Returns whether the request is for this port's shard, which then decides on its admission.
  bool may_serve_slot(const std::optional<Slot>& slot) const {
    return copy_ && (!slot || owns_slot(*slot) || find_route(slot) == find_route(std::nullopt));
  }
  // Returns the error for a request that was not executed: MOVED, READONLY or CLUSTERDOWN.
  std::string describe_refusal(std::optional<Slot> slot) const;

  // --- Sessions ---

  const SessionMap& get_sessions() const { return sessions_; }
  Session* find_session(std::uint64_t id) const;
  void destroy_session(std::uint64_t id);
  void schedule_session_destruction(std::uint64_t id);

  // CLIENT PAUSE. A new pause can only extend and widen the present one.
  void pause_clients(Duration duration, bool pauses_reads);
  void resume_clients();
  std::size_t count_paused_sessions() const;
  bool has_client_pause() const { return pause_timer_.is_running(); }
  bool is_paused_for(bool is_write) const { return is_write || are_reads_paused_; }

  WatchRegistry& get_watches() { return watches_; }
  BlockingRegistry& get_blocked_sessions() { return blocked_sessions_; }
  void serve_blocked_sessions() {
    if (blocked_sessions_.has_ready_keys()) [[unlikely]] {
      blocked_sessions_.serve_ready_keys();
    }
  }
  // Observes key changes only while something needs them, because that slows every write.
  void update_key_observer();

  // --- Pub/Sub ---

  const SubscriptionRegistry& get_subscriptions() const { return subscriptions_; }
  // Both write the confirmation to the session.
  void subscribe(Session& session, SubscriptionKind kind, std::string_view name);
  void unsubscribe(Session& session, SubscriptionKind kind, std::string_view name);
  void unsubscribe_all(Session& session);

  // The messages of the running command are queued, and published together behind the reply gate.
  void queue_message(Message message) { queued_messages_.push_back(std::move(message)); }
  void queue_keyspace_event(std::string_view event, std::string_view key);
  std::size_t get_queued_message_count() const { return queued_messages_.size(); }
  void discard_queued_messages(std::size_t first_index) { queued_messages_.resize(first_index); }
  // Returns the size of the messages.
  std::size_t publish_queued_messages(const shard::Dependency& dependency);
  void deliver_message(const Message& message) const { subscriptions_.deliver_message(message); }

  // --- Statistics ---

  PortStatistics& get_statistics() { return statistics_; }
  void reset_statistics();
  SlowLog& get_slow_log() { return slow_log_; }
  HotKeys& get_hot_keys() { return hot_keys_; }
  AclLog& get_acl_log() { return acl_log_; }
  std::uint64_t get_commands_per_second() const { return commands_per_second_; }

  void record_call(const commands::CommandSpec& spec, std::string_view reply, Duration duration) {
    CommandStatistics& command = statistics_.commands[spec.index];
    ++statistics_.command_count;
    ++command.call_count;
    command.total_duration += duration;
    if (reply.starts_with('-')) [[unlikely]] {
      record_failure(spec, reply);
    }
  }
  void record_failure(const commands::CommandSpec& spec, std::string_view reply);

 private:
  // store::KeyObserver
  void on_key_changed(std::string_view name) override;
  void on_all_keys_changed() override;
  void on_key_created(std::string_view name) override;
  void on_key_expired(std::string_view name) override;
  void on_hash_fields_expired(std::string_view name, bool is_key_deleted) override;

  void accept_connection(io::FileDescriptor socket);
  void run_deferred_work();
  void run_periodic_work(MonotonicTime now);
  void close_idle_sessions(MonotonicTime now);
  void unsubscribe_from_moved_channels();
  void send_messages(std::vector<Message> messages);
  // Returns the shard that owns `slot`, or this port's own shard for no slot. May be null.
  const control::ShardRoute* find_route(std::optional<Slot> slot) const;
  const control::Endpoint* find_redirection_target(std::optional<Slot> slot) const;

  Worker& worker_;
  std::unique_ptr<ShardCopy> copy_;
  std::vector<Message> queued_messages_;
  PortStatistics statistics_;
  HotKeys hot_keys_;
  io::Timer pause_timer_;
  bool are_reads_paused_ = false;
  bool must_serve_all_blocked_ = false;
  bool has_had_copy_ = false;
  bool is_closing_ = false;
  BlockingRegistry blocked_sessions_;
  WatchRegistry watches_;
  SubscriptionRegistry subscriptions_;
  SlowLog slow_log_;
  AclLog acl_log_;

  control::Endpoint self_;
  std::unique_ptr<io::Listener> listener_;
  std::string listener_problem_;
  io::IterationHook deferred_work_hook_;
  std::vector<std::uint64_t> aborted_session_ids_;
  MonotonicTime period_start_;
  std::uint64_t period_start_command_count_ = 0;
  std::uint64_t commands_per_second_ = 0;
  SessionMap sessions_;
};

// Writes the push that confirms a subscription or its end. `name` is empty if nothing was ended.
void write_subscription_reply(Session& session, SubscriptionKind kind, bool is_subscribe,
                              std::optional<std::string_view> name);

}  // namespace keelkv::server
