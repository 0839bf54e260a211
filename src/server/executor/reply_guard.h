// No limit may discard the reply of a write that has executed, because it can have removed data, as
// that of a pop does. The write therefore commits only if its reply can be stored for a resend, and
// buffered until the client reads it. See docs/contributors/formats/outcomes.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "server/executor/atomic_request.h"
#include "server/executor/session_row.h"
#include "server/executor/shard_channel.h"

namespace keelkv::server {

class Session;

enum class ReplySpace : std::uint8_t {
  kAvailable,
  kInUse,  // Other replies or requests have it for now.
  kOutOfMemory,
  kOutOfLogSpace,
  kTooLarge,
};

struct ReplySize {
  std::size_t reply_bytes = 0;
  // A slow request reserves this much memory, which includes its reply.
  std::size_t request_bytes = 0;
  bool is_reserved = false;    // It holds that reservation now.
  bool must_be_stored = true;  // Otherwise the client can get its data in another way.
  bool is_abridged = false;    // On full disks, its receipt lacks the removed elements.
};

// Unless both fields are empty, the caller undoes the write.
struct ReplyDecision {
  bool must_wait = false;  // The session is woken at the shard's next tick.
  std::optional<Failure> refusal = std::nullopt;
};

// Returns whether `request` only removes and returns elements of a list or sorted set, or a string.
bool is_plain_pop(const AtomicRequest& request);

// Decides for the current request of one session. Only the session's worker may use it.
class ReplyGuard {
 public:
  explicit ReplyGuard(Session& session) : session_(session) {}

  // Call this before the session executes or forwards `request`.
  void begin_request(const ClientRequest& request) {
    if (may_have_removed_data_ || request.spec->has_flag(kMayRemoveFlags)) track_request(request);
  }
  // Returns whether a disconnection could discard a reply that has removed data.
  bool holds_removed_data() const;
  // The client has stopped reading, so its replies lose their protection.
  void abandon_replies() { may_have_removed_data_ = false; }

  // Call this directly before `request` logs `effects_bytes` of writes and the receipt of `reply`.
  // It has reserved `request_bytes` of memory.
  ReplyDecision check_reply(const AtomicRequest& request, std::string_view reply,
                            std::size_t effects_bytes, std::size_t request_bytes = 0);
  // Replaces check_reply() if `request` has written nothing. A session that holds removed data
  // stays connected, so it gets no reply for which the node has no memory.
  ReplyDecision check_read_reply(const AtomicRequest& request) const {
    return may_have_removed_data_ ? check_protected_read(request) : ReplyDecision();
  }
  // Returns whether the last check_reply() has found space for a reply that must be stored.
  bool must_store_reply() const { return must_store_reply_; }
  // Returns true if the reply of the last attempt still has to wait, which spares another attempt.
  bool try_continue_wait() { return awaited_size_.reply_bytes != 0 && is_space_still_missing(); }

  void finish_request() {
    awaited_size_.reply_bytes = 0;
    must_store_reply_ = false;
  }

 private:
  static constexpr std::uint32_t kMayRemoveFlags =
      commands::kWrite | commands::kMayWrite | kExecutesQueue;

  void track_request(const ClientRequest& request);
  ReplyDecision check_protected_read(const AtomicRequest& request) const;
  // The session's output will have `added_bytes` more.
  bool has_output_memory(std::size_t added_bytes) const;
  ReplySpace check_space(const ReplySize& size, bool is_in_output);
  bool is_space_still_missing();
  // Returns false if `space` does not call for a wait, or its timeout has passed.
  bool try_wait(ReplySpace space);

  Session& session_;
  ReplySize awaited_size_;
  bool must_store_reply_ = false;
  // This is cleared only by a request that finds all earlier replies delivered.
  bool may_have_removed_data_ = false;
};

}  // namespace keelkv::server
