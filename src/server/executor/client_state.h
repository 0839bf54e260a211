#pragma once

#include <memory>
#include <string>

#include "server/acl/client_authorization.h"
#include "server/executor/access_policy.h"
#include "server/executor/client_output.h"
#include "server/executor/command_queue.h"
#include "server/executor/port_executor.h"

namespace keelkv::server {

// Describes what one client keeps between its requests: its user, its transaction and its
// unreleased replies. Not thread-safe.
class ClientState : public Subscriber, private shard::ReplyGate::Owner {
 public:
  ClientState(PortExecutor& port, std::uint64_t id);

  // Schedules continue_blocked_command(), the release of replies, and the next request.
  virtual void wake() = 0;

  PortExecutor& get_port_executor() const { return port_; }
  std::uint64_t get_id() const { return id_; }
  ClientInfo& get_info() { return info_; }
  const ClientInfo& get_info() const { return info_; }
  ClientOutput& get_output() { return output_; }
  const ClientOutput& get_output() const { return output_; }
  resp::ReplyWriter& get_reply() { return output_.get_writer(); }
  const resp::ReplyWriter& get_reply() const { return output_.get_writer(); }
  MonotonicTime get_last_request_time() const { return last_request_time_; }
  std::string describe_for_log() const;
  bool is_read_only() const { return access_policy_.is_read_only(); }
  void set_read_only(bool is_read_only) { access_policy_.set_read_only(is_read_only); }

  // Returns the view of the cluster through which the client came. It is 0 on a direct port, and
  // has the same meaning on every node.
  std::uint32_t get_view() const { return view_; }
  void set_view(std::uint32_t view) { view_ = view; }
  const Router& get_router() const { return port_.get_router(); }
  // Returns the error for a request that belongs to another port in the client's view.
  std::string describe_redirection(std::optional<Slot> slot);
  control::CopyAddress get_copy_address() const { return get_router().get_self(view_); }

  // The queue is null outside MULTI.
  const CommandQueue* find_command_queue() const { return command_queue_.get(); }
  CommandQueue& get_command_queue() { return *command_queue_; }
  std::shared_ptr<CommandQueue> take_command_queue() { return std::move(command_queue_); }
  void set_command_queue(std::shared_ptr<CommandQueue> queue) { command_queue_ = std::move(queue); }
  WatchSet& get_watches() { return watches_; }
  const WatchSet& get_watches() const { return watches_; }
  // Returns whether the EXEC of `queue` needs a transaction on the shard.
  bool needs_keyspace(const CommandQueue& queue) const;

  // The user is null until the client has authenticated.
  const User* get_user() const { return authorization_.get_user(); }
  const std::string& get_user_name() const { return authorization_.get_user_name(); }
  // Returns false, and changes nothing, unless the user is enabled and accepts `password`.
  bool authenticate(std::string_view name, std::string_view password);
  // Follows a change of the users. Returns false if the connection must close, because its user
  // was deleted or may no longer have its subscriptions.
  bool apply_users();
  // See ClientAuthorization::adopt_user().
  void adopt_user(std::string_view name, std::uint64_t id) { authorization_.adopt_user(name, id); }

 protected:
  // Returns to the state of a new connection.
  void reset_execution_state();

  // Returns the error for a request that this copy has not admitted or has undone.
  std::string describe_refusal(std::optional<Slot> slot);

  shard::Shard& get_shard() const { return *port_.find_shard(); }
  ClientAuthorization& get_authorization() { return authorization_; }
  AccessPolicy& get_access_policy() { return access_policy_; }
  const AccessPolicy& get_access_policy() const { return access_policy_; }
  void set_last_request_time(MonotonicTime time) { last_request_time_ = time; }

 private:
  virtual void handle_user_change() {}
  virtual void handle_redirection(Slot /*slot*/) {}

  // shard::ReplyGate::Owner
  void handle_gate_wakeup() final { wake(); }
  void write_refusal(std::string& output, std::optional<Slot> slot) final;

  PortExecutor& port_;
  const std::uint64_t id_;
  std::uint32_t view_ = 0;
  ClientAuthorization authorization_;
  MonotonicTime last_request_time_;
  AccessPolicy access_policy_{port_, last_request_time_};
  std::shared_ptr<CommandQueue> command_queue_;
  ClientOutput output_;
  WatchSet watches_;
  ClientInfo info_;
};

}  // namespace keelkv::server
