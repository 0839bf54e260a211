// This file defines the state of one client after CLIENT TRACKING ON.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "commands/command_spec.h"
#include "server/executor/script_reads.h"

namespace keelkv::server {

class ClientConnection;
class TrackingRegistry;

struct TrackingOptions {
  // This is the client that gets the invalidations, or 0 for the tracking client itself.
  std::uint64_t redirect_id = 0;
  bool is_broadcast = false;
  bool is_opt_in = false;
  bool is_opt_out = false;
  bool ignores_own_writes = false;
  // None of these is a prefix of another.
  std::set<std::string, std::less<>> prefixes;
};

class ClientTracker {
 public:
  ClientTracker(ClientConnection& client, TrackingOptions options);
  ClientTracker(const ClientTracker&) = delete;
  ClientTracker& operator=(const ClientTracker&) = delete;
  ~ClientTracker();

  const TrackingOptions& get_options() const { return options_; }
  // Precondition: `options.is_broadcast` is unchanged.
  void set_options(TrackingOptions options);
  bool is_redirect_broken() const { return is_redirect_broken_; }
  // CLIENT CACHING inverts the default of OPTIN or OPTOUT for the next command or transaction.
  void invert_next_default() { is_default_inverted_ = true; }
  bool is_default_inverted() const { return is_default_inverted_; }
  // The current request has reads that were not registered.
  void invalidate_all_after_request() { must_invalidate_all_ = true; }

  // --- For the executor ---

  // Call this before each attempt to execute or forward a request.
  void begin_request(const commands::CommandSpec& spec, commands::Arguments arguments);
  // Call this once the request's reply has its position in the output.
  void finish_request(std::size_t reply_begin);
  // Call this for each reply of a forwarded request, with its position in the output.
  void begin_forwarded_reply(std::size_t reply_begin, bool is_error, bool has_unknown_writes);
  // Returns whether the reads of the last request that has begun are tracked.
  bool is_request_cached() const { return is_request_cached_; }
  // If `may_have_changed`, the port may have reported a later change of the keys already.
  // `request_index` counts the unanswered forwarded requests ahead of the script's.
  void add_script_reads(const ScriptReads& reads, bool may_have_changed,
                        std::size_t request_index = 0);
  void add_script_writes(const ScriptReads& reads, std::size_t request_index);
  void forget_script_writes();
  // The client's current request has blocked on this node.
  void handle_blocking();
  // Invalidates all keys ahead of a blocked request, behind which other invalidations wait.
  void invalidate_all_at_once();

  // Makes further changes count as this client's own; see TrackingRegistry::set_writer().
  void attribute_changes(std::uint64_t executor_id);

  // --- For the registry ---

  bool is_subscribed_to(std::string_view key) const;
  // Without `keys`, it invalidates everything.
  void send_invalidation(std::optional<std::span<const std::string_view>> keys);

 private:
  struct PostedKeys;

  ScriptReads& get_request_keys(std::size_t request_index) {
    return request_keys_[forwarded_reply_count_ + request_index];
  }
  void register_keys(std::span<const std::string_view> keys, bool has_script);
  // Handles the `request_keys_` of the request whose reply begins at `reply_begin` of the output.
  void invalidate_before_reply(std::size_t reply_begin);
  // Sends the message if there is a REDIRECT. Returns the bytes for the client's own connection.
  std::string route_invalidation(std::optional<std::span<const std::string_view>> keys);
  // Returns false if no other worker has the client of the REDIRECT.
  bool post_invalidation(std::optional<std::span<const std::string_view>> keys);
  void update_remote_writer() const;
  bool may_run(const commands::CommandSpec& spec, commands::Arguments arguments) const;
  void send_behind_replies(std::string_view message);

  ClientConnection& client_;
  TrackingRegistry& registry_;
  TrackingOptions options_;
  const std::uint64_t id_;
  const std::uint64_t writer_id_;  // It is 0 except on an endpoint; see make_writer_id().
  bool is_default_inverted_ = false;
  bool is_request_cached_ = false;
  bool is_redirect_broken_ = false;
  bool must_invalidate_all_ = false;
  std::string delayed_messages_;
  std::shared_ptr<PostedKeys> posted_keys_;
  std::uint64_t forwarded_reply_count_ = 0;
  // Holds the script writes of each unanswered request, and with REDIRECT its reads. The key is the
  // value of `forwarded_reply_count_` at its reply.
  std::map<std::uint64_t, ScriptReads> request_keys_;
  // Numbered likewise, this follows the last request with a tracked script.
  std::uint64_t script_end_number_ = 0;
  // Has the keys that were registered behind an unanswered script, with their requests' numbers.
  std::map<std::string, std::uint64_t, std::less<>> late_keys_;
  std::size_t late_key_limit_ = 0;  // Beyond this size, the answered ones are erased.
};

}  // namespace keelkv::server
