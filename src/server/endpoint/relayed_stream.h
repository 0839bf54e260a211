// This file defines the primary's end of one endpoint stream, and what it knows of the stream's
// origins and clients. Performs no I/O. Not thread-safe. See docs/contributors/endpoints.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <deque>
#include <list>
#include <map>
#include <memory>

#include "base/memory_budget.h"
#include "server/endpoint/stream_protocol.h"
#include "server/executor/reply_guard.h"
#include "server/forwarding/primary_stream.h"
#include "shard/outcome_recorder.h"

namespace keelkv::server {

class EndpointExecutor;
class EndpointSession;
class RelayedStream;

template <typename T>
using LocalReferenceCount = boost::intrusive_ref_counter<T, boost::thread_unsafe_counter>;

// Represents one path of one origin.
class RelayedPath final : public LocalReferenceCount<RelayedPath>,
                          private shard::OutcomeRecorder::Owner {
 public:
  RelayedPath(RelayedStream& stream, const RequestContext& context);
  ~RelayedPath() override;

  RelayedStream& get_stream() const { return *stream_; }
  shard::OriginId get_origin_id() const { return origin_id_; }
  const shard::Path& get_path() const { return path_; }
  // Once this is false, no request of the path may start.
  bool is_active() const { return is_active_; }
  void deactivate() { is_active_ = false; }
  // It exists while the path is active, and then until no session runs a request of the path.
  shard::OutcomeRecorder& get_recorder() { return *recorder_; }
  void destroy_recorder() { recorder_.reset(); }

  // shard::OutcomeRecorder::Owner
  void handle_path_end(shard::OutcomeRecorder& recorder) override;

 private:
  const boost::intrusive_ptr<RelayedStream> stream_;
  const shard::OriginId origin_id_;
  const shard::Path path_;
  bool is_active_ = true;
  std::optional<shard::OutcomeRecorder> recorder_;
};

struct RelayedContext : LocalReferenceCount<RelayedContext> {
  boost::intrusive_ptr<RelayedPath> path;
  ContextIndex index = 0;
  RequestContext fields;
};

// Holds what few requests have.
struct RequestDetails {
  std::optional<ClientEventDetails> event;  // The entry is then no request, and has no reply.
  // A request that has arrived in parts waits here, and is absent if the memory had no room.
  std::string large_bytes;
  std::unique_ptr<MemoryReservation> large_memory;
  bool is_large = false;
  bool is_too_large = false;
  bool has_reserved_memory = false;  // See Session::has_reserved_input().
  bool has_confirmed_user = false;
  bool has_closed_client = false;  // The client's input has ended while the request was queued.
  // These describe the last Progress::kNeedsReplyMemory, and the last answer to one.
  bool awaits_reply_memory_answer = false;
  std::size_t requested_reply_bytes = 0;
  Outcome reply_memory_answer = Outcome::kUnavailable;
  // The client's own session starts when this request's reply has left the shared one.
  bool precedes_own_session = false;
  std::optional<FailureDetails> failure;
  std::vector<Message> messages;
};

// Represents a request from its arrival until its reply leaves the gate.
struct RelayedRequest {
  RelayedPath& get_path() const { return *context->path; }
  RelayedStream& get_stream() const { return context->path->get_stream(); }
  RequestDetails& get_details() {
    if (!details) details = std::make_unique<RequestDetails>();
    return *details;
  }

  boost::intrusive_ptr<const RelayedContext> context;
  std::unique_ptr<RequestDetails> details;
  RequestTag tag = 0;
  shard::ClientId client_id = 0;
  shard::Stamp stamp = 0;
  shard::Stamp client_end_stamp = 0;
  std::size_t cost = 0;         // The stream gets this credit at the request's turn.
  std::size_t reply_bytes = 0;  // It is 0 unless the gate has a reply.
  Lsn record_lsn = 0;
  Slot slot = 0;
  std::uint16_t flags = 0;
  bool has_record = false;
};

// This exists only for a client that has more state than its requests in the shared session.
struct RelayedClient {
  struct QueuedReply {
    RelayedRequest request;
    std::uint64_t position = 0;  // See encode_reply_position().
    std::string bytes;
    std::size_t sent_bytes = 0;  // The reply need not start at the beginning of `bytes`.
  };

  RelayedClient(RelayedPath& client_path, shard::ClientId client_id, MemoryBudget* budget);
  ~RelayedClient();

  bool has_credit() const { return uncredited_bytes < kReplyWindowBytes; }

  const boost::intrusive_ptr<RelayedPath> path;
  const shard::ClientId id;
  std::unique_ptr<EndpointSession> session;
  // This counts the large replies that have been written, and that the client has not taken.
  std::uint64_t uncredited_bytes = 0;
  std::size_t unreceived_failure_count = 0;  // See FailureDetails::failed_writer.
  bool is_aborted = false;                   // No request executes until ClientEvent::kClose.
  std::unique_ptr<RequestDetails> partial_request;
  std::list<QueuedReply> backlog;  // These wait for room on the stream.
  MemoryReservation backlog_memory;
};

class RelayedStream : public LocalReferenceCount<RelayedStream> {
 public:
  RelayedStream(EndpointExecutor& executor, SessionIndex index);
  ~RelayedStream();

  // --- For the executor ---

  // Returns false if the item violates the protocol.
  bool handle_item(const Item& item);
  // Sends the replies that wait for room. With `must_send_all`, it ignores the limits.
  std::size_t get_sending_client_count() const { return sending_clients_.size(); }
  // Works like send_reply() for a small reply to a read with kMayBeLocal, which depends on `lsn`.
  void send_unordered_reply(RequestTag tag, std::string_view reply, Lsn lsn) {
    send_item({ItemType::kLocalReply, 0, tag, lsn, reply});
    drop_reply();
  }
  void send_backlogs(bool must_send_all = false);
  // Destroys the sessions and recorders that have ended. Call it outside of any turn. Returns false
  // if the whole stream has ended.
  bool remove_ended_parts();
  // Ends the stream without telling the endpoint.
  void detach();

  // --- For the sessions and paths ---

  EndpointExecutor& get_executor() const { return executor_; }
  // Starts no further request, and ends the stream once the replies so far have left.
  void end_after_replies(std::optional<Redirection> redirection = {});
  // The next remove_ended_parts() calls that, unless a session with a redirection comes first.
  void schedule_end() { must_end_ = true; }
  void end_at_once();
  void forget_path(const RelayedPath& path);

  RelayedClient* find_client(const RelayedPath& path, shard::ClientId id) const {
    if (clients_.empty()) [[likely]] {
      return nullptr;
    }
    const auto entry = clients_.find(ClientMap::key_type(&path, id));
    return entry == clients_.end() ? nullptr : entry->second.get();
  }
  RelayedClient& get_client(RelayedPath& path, shard::ClientId id);
  // Destroys `client` if it has no state any more.
  void prune_client(RelayedClient& client);

  void return_credit(std::size_t cost) {
    uncredited_cost_ += cost;
    if (uncredited_cost_ >= kRequestWindowBytes / 8) [[unlikely]] {
      send_item({ItemType::kRequestCredit, 0, 0, std::exchange(uncredited_cost_, 0)});
    }
  }
  // Returns whether the endpoint has memory for the reply of `request`, and otherwise asks for it.
  ReplySpace reserve_reply(RelayedRequest& request, std::size_t reply_bytes);
  // Follows the execution of `request`, and precedes send_reply() or drop_reply().
  void add_reply(RelayedRequest& request) {
    ++unsent_reply_count_;
    if (request.reply_bytes > kMaxUncreditedReplyBytes) [[unlikely]] {
      get_client(request.get_path(), request.client_id).uncredited_bytes += request.reply_bytes;
    }
  }
  // `storage` is null, or ends with `reply` and may be moved from.
  void send_reply(RelayedRequest& request, std::string_view reply, std::uint64_t position,
                  std::string* storage) {
    if (reply.size() > kMaxUncreditedReplyBytes || request.details || !sending_clients_.empty())
        [[unlikely]] {
      return send_unusual_reply(request, reply, position, storage);
    }
    send_item({ItemType::kEndpointReply, 0, request.tag, position, reply});
    drop_reply();
  }
  void drop_reply() {
    if (--unsent_reply_count_ == 0 && is_ending_) [[unlikely]] {
      end_at_once();
    }
  }
  // Sets the item's `session_index`.
  void send_item(Item item) {
    item.session_index = index_;
    if (!has_ended_ && primary_stream_.has_link()) [[likely]] {
      primary_stream_.send_item(item);
    }
  }

 private:
  using ClientMap = absl::flat_hash_map<std::pair<const RelayedPath*, shard::ClientId>,
                                        std::unique_ptr<RelayedClient>>;

  const RelayedContext* find_context(std::uint64_t index) const {
    return index < contexts_.size() ? contexts_[index].get() : nullptr;
  }
  bool define_context(const Item& item);
  bool receive_request(const Item& item);
  // Returns the whole request after its last part, and otherwise null.
  std::unique_ptr<RequestDetails> receive_part(RelayedClient& client, std::string_view part,
                                               const RequestHeader& header);
  bool receive_event(const Item& item);
  bool receive_acknowledgement(const Item& item);
  bool receive_credit(const Item& item);
  void send_unusual_reply(RelayedRequest& request, std::string_view reply, std::uint64_t position,
                          std::string* storage);
  bool has_space(std::size_t byte_count);
  // Sends the next part of a reply, of which `rest` is unsent. Returns the size of that part.
  std::size_t send_reply_part(const RelayedRequest& request, std::string_view rest,
                              std::uint64_t position);

  EndpointExecutor& executor_;
  PrimaryStream& primary_stream_;
  const SessionIndex index_;
  bool must_end_ = false;
  bool is_ending_ = false;
  bool has_ended_ = false;
  std::size_t uncredited_cost_ = 0;
  std::size_t unsent_reply_count_ = 0;
  std::uint64_t unreserved_reply_bytes_ = kReplyWindowBytes;  // See ReplyCredit.
  std::vector<boost::intrusive_ptr<const RelayedContext>> contexts_;
  ClientMap clients_;
  std::deque<RelayedClient*> sending_clients_;  // These have a backlog, and take turns.
  std::size_t unreceived_bytes_ = 0;            // This counts the parts of large replies.
  std::multimap<shard::OriginId, RelayedPath*> paths_;
  std::optional<Redirection> redirection_;
};

}  // namespace keelkv::server
