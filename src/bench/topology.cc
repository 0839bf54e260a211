#include "bench/topology.h"

#include "io/peer_handshake.h"
#include "resp/reply_parser.h"
#include "resp/reply_writer.h"

namespace keelkv::bench {
namespace {

Result<Topology> parse_topology(const resp::Reply& reply, const io::Endpoint& server) {
  if (reply.is_error() && reply.text.contains("cluster support disabled")) {
    return Topology{{{0, kSlotCount - 1}, {server}}};
  }
  const auto make_reply_error = [&] {
    return make_error(ErrorCode::kUnavailable, "no slot map in the reply {:.200}",
                      resp::format_reply(reply));
  };
  Topology topology;
  for (const resp::Reply& row : reply.elements) {
    if (row.elements.size() < 3) return make_reply_error();
    const std::uint64_t first = row.elements[0].integer;
    const std::uint64_t last = row.elements[1].integer;
    if (first > last || last >= kSlotCount) return make_reply_error();
    SlotOwners& owners = topology.emplace_back(SlotRange(first, last));
    for (const resp::Reply& node : std::span(row.elements).subspan(2)) {
      if (node.elements.size() < 2) return make_reply_error();
      // An empty host stands for the host that answered.
      const std::string& host = node.elements[0].text;
      owners.endpoints.emplace_back(host.empty() ? server.host : host, node.elements[1].integer);
    }
  }
  if (topology.empty()) return make_reply_error();
  return topology;
}

// Returns the site of the node whose port range holds `endpoint`, or the client's if none does.
const std::string& find_server_site(const io::Endpoint& endpoint, const Options& options) {
  auto node = options.server_sites.upper_bound(endpoint);
  const bool is_known =
      node != options.server_sites.begin() && (--node)->first.host == endpoint.host;
  return is_known ? node->second : options.client_site;
}

}  // namespace

bool open_stream(std::optional<io::Stream>& stream, io::EventLoop& loop,
                 const io::Endpoint& endpoint, io::StreamHandler& handler, const Options& options) {
  const io::Credentials& credentials = options.connection;
  io::StreamOptions stream_options{.tls = credentials.tls};
  const std::string& server_site = find_server_site(endpoint, options);
  const bool is_relayed = options.relay && server_site != options.client_site;
  if (is_relayed) {
    stream_options.preamble = io::encode_relay_frame({options.client_site, server_site, endpoint});
  }
  stream.emplace(loop, is_relayed ? *options.relay : endpoint, handler, std::move(stream_options));
  if (credentials.password.empty()) return false;
  resp::ReplyWriter(stream->get_output())
      .write_bulk_string_array(
          std::array<std::string_view, 3>{"AUTH", credentials.user, credentials.password});
  return true;
}

TopologyQuery::TopologyQuery(io::EventLoop& loop, const io::Endpoint& endpoint,
                             const Options& options, Callback callback)
    : endpoint_(endpoint),
      callback_(std::move(callback)),
      expects_authentication_reply_(open_stream(stream_, loop, endpoint, *this, options)) {
  stream_->write("*2\r\n$7\r\nCLUSTER\r\n$5\r\nSLOTS\r\n");
}

std::size_t TopologyQuery::handle_input(std::string_view input) {
  std::size_t consumed_bytes = 0;
  while (stream_) {
    resp::Reply reply;
    const resp::ParseResult result = resp::parse_reply(input.substr(consumed_bytes), reply);
    if (result.status == resp::ParseStatus::kIncomplete) break;
    if (result.status == resp::ParseStatus::kError) {
      finish_query(make_error(ErrorCode::kInvalidArgument, "the reply is not valid RESP"));
      break;
    }
    consumed_bytes += result.byte_count;
    if (!std::exchange(expects_authentication_reply_, false) || reply.is_error()) {
      finish_query(parse_topology(reply, endpoint_));
    }
  }
  return consumed_bytes;
}

void TopologyQuery::handle_close(const Error& error) { finish_query(std::unexpected(error)); }

void TopologyQuery::finish_query(const Result<Topology>& topology) {
  stream_.reset();
  callback_(topology);
}

namespace {

Result<Topology> fetch_topology(const Options& options) {
  io::EventLoop loop;
  std::vector<std::string> failures;
  for (const io::Endpoint& endpoint : options.seed_endpoints) {
    std::optional<Result<Topology>> answer;
    const TopologyQuery query(loop, endpoint, options,
                              [&answer](const Result<Topology>& topology) { answer = topology; });
    loop.run_until([&answer] { return answer.has_value(); },
                   MonotonicClock::now() + options.request_timeout);
    if (answer && answer->has_value()) return *answer;
    failures.push_back(fmt::format("{}: {}", io::format_endpoint(endpoint),
                                   answer ? answer->error().message : "timed out"));
  }
  return make_error(ErrorCode::kUnavailable, "CLUSTER SLOTS failed on {}",
                    fmt::join(failures, "; "));
}

}  // namespace

Result<std::vector<ClientGroup>> make_client_groups(const Options& options) {
  std::vector<ClientGroup> groups;
  for (const auto& [site, seeds] : options.seeds_by_site) {
    Options& group_options = groups.emplace_back(options).options;
    group_options.client_site = site;
    group_options.seed_endpoints = seeds;
  }
  if (groups.empty()) groups.emplace_back(options);
  for (ClientGroup& group : groups) {
    KEELKV_ASSIGN_OR_RETURN(group.topology, fetch_topology(group.options));
  }
  return groups;
}

}  // namespace keelkv::bench
