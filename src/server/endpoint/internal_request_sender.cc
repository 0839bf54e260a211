#include "server/endpoint/internal_request_sender.h"

#include "base/injection.h"
#include "server/connection/remote_channel.h"
#include "server/endpoint/endpoint_streams.h"

namespace keelkv::server {
namespace {

constexpr RequestTag kFirstTag = RequestTag{InternalRequestSender::kIndex}
                                 << EndpointStreams::kSequenceBits;

}  // namespace

Failure make_reply_memory_failure() {
  return {Outcome::kOutOfSpace,
          std::string(kReplyTooLargeError.substr(1, kReplyTooLargeError.size() - 3))};
}

// --- Sending ---

InternalRequestSender::RequestId InternalRequestSender::send_request(Slot slot, std::string bytes,
                                                                     Callback callback) {
  if (!worker_context_index_) {
    worker_context_index_ = streams_.get_contexts().acquire_context(
        {.origin_id = streams_.get_origin()->id, .address = streams_.get_options().node_name},
        streams_.get_origin());
  }
  return send_client_request({.context_index = *worker_context_index_,
                              .id = streams_.allocate_client_id(),
                              .flags = kIsInternalRead | kIsWorkerRequest},
                             slot, std::move(bytes), std::move(callback));
}

InternalRequestSender::RequestId InternalRequestSender::send_client_request(const Client& client,
                                                                            Slot slot,
                                                                            std::string bytes,
                                                                            Callback callback) {
  streams_.start_ticks();
  const RequestId id = ++last_id_;
  const auto entry = requests_.emplace_hint(
      requests_.end(), id,
      Request{client, slot, std::move(bytes), std::move(callback), streams_.get_time()});
  send_parts(id, entry->second);
  return id;
}

void InternalRequestSender::send_parts(RequestId id, Request& request) {
  ShardStream& stream =
      request.stream != nullptr ? *request.stream : streams_.get_stream(request.slot);
  Client& client = request.client;
  if ((request.is_withdrawn || (client.flags & kOnlySeeksReceipt) != 0) &&
      request.stream == nullptr) {
    request.bytes = kEmptyRequest;
  }
  // Otherwise each request of a pipeline would wait for the whole timeout in turn.
  if (request.attempt == 0 && (client.flags & kIsWorkerRequest) == 0 && stream.is_unavailable() &&
      !may_have_popped(request)) {
    return fail_request(id, request);
  }
  while (request.sent_bytes < request.bytes.size()) {
    const std::string_view bytes = std::string_view(request.bytes).substr(request.sent_bytes);
    EndpointStream* const active_stream =
        request.stream != nullptr ? stream.find_stream() : stream.find_accepting_stream();
    if (full_streams_.contains(&stream)) return;
    if (active_stream == nullptr || !active_stream->has_space(bytes.size())) {
      full_streams_.insert(&stream);
      stream.add_waiter(kIndex);
      return;
    }
    if (request.stream == nullptr) {
      if ((client.flags & kIsWorkerRequest) != 0)
        client.stamp = streams_.get_stamps().issue_stamp();
      if (std::exchange(request.attempt, stream.get_attempt()) != 0) {
        reach_injection_point("internal_request_resent");
        ++streams_.get_statistics().resent_request_count;
        client.flags |= kIsResend;
      }
      request.stream = &stream;
      stream.begin_request(client.context_index,
                           streams_.get_contexts().get_entry(client.context_index).version);
    } else {
      request.progress_time = streams_.get_time();
    }
    request.sent_bytes += active_stream->send_request(kFirstTag + id, client.id,
                                                      {.stamp = client.stamp,
                                                       .client_end_stamp = client.stamp,
                                                       .context_index = client.context_index,
                                                       .slot = request.slot,
                                                       .flags = client.flags},
                                                      bytes);
  }
}

void InternalRequestSender::handle_stream_space() {
  needs_pass_ = true;
  streams_.schedule_update();
}

void InternalRequestSender::update_requests() {
  if (std::exchange(needs_pass_, false)) {
    full_streams_.clear();
    // The parts of a request must not be separated by another request of its client.
    for (const bool is_started : {true, false}) {
      for (auto& [id, request] : requests_) {
        if ((request.stream != nullptr) == is_started && !request.reply.failure)
          send_parts(id, request);
      }
    }
  }
  while (!failed_ids_.empty()) {
    for (const RequestId id : std::exchange(failed_ids_, {})) finish_request(id);
  }
}

void InternalRequestSender::cancel_request(RequestId id) {
  const auto entry = requests_.extract(id);
  if (!entry) return;
  const Request& request = entry.mapped();
  abandon_request(request);
  if (request.stream == nullptr) return;
  const Client& client = request.client;
  request.stream->end_request(client.context_index, client.stamp);
  EndpointStream& stream = *request.stream->find_stream();
  stream.send_event({client.context_index, client.id}, ClientEvent::kClose);
  stream.forget_client(streams_.get_contexts().get_entry(client.context_index).context.origin_id,
                       client.id);
}

void InternalRequestSender::withdraw_request(RequestId id) {
  if (const auto entry = requests_.find(id); entry != requests_.end())
    entry->second.is_withdrawn = true;
}

// --- Items from a stream ---

InternalRequestSender::Request* InternalRequestSender::find_sent_request(RequestTag tag) {
  const auto entry = requests_.find(tag - kFirstTag);
  return entry == requests_.end() || entry->second.stream == nullptr ? nullptr : &entry->second;
}

void InternalRequestSender::handle_reply(ShardStream& stream, const StreamReply& reply) {
  Request* const request = find_sent_request(reply.tag);
  if (request == nullptr) return;
  stream.end_request(request->client.context_index, request->client.stamp);
  InternalReply& result = request->reply;
  result.has_record = reply.has_record;
  result.is_resend = (request->client.flags & kIsResend) != 0;
  result.stream = &stream;
  if (!request->is_discarding_reply) result.bytes.append(reply.bytes);
  if (reply.messages != nullptr) result.messages = std::move(*reply.messages);
  if (reply.failure != nullptr) {
    result.failure = std::move(*reply.failure);
    result.failure->slot.reset();
  } else if (request->is_discarding_reply) {
    result.failure = reply.has_record ? make_uncertainty() : make_reply_memory_failure();
  }
  finish_request(reply.tag - kFirstTag);
}

// The reply of a write goes to its connection, which accounts for it.
bool InternalRequestSender::try_reserve_memory(Request& request, std::size_t part_bytes,
                                               std::uint64_t following_bytes, bool has_record) {
  MemoryBudget* const budget = request.client.memory_budget;
  InternalReply& reply = request.reply;
  if (budget == nullptr || (request.client.flags & kIsInternalRead) == 0 ||
      following_bytes > kMaxAnnouncedReplyBytes)
    return try_reserve_reply(budget, reply.bytes, part_bytes, following_bytes,
                             has_record && (request.client.flags & kIsInternalRead) == 0
                                 ? ReplyKind::kWrite
                                 : ReplyKind::kRead);
  reply.memory = std::make_unique<MemoryReservation>(budget, MemoryUse::kRead);
  if (!reply.memory->try_resize(part_bytes + following_bytes)) {
    budget->record_refusal();
    return false;
  }
  reply.bytes.reserve(part_bytes + following_bytes);
  return true;
}

void InternalRequestSender::handle_reply_part(RequestTag tag, std::string_view part,
                                              std::uint64_t following_bytes, bool has_record) {
  Request* const request = find_sent_request(tag);
  if (request == nullptr) return;
  request->progress_time = streams_.get_time();
  std::string& bytes = request->reply.bytes;
  if (bytes.empty() && !request->is_discarding_reply) {
    request->is_discarding_reply =
        !try_reserve_memory(*request, part.size(), following_bytes, has_record);
  }
  if (!request->is_discarding_reply) bytes.append(part);
}

std::unique_ptr<MemoryReservation>* InternalRequestSender::find_reply_memory(RequestTag tag) {
  Request* const request = find_sent_request(tag);
  if (request == nullptr) return nullptr;
  request->progress_time = streams_.get_time();
  return &request->reply.memory;
}

void InternalRequestSender::handle_progress(RequestTag tag, Progress progress) {
  Request* const request = find_sent_request(tag);
  if (request == nullptr) return;
  request->progress_time = streams_.get_time();
  if (progress == Progress::kBlocked) {
    request->is_blocked = true;
    request->lost_node = 0;
  }
  if (progress != Progress::kAborted) return;
  // The shard drops the client's requests until it is closed.
  Request failed = {request->client, request->slot, {}, std::move(request->callback)};
  failed.attempt = request->attempt;
  const RequestId id = tag - kFirstTag;
  cancel_request(id);
  fail_request(id, requests_.emplace(id, std::move(failed)).first->second);
}

void InternalRequestSender::handle_script_reads(RequestTag tag, const ScriptReads& reads) {
  Request* const request = find_sent_request(tag);
  if (request == nullptr) return;
  std::optional<ScriptReads>& all_reads = request->reply.script_reads;
  (all_reads ? *all_reads : all_reads.emplace()).add_reads(reads);
}

void InternalRequestSender::handle_stamp_floor(RequestTag tag, shard::Stamp floor) {
  Request* const request = find_sent_request(tag);
  if (request == nullptr) return;
  request->reply.stamp_floor = floor;
  if ((request->client.flags & kIsWorkerRequest) != 0) streams_.get_stamps().advance_to(floor);
}

void InternalRequestSender::handle_stream_end(const ShardStream& stream, LostNode lost_node) {
  for (auto& [id, request] : requests_) {
    if (request.stream != &stream) continue;
    if (std::exchange(request.is_blocked, false)) request.progress_time = streams_.get_time();
    request.stream = nullptr;
    request.sent_bytes = 0;
    request.is_discarding_reply = false;
    request.reply = {};
    handle_stream_space();
    // A request that has been on two stopped nodes may be the cause, and must not run on the third.
    if (lost_node == 0) continue;
    if (request.lost_node != 0 && request.lost_node != lost_node) {
      if ((request.client.flags & (kIsInternalRead | kIsWorkerRequest)) != 0)
        fail_request(id, request);
      request.client.flags |= kOnlySeeksReceipt;
    }
    request.lost_node = lost_node;
  }
}

void InternalRequestSender::list_outdated_streams(std::set<ShardStream*>& streams) const {
  for (const auto& [id, request] : requests_) {
    if (request.stream != nullptr && request.stream != &streams_.get_stream(request.slot))
      streams.insert(request.stream);
  }
}

// --- The end of a request ---

void InternalRequestSender::apply_timeouts() {
  const Duration now = streams_.get_time();
  // A shard reports the progress of only a client's oldest request.
  absl::flat_hash_map<std::tuple<const ShardStream*, ContextIndex, shard::ClientId>, Duration>
      client_times;
  for (auto& [id, request] : requests_) {
    if (request.is_blocked) continue;
    ShardStream& stream =
        request.stream != nullptr ? *request.stream : streams_.get_stream(request.slot);
    // The window of a stream can be full of requests that wait for a slow one.
    request.progress_time =
        std::max(request.progress_time, request.stream != nullptr ? stream.get_shared_running_time()
                                                                  : stream.get_running_time());
    if ((request.client.flags & kIsWorkerRequest) == 0) {
      Duration& time = client_times[{&stream, request.client.context_index, request.client.id}];
      request.progress_time = time = std::max(time, request.progress_time);
    }
    if (request.reply.failure ||
        now - request.progress_time < streams_.get_options().request_timeout) {
      continue;
    }
    if (request.stream != nullptr) stream.restart_stream();
    stream.record_timeout();
    request.progress_time = now;
    if (!may_have_popped(request)) fail_request(id, request);
  }
}

bool InternalRequestSender::may_have_popped(const Request& request) {
  const Client& client = request.client;
  return client.is_blocking_pop && !request.is_withdrawn && (client.flags & kIsInternalRead) == 0 &&
         (request.attempt != 0 || (client.flags & kIsResend) != 0);
}

// Precondition: no stream has the request.
void InternalRequestSender::fail_request(RequestId id, Request& request) {
  abandon_request(request);
  request.reply.failure =
      request.attempt != 0 ? make_uncertainty() : make_unanswered_failure(request.slot);
  failed_ids_.push_back(id);
  streams_.schedule_update();
}

void InternalRequestSender::abandon_request(const Request& request) {
  if ((request.client.flags & (kIsResend | kIsInternalRead)) != kIsResend) return;
  const ContextTable::Entry& entry =
      streams_.get_contexts().get_entry(request.client.context_index);
  if (entry.origin) entry.origin->abandon_attempt(request.attempt);
}

void InternalRequestSender::finish_request(RequestId id) {
  const auto entry = requests_.extract(id);
  if (entry && entry.mapped().callback) entry.mapped().callback(entry.mapped().reply);
}

}  // namespace keelkv::server
