#include "server/connection/remote_channel.h"

#include "resp/reply_parser.h"
#include "server/connection/client_connection.h"
#include "server/connection/split_block.h"
#include "server/forwarding/blocking_timeout.h"
#include "server/forwarding/protocol.h"

namespace keelkv::server {

using commands::CommandSpec;

namespace {

constexpr std::string_view kExecRequest = "*1\r\n$4\r\nEXEC\r\n";

constexpr std::size_t kMaxRecordedWatchCount = 1024;

}  // namespace

bool RemoteChannel::must_split(const CommandQueue& queue) {
  return !AtomicRequest{.block = queue.commands}.is_repeatable();
}

bool RemoteChannel::keeps_order_without_keyspace(const CommandSpec& spec) const {
  const CommandQueue* const queue = client_.find_command_queue();
  if (spec.has_flag(kExecutesQueue) && queue != nullptr)
    return client_.get_executor().needs_keyspace(*queue) && !must_split(*queue);
  return is_transaction_command(spec) || (queue != nullptr && !spec.has_flag(kNotQueued)) ||
         spec.name == "ping" || spec.name == "client|caching";
}

bool RemoteChannel::accepts_block() const {
  const CommandQueue* const queue = client_.find_command_queue();
  if (queue == nullptr || queue->has_rejected_command ||
      !client_.get_executor().needs_keyspace(*queue)) {
    return false;
  }
  // EXEC refuses a misplaced token, which would seem to be the first command on the primary.
  const auto is_token = [](const QueuedCommand& queued) {
    return queued.spec->has_flag(kHasToken);
  };
  return !must_split(*queue) ||
         std::ranges::none_of(std::span(queue->commands).subspan(1), is_token);
}

bool RemoteChannel::check_block(const CommandQueue& queue) {
  const std::optional<std::string> error =
      check_block_permissions(client_.get_executor().get_environment(), queue.commands);
  if (error) client_.write_failure(make_rejection(*error));
  return !error;
}

void RemoteChannel::encode_block(const CommandQueue& queue, std::string& bytes) {
  bytes.append(kMultiRequest);
  for (const QueuedCommand& command : queue.commands) {
    if (SplitBlock::executes_on_primary(*command.spec))
      resp::ReplyWriter(bytes).write_bulk_string_array(command.arguments.get());
  }
  bytes.append(kExecRequest);
}

// IDEMPOTENT may wrap a script.
bool RemoteChannel::is_tracked_script(const CommandSpec& spec) const {
  return client_.find_tracker() != nullptr && client_.find_tracker()->is_request_cached() &&
         ((spec.categories & commands::kScriptingCategory) != 0 || spec.has_flag(kHasToken));
}

bool RemoteChannel::has_tracked_script(const CommandQueue& queue) const {
  return client_.find_tracker() != nullptr &&
         std::ranges::any_of(queue.commands, [this](const QueuedCommand& command) {
           return is_tracked_script(*command.spec);
         });
}

commands::Arguments RemoteChannel::record_watch(commands::Arguments arguments) {
  const std::size_t key_count = std::min(arguments.size() - 1, kMaxRecordedWatchCount);
  for (const std::string_view key : arguments.subspan(1, key_count))
    client_.get_watches().add_key(key, /*key_exists=*/false);
  return arguments.subspan(1 + key_count);
}

void RemoteChannel::start_blocking_timeout(Duration elapsed_time) {
  timeout_start_time_ = blocking_start_time_ =
      client_.get_port_executor().read_clock() - elapsed_time;
}

Duration RemoteChannel::get_blocking_duration() const {
  return client_.get_port_executor().read_clock() - blocking_start_time_;
}

// A client with its own deadline discards an element that is popped after it.
std::optional<std::string> RemoteChannel::deduct_elapsed_time(std::string_view command_bytes,
                                                              bool& is_probe,
                                                              UnixMilliseconds now_ms) {
  const auto elapsed_time = std::chrono::floor<std::chrono::milliseconds>(
      client_.get_port_executor().read_clock() - timeout_start_time_);
  const commands::CommandTable& table = client_.get_command_table();
  std::optional<std::string> command;
  if (const std::optional<Duration> margin = client_.find_late_pop_margin()) {
    command = make_probe_if_overdue(
        table, command_bytes,
        std::chrono::floor<std::chrono::milliseconds>(elapsed_time - *margin));
  }
  is_probe = command.has_value();
  if (!command) command = reduce_blocking_timeout(table, command_bytes, elapsed_time, now_ms);
  if (command) timeout_start_time_ += elapsed_time;
  return command;
}

std::string RemoteChannel::make_probed_pop_reply(std::string_view probe_reply) const {
  std::string reply;
  resp::ReplyWriter writer(reply, client_.get_reply().get_protocol());
  resp::ReplyToken key_count;
  std::ignore = resp::parse_reply_token(probe_reply, key_count);
  key_count.type == resp::ReplyType::kInteger&& key_count.integer == 0
      ? writer.write_null_array()
      : writer.write_error(kInterruptedPopError);
  return reply;
}

MemoryBudget* RemoteChannel::get_memory_budget() const {
  return client_.get_port_executor().get_context().memory_budget;
}

ReplyKind RemoteChannel::get_read_kind() const {
  return client_.holds_removed_data() ? ReplyKind::kProtectedRead : ReplyKind::kRead;
}

bool may_ever_fit_reply(const MemoryBudget* budget, std::uint64_t reply_bytes) {
  return budget == nullptr ||
         std::cmp_less_equal(reply_bytes,
                             budget->get_available_bytes(MemoryUse::kOutput) +
                                 static_cast<std::int64_t>(budget->get_reserved_bytes()));
}

Outcome reserve_write_reply(MemoryBudget* budget, std::uint64_t reply_bytes,
                            std::unique_ptr<MemoryReservation>& memory) {
  if (!may_ever_fit_reply(budget, reply_bytes)) return Outcome::kOutOfSpace;
  if (!memory) memory = std::make_unique<MemoryReservation>(budget, MemoryUse::kOutput);
  return memory->try_resize(reply_bytes) ? Outcome::kExecuted : Outcome::kUnavailable;
}

bool try_reserve_reply(MemoryBudget* budget, std::string& buffer, std::size_t part_bytes,
                       std::uint64_t following_bytes, ReplyKind kind) {
  if (following_bytes > kMaxAnnouncedReplyBytes) return false;
  if (budget == nullptr) return true;
  const std::size_t byte_count = part_bytes + following_bytes;
  const bool is_large = byte_count > kReplyWindowBytes;
  if ((is_large ? kind != ReplyKind::kWrite : kind == ReplyKind::kProtectedRead) &&
      std::cmp_greater(byte_count, budget->get_available_bytes(is_large ? MemoryUse::kWrite
                                                                        : MemoryUse::kOutput))) {
    budget->record_refusal();
    return false;
  }
  if (!is_large) return true;
  // The surplus lets the connection add other replies without a reallocation.
  buffer.reserve(buffer.size() + byte_count + kReplyWindowBytes);
  return true;
}

}  // namespace keelkv::server
