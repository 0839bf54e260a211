// Executes what becomes one log record: a command or a MULTI block, with or without a token. This
// code needs no client, so it can run on any thread.
#pragma once

#include <memory>
#include <span>

#include "commands/command_context.h"
#include "server/executor/command_queue.h"
#include "server/executor/failure.h"
#include "server/executor/idempotency_token.h"

namespace keelkv::server {

using commands::kOutOfMemoryError;

// Returns whether the command, such as CLIENT SETNAME, concerns its connection or the node that has
// the connection. No rollback undoes it.
bool is_connection_command(const commands::CommandSpec& spec);

struct AtomicRequest {
  bool is_block() const { return spec == nullptr; }
  bool is_single_command() const { return !is_block() && token == nullptr; }
  // Scripts and blocks can contain any amount of work, so they have a time limit.
  bool has_time_limit() const {
    return is_block() ||
           ((spec->categories & commands::kScriptingCategory) != 0 && !spec->only_deletes);
  }
  // Returns false for a block with a connection command.
  bool is_repeatable() const;

  // This is the single command, or null for a MULTI block.
  const commands::CommandSpec* spec = nullptr;
  commands::Arguments arguments = {};
  // The commands of a MULTI block, without its IDEMPOTENT.
  std::span<const QueuedCommand> block = {};
  const TokenRequest* token = nullptr;
  // This owns `block`.
  const CommandQueue* queue = nullptr;
  // Other shards have run commands of this request, which may have written these keys.
  std::span<const std::string_view> remotely_written_keys = {};
};

// Represents the services that an AtomicRequest needs beyond those of its handlers.
class RequestEnvironment : public commands::Environment {
 public:
  using Environment::Environment;

  // Executes and counts one command, which cannot block. `transaction` may be null if `spec` has a
  // session handler.
  virtual void execute_nested_command(const commands::CommandSpec& spec,
                                      commands::Arguments arguments,
                                      store::Transaction* transaction) = 0;

  // Returns false if a watched key has changed. It is called once, before a block's commands.
  virtual bool check_watches(store::Transaction& transaction) = 0;
  // Works like check_watches(), for the TokenRequest::watched_key of a single command.
  virtual bool check_watched_key(store::Transaction& transaction, std::string_view key) = 0;

  // The current command is about to run `request`, whose time limit then applies.
  virtual void begin_inner_request(const AtomicRequest& /*request*/) {}

  virtual void record_token_replay() = 0;
  // A resend waits for the whole first execution, so the lifetime must count from the end of that.
  virtual UnixMilliseconds compute_token_deadline(store::Transaction& transaction,
                                                  std::int64_t lifetime_ms) {
    return transaction.get_lifetime_start(lifetime_ms) + lifetime_ms;
  }

  // While this is set, check_script_command() admits the keys of other shards.
  void set_admits_foreign_keys(bool are_admitted) { admits_foreign_keys_ = are_admitted; }
  bool admits_foreign_keys() const { return admits_foreign_keys_; }

  // The failure of the current request is null while its outcome is kExecuted.
  void set_failure(Failure failure) { failure_ = std::make_unique<Failure>(std::move(failure)); }
  const Failure* find_failure() const { return failure_.get(); }
  std::unique_ptr<Failure> take_failure() { return std::move(failure_); }
  void record_refusal(Outcome outcome, std::string_view error) final {
    set_failure({outcome, std::string(error)});
  }
  // A script can catch a refusal, and a block has it as one element. Call this once the request has
  // written its reply, from `reply_begin` on.
  void forget_handled_failure(const resp::ReplyWriter& reply, std::size_t reply_begin) {
    if (failure_ && !reply.has_error_at(reply_begin)) [[unlikely]] {
      failure_.reset();
    }
  }

 private:
  std::unique_ptr<Failure> failure_;
  bool admits_foreign_keys_ = false;
};

// Returns the error of EXEC if the user has lost a permission since the commands were queued.
std::optional<std::string> check_block_permissions(commands::Environment& environment,
                                                   std::span<const QueuedCommand> block);

// Writes exactly one reply to `reply`, which is the writer that `environment` gives to commands.
// Permissions and admission have been checked.
void run_atomic_request(const AtomicRequest& request, store::Transaction& transaction,
                        resp::ReplyWriter& reply, RequestEnvironment& environment);

// Returns the failure of a request that has written nothing because of `error`.
Failure make_write_refusal(const AtomicRequest& request, Outcome outcome, std::string_view error);

// Names the commands, scripts and first keys of `request` for the log. It includes no value.
std::string describe_request(const AtomicRequest& request);

}  // namespace keelkv::server
