#include "server/shared_port/shared_connection.h"

#include "commands/scan.h"
#include "resp/numbers.h"
#include "server/topology_view.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxPendingReplyCount = 8192;
constexpr std::int64_t kCursorsPerPort = commands::kScanCursorLimit;
constexpr auto kStateCommands = std::to_array<std::string_view>(
    {"auth", "hello", "readonly", "readwrite", "client|setname", "client|setinfo"});

resp::Reply decode_reply(std::string_view bytes) {
  resp::Reply reply;
  resp::parse_reply(bytes, reply);
  return reply;
}

std::string merge_replies(std::string_view command_name, const std::vector<std::string>& replies) {
  std::int64_t sum = 0;
  std::vector<std::string> keys;
  for (const std::string& bytes : replies) {
    resp::Reply reply = decode_reply(bytes);
    if (reply.is_error()) return bytes;
    sum += reply.integer;
    for (resp::Reply& element : reply.elements) keys.push_back(std::move(element.text));
  }
  std::string merged;
  if (command_name == "dbsize") resp::ReplyWriter(merged).write_integer(sum);
  if (command_name == "keys") resp::ReplyWriter(merged).write_bulk_string_array(keys);
  return merged.empty() ? replies.front() : merged;
}

}  // namespace

SharedConnection::Channel::Channel(SharedConnection& connection, ClientPort& port)
    : owner(connection), session(&port.open_session(*this)) {}

void SharedConnection::Channel::handle_session_end() {
  session = nullptr;
  owner.stream_.close_after_flush();
}

SharedConnection::SharedConnection(SharedPort& shared_port, io::FileDescriptor socket)
    : shared_port_(shared_port),
      stream_(shared_port.get_worker().get_loop(), std::move(socket), *this,
              {.tls = shared_port.get_worker().get_node().client_tls}),
      output_hook_(shared_port.get_worker().get_loop(), [this] { send_replies(); }) {}

SharedConnection::~SharedConnection() {
  for (const auto& channel : channels_) {
    if (Session* session = channel ? channel->session : nullptr) {
      session->get_port().destroy_session(session->get_id());
    }
  }
}

SharedConnection::Channel& SharedConnection::get_channel(ClientPort& port) {
  if (port.get_index() >= channels_.size()) channels_.resize(port.get_index() + 1);
  std::unique_ptr<Channel>& channel = channels_[port.get_index()];
  if (!channel) [[unlikely]] {
    channel = std::make_unique<Channel>(*this, port);
    for (const std::string& request : state_requests_) {
      send_request(*channel, request, ReplyUse::kDiscard);
    }
  }
  return *channel;
}

SharedConnection::Channel& SharedConnection::get_default_channel() {
  const std::vector<ClientPort*> primaries = shared_port_.list_primaries();
  return get_channel(primaries.empty() ? shared_port_.get_port(0) : *primaries.front());
}

std::size_t SharedConnection::handle_input(std::string_view input) {
  for (std::string_view remaining = input;;) {
    arguments_.clear();
    parser_.release_inline_arguments();
    const resp::ParseResult result = parser_.parse(remaining, arguments_);
    if (result.status == resp::ParseStatus::kError) stream_.close_after_flush();
    if (result.status != resp::ParseStatus::kComplete) {
      if (pending_replies_.size() >= kMaxPendingReplyCount) stream_.pause_input();
      return input.size() - remaining.size();
    }
    if (!arguments_.empty()) route_request(remaining.substr(0, result.byte_count));
    remaining.remove_prefix(result.byte_count);
  }
}

void SharedConnection::route_request(std::string_view request) {
  if (subscribed_channel_ != nullptr) return subscribed_channel_->session->receive_input(request);
  const commands::CommandSpec* const spec =
      shared_port_.get_worker().get_node().commands.resolve_command(arguments_);
  std::optional<Slot> slot;
  if (spec != nullptr) merge_key_slots(*spec, arguments_, slot);
  const auto select_channel = [&] {
    return slot ? &get_channel(shared_port_.get_port(*slot)) : &get_default_channel();
  };
  if (is_in_block_) {
    if (block_channel_ == nullptr) {
      block_channel_ = select_channel();
      send_request(*block_channel_, "*1\r\n$5\r\nMULTI\r\n", ReplyUse::kDiscard);
    }
    send_request(*block_channel_, request);
    is_in_block_ = spec == nullptr || !spec->has_flag(kNotQueued);
  } else if (spec != nullptr && spec->has_flag(kIgnoresReplyMode)) {
    subscribed_channel_ = select_channel();
    route_request(request);
  } else if (slot || spec == nullptr) {
    send_request(*select_channel(), request);
  } else {
    route_keyless_request(*spec, request);
  }
}

void SharedConnection::route_keyless_request(const commands::CommandSpec& spec,
                                             std::string_view request) {
  if (spec.name == "multi") {
    is_in_block_ = true;
    block_channel_ = nullptr;
    return add_merged_reply([](const auto&) { return "+OK\r\n"; });
  }
  if (spec.name == "cluster|slots") {
    std::string bytes;
    resp::ReplyWriter reply(bytes);
    TopologyView{shared_port_.get_shared_topology(), {}}.write_slots(reply);
    return add_merged_reply([bytes](const auto&) { return bytes; });
  }
  const std::vector<ClientPort*> primaries = shared_port_.list_primaries();
  if (spec.handler != nullptr && !primaries.empty() && !spec.has_movable_keys()) {
    if (spec.has_flag(commands::kHasCursor)) return route_scan();
    for (ClientPort* port : primaries)
      send_request(get_channel(*port), request, ReplyUse::kCollect);
    return add_merged_reply(std::bind_front(merge_replies, spec.name));
  }
  Channel& default_channel = get_default_channel();
  send_request(default_channel, request);
  if (std::ranges::count(kStateCommands, spec.name) == 0) return;
  state_requests_.emplace_back(request);
  for (const auto& channel : channels_) {
    if (channel && channel.get() != &default_channel) {
      send_request(*channel, request, ReplyUse::kDiscard);
    }
  }
}

// The leading digits of a cursor are the index of the port that is being scanned.
void SharedConnection::route_scan() {
  const std::int64_t cursor = resp::parse_int64(arguments_[1]).value_or(0);
  const std::vector<ClientPort*> primaries = shared_port_.list_primaries();
  const auto port =
      cursor == 0 ? primaries.begin()
                  : std::ranges::find(primaries, cursor / kCursorsPerPort, &ClientPort::get_index);
  if (port == primaries.end()) {
    return add_merged_reply([](const auto&) { return "-ERR invalid cursor\r\n"; });
  }
  const std::string own_cursor = fmt::to_string(cursor % kCursorsPerPort);
  arguments_[1] = own_cursor;
  std::string request;
  resp::ReplyWriter(request).write_bulk_string_array(arguments_);
  send_request(get_channel(**port), request, ReplyUse::kCollect);
  const std::int64_t index = (*port)->get_index();
  const std::int64_t next_index = port + 1 == primaries.end() ? 0 : port[1]->get_index();
  add_merged_reply([=](const std::vector<std::string>& replies) {
    const resp::Reply page = decode_reply(replies.front());
    if (page.is_error()) return replies.front();
    const std::int64_t next_cursor = resp::parse_int64(page.elements[0].text).value_or(0);
    std::string bytes;
    resp::ReplyWriter reply(bytes);
    reply.write_array_header(2);
    reply.write_bulk_integer(next_cursor +
                             kCursorsPerPort * (next_cursor == 0 ? next_index : index));
    reply.write_array_header(page.elements[1].elements.size());
    for (const resp::Reply& key : page.elements[1].elements) reply.write_bulk_string(key.text);
    return bytes;
  });
}

void SharedConnection::send_request(Channel& channel, std::string_view request, ReplyUse use) {
  channel.session->receive_input(request);
  ++channel.pending_reply_count;
  pending_replies_.push_back({&channel, use});
}

void SharedConnection::add_merged_reply(Merger merger) {
  mergers_.push_back(std::move(merger));
  pending_replies_.push_back({nullptr, ReplyUse::kMerge});
  output_hook_.schedule();
}

void SharedConnection::send_replies() {
  for (; !pending_replies_.empty(); pending_replies_.pop_front()) {
    const auto [channel, use] = pending_replies_.front();
    if (use == ReplyUse::kMerge) {
      stream_.write(mergers_.front()(std::exchange(collected_replies_, {})));
      mergers_.pop_front();
      continue;
    }
    // A session releases only whole replies.
    std::string_view reply = std::string_view(channel->output).substr(channel->consumed_bytes);
    if (reply.empty()) return;
    if (--channel->pending_reply_count > 0 || channel == subscribed_channel_) {
      reply = reply.substr(0, resp::ReplyFramer().find_reply_end(reply).byte_count);
    }
    if (use == ReplyUse::kForward) [[likely]] {
      reply.starts_with("-MOVED ") ? stream_.write(translate_redirection(reply))
                                   : stream_.write(reply);
    } else if (use == ReplyUse::kCollect) {
      collected_replies_.emplace_back(reply);
    }
    channel->consumed_bytes += reply.size();
    if (channel->consumed_bytes > channel->output.size() / 2) {
      channel->output.erase(0, std::exchange(channel->consumed_bytes, 0));
    }
  }
  stream_.resume_input();
  if (Channel* channel = subscribed_channel_) {
    stream_.write(
        std::exchange(channel->output, {}).substr(std::exchange(channel->consumed_bytes, 0)));
  }
}

std::string SharedConnection::translate_redirection(std::string_view reply) const {
  const std::string_view prefix = reply.substr(0, reply.rfind(':'));
  for (const control::ShardRoute& route : shared_port_.get_worker().get_state().topology->shards) {
    for (const control::Endpoint& copy : route.copies) {
      if (copy.shared_port != 0 &&
          reply.ends_with(fmt::format(" {}:{}\r\n", copy.host, copy.port))) {
        return fmt::format("{}:{}\r\n", prefix, copy.shared_port);
      }
    }
  }
  return std::string(reply);
}

}  // namespace keelkv::server
