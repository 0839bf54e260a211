// The payloads of endpoint streams, which lead from an endpoint's worker through a relay to a
// shard's primary. ItemType lists their items. See docs/contributors/endpoints.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "base/slot.h"
#include "server/forwarding/protocol.h"
#include "shard/origin.h"

namespace keelkv::server {

// The endpoint chooses this for each request, and gets it back with the reply.
using RequestTag = std::uint64_t;
// Identifies a RequestContext on its stream. The indexes must be dense.
using ContextIndex = std::uint32_t;

// No request has this. With Progress::kRunning, it stands for all requests of the stream.
inline constexpr RequestTag kWholeStreamTag = 0;
inline constexpr ContextIndex kMaxContextIndex = 1U << 20;

// The requests of a stream that await their turn on the primary cost at most about this much.
inline constexpr std::size_t kRequestWindowBytes = kMiB;
// Each request costs this in addition to its size, which bounds the time that the queue takes.
inline constexpr std::size_t kRequestOverheadBytes = 512;
// A reply up to this size needs no credit. The limit of a client's unanswered requests bounds
// those.
inline constexpr std::size_t kMaxUncreditedReplyBytes = 2 * kKiB;

// A resend with these bytes gets the stored reply if there is one, and has no effect otherwise.
inline constexpr std::string_view kEmptyRequest = "*1\r\n$4\r\nPING\r\n";

// Holds what the requests of many connections share.
struct RequestContext {
  shard::OriginId origin_id = 0;
  shard::Path path;
  std::string user_name;
  std::uint64_t user_id = 0;
  bool is_resp3 = false;
  std::uint8_t session_flags = 0;  // These are kNeedsScriptReads and kNeedsExpiry.
  // The command logs of the primary show this as the address of the client.
  std::string address;

  bool operator==(const RequestContext&) const = default;
};

// Identifies a client on a stream. Contexts with the same origin name the same clients.
struct ClientKey {
  ContextIndex context_index = 0;
  shard::ClientId client_id = 0;
};

enum RequestFlags : std::uint16_t {
  kIsResend = 1 << 0,  // The request may have been executed on an earlier path.
  // The client has a WATCH in this shard. If this stream has not executed that, it is invalid.
  kFollowsWatch = 1 << 1,
  kHasLostWatch = 1 << 2,        // The client's WATCH is invalid in any case.
  kFollowsFailedWrite = 1 << 3,  // The request is undone and refused if it publishes.
  // The keys are in several slots, of which `slot` is the first. The request is returned unless
  // the shard owns all slots, or has its receipt.
  kHasSeveralSlots = 1 << 4,
  // The request may execute twice. It has no receipt even if it stores a script, no receipt carries
  // its reply, and no later receipt refuses its resend.
  kIsInternalRead = 1 << 5,
  // The request is a plain read, and its client has no other. It then waits for no other client's
  // write. The client's later requests need the second flag until it is answered.
  kIsSingleRead = 1 << 6,
  kFollowsSingleRead = 1 << 7,
  kHasTotalOrder = 1 << 8,  // The client's requests are ordered across all slots.
  // --- These need ClusterVersion::k5 ---
  // A worker sends the request for no client. It has no user, and no pause or overload delays it.
  kIsWorkerRequest = 1 << 9,
  // The write has been on two stopped nodes and may be the cause, so it must not execute on the
  // third. It gets the reply of its receipt, or UNCERTAIN.
  kOnlySeeksReceipt = 1 << 10,
  kFollowsAllSlots = 1 << 13,  // See shard::RequestIdentity. Release 0.5.0 ignores it.
  // The relay's copy may answer this single read. Its client sends no request before the reply.
  kMayBeLocal = 1 << 14,
};

// Precedes the RESP bytes of a request: one command, or MULTI, a block's commands and EXEC.
struct RequestHeader {
  shard::Stamp stamp = 0;
  shard::Stamp client_end_stamp = 0;  // See shard::RequestIdentity.
  std::uint64_t following_bytes = 0;  // EndpointStream sets this for the parts of a large request.
  ContextIndex context_index = 0;
  Slot slot = 0;            // The shard admits the request by this slot, even if it has no keys.
  std::uint16_t flags = 0;  // These are RequestFlags.
};
static_assert(std::has_unique_object_representations_v<RequestHeader>);

// Each follows the client's earlier requests on the stream, and has no reply.
enum class ClientEvent : std::uint8_t {
  kUnwatch,
  // The client has closed its sending side, so no earlier blocking pop takes anything any more.
  kEndOfInput,
  // Ends the client's watches, and drops its requests that still wait. It is only needed while the
  // client has unanswered requests, watches or withheld credit on the stream.
  kClose,
  kUnblock,          // See EndpointStream::unblock_request().
  kAcknowledge,      // See EndpointStream::acknowledge_replies().
  kFailureReceived,  // EndpointStream sends this by itself.
  // It answers Progress::kNeedsReplyMemory for the request `sequence`. The outcome is kExecuted if
  // the memory is reserved, kUnavailable if other replies have it, and otherwise kOutOfSpace.
  kReplyMemoryAnswer,
};

// With this value, kEndOfInput also aborts a client whose oldest request is parked. See
// executor/parked_request.h. Release 0.5.0 ignores it.
inline constexpr std::uint64_t kIsClientGone = 1;

struct ClientEventDetails {
  ContextIndex context_index = 0;
  ClientEvent event = ClientEvent::kClose;
  std::uint8_t outcome = 0;  // These two describe the failure of kUnblock, if `error` is not empty.
  std::string error = {};
};

// Says why a request has no reply yet.
enum class Progress : std::uint8_t {
  kBlocked,    // It waits for a key.
  kAbandoned,  // It is a blocking command that follows kEndOfInput, and takes nothing any more.
  // It runs on another thread, or waits for such a request, a pause or credit. The primary repeats
  // this every kProgressInterval, for the client's oldest unexecuted request.
  kRunning,
  // It is a write whose receipt cannot carry the client's earlier replies.
  kAwaitsAcknowledgement,
  // The client's buffers exceed a limit of the primary. It gets no further reply, and the endpoint
  // must disconnect it.
  kAborted,
  // It needs keys of other shards, and has had no effect. The primary drops it, the client's
  // watches, and the client's later requests up to ClientEvent::kClose. Needs ClusterVersion::k5.
  kReturned,
  // It is a write that waits until the endpoint has memory for its reply. The payload is a
  // ReplyMemoryRequest. Needs ClusterVersion::k5.
  kNeedsReplyMemory,
};

struct ReplyMemoryRequest {
  ClientKey client;
  std::uint64_t reply_bytes = 0;
  std::string node_name;  // The primary is on this node, and has checked its memory.
};

inline constexpr Duration kProgressInterval = 200ms;

// The shard does not own `slot`, and has executed no request of the stream from `tag` on.
struct Redirection {
  RequestTag tag = 0;
  Slot slot = 0;
  // If the shard knows the new owner, that also has the slots from `first_slot` to `last_slot`.
  std::optional<ShardId> new_shard_id;
  Slot first_slot = 0;
  Slot last_slot = 0;
};

struct FailureDetails {
  std::uint8_t outcome = 0;
  std::string error;
  std::optional<Slot> slot;
  bool discards_block = false;
  // The request may write. The client's requests count as kFollowsFailedWrite until
  // ClientEvent::kFailureReceived.
  std::optional<ClientKey> failed_writer;
};

// Precedes each part of a reply above kMaxUncreditedReplyBytes.
struct LargeReplyHeader {
  shard::ClientId client_id = 0;
  shard::OriginId origin_id = 0;
  std::uint64_t following_bytes = 0;
};

// The client has taken `byte_count` of its large replies. Unless the item's `sequence` is 0, a
// write with a larger reply than that needs Progress::kNeedsReplyMemory. Release 0.5 ignores the
// field.
struct ReplyCredit {
  shard::OriginId origin_id = 0;
  shard::ClientId client_id = 0;
  std::uint64_t byte_count = 0;
};

template <typename T>
  requires std::has_unique_object_representations_v<T>
std::string_view get_object_bytes(const T& object) {
  return {reinterpret_cast<const char*>(&object), sizeof(T)};
}

// Returns the `value` of an item with a reply.
constexpr std::uint64_t encode_reply_position(Lsn lsn, bool has_record) {
  return (static_cast<std::uint64_t>(lsn) << 1) | (has_record ? 1U : 0U);
}
constexpr Lsn decode_reply_lsn(std::uint64_t value) { return value >> 1; }

}  // namespace keelkv::server
