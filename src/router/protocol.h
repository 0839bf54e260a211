// This file defines the frames between a router and an endpoint. docs/contributors/router.md
// describes the protocol.
//
// The router sends kUpgradeRequest as its first request. After the reply kUpgradeReply, each side
// sends frames: a 4-byte size, and a RouterFrame or EndpointFrame in the encoding of base/codec.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "base/codec.h"
#include "base/endpoint_kind.h"
#include "base/message_id.h"
#include "base/types.h"

namespace keelkv::router {

inline constexpr std::string_view kProtocolVersion = "1";
inline constexpr std::string_view kUpgradeRequest =
    "*3\r\n$6\r\nKEELKV\r\n$5\r\nROUTE\r\n$1\r\n1\r\n";
inline constexpr std::string_view kUpgradeReply = "+OK\r\n";

inline constexpr std::size_t kMaxFrameBytes = kMiB;
// A frame has at most this much of a session's requests or output.
inline constexpr std::size_t kMaxPartBytes = 64 * kKiB;
// A side may send this much for one session beyond what the other has reported as consumed.
inline constexpr std::uint64_t kWindowBytes = 512 * kKiB;
// The receiver reports its consumption at the latest after this much.
inline constexpr std::uint64_t kCreditStepBytes = kWindowBytes / 4;
// Above this, a link takes no further part, so the sessions share it in turns.
inline constexpr std::size_t kMaxLinkQueuedBytes = 256 * kKiB;
inline constexpr std::size_t kMaxPendingRangeCount = 32768;
inline constexpr std::size_t kMaxMessageSourceCount = 16384;

using SessionId = std::uint64_t;  // A router never reuses one.
using Stamp = std::uint64_t;      // See spec/outcomes.md. No request has the stamp 0.

// These bits describe a session after its last answered request. They need no signature, because
// they give a client nothing that it could not get with commands.
enum SessionFlag : std::uint32_t {
  kIsInBlock = 1U << 0,
  kIsBlockRejected = 1U << 1,
  kIsWatching = 1U << 2,
  kMutesReplies = 1U << 3,
  kMutesNextReply = 1U << 4,
  kIsTracking = 1U << 5,
  kInvertsCaching = 1U << 6,
  kIsUnauthenticated = 1U << 7,
};
inline constexpr int kWatchedSlotShift = 16;  // The remaining bits have the slot of a WATCH.

// Holds encoded requests that rebuild a part of a session's state. Their replies are discarded.
struct Replay {
  void append(const Replay& other) {
    bytes += other.bytes;
    request_count += other.request_count;
  }

  std::string bytes;
  std::uint64_t request_count = 0;
};

// --- From the router ---

// Makes this link the router's path. It precedes every frame but Heartbeat, and is sent once.
struct Attach {
  static constexpr bool kHasSchema = true;
  std::string secret;  // The ID of the router's origin is its hash.
  std::uint64_t generation = 0;
  // Clients reach the router here.
  std::string host;
  std::uint16_t port = 0;
  // The endpoint drops the messages up to these, which an earlier path may have delivered.
  std::vector<MessageId> message_ids;
  std::string silent_node;  // The previous path has ended because this node was silent, if any.
  std::string failed_site;  // The previous path's connection to this site has broken, if any.
};

// The endpoint answers with EndpointStatus.
struct Heartbeat {
  bool has_late_request = false;  // The endpoint then checks more often whether it is cut off.
};

struct StampRange {
  Stamp first = 0;
  std::uint64_t count = 0;
};

// The router needs no reply to a stamp below `end_stamp`, other than `pending_ranges`.
struct AcknowledgeOrigin {
  Stamp end_stamp = 0;
  std::vector<StampRange> pending_ranges;  // They ascend.
};

struct OpenSession {
  static constexpr bool kHasSchema = true;
  SessionId session_id = 0;
  std::string client_address;
  std::string ticket;  // It is empty for a session in its initial state.
  std::uint32_t flags = 0;
  std::uint64_t replay_count = 0;  // The input begins with this many requests without stamps.
  // The first request with a stamp has waited for this long, and has used that much of its timeout.
  Duration waiting_duration{};
  Duration used_timeout{};
};

// Continues a session's input. Unless `request_count` is 0, `bytes` begins that many non-empty
// requests, which have consecutive stamps.
struct Requests {
  SessionId session_id = 0;
  Stamp acknowledged_stamp = 0;  // See AcknowledgeSession.
  Stamp first_stamp = 0;
  std::uint32_t request_count = 0;
  bool is_resend = false;  // An earlier path may have executed them.
  std::string_view bytes;
};

struct AcknowledgeSession {
  SessionId session_id = 0;
  Stamp acknowledged_stamp = 0;      // The router has the replies up to this one.
  std::uint64_t consumed_bytes = 0;  // This counts all of Output::bytes on this link.
};

// Asks for RequestExempt if that applies to the request `stamp`.
struct ProbeRequest {
  SessionId session_id = 0;
  Stamp stamp = 0;
};

// The client sends no further request. The endpoint answers the others, and sends SessionClosed.
struct EndInput {
  SessionId session_id = 0;
};

struct AbortSession {
  SessionId session_id = 0;
};

using RouterFrame = std::variant<Attach, Heartbeat, AcknowledgeOrigin, OpenSession, Requests,
                                 AcknowledgeSession, ProbeRequest, EndInput, AbortSession>;

// --- From the endpoint ---

struct EndpointAddress {
  std::string node_name;
  std::string site;
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const EndpointAddress&) const = default;
};

// This is the first frame. It is repeated when it changes.
struct Directory {
  static constexpr bool kHasSchema = true;
  std::string cluster_id;
  EndpointKind kind = EndpointKind::kNone;
  std::string node_name;
  std::string site;
  Duration write_timeout{};
  std::vector<EndpointAddress> endpoints;  // These are all of the cluster's of this kind.
  bool needs_password = false;             // A new session is unauthenticated.
  // No session of the link has authenticated, so `endpoints` has only this node's.
  bool is_partial = false;

  bool operator==(const Directory&) const = default;
};

// A router prefers the lower value.
enum class Health : std::uint8_t {
  kServing,
  kDegraded,     // The node is drained, slow or being removed, and still serves.
  kUnavailable,  // It is stopping, or cannot serve data.
  kIsolated,     // It reaches no other site, so its pending requests will get no reply.
};

struct EndpointStatus {
  Health health = Health::kServing;
  bool answers_heartbeat = false;
  Stamp min_stamp = 0;  // The shards may refuse a new request with a lower one.
};

// This is the end of a chunk whose requests have changed the session's state.
struct StateUpdate {
  static constexpr bool kHasSchema = true;
  std::optional<std::string> ticket;
  bool clears_subscriptions = false;
  Replay subscriptions;
  // This replaces the request `resolved_stamp` in a resend, as the IDs of an XREAD replace `$`.
  std::optional<std::string> resolved_request;
  Duration resolved_age{};    // This much of its timeout has passed.
  SessionId receiver_id = 0;  // The REDIRECT of `ticket` names this session of the router.
  Stamp resolved_stamp = 0;   // Release 0.5.0 leaves this 0.
};

// A session's output consists of chunks, each of which has whole replies and pushes. The router
// passes a chunk on, and applies this, only once it has all of it.
struct ChunkEnd {
  std::uint64_t answered_count = 0;  // The chunk answers this many requests, also muted ones.
  std::uint32_t flags = 0;
  // The last `block_count` of those requests belong to an open MULTI block, and may begin it.
  std::uint64_t block_count = 0;
  bool begins_block = false;
  std::uint64_t update_bytes = 0;  // The chunk ends with a StateUpdate of this size.
};

struct Output {
  SessionId session_id = 0;
  std::optional<ChunkEnd> chunk_end;
  std::string_view bytes;
};

struct InputCredit {
  SessionId session_id = 0;
  std::uint64_t consumed_bytes = 0;  // This counts all of Requests::bytes on this link.
};

// The request is blocked, is large or waits for such a one, so the router's timeout starts again.
struct RequestExempt {
  SessionId session_id = 0;
  Stamp stamp = 0;
};

struct SessionClosed {
  static constexpr bool kHasSchema = true;
  SessionId session_id = 0;
  // Unless this is empty, the router answers the remaining requests with an error that names it.
  std::string error;
};

// Precedes the output that has messages of the source up to this one.
struct MessagePosition {
  MessageId id;
};

using EndpointFrame = std::variant<Directory, EndpointStatus, Output, InputCredit, RequestExempt,
                                   SessionClosed, MessagePosition>;

// --- Framing ---

// `Frame` is RouterFrame or EndpointFrame.
template <typename Frame>
void write_frame(std::string& output, const Frame& frame) {
  const std::size_t begin = output.size();
  ByteWriter writer(output);
  writer.write_fixed<std::uint32_t>(0);
  encode_value(writer, frame);
  store_unaligned(output.data() + begin,
                  static_cast<std::uint32_t>(output.size() - begin - sizeof(std::uint32_t)));
}

// Calls `handle(frame)`, which returns a Status, for each complete frame at the start of `input`.
// Returns the size of those frames.
template <typename Frame>
Result<std::size_t> read_frames(std::string_view input, const auto& handle) {
  ByteReader reader(input);
  std::size_t consumed_bytes = 0;
  while (true) {
    const auto size = reader.read_fixed<std::uint32_t>();
    if (size > kMaxFrameBytes) {
      return make_error(ErrorCode::kCorruption, "a frame of {} bytes exceeds {} bytes", size,
                        kMaxFrameBytes);
    }
    const std::string_view bytes = reader.read_bytes(size);
    if (reader.has_failed()) return consumed_bytes;
    Result<Frame> frame = decode<Frame>(bytes);
    if (!frame) return std::unexpected(frame.error());
    KEELKV_RETURN_IF_ERROR(std::visit(handle, *frame));
    consumed_bytes += sizeof(size) + size;
  }
}

}  // namespace keelkv::router
