// A resend gets its reply from the receipt of its write. If that reply has removed data, as that of
// a pop does, the write may therefore execute only if the receipt can have it.
// See docs/contributors/formats/outcomes.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "server/executor/atomic_request.h"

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
  bool is_reserved = false;  // It holds that reservation now.
};

// Unless both fields are empty, the caller undoes the write.
struct ReplyDecision {
  bool must_wait = false;  // The session is woken at the shard's next tick.
  std::optional<Failure> refusal = std::nullopt;
};

// Decides for the current request of one session. Only the session's worker may use it.
class ReplyGuard {
 public:
  explicit ReplyGuard(Session& session) : session_(session) {}

  // Call this directly before `request` logs `effects_bytes` of writes and the receipt of `reply`.
  // It has reserved `request_bytes` of memory.
  ReplyDecision check_reply(const AtomicRequest& request, std::string_view reply,
                            std::size_t effects_bytes, std::size_t request_bytes = 0);
  // Returns whether the last check_reply() has found space for a reply that must be stored.
  bool must_store_reply() const { return must_store_reply_; }
  // Returns true if the reply of the last attempt still has to wait, which spares another attempt.
  bool try_continue_wait() { return awaited_size_.reply_bytes != 0 && is_space_still_missing(); }

  void finish_request() {
    awaited_size_.reply_bytes = 0;
    must_store_reply_ = false;
  }

 private:
  bool is_space_still_missing();
  // Returns false if `space` does not call for a wait, or its timeout has passed.
  bool try_wait(ReplySpace space);

  Session& session_;
  ReplySize awaited_size_;
  bool must_store_reply_ = false;
};

}  // namespace keelkv::server
