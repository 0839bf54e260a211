#include "server/connection/client_tracker.h"

#include <mutex>

#include "base/injection.h"
#include "commands/command_error.h"
#include "server/connection/client_connection.h"
#include "server/endpoint/client_ids.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

// The worker registers this much in a few milliseconds.
constexpr std::size_t kMaxRequestKeyBytes = 1 * kMiB;
constexpr std::size_t kKeyOverheadBytes = 64;
constexpr std::size_t kMaxDelayedBytes = 1 * kMiB;

bool is_script(const CommandSpec& spec) {
  return (spec.categories & commands::kScriptingCategory) != 0;
}

// Returns the command within IDEMPOTENT, which is null if it is invalid, or else the request
// itself.
std::pair<const CommandSpec*, Arguments> unwrap_command(const commands::CommandTable& table,
                                                        const CommandSpec& spec,
                                                        Arguments arguments) try {
  if (!spec.has_flag(kHasToken)) return {&spec, arguments};
  const Arguments command = parse_token_request(arguments).command;
  return {command.empty() ? nullptr : table.resolve_command(command), command};
} catch (const commands::CommandError&) {
  return {};
}

std::size_t count_forwarded_requests(const ClientConnection& client) {
  return client.get_pending_requests().get_request_count();
}

using InvalidatedKeys = std::optional<std::span<const std::string_view>>;

// The result is empty if `receiver` cannot take a message.
std::string encode_invalidation(const ClientConnection& receiver, InvalidatedKeys keys) {
  std::string message;
  resp::ReplyWriter writer(message, receiver.get_reply().get_protocol());
  if (writer.is_resp3()) {
    writer.write_push_header(2);
    writer.write_bulk_string("invalidate");
  } else if (receiver.has_subscriptions()) {
    writer.write_array_header(3);
    writer.write_bulk_string("message");
    writer.write_bulk_string("__redis__:invalidate");
  } else {
    return {};
  }
  keys ? writer.write_bulk_string_array(*keys) : writer.write_null();
  return message;
}

void push_invalidation(ClientConnection& receiver, InvalidatedKeys keys) {
  receiver.get_reply().write_raw(encode_invalidation(receiver, keys));
  receiver.wake();
}

}  // namespace

// Holds the invalidations on their way to a client on another worker. Thread-safe.
struct ClientTracker::PostedKeys {
  // Returns whether deliver_keys() must be scheduled.
  bool add_keys(InvalidatedKeys new_keys) {
    const std::lock_guard lock(mutex);
    const bool was_empty = size_bytes == 0;
    size_bytes += new_keys ? 1 : kMaxDelayedBytes;
    for (const std::string_view key : new_keys.value_or(std::span<const std::string_view>())) {
      size_bytes += kKeyOverheadBytes + key.size();
      if (size_bytes < kMaxDelayedBytes) keys.emplace_back(key);
    }
    return was_empty;
  }

  void deliver_keys(ClientConnection& receiver) {
    std::unique_lock lock(mutex);
    const bool has_all_keys = std::exchange(size_bytes, 0) >= kMaxDelayedBytes;
    const std::vector<std::string> names = std::exchange(keys, {});
    lock.unlock();
    const std::vector<std::string_view> views(names.begin(), names.end());
    push_invalidation(receiver, has_all_keys ? std::nullopt : InvalidatedKeys(views));
  }

  std::mutex mutex;
  std::vector<std::string> keys;
  std::size_t size_bytes = 0;
};

ClientTracker::ClientTracker(ClientConnection& client, TrackingOptions options)
    : client_(client),
      registry_(client.get_port_executor().get_tracking()),
      options_(std::move(options)),
      id_(registry_.add_tracker(*this)),
      writer_id_(client.find_endpoint_channel() ? client.find_endpoint_channel()->get_writer_id()
                                                : 0) {
  update_remote_writer();
}

ClientTracker::~ClientTracker() {
  registry_.remove_remote_writer(writer_id_);
  registry_.remove_tracker(id_);
}

void ClientTracker::update_remote_writer() const {
  writer_id_ != 0 && options_.ignores_own_writes ? registry_.add_remote_writer(writer_id_, id_)
                                                 : registry_.remove_remote_writer(writer_id_);
}

void ClientTracker::set_options(TrackingOptions options) {
  options_ = std::move(options);
  is_redirect_broken_ = false;
  posted_keys_.reset();
  update_remote_writer();
}

bool ClientTracker::may_run(const CommandSpec& spec, Arguments arguments) const {
  const User* const user = client_.get_user();
  return user != nullptr && (user->is_unrestricted() || !user->check_request(spec, arguments));
}

void ClientTracker::begin_request(const CommandSpec& spec, Arguments arguments) {
  attribute_changes(client_.get_id());
  if (options_.is_broadcast) return;
  is_request_cached_ = options_.is_opt_in == is_default_inverted();
  std::vector<std::string_view> read_keys;
  std::vector<std::string_view> written_keys;
  bool deletes_all_keys = false;
  bool has_unlisted_writes = false;
  bool has_script = false;
  std::size_t key_bytes = 0;
  const auto add_command = [&](const CommandSpec& command, Arguments words) {
    const bool reads =
        is_request_cached_ && (command.has_flag(commands::kReadOnly) || is_script(command));
    const bool writes = command.may_write() && !options_.ignores_own_writes;
    if ((!reads && !writes) || command.has_flag(commands::kChannelKeys) || !may_run(command, words))
      return;
    must_invalidate_all_ |= reads && has_key_pattern(command, words);
    has_script |= reads && is_script(command);
    deletes_all_keys |= is_flush_command(command);
    for (std::size_t position = 0; const std::uint32_t index : get_key_indexes(command, words)) {
      key_bytes += kKeyOverheadBytes + words[index].size();
      if (key_bytes > kMaxRequestKeyBytes) {
        has_unlisted_writes |= writes;
        return;
      }
      if (reads) read_keys.push_back(words[index]);
      if (writes && may_write_key(command, position++) && registry_.remove_key(words[index], id_))
        written_keys.emplace_back(words[index]);
    }
  };
  if (const CommandQueue* const queue = client_.find_command_queue(); queue == nullptr) {
    const auto [command, words] = unwrap_command(client_.get_command_table(), spec, arguments);
    if (command != nullptr) add_command(*command, words);
  } else if (spec.has_flag(kExecutesQueue)) {
    for (const QueuedCommand& command : queue->commands) {
      is_request_cached_ |= options_.is_opt_in && command.spec->name == "client|caching";
      add_command(*command.spec, command.arguments.get());
    }
  }
  // A client must not find its own write's old value in its cache after the reply. This message
  // reveals nothing but the client's own request, so it need not wait for the commit.
  if (!written_keys.empty()) send_invalidation(written_keys);
  if (deletes_all_keys || has_unlisted_writes) send_invalidation(std::nullopt);
  if (options_.redirect_id != 0)
    get_request_keys(count_forwarded_requests(client_))
        .keys.assign(read_keys.begin(), read_keys.end());
  register_keys(read_keys, has_script);
  must_invalidate_all_ |= key_bytes > kMaxRequestKeyBytes;
}

// An unanswered script may have read one of these keys before a change that has been reported.
void ClientTracker::register_keys(std::span<const std::string_view> keys, bool has_script) {
  const std::uint64_t number = forwarded_reply_count_ + count_forwarded_requests(client_);
  const bool follows_script = std::min(script_end_number_, number) > forwarded_reply_count_;
  if (!follows_script) {
    late_keys_.clear();
  } else if (late_keys_.size() > late_key_limit_) {
    std::erase_if(late_keys_,
                  [this](const auto& entry) { return entry.second <= forwarded_reply_count_; });
    late_key_limit_ = 2 * late_keys_.size();
  }
  for (const std::string_view key : keys) {
    if (registry_.add_key(key, id_) && follows_script) late_keys_[std::string(key)] = number;
  }
  if (has_script) script_end_number_ = number + 1;
}

void ClientTracker::finish_request(std::size_t reply_begin) {
  if (count_forwarded_requests(client_) == 0) {
    // The written keys depend on uncommitted state, so they can only leave with a gated reply.
    if (options_.redirect_id != 0 || reply_begin == client_.get_reply().get_position())
      forget_script_writes();
    invalidate_before_reply(reply_begin);
  }
  const CommandSpec* const command = client_.get_last_command();
  if (client_.find_command_queue() == nullptr &&
      (command == nullptr || !command->name.starts_with("client|")))
    is_default_inverted_ = false;
  if (!delayed_messages_.empty()) send_behind_replies(std::exchange(delayed_messages_, {}));
  if (std::exchange(must_invalidate_all_, false)) send_invalidation(std::nullopt);
}

void ClientTracker::add_script_reads(const ScriptReads& reads, bool may_have_changed,
                                     std::size_t request_index) {
  if (reads.is_incomplete()) return send_invalidation(std::nullopt);
  std::vector<std::string_view> uncertain_keys;
  for (const std::string& key : reads.keys) {
    const auto late_key = late_keys_.find(key);
    const bool is_late =
        late_key != late_keys_.end() && late_key->second > forwarded_reply_count_ + request_index;
    if ((registry_.add_key(key, id_) || is_late) && may_have_changed) uncertain_keys.push_back(key);
  }
  if (!uncertain_keys.empty()) send_invalidation(uncertain_keys);
}

void ClientTracker::add_script_writes(const ScriptReads& reads, std::size_t request_index) {
  if (options_.ignores_own_writes || reads.written_bytes == 0) return;
  ScriptReads& keys = get_request_keys(request_index);
  keys.written_keys = reads.written_keys;
  keys.written_bytes = reads.written_bytes;
}

void ClientTracker::forget_script_writes() {
  for (auto& [index, keys] : request_keys_) {
    keys.written_keys.clear();
    keys.written_bytes = 0;
  }
}

void ClientTracker::begin_forwarded_reply(std::size_t reply_begin, bool is_error,
                                          bool has_unknown_writes) {
  // An error may have replaced the reply of an execution that never commits.
  if (ScriptReads& keys = get_request_keys(0);
      has_unknown_writes || (is_error && keys.written_bytes > 0))
    keys.written_bytes = ScriptReads::kMaxBytes + 1;
  invalidate_before_reply(reply_begin);
  ++forwarded_reply_count_;
}

void ClientTracker::invalidate_before_reply(std::size_t reply_begin) {
  const auto node = request_keys_.extract(forwarded_reply_count_);
  if (!node) return;
  // Written keys stay registered, because later reads may be in flight. One that is not registered
  // may still be cached, with its invalidation waiting behind this reply.
  const std::vector<std::string>& written_keys = node.mapped().written_keys;
  std::vector<std::string_view> keys(written_keys.begin(), written_keys.end());
  // A redirected invalidation waits for no reply, so it can end a registration before the read.
  for (const std::string& key : node.mapped().keys) {
    if (registry_.add_key(key, id_)) keys.push_back(key);
  }
  shard::ReplyGate& gate = client_.get_output().get_gate();
  if (node.mapped().has_unlisted_writes()) {
    gate.prepend_to_reply(reply_begin, route_invalidation(std::nullopt));
  } else if (!keys.empty()) {
    gate.prepend_to_reply(reply_begin, route_invalidation(keys));
  }
}

void ClientTracker::handle_blocking() {
  if (!delayed_messages_.empty() || must_invalidate_all_) invalidate_all_at_once();
}

void ClientTracker::invalidate_all_at_once() {
  resp::ReplyWriter& output = client_.get_reply();
  if (!output.is_resp3() || options_.redirect_id != 0) return;
  output.write_push_header(2);
  output.write_bulk_string("invalidate");
  output.write_null();
  client_.wake();
}

void ClientTracker::attribute_changes(std::uint64_t executor_id) {
  if (options_.ignores_own_writes) registry_.set_writer(id_, executor_id);
}

bool ClientTracker::is_subscribed_to(std::string_view key) const {
  const auto next = options_.prefixes.upper_bound(key);
  if (next == options_.prefixes.begin() || !key.starts_with(*std::prev(next))) return false;
  return client_.get_user() != nullptr && client_.get_user()->may_read_key(key);
}

void ClientTracker::send_invalidation(std::optional<std::span<const std::string_view>> keys) {
  if (const std::string message = route_invalidation(keys); !message.empty())
    send_behind_replies(message);
}

std::string ClientTracker::route_invalidation(
    std::optional<std::span<const std::string_view>> keys) {
  const PortExecutor& port = client_.get_port_executor();
  // The user may have been deleted, and must then learn no name.
  if (!port.get_context().users.has_lease(port.read_clock())) [[unlikely]] {
    keys.reset();
  }
  ClientConnection* const receiver =
      options_.redirect_id == 0 ? &client_
                                : port.find_connection(get_session_id(port, options_.redirect_id));
  if (receiver == &client_) return encode_invalidation(client_, keys);
  if (receiver != nullptr) {
    push_invalidation(*receiver, keys);
    return {};
  }
  if (post_invalidation(keys) || std::exchange(is_redirect_broken_, true) ||
      !client_.get_reply().is_resp3()) {
    return {};
  }
  std::string message;
  resp::ReplyWriter writer(message, client_.get_reply().get_protocol());
  writer.write_push_header(2);
  writer.write_bulk_string("tracking-redir-broken");
  writer.write_integer(options_.redirect_id);
  return message;
}

bool ClientTracker::post_invalidation(InvalidatedKeys keys) {
  PortExecutor& port = client_.get_port_executor();
  const auto post = port.find_endpoint_poster(get_session_id(port, options_.redirect_id));
  if (!post) return false;
  if (!posted_keys_) posted_keys_ = std::make_shared<PostedKeys>();
  if (!posted_keys_->add_keys(keys)) return true;
  post([posted_keys = posted_keys_](Session& receiver) {
    posted_keys->deliver_keys(*receiver.find_connection());
  });
  return true;
}

// An invalidation ends the registration, so it must follow the reply of every read that has been
// registered. A blocked command may wait forever, so its client gets the message before it too.
void ClientTracker::send_behind_replies(std::string_view message) {
  resp::ReplyWriter& output = client_.get_reply();
  client_.wake();
  if (reach_injection_point("bug_invalidate_before_reply")) return output.write_raw(message);
  if (client_.is_blocked() || client_.is_blocked_on_primary()) output.write_raw(message);
  if (client_.has_pending_request()) {
    must_invalidate_all_ |= delayed_messages_.size() + message.size() > kMaxDelayedBytes;
    if (!must_invalidate_all_) delayed_messages_ += message;
    return;
  }
  const std::size_t message_begin = output.get_position();
  output.write_raw(message);
  client_.get_pending_requests().hold_invalidation(message_begin);
}

}  // namespace keelkv::server
