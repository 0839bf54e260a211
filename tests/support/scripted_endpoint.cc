#include "support/scripted_endpoint.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/codec.h"

namespace keelkv::server {
namespace {

std::string describe_reply(const resp::Reply& reply) {
  if (reply.type == resp::ReplyType::kInteger) return fmt::to_string(reply.integer);
  if (reply.type == resp::ReplyType::kNull) return "null";
  return reply.text.substr(0, reply.text.find(' '));
}

}  // namespace

// --- ScriptedStream ---

std::string ScriptedStream::Request::describe() const {
  std::vector<std::string_view> arguments;
  resp::RequestParser parser;
  for (std::string_view rest = bytes; !rest.empty();)
    rest.remove_prefix(parser.parse(rest, arguments).byte_count);
  return fmt::to_string(fmt::join(arguments, " "));
}

ScriptedStream::ScriptedStream(Link& link, StreamNumber number, std::string relay_name,
                               ShardId shard)
    : node_name(std::move(relay_name)), shard_id(shard), link_(link), number_(number) {
  link.attach_receiver(number, *this);
}

std::vector<std::string> ScriptedStream::describe_requests() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(requests.size());
  for (const Request& request : requests) descriptions.push_back(request.describe());
  return descriptions;
}

void ScriptedStream::send_reply(std::string_view reply, bool has_record) {
  KEELKV_CHECK(!requests.empty(), "the stream has no request for the reply {:?}", reply);
  send_item({ItemType::kEndpointReply, 0, requests.front().tag,
             encode_reply_position(0, has_record), fmt::format("{}\r\n", reply)});
  requests.pop_front();
}

void ScriptedStream::send_failure(Outcome outcome, const std::string& error) {
  FailureDetails details;
  details.outcome = std::to_underlying(outcome);
  details.error = error;
  send_item({ItemType::kEndpointFailure, 0, requests.front().tag, 0, encode(details)});
  send_reply("-" + error);
}

void ScriptedStream::send_progress(Progress progress, std::string_view resolved_request) {
  send_item({ItemType::kProgress, 0, requests.front().tag, std::to_underlying(progress),
             resolved_request});
}

void ScriptedStream::end_stream(std::string_view lost_primary) {
  is_closed = true;
  send_item({.type = ItemType::kCloseStream, .payload = lost_primary});
}

void ScriptedStream::redirect_request(const Redirection& redirection) {
  is_closed = true;
  send_item({.type = ItemType::kStreamEnd, .payload = encode(std::optional(redirection))});
}

bool ScriptedStream::handle_item(const Item& item) {
  if (item.type == ItemType::kEndpointRequest) {
    const std::string_view part = item.payload.substr(sizeof(RequestHeader));
    if (requests.empty() || requests.back().tag != item.sequence) requests.emplace_back();
    requests.back().tag = item.sequence;
    requests.back().header = load_unaligned<RequestHeader>(item.payload.data());
    requests.back().bytes += part;
    send_item({.type = ItemType::kRequestCredit, .value = part.size() + kRequestOverheadBytes});
  } else if (item.type == ItemType::kEndpointContext) {
    contexts.erase(item.value);
    if (!item.payload.empty()) contexts[item.value] = *decode<RequestContext>(item.payload);
  } else if (item.type == ItemType::kClientEvent) {
    events.push_back(decode<ClientEventDetails>(item.payload)->event);
  } else if (item.type == ItemType::kOriginAcknowledgement) {
    acknowledgement = *decode<shard::Acknowledgement>(item.payload);
  } else if (item.type == ItemType::kDrainStream) {
    if (!delays_drain) end_stream();
  } else if (item.type == ItemType::kRelayProbe) {
    send_item(item);
  }
  is_closed |= item.type == ItemType::kCloseStream;
  return true;
}

// --- ScriptedEndpoint ---

ScriptedEndpoint::Client::Client(ScriptedEndpoint& endpoint)
    : owner(endpoint),
      connection(endpoint.port_, ++endpoint.last_connection_id_,
                 [this](const resp::Reply& reply) { replies.push_back(describe_reply(reply)); }) {
  connection.get_connection().use_endpoint_channel(endpoint.streams_);
}

void ScriptedEndpoint::Client::send_commands(const std::vector<std::string>& commands) {
  for (const std::string& command : commands) connection.send_command(absl::StrSplit(command, ' '));
  owner.run_until_idle();
}

std::vector<std::string> ScriptedEndpoint::Client::take_replies() {
  owner.run_until_idle();
  return std::exchange(replies, {});
}

ScriptedEndpoint::ScriptedEndpoint(EndpointKind kind)
    : streams_(*this, {.node_name = "endpoint", .site = "a", .origin_id = 1}),
      port_(*this, kind, "endpoint", "a") {
  control::ShardRoute route;
  for (const std::string name : {"b", "a", "c"}) {
    control::CopyAddress& copy = route.copies.emplace_back();
    copy.node_name = copy.site = name;
    copy.is_serving = true;
    nodes_.try_emplace(name, [this, name](Link& link, StreamNumber number, ShardId shard_id,
                                          const StreamRequest& /*request*/) {
      opening_streams_.push_back(&scripted_streams_.emplace_back(link, number, name, shard_id));
      return true;
    });
  }
  topology.cluster_version = kNewestClusterVersion;
  topology.shards = {route, route};
  topology.shards[1].id = 1;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot)
    topology.shard_index_by_slot[slot] = 2 * slot / kSlotCount;
  apply_topology();
}

void ScriptedEndpoint::apply_topology() {
  streams_.apply_topology(std::make_shared<control::Topology>(topology));
  run_until_idle();
}

Link* ScriptedEndpoint::find_link(const std::string& node_name, ShardId /*shard_id*/) {
  const auto entry = nodes_.find(node_name);
  return entry == nodes_.end() ? nullptr : &entry->second.endpoint_end;
}

void ScriptedEndpoint::crash_node(const std::string& node_name) {
  nodes_.erase(node_name);
  run_until_idle();
}

ScriptedStream& ScriptedEndpoint::get_stream(ShardId shard_id) {
  run_until_idle();
  const auto stream = std::find_if(scripted_streams_.rbegin(), scripted_streams_.rend(),
                                   [&](const auto& candidate) {
                                     return candidate.shard_id == shard_id && !candidate.is_closed;
                                   });
  KEELKV_CHECK(stream != scripted_streams_.rend(), "shard {} has no stream", shard_id);
  return *stream;
}

bool ScriptedEndpoint::run_step() {
  if (!actions_.empty() && actions_.begin()->first <= now_) {
    actions_.extract(actions_.begin()).mapped()();
    return true;
  }
  if (update_time_ <= now_) {
    update_time_ = MonotonicTime::max();
    streams_.update_streams();
    return true;
  }
  std::erase_if(opening_streams_, [this](ScriptedStream* stream) {
    if (!stream->is_closed && leaderless_shards.contains(stream->shard_id)) return false;
    if (!stream->is_closed) stream->send_item({.type = ItemType::kEndpointStreamOpened});
    return true;
  });
  bool has_carried_frame = false;
  for (auto& [name, node] : nodes_) {
    if (silent_nodes.contains(name)) continue;
    for (const auto& [sender, receiver] : {std::pair(&node.endpoint_end, &node.relay_end),
                                           std::pair(&node.relay_end, &node.endpoint_end)}) {
      const std::string frame = sender->take_frame();
      sender->set_queued_bytes(0);
      KEELKV_CHECK(receiver->handle_frame(frame), "the link to {} has an invalid frame", name);
      has_carried_frame |= !frame.empty();
    }
  }
  return has_carried_frame;
}

void ScriptedEndpoint::run_until_idle() {
  while (run_step()) {
  }
}

void ScriptedEndpoint::advance_time(Duration duration) {
  run_until_idle();
  for (const MonotonicTime end_time = now_ + duration; now_ < end_time; run_until_idle())
    now_ += 1ms;
}

}  // namespace keelkv::server
