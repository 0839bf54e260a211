#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/space_level.h"
#include "commands/command_spec.h"
#include "commands/outcome.h"
#include "store/keyspace_event.h"

namespace keelkv::commands {

class CommandTable;
class ScriptEngine;

// These are the classes of keyspace events, with their letters in notify-keyspace-events.
enum EventClass : std::uint32_t {
  kGenericEvent = 1U << 0,    // g
  kStringEvent = 1U << 1,     // $
  kListEvent = 1U << 2,       // l
  kSetEvent = 1U << 3,        // s
  kHashEvent = 1U << 4,       // h
  kSortedSetEvent = 1U << 5,  // z
  kExpiredEvent = 1U << 6,    // x
  kStreamEvent = 1U << 7,     // t
  kNewKeyEvent = 1U << 10,    // n
};

// Asks the session to execute the command again whenever one of `keys` changes.
struct BlockingRequest {
  // Points into the command's arguments.
  std::vector<std::string_view> keys;
  // 0 means no timeout. A repeated request keeps the deadline and queue position of the first.
  std::int64_t timeout_ms = 0;
  // If not empty, these are the arguments of later executions, as when XREAD resolves "$".
  std::vector<std::string> replacement_arguments = {};
  // This is set if the blocked command only tells another one that a key is ready.
  const CommandSpec* awaiting_command = nullptr;
  bool is_secondary = false;  // Its client counts as blocked on another shard.
};

// Says why a script may not run a command.
struct ScriptDenial {
  enum class Cause : std::uint8_t {
    kPermission,
    // A script that fails after this is undone, because a slot move can cause it at any time.
    kNonLocalKey,
    kPortState,  // The port is no primary, or its client has missed a slot move.
  };

  Cause cause = Cause::kPermission;
  std::string error;  // This starts with the error code.
};

struct CommandSettings {
  // This is a mask of EventClass.
  std::uint32_t enabled_event_classes = 0;
  // This is the largest string that APPEND, SETRANGE or SETBIT may produce (proto-max-bulk-len).
  std::size_t max_string_bytes = std::size_t{512} << 20;
  // A command whose reply would be larger is undone and gets an error.
  std::size_t max_reply_bytes = std::size_t{1} << 30;
  // Approximate trimming removes stream entries in multiples of this (stream-node-max-entries).
  std::size_t stream_trim_batch_entries = 100;
  // A script or MULTI block that runs longer, or logs more, is stopped and undone.
  std::chrono::milliseconds script_timeout{1000};
  std::size_t max_effects_bytes = std::size_t{64} << 20;
  // A request that exceeds one of these on a worker's event loop moves to another thread.
  std::size_t max_inline_work = 16384;
  std::size_t max_inline_reply_bytes = std::size_t{1} << 20;
  std::chrono::microseconds max_inline_script_duration{2000};
};

// A unit of work is about 50 ns: visiting one element, or copying this many bytes.
inline constexpr std::size_t kBytesPerWorkUnit = 256;

// Represents the services of a client session that command handlers use.
class Environment {
 public:
  // `settings` must outlive this object, and may change between commands.
  explicit Environment(const CommandSettings& settings) : settings_(&settings) {}
  Environment(const Environment&) = delete;
  Environment& operator=(const Environment&) = delete;
  virtual ~Environment() = default;

  const CommandSettings& get_settings() const { return *settings_; }

  virtual const CommandTable& get_command_table() const = 0;

  // The time limit of scripts uses this clock.
  virtual MonotonicTime read_clock() const { return MonotonicClock::now(); }
  // This may throw a RequestInterruption to stop more than the script.
  virtual void handle_script_timeout() {}

  // Names the client and the command in the node's log, for commands that operators must know of.
  virtual void log_command(std::string_view /*name*/) {}

  // Returns the engine of the shard copy.
  virtual ScriptEngine& get_script_engine() = 0;

  // Queues an event, to be published once the transaction commits. It is called only for enabled
  // classes.
  virtual void publish_keyspace_event(EventClass event_class, std::string_view event,
                                      std::string_view key) = 0;
  // While a buffer is set, the events of commands go there instead, as for a dry run. Returns the
  // previous buffer. Either may be null.
  std::vector<store::KeyspaceEvent>* exchange_event_buffer(
      std::vector<store::KeyspaceEvent>* buffer) {
    return std::exchange(event_buffer_, buffer);
  }
  void add_keyspace_event(EventClass event_class, std::string_view event, std::string_view key) {
    if (event_buffer_ == nullptr) return publish_keyspace_event(event_class, event, key);
    event_buffer_->push_back({std::string(event), std::string(key)});
  }

  // Returns false if the session cannot block, as inside MULTI. After true, the handler writes no
  // reply, and the session writes a null array if the timeout expires.
  virtual bool request_blocking(BlockingRequest request) = 0;

  // Returns whether a blocked command is being executed again.
  virtual bool is_blocking_retry() const = 0;

  // Returns nothing if a script may run this command.
  virtual std::optional<ScriptDenial> check_script_command(const CommandSpec& spec,
                                                           Arguments arguments) = 0;

  // Returns the error reply if the session's user may not run this command.
  virtual std::optional<std::string> check_permissions(const CommandSpec& spec,
                                                       Arguments arguments) = 0;

  // Call this before opening a key that a pattern has formed, and that is no argument.
  virtual void use_pattern_key(std::string_view /*name*/) {}

  // Returns whether commands flagged kDenyOom are refused.
  virtual bool is_memory_limit_reached() const = 0;
  // Returns the level that limits writes; see log_space.h. It is constant during one request.
  virtual SpaceLevel get_log_space_level() const { return SpaceLevel::kAvailable; }
  // Returns whether a forced recovery may have brought back slots that have moved away.
  virtual bool may_have_unverified_slots() const { return false; }
  // Announces that every copy needs `byte_count` more bytes to apply the request. Throws a
  // RequestInterruption if they cannot be reserved on this thread.
  virtual void reserve_result_memory(std::size_t /*byte_count*/) {}

  // Call this for an `error` whose cause is the state of the node, and not the command or its data.
  // If the request then ends with an error, it has `outcome`.
  virtual void record_refusal(Outcome /*outcome*/, std::string_view /*error*/) {}

  // Counts a script that is missing, or lacks a permission or space. A resend may then succeed.
  void count_script_refusal() { ++script_refusal_count_; }
  std::uint32_t get_script_refusal_count() const { return script_refusal_count_; }

  // Drops the events and messages that the current command or script queued, because it was undone.
  virtual void discard_command_messages() {}

  // Call it within use_session(), when a function library is loaded or deleted.
  virtual void report_library_change() {}

  // Calls `action` with exclusive access to the client's session. Handlers must not cast
  // this environment itself, because a slow request has a substitute on another thread.
  virtual void use_session(absl::FunctionRef<void(Environment&)> action) { action(*this); }

  // Call one of these before any work whose cost grows with a value, an argument or the keyspace,
  // and again within a long loop. They can throw a RequestInterruption.
  void add_work(std::size_t unit_count) {
    if (unit_count >= remaining_work_) [[unlikely]] {
      return handle_work_limit(unit_count);
    }
    remaining_work_ -= unit_count;
  }
  void add_byte_work(std::size_t byte_count) { add_work(byte_count / kBytesPerWorkUnit); }

  // Returns whether requests run on an event loop, where the "inline" limits apply.
  bool is_inline() const { return is_inline_; }

 protected:
  void set_inline() { is_inline_ = true; }
  // handle_work_limit() is called once this much further work has been added.
  void set_remaining_work(std::size_t unit_count) { remaining_work_ = unit_count; }

 private:
  // `unit_count` is the work that is about to start.
  virtual void handle_work_limit(std::size_t /*unit_count*/) { set_remaining_work(SIZE_MAX); }

  const CommandSettings* settings_;
  std::size_t remaining_work_ = SIZE_MAX;
  std::vector<store::KeyspaceEvent>* event_buffer_ = nullptr;
  std::uint32_t script_refusal_count_ = 0;
  bool is_inline_ = false;
};

}  // namespace keelkv::commands
