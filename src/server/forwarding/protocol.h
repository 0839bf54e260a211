// The messages between a gateway and a primary. See docs/contributors/forwarding.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "commands/command_spec.h"
#include "server/executor/move_check.h"

namespace keelkv::server {

// Identifies a stream on its link, and is never reused there.
using StreamNumber = std::uint64_t;
// Identifies a client on its gateway. A client that reuses an index continues the sequence numbers
// of its predecessor, so the pair never repeats.
using SessionIndex = std::uint32_t;
using SequenceNumber = std::uint64_t;

inline constexpr SessionIndex kMaxSessionIndex = 1U << 24;

// A session forwards nothing further while it has this many unanswered requests or bytes.
inline constexpr std::size_t kMaxForwardedRequestCount = 4096;
inline constexpr std::size_t kMaxForwardedRequestBytes = 4 * kMiB;
inline constexpr std::size_t kMaxOverloadedRequestCount = 128;  // While its worker is overloaded.
// The primary executes nothing for a session that has this many reply bytes without credit.
inline constexpr std::size_t kReplyWindowBytes = 2 * kMiB;
// Longer requests and replies are split, so that other sessions' items can pass between the parts.
inline constexpr std::size_t kMaxChunkBytes = 64 * kKiB;
// A receipt carries replies up to this total size.
inline constexpr std::size_t kMaxLoggedReplyBytes = kMiB;
inline constexpr std::size_t kMaxLoggedReplyBytesOnFullDisks = 256;

// A primary consumes this without a reply.
inline constexpr std::string_view kMultiRequest = "*1\r\n$5\r\nMULTI\r\n";

// A primary gives this error to a request that it has undone for publishing behind a failed write.
// It does not count as another failed write: on a connection that always has a publishing request
// in flight, each refusal would cause the next.
inline constexpr std::string_view kPublisherRefusalError =
    "CLUSTERDOWN The request publishes behind a failed write; nothing was executed";

// Each comment names the fields of Item that the type uses. The numbers of the types are released,
// and a node closes a link on which it receives an unknown one.
enum class ItemType : std::uint8_t {
  // --- From the gateway ---
  kOpenStream,  // `payload` is a StreamRequest.
  // `payload` is a SessionState, and `sequence` is that of the next request. `value` has the
  // SessionFlags.
  kSessionState,
  // `payload` continues the session's RESP input. The client has the replies before `sequence`, and
  // `value` is the total size of the replies that no longer count toward the window.
  kRequests,
  // Ends the blocked request `sequence`, with the error in `payload` if there is one. `value` is
  // the Outcome of that error, or 0 from release 0.4.
  kUnblock,

  // --- From either side ---
  kCloseSession,
  kCloseStream,

  // --- From the primary ---
  // The fence record has committed at the LSN `value`. `sequence` is the newest ClusterVersion that
  // the primary supports.
  kStreamOpened,
  // `payload` is a part of the reply to `sequence`, and `value` bytes follow it.
  kReplyPart,
  // `payload` ends the reply to `sequence`. It may leave once the LSN `value` is durable.
  kReply,
  kMessages,  // `payload` has the messages that the request `sequence` has published.
  // The request `sequence` waits for a key. If `value` is 1, it takes nothing any more. Unless
  // `payload` is empty, a resend must use these RESP bytes instead of the client's.
  kBlocked,
  kCommit,  // The term's records up to the LSN `value` have committed.
  kOffer,   // `payload` is a log::Offer.
  kEvent,   // `payload` is the Message of a keyspace event.

  // --- From the gateway ---
  // It follows `value` bytes of payload. The primary returns it. Unless `sequence` is 0, the
  // gateway
  // has memory for a reply of that size, which release 0.5 ignores.
  kProbe,
  kEndOfInput,  // The client has closed its connection, or at least its sending side.

  // --- From the primary, to a gateway that has asked for it ---
  kScriptReads,  // `payload` is the ScriptReads of the request `sequence`, as of the LSN `value`.
  kExpiry,       // The request `sequence` has deleted expired keys or fields.

  // --- From the gateway ---
  // The request `sequence` follows a failed write. This item precedes each kRequests that
  // acknowledges the reply to that write.
  kFollowsFailedWrite,

  // --- From the gateway, to a primary that supports ClusterVersion::k4 ---
  kSessionDetails,  // `payload` is the SessionDetails. This item follows each kSessionState.

  // --- From the primary, to a gateway that has asked for it ---
  // The following reply to `sequence` is an error with the Outcome `value`, and `payload` is its
  // Failure::error. A reply without this item has kExecuted or kRejected.
  kFailure,
  kBlockFailure,  // This is kFailure with Failure::discards_block.

  // --- While the shard has local reads, which need ClusterVersion::k5 ---
  kConditionalOffer,  // `payload` is a log::Offer and a list of OfferCondition.
  kDismissHolder,     // The gateway gets no timely acknowledgements from the holder `value`.
  kAnnouncedRequest,  // The gateway has announced the preceding request, with the number `value`.
  // A request may have ordered the slots' records up to the LSN `value`. Holders get this too.
  kOrderingLsn,

  // The items of endpoint streams need ClusterVersion::k4, and endpoint/stream_protocol.h has their
  // payloads. Between a relay and the primary, `session_index` identifies the relay.

  // --- Between an endpoint and its relay ---
  kOpenEndpointStream = 32,  // `value` is the shard's ID.
  kEndpointStreamOpened,
  kRelayProbe,  // The relay returns it.

  // --- Between a relay and the primary ---
  kOpenRelay,
  kCloseRelay,

  // --- From the endpoint ---
  kEndpointContext,  // `payload` is empty, or the RequestContext with the index `value`.
  // `payload` is a RequestHeader and RESP bytes. `sequence` is the tag, and `value` the client's
  // ID.
  kEndpointRequest,
  // `payload` is the ClientEventDetails of the client `value`. `sequence` is a tag or a stamp.
  kClientEvent,
  kOriginAcknowledgement,  // `payload` is the shard::Acknowledgement of the context `value`.
  kDrainStream,  // The primary executes nothing further, and sends kStreamEnd after its replies.
  // `value` bytes of large replies have arrived. `payload` is a ReplyCredit.
  kReplyCredit,

  // --- From the primary. `sequence` is the tag of a request. ---
  kEndpointReply,  // `payload` is the reply, and `value` is from encode_reply_position().
  kLargeReply,     // This is kEndpointReply with a LargeReplyHeader and a part of the reply.
  // These two directly precede the item that ends the reply.
  kEndpointFailure,      // `payload` is the FailureDetails.
  kEndpointMessages,     // This corresponds to kMessages.
  kEndpointScriptReads,  // This corresponds to kScriptReads.
  kEndpointExpiry,       // This corresponds to kExpiry.
  kProgress,             // `value` is the Progress, and `payload` is that of kBlocked.
  kRequestCredit,        // Requests with the cost `value` have had their turn.
  kStampFloor,           // The request is refused, because its stamp is not above `value`.
  kStreamEnd,            // `payload` is an optional Redirection. This is the last item.
  // `payload` answers the read `sequence`, which has kMayBeLocal, and may overtake or fall behind
  // other clients' replies. It comes from the relay's copy, or from the primary. The relay holds
  // the latter until the LSN `value` is durable. Needs ClusterVersion::k5.
  kLocalReply,

  // --- On a feed, which needs ClusterVersion::k4; see endpoint/feed_senders.h ---
  kOpenFeed = 64,  // `value` is the shard's ID, and `sequence` is the FeedTopic.
  // `value` is 0 unless the copy is the primary. It is otherwise the feed's generation, which
  // changes whenever data is missing.
  kFeedHeartbeat,
  kFeedData,

  // --- Between two copies, with ClusterVersion::k5; see docs/contributors/local-reads.md ---
  kOpenPromiseStream = 80,     // It leads from a holder to the primary of the shard `value`.
  kOpenAcknowledgementStream,  // It leads from a gateway to a holder of the shard `value`.
  kSubscribe,                  // `value` is the HolderId, and `payload` the name of its node.
  kSubscribed,      // The marks follow the LSN `value` of the primary with the epoch `sequence`.
  kPromiseRequest,  // `sequence` counts these items.
  kPromise,         // It answers the request `sequence`. `value` is the primary's expiry horizon.
  // `payload` has the marks of the record `value`, and `sequence` is the expiry watermark after it.
  kMarks,
  // The holder has the marks up to the LSN `value`. A gateway gets its HolderId in `sequence`.
  kMarksAcknowledged,
  // The gateway whose fence has the LSN `value` has sent its request `sequence`, for the slot
  // `session_index`.
  kAnnouncement,
  kAnnouncementAcknowledged,  // The holder `sequence` has the announcement `value`.
  // The holder has the marks of that gateway's requests up to `sequence`. `value` is the fence's
  // LSN.
  kAnnouncementsFinished,
};

// Each comment describes the payload of kFeedData.
enum class FeedTopic : std::uint8_t {
  kKeyspaceEvents,  // It is a Message.
  kChangedKeys,     // It is a list of KeyChange.
  kCommands,        // It is a line for MONITOR.
  kShardMessages,   // There is none. The copy instead sends what SPUBLISH publishes to all nodes.
};
inline constexpr std::size_t kFeedTopicCount = 4;

constexpr bool is_endpoint_item(ItemType type) { return type >= ItemType::kOpenEndpointStream; }

// Returns whether an item travels from an endpoint to the primary.
constexpr bool is_request_item(ItemType type) {
  return type >= ItemType::kEndpointContext && type <= ItemType::kReplyCredit;
}

// Selects optional items. The first two serve CLIENT TRACKING, and the last needs a primary that
// supports ClusterVersion::k4.
enum SessionFlags : std::uint8_t { kNeedsScriptReads = 1, kNeedsExpiry = 2, kNeedsFailures = 4 };

// Represents the unit that a link carries. Its encoding is the stream number and these fields, as
// varints.
struct Item {
  ItemType type = ItemType::kCloseStream;
  SessionIndex session_index = 0;
  SequenceNumber sequence = 0;
  std::uint64_t value = 0;
  std::string_view payload = {};
};

struct StreamRequest {
  std::string node_name = {};
  std::string site = {};
  bool is_from_endpoint = false;  // The names are then empty. The type of the item encodes this.
  std::optional<FeedTopic> feed_topic = {};      // The stream is a feed, and has no other field.
  std::optional<ItemType> local_read_type = {};  // This item has opened a stream of local reads.
};

// Holds what the primary needs to know about a connection to execute its requests.
struct SessionState {
  std::string user_name;
  std::uint64_t user_id = 0;
  bool is_resp3 = false;
  std::uint32_t view = 0;
  std::string address;
  // The client's WATCH was executed on an earlier stream.
  bool has_lost_watch = false;
};

struct SessionDetails {
  std::string client_name;
  MoveCheck move_check;  // It applies to each request that covers the whole shard.
};

// Returns whether a gateway's own copy can repeat the command, so that no receipt carries its
// reply.
inline bool is_repeatable_read(const commands::CommandSpec& spec) {
  using namespace commands;
  constexpr std::uint32_t kFlags =
      kReadOnly | kWrite | kMayWrite | kBlocking | kNoFork | kReadsByPattern;
  return (spec.flags & kFlags) == kReadOnly && spec.handler != nullptr && spec.has_keys() &&
         (spec.categories & (kScriptingCategory | kTransactionCategory)) == 0;
}

}  // namespace keelkv::server
