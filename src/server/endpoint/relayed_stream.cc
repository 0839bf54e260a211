#include "server/endpoint/relayed_stream.h"

#include <ranges>

#include "base/codec.h"
#include "server/cross_shard/participant_messages.h"
#include "server/endpoint/endpoint_executor.h"
#include "server/endpoint/endpoint_session.h"

namespace keelkv::server {
namespace {

// A stream has at most this much of large replies on its way, which bounds the queues of its relay.
constexpr std::size_t kMaxUnreceivedBytes = kMiB;
constexpr std::uint64_t kMaxAnnouncedRequestBytes = std::uint64_t{1} << 40;

}  // namespace

// --- RelayedPath ---

RelayedPath::RelayedPath(RelayedStream& stream, const RequestContext& context)
    : stream_(&stream), origin_id_(context.origin_id), path_(context.path) {
  recorder_.emplace(*stream.get_executor().get_port().find_shard(), origin_id_, path_,
                    static_cast<Owner&>(*this));
}

RelayedPath::~RelayedPath() { stream_->forget_path(*this); }

void RelayedPath::handle_path_end(shard::OutcomeRecorder& recorder) {
  is_active_ = false;
  if (recorder.get_status() == shard::Verdict::kEndStream) stream_->schedule_end();
  stream_->get_executor().cancel_offloaded_request(*this);
  stream_->get_executor().schedule_removal();
}

RelayedClient::RelayedClient(RelayedPath& client_path, shard::ClientId client_id,
                             MemoryBudget* budget)
    : path(&client_path), id(client_id), backlog_memory(budget, MemoryUse::kOutput) {}

RelayedClient::~RelayedClient() = default;

// --- The lifetime of the stream ---

RelayedStream::RelayedStream(EndpointExecutor& executor, SessionIndex index)
    : executor_(executor), primary_stream_(executor.get_primary_stream()), index_(index) {}

RelayedStream::~RelayedStream() = default;

void RelayedStream::end_after_replies(std::optional<Redirection> redirection) {
  if (std::exchange(is_ending_, true)) return;
  redirection_ = redirection;
  for (RelayedPath* path : std::views::values(paths_)) path->deactivate();
  if (unsent_reply_count_ == 0) end_at_once();
}

void RelayedStream::end_at_once() {
  if (has_ended_) return;
  send_item({.type = ItemType::kStreamEnd, .payload = encode(redirection_)});
  detach();
}

void RelayedStream::detach() {
  is_ending_ = has_ended_ = true;
  for (RelayedPath* path : std::views::values(paths_)) path->deactivate();
  executor_.schedule_removal();
}

// A session and the write permit of its path end together, so no record lacks its receipt.
bool RelayedStream::remove_ended_parts() {
  if (must_end_) end_after_replies();
  if (is_ending_ && !has_ended_) return true;
  std::vector<boost::intrusive_ptr<RelayedPath>> ended_paths;
  for (RelayedPath* path : std::views::values(paths_)) {
    if (!path->is_active()) ended_paths.emplace_back(path);
  }
  if (!ended_paths.empty()) {
    std::erase_if(sending_clients_,
                  [](RelayedClient* client) { return !client->path->is_active(); });
    std::vector<std::unique_ptr<RelayedClient>> ended_clients;
    absl::erase_if(clients_, [&ended_clients](auto& entry) {
      if (!entry.second->path->is_active()) ended_clients.push_back(std::move(entry.second));
      return entry.second == nullptr;
    });
    for (const auto& client : ended_clients) unsent_reply_count_ -= client->backlog.size();
  }
  for (const auto& path : ended_paths) path->destroy_recorder();
  if (has_ended_) contexts_.clear();
  return !has_ended_;
}

void RelayedStream::forget_path(const RelayedPath& path) {
  const auto [first, end] = paths_.equal_range(path.get_origin_id());
  paths_.erase(std::find_if(first, end, [&](const auto& entry) { return entry.second == &path; }));
}

// --- Clients ---

RelayedClient& RelayedStream::get_client(RelayedPath& path, shard::ClientId id) {
  std::unique_ptr<RelayedClient>& client = clients_[{&path, id}];
  if (!client) {
    client =
        std::make_unique<RelayedClient>(path, id, executor_.get_port().get_context().memory_budget);
  }
  return *client;
}

void RelayedStream::prune_client(RelayedClient& client) {
  if (!client.session && client.uncredited_bytes == 0 && client.unreceived_failure_count == 0 &&
      !client.is_aborted && !client.partial_request && client.backlog.empty()) {
    clients_.erase(ClientMap::key_type(client.path.get(), client.id));
  }
}

// --- Items from the endpoint ---

bool RelayedStream::handle_item(const Item& item) {
  if (item.type == ItemType::kReplyCredit) return receive_credit(item);
  if (is_ending_) [[unlikely]] {
    return true;
  }
  if (item.type == ItemType::kEndpointRequest) [[likely]] {
    return receive_request(item);
  }
  if (item.type == ItemType::kEndpointContext) return define_context(item);
  if (item.type == ItemType::kDrainStream) {
    end_after_replies();
    return true;
  }
  return item.type == ItemType::kClientEvent ? receive_event(item) : receive_acknowledgement(item);
}

bool RelayedStream::define_context(const Item& item) {
  if (item.payload.empty()) {
    if (item.value < contexts_.size()) contexts_[item.value].reset();
    return true;
  }
  Result<RequestContext> fields = decode<RequestContext>(item.payload);
  if (!fields || item.value > kMaxContextIndex) return false;
  const boost::intrusive_ptr context(new RelayedContext);
  for (auto [entry, end] = paths_.equal_range(fields->origin_id); entry != end; ++entry) {
    if (entry->second->get_path() == fields->path) context->path = entry->second;
  }
  if (!context->path) {
    context->path = new RelayedPath(*this, *fields);
    paths_.emplace(fields->origin_id, context->path.get());
  }
  context->index = static_cast<ContextIndex>(item.value);
  context->fields = *std::move(fields);
  if (contexts_.size() <= item.value) contexts_.resize(item.value + 1);
  contexts_[item.value] = context;
  return true;
}

inline bool RelayedStream::receive_request(const Item& item) {
  if (item.payload.size() <= sizeof(RequestHeader)) return false;
  const auto header = load_unaligned<RequestHeader>(item.payload.data());
  const std::string_view bytes = item.payload.substr(sizeof(header));
  const RelayedContext* const context = find_context(header.context_index);
  if (context == nullptr || header.slot >= kSlotCount ||
      header.following_bytes > kMaxAnnouncedRequestBytes) {
    return false;
  }
  executor_.get_port().get_statistics().input_bytes += bytes.size();
  std::size_t cost = bytes.size() + kRequestOverheadBytes;
  std::unique_ptr<RequestDetails> details;
  RelayedClient* const client = header.following_bytes > 0 && context->path->is_active()
                                    ? &get_client(*context->path, item.value)
                                    : find_client(*context->path, item.value);
  if (!context->path->is_active()) [[unlikely]] {
    return_credit(cost);
    return true;
  }
  if (client != nullptr && (header.following_bytes > 0 || client->partial_request)) [[unlikely]] {
    return_credit(std::exchange(cost, 0));
    details = receive_part(*client, bytes, header);
    if (!details) return true;
    prune_client(*client);
  }
  RelayedRequest& request =
      executor_.get_shared_session().add_request(details ? kPlaceholderRequest : bytes);
  request.context = context;
  request.details = std::move(details);
  request.tag = item.sequence;
  request.client_id = item.value;
  request.stamp = header.stamp;
  request.client_end_stamp = header.client_end_stamp;
  request.cost = cost;
  request.slot = header.slot;
  request.flags = header.flags;
  return true;
}

std::unique_ptr<RequestDetails> RelayedStream::receive_part(RelayedClient& client,
                                                            std::string_view part,
                                                            const RequestHeader& header) {
  const std::uint64_t following_bytes = header.following_bytes;
  if (!client.partial_request) {
    MemoryBudget* const budget = executor_.get_port().get_context().memory_budget;
    RequestDetails& details = *(client.partial_request = std::make_unique<RequestDetails>());
    details.is_large = true;
    details.large_memory = std::make_unique<MemoryReservation>(budget, MemoryUse::kInput);
    details.has_reserved_memory =
        (header.flags & kIsWorkerRequest) != 0 && cross_shard::is_release_request(part);
    details.is_too_large = !details.has_reserved_memory &&
                           !details.large_memory->try_resize(part.size() + following_bytes);
    if (details.is_too_large) {
      budget->record_refusal();
    } else if (budget != nullptr) {
      details.large_bytes.reserve(part.size() + following_bytes);
    }
  }
  if (!client.partial_request->is_too_large) client.partial_request->large_bytes.append(part);
  return following_bytes > 0 ? nullptr : std::move(client.partial_request);
}

bool RelayedStream::receive_event(const Item& item) {
  Result<ClientEventDetails> event = decode<ClientEventDetails>(item.payload);
  const RelayedContext* const context = event ? find_context(event->context_index) : nullptr;
  // The endpoint may have released the context while the failure was on its way.
  if (event && context == nullptr && event->event == ClientEvent::kFailureReceived) return true;
  if (context == nullptr || event->event > ClientEvent::kReplyMemoryAnswer ||
      event->outcome > std::to_underlying(Outcome::kUncertain)) {
    return false;
  }
  if (RelayedClient* client = find_client(*context->path, item.value);
      client != nullptr && event->event == ClientEvent::kClose) {
    client->partial_request.reset();
  }
  RelayedRequest& request = executor_.get_shared_session().add_request(kPlaceholderRequest);
  request.context = context;
  request.get_details().event = *std::move(event);
  request.tag = item.sequence;
  request.client_id = item.value;
  executor_.get_shared_session().anticipate_closing(request);
  return true;
}

bool RelayedStream::receive_acknowledgement(const Item& item) {
  const Result<shard::Acknowledgement> acknowledgement =
      decode<shard::Acknowledgement>(item.payload);
  const RelayedContext* const context = find_context(item.value);
  if (!acknowledgement || context == nullptr) return false;
  if (!context->path->is_active()) return true;
  context->path->get_recorder().acknowledge(*acknowledgement);
  executor_.wake_acknowledgement_waiters();
  return true;
}

bool RelayedStream::receive_credit(const Item& item) {
  if (item.payload.size() != sizeof(ReplyCredit) || item.value > unreceived_bytes_) return false;
  unreceived_bytes_ -= item.value;
  if (item.sequence != 0) unreserved_reply_bytes_ = item.sequence;
  const auto credit = load_unaligned<ReplyCredit>(item.payload.data());
  // The last path of an origin is its newest.
  const auto [first, end] = paths_.equal_range(credit.origin_id);
  if (RelayedClient* client =
          first == end ? nullptr : find_client(*std::prev(end)->second, credit.client_id)) {
    client->uncredited_bytes -= std::min(client->uncredited_bytes, credit.byte_count);
    if (client->session) client->session->wake();
    prune_client(*client);
  }
  if (!sending_clients_.empty()) executor_.schedule_backlogs();
  return true;
}

// --- Replies ---

ReplySpace RelayedStream::reserve_reply(RelayedRequest& request, std::size_t reply_bytes) {
  const PortExecutor& port = executor_.get_port();
  if (reply_bytes <= unreserved_reply_bytes_ ||
      port.find_shard()->get_cluster_version() < ClusterVersion::k5) {
    return ReplySpace::kAvailable;
  }
  RequestDetails& details = request.get_details();
  const Outcome answer = details.reply_memory_answer;
  if (!details.awaits_reply_memory_answer) {
    if (answer == Outcome::kExecuted && reply_bytes <= details.requested_reply_bytes)
      return ReplySpace::kAvailable;
    details.requested_reply_bytes = reply_bytes;
    details.awaits_reply_memory_answer = true;
    send_item({ItemType::kProgress, 0, request.tag, std::to_underlying(Progress::kNeedsReplyMemory),
               encode(ReplyMemoryRequest{{request.context->index, request.client_id},
                                         reply_bytes,
                                         std::string(port.get_context().node_name)})});
  }
  return answer == Outcome::kOutOfSpace ? ReplySpace::kOutOfMemory : ReplySpace::kInUse;
}

bool RelayedStream::has_space(std::size_t byte_count) {
  return byte_count <= kMaxUncreditedReplyBytes ||
         (unreceived_bytes_ < kMaxUnreceivedBytes && primary_stream_.has_link_space(byte_count));
}

void RelayedStream::send_unusual_reply(RelayedRequest& request, std::string_view reply,
                                       std::uint64_t position, std::string* storage) {
  if (has_ended_) return;
  const RelayedClient* const known_client = find_client(request.get_path(), request.client_id);
  if ((known_client == nullptr || known_client->backlog.empty()) &&
      reply.size() <= kMaxChunkBytes && has_space(reply.size())) {
    send_reply_part(request, reply, position);
    return drop_reply();
  }
  RelayedClient& client = get_client(request.get_path(), request.client_id);
  std::string bytes = storage != nullptr && reply.size() > kMaxChunkBytes
                          ? std::exchange(*storage, {})
                          : std::string(reply);
  client.backlog_memory.resize(client.backlog_memory.get_size_bytes() + bytes.size());
  if (client.backlog.empty()) sending_clients_.push_back(&client);
  const std::size_t offset = bytes.size() - reply.size();
  client.backlog.push_back({std::move(request), position, std::move(bytes), offset});
  executor_.update_throttle();
  executor_.schedule_backlogs();
}

void RelayedStream::send_backlogs(bool must_send_all) {
  while (!sending_clients_.empty() && !has_ended_) {
    RelayedClient& client = *sending_clients_.front();
    RelayedClient::QueuedReply& reply = client.backlog.front();
    const std::string_view rest = std::string_view(reply.bytes).substr(reply.sent_bytes);
    if (!must_send_all && !has_space(std::min(rest.size(), kMaxChunkBytes))) return;
    sending_clients_.pop_front();
    reply.sent_bytes += send_reply_part(reply.request, rest, reply.position);
    const bool is_complete = reply.sent_bytes == reply.bytes.size();
    if (is_complete) {
      client.backlog_memory.release_bytes(reply.bytes.size());
      client.backlog.pop_front();
    }
    client.backlog.empty() ? prune_client(client) : sending_clients_.push_back(&client);
    if (is_complete) drop_reply();
  }
}

std::size_t RelayedStream::send_reply_part(const RelayedRequest& request, std::string_view rest,
                                           std::uint64_t position) {
  const std::string_view part = rest.substr(0, kMaxChunkBytes);
  if (const RequestDetails* details = request.details.get();
      details != nullptr && part.size() == rest.size()) {
    if (details->failure)
      send_item({ItemType::kEndpointFailure, 0, request.tag, 0, encode(*details->failure)});
    if (!details->messages.empty())
      send_item({ItemType::kEndpointMessages, 0, request.tag, 0, encode(details->messages)});
  }
  if (request.reply_bytes <= kMaxUncreditedReplyBytes) {
    send_item({ItemType::kEndpointReply, 0, request.tag, position, part});
    return part.size();
  }
  const LargeReplyHeader header{request.client_id, request.get_path().get_origin_id(),
                                rest.size() - part.size()};
  unreceived_bytes_ += part.size();
  std::string& payload = executor_.get_payload_buffer();
  payload.assign(get_object_bytes(header)).append(part);
  send_item({ItemType::kLargeReply, 0, request.tag, position, payload});
  return part.size();
}

}  // namespace keelkv::server
