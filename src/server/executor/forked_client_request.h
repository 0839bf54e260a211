#pragma once

#include <optional>
#include <string>
#include <vector>

#include "commands/unchecked_environment.h"
#include "server/executor/owned_request.h"
#include "server/executor/request_resources.h"
#include "server/executor/write_limits.h"
#include "shard/shard.h"

namespace keelkv::server {

class Session;
class PortExecutor;

// Returns the keys for a fork of `request`, or nothing if it needs the shard's own database.
std::optional<shard::ForkKeys> find_fork_keys(const AtomicRequest& request);

// Represents a client's slow request while it executes on a fork. Its permissions and watches have
// been checked. A write completes even if the client disconnects, unless it was forwarded.
class ForkedClientRequest final : public shard::ForkedRequest,
                                  private commands::UncheckedEnvironment<RequestEnvironment> {
 public:
  ForkedClientRequest(Session& session, const shard::Operation& operation,
                      const AtomicRequest& request);

 private:
  struct KeyspaceEvent {
    std::string name;
    std::string key;
  };

  struct NestedCall {
    std::uint32_t command_index = 0;
    std::string error;
  };

  // shard::ForkedRequest
  void execute(store::Transaction& transaction) override;
  shard::SpaceDecision reserve_space(const shard::SpaceUsage& usage) override {
    return resources_.reserve_space(usage);
  }
  shard::SpaceDecision reserve_receipt_space() override;
  bool is_abandoned() override;
  void extend_commit(store::Transaction& transaction) override;
  bool is_cancelled() const override;
  void write_receipt(std::string& output) override;
  void finish(shard::ForkOutcome outcome, const shard::Dependency& dependency) override;

  // RequestEnvironment
  const commands::CommandTable& get_command_table() const override { return command_table_; }
  commands::ScriptEngine& get_script_engine() override;
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) override;
  void reserve_result_memory(std::size_t byte_count) override {
    resources_.reserve_result_memory(byte_count);
  }
  void discard_command_messages() override { events_.resize(first_command_event_index_); }
  void handle_work_limit(std::size_t unit_count) override;
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction) override;
  bool check_watches(store::Transaction& /*transaction*/) override { return true; }
  bool check_watched_key(store::Transaction& /*transaction*/, std::string_view /*key*/) override {
    return true;
  }
  void record_token_replay() override { has_replayed_token_ = true; }
  // extend_commit() sets the deadline, because logging the result can outlast the lifetime.
  UnixMilliseconds compute_token_deadline(store::Transaction& /*transaction*/,
                                          std::int64_t /*lifetime_ms*/) override {
    return store::kNoDeadline;
  }

  void report_execution();

  RequestResources resources_;  // This covers the other members, so it is destroyed last.
  // Only the worker uses the port.
  PortExecutor& port_;
  const std::uint64_t session_id_;
  const bool needs_write_permit_;
  const std::weak_ptr<const void> write_permit_;  // See Session::find_write_permit().
  const shard::Operation operation_;
  const WriteLimits limits_;
  const OwnedRequest request_;
  const commands::CommandSettings settings_;
  const commands::CommandTable& command_table_;
  const MonotonicTime start_time_;
  bool is_abandoned_ = false;
  std::optional<Failure> receipt_refusal_;

  // The worker uses these only after execute() has returned.
  std::string reply_buffer_;
  resp::ReplyWriter reply_;
  std::vector<KeyspaceEvent> events_;
  std::size_t first_command_event_index_ = 0;
  std::vector<NestedCall> nested_calls_;
  bool has_replayed_token_ = false;
  bool has_written_ = false;
  std::int64_t growth_bytes_ = 0;
};

}  // namespace keelkv::server
