#include "server/connection/remote_channel.h"

#include "server/connection/client_connection.h"
#include "server/connection/split_block.h"
#include "server/forwarding/protocol.h"

namespace keelkv::server {

using commands::CommandSpec;

namespace {

// ForwardedClient::take_framing() consumes these without a reply.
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

bool RemoteChannel::check_split_block(const CommandQueue& queue) {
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

void RemoteChannel::record_watch(commands::Arguments arguments) {
  for (const std::string_view key :
       arguments.subspan(1, std::min(arguments.size() - 1, kMaxRecordedWatchCount))) {
    client_.get_watches().add_key(key, /*key_exists=*/false);
  }
}

}  // namespace keelkv::server
