#include "server/endpoint/watch_call.h"

#include "base/injection.h"
#include "server/endpoint/endpoint_streams.h"

namespace keelkv::server {

void WatchedStreams::add_stream(ShardStream& stream, std::uint64_t attempt,
                                std::uint64_t slot_loss_count) {
  Counts& counts = counts_.try_emplace(&stream, attempt, slot_loss_count).first->second;
  is_lost_ |= std::exchange(counts.attempt, attempt) != attempt;
}

// The transaction would not ask a shard that has lost all its watched keys.
bool WatchedStreams::is_lost() const {
  const auto has_changed = [](const auto& entry) {
    const auto& [stream, counts] = entry;
    return stream->get_attempt() != counts.attempt ||
           stream->get_slot_loss_count() != counts.slot_loss_count;
  };
  return (is_lost_ || std::ranges::any_of(counts_, has_changed)) &&
         !reach_injection_point("bug_forget_lost_endpoint_watch");
}

std::vector<ShardStream*> WatchedStreams::list_active_streams() const {
  std::vector<ShardStream*> streams;
  for (const auto& [stream, counts] : counts_) {
    if (stream->get_attempt() == counts.attempt) streams.push_back(stream);
  }
  // The order of addresses would make the simulator's runs differ.
  std::ranges::sort(streams, {}, &ShardStream::get_attempt);
  return streams;
}

bool WatchedStreams::has_active_stream(ShardStream& stream) const {
  const auto entry = counts_.find(&stream);
  return entry != counts_.end() && entry->second.attempt == stream.get_attempt();
}

void WatchCall::start() {
  // The requests behind it may get stored replies, which are older than these watches.
  if (context_.is_router_resend) streams_.record_loss();
  const commands::Arguments arguments = arguments_.get();
  std::map<Slot, std::vector<std::string_view>> commands;
  for (const std::string_view key : arguments.subspan(1))
    commands.try_emplace(get_key_slot(key), 1, arguments.front()).first->second.push_back(key);
  std::set<const ShardStream*> used_streams;
  for (const auto& [slot, words] : commands) {
    // A shard drops the watches of a client at its memory limit, and tells only by this flag.
    ShardStream& stream = context_.streams.get_stream(slot);
    const bool follows_watch =
        !used_streams.insert(&stream).second || streams_.has_active_stream(stream);
    std::string bytes;
    resp::ReplyWriter(bytes).write_bulk_string_array(words);
    send_client_request(slot, std::move(bytes),
                        kIsInternalRead | (follows_watch ? kFollowsWatch : 0),
                        [this, slot](InternalReply& reply) {
                          if (reply.stream != nullptr) {
                            streams_.add_stream(*reply.stream, reply.stream->get_attempt(),
                                                reply.stream->get_slot_loss_count());
                            reply.stream->record_watch();
                          }
                          if (!reply.failure && !reply.bytes.starts_with('-')) return;
                          streams_.record_loss();
                          if (reply.failure)
                            reply.failure = deny_uncertainty(*std::move(reply.failure), slot);
                          reply_ = std::move(reply);
                        });
  }
  continue_with([this] { finish_with_reply(std::move(reply_)); });
}

}  // namespace keelkv::server
