#include "rdb/cluster_client.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <set>
#include <thread>

#include "io/stream.h"
#include "resp/reply_writer.h"

namespace keelkv::rdb {
namespace {

constexpr Duration kTopologyTimeout = 2s;
// A primary that is silent for this long may have been replaced.
constexpr Duration kReplyTimeout = 15s;
constexpr Duration kRetryDelay = 100ms;

constexpr std::string_view kTransientCodes[] = {"ASK",        "CLUSTERDOWN", "LOADING",
                                                "MASTERDOWN", "MOVED",       "NOREPLICAS",
                                                "READONLY",   "TRYAGAIN",    "UNCERTAIN"};

bool is_unavailable(const Error& error) { return error.code == ErrorCode::kUnavailable; }

Result<resp::Reply> convert_error_reply(resp::Reply reply, const io::Endpoint& endpoint) {
  if (!reply.is_error()) return reply;
  const std::string_view code = std::string_view(reply.text).substr(0, reply.text.find(' '));
  const bool is_transient = std::ranges::count(kTransientCodes, code) > 0;
  return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{}: {}",
                    io::format_endpoint(endpoint), reply.text);
}

}  // namespace

class ClusterClient::Connection final : private io::StreamHandler {
 public:
  Connection(io::EventLoop& loop, const io::Endpoint& endpoint, const ClusterOptions& options)
      : endpoint_(endpoint), stream_(loop, endpoint, *this, {.tls = options.credentials.tls}) {
    if (!options.credentials.password.empty()) {
      send_command({"AUTH", options.credentials.user, options.credentials.password},
                   authentication_reply_);
    }
  }

  bool is_closed() const { return is_closed_; }
  bool is_idle() const { return destinations_.empty(); }
  std::uint64_t get_transferred_bytes() const {
    return stream_.get_total_sent_bytes() + consumed_bytes_ + buffered_bytes_;
  }

  // `destination` must stay valid until is_idle().
  void send_command(const Command& command, Result<resp::Reply>& destination) {
    resp::ReplyWriter(stream_.get_output()).write_bulk_string_array(command);
    destinations_.push_back(&destination);
  }

  void fail_requests(const Error& error) {
    for (Result<resp::Reply>* destination : destinations_) *destination = std::unexpected(error);
    destinations_.clear();
    is_closed_ = true;
  }

  void handle_close(const Error& error) override {
    fail_requests({ErrorCode::kUnavailable,
                   fmt::format("{}: {}", io::format_endpoint(endpoint_), error.message)});
  }

 private:
  std::size_t handle_input(std::string_view input) override {
    std::size_t offset = 0;
    while (!is_idle()) {
      resp::Reply reply;
      resp::ParseResult parsed = framer_.find_reply_end(input.substr(offset));
      if (parsed.status == resp::ParseStatus::kIncomplete) break;
      framer_ = {};
      parsed = resp::parse_reply(input.substr(offset), reply);
      if (parsed.status != resp::ParseStatus::kComplete) {
        fail_requests({ErrorCode::kCorruption,
                       fmt::format("{} does not speak RESP", io::format_endpoint(endpoint_))});
        break;
      }
      offset += parsed.byte_count;
      *destinations_.front() = convert_error_reply(std::move(reply), endpoint_);
      destinations_.pop_front();
      if (!authentication_reply_) fail_requests(authentication_reply_.error());
    }
    consumed_bytes_ += offset;
    buffered_bytes_ = input.size() - offset;
    return is_idle() ? input.size() : offset;
  }

  io::Endpoint endpoint_;
  io::Stream stream_;
  resp::ReplyFramer framer_;
  Result<resp::Reply> authentication_reply_;
  std::deque<Result<resp::Reply>*> destinations_;
  std::uint64_t consumed_bytes_ = 0;
  std::size_t buffered_bytes_ = 0;
  bool is_closed_ = false;
};

ClusterClient::ClusterClient(ClusterOptions options)
    : options_(std::move(options)), known_endpoints_(options_.seed_endpoints) {}

ClusterClient::~ClusterClient() = default;

ClusterClient::Connection& ClusterClient::get_connection(const io::Endpoint& endpoint) {
  std::unique_ptr<Connection>& connection = connections_[endpoint];
  if (connection == nullptr || connection->is_closed()) {
    connection = std::make_unique<Connection>(loop_, endpoint, options_);
  }
  return *connection;
}

// Fails the outstanding requests once no byte has been transferred for `timeout`.
void ClusterClient::wait_for_replies(Duration timeout) {
  const auto is_idle = [this] {
    return std::ranges::all_of(connections_,
                               [](const auto& pair) { return pair.second->is_idle(); });
  };
  const auto count_bytes = [this] {
    std::uint64_t total = 0;
    for (const auto& [endpoint, connection] : connections_)
      total += connection->get_transferred_bytes();
    return total;
  };
  std::uint64_t previous_bytes = 0;
  do {
    previous_bytes = count_bytes();
    loop_.run_until([&] { return is_idle() || count_bytes() != previous_bytes; },
                    MonotonicClock::now() + timeout);
  } while (!is_idle() && count_bytes() != previous_bytes);

  for (const auto& [endpoint, connection] : connections_) {
    if (connection->is_idle()) continue;
    connection->handle_close(
        {ErrorCode::kTimeout, fmt::format("no reply within {} s", to_seconds(timeout))});
  }
  std::erase_if(connections_, [](const auto& pair) { return pair.second->is_closed(); });
}

Status ClusterClient::fetch_topology(const io::Endpoint& endpoint) {
  Result<resp::Reply> reply;
  get_connection(endpoint).send_command({"CLUSTER", "SLOTS"}, reply);
  wait_for_replies(kTopologyTimeout);
  if (!reply) return std::unexpected(reply.error());

  // Each element is [first slot, last slot, [host, port, ...] of the primary, then of replicas].
  std::vector<io::Endpoint> primaries(kSlotCount);
  for (const resp::Reply& range : reply->elements) {
    for (std::size_t index = 2; index < range.elements.size(); ++index) {
      const std::vector<resp::Reply>& fields = range.elements[index].elements;
      if (fields.size() < 2) break;
      const io::Endpoint node{fields[0].text.empty() ? endpoint.host : fields[0].text,
                              static_cast<std::uint16_t>(fields[1].integer)};
      if (std::ranges::count(known_endpoints_, node) == 0) known_endpoints_.push_back(node);
      const std::size_t end = std::min<std::size_t>(range.elements[1].integer, kSlotCount - 1) + 1;
      for (std::size_t slot = range.elements[0].integer; index == 2 && slot < end; ++slot) {
        primaries[slot] = node;
      }
    }
  }
  if (const auto missing = std::ranges::find(primaries, io::Endpoint());
      missing != primaries.end()) {
    return make_error(ErrorCode::kUnavailable, "{} knows no primary for slot {}",
                      io::format_endpoint(endpoint), missing - primaries.begin());
  }
  primaries_ = std::move(primaries);
  return {};
}

// Each call starts with another node, because an isolated one keeps reporting an old topology.
Status ClusterClient::refresh_topology() {
  Status status = make_error(ErrorCode::kInvalidArgument, "no address was given");
  for (std::size_t attempt = known_endpoints_.size(); attempt > 0; --attempt) {
    const io::Endpoint endpoint = known_endpoints_.front();
    std::ranges::rotate(known_endpoints_, known_endpoints_.begin() + 1);
    status = fetch_topology(endpoint);
    if (status || !is_unavailable(status.error())) break;
  }
  return status;
}

std::vector<Slot> ClusterClient::list_first_slots() const {
  std::set<io::Endpoint> seen;
  std::vector<Slot> slots;
  for (std::size_t slot = 0; slot < primaries_.size(); ++slot) {
    if (seen.insert(primaries_[slot]).second) slots.push_back(slot);
  }
  return slots;
}

std::vector<Result<resp::Reply>> ClusterClient::execute_once(std::span<const Request> requests) {
  std::vector<Result<resp::Reply>> replies(requests.size());
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const Request& request = requests[index];
    get_connection(primaries_[request.slot]).send_command(request.command, replies[index]);
  }
  wait_for_replies(std::min(kReplyTimeout, options_.timeout));
  return replies;
}

Status ClusterClient::retry_while_unavailable(const std::function<Status()>& attempt) {
  Status status = attempt();
  const MonotonicTime deadline = MonotonicClock::now() + options_.timeout;
  while (!status && is_unavailable(status.error()) && MonotonicClock::now() < deadline) {
    std::this_thread::sleep_for(kRetryDelay);
    status = refresh_topology();
    if (status) status = attempt();
  }
  return status;
}

Result<std::vector<resp::Reply>> ClusterClient::execute_idempotent(std::vector<Request> requests) {
  std::vector<resp::Reply> replies(requests.size());
  // Where the reply of each remaining request belongs.
  std::vector<std::size_t> reply_indexes(requests.size());
  std::iota(reply_indexes.begin(), reply_indexes.end(), 0);
  KEELKV_RETURN_IF_ERROR(retry_while_unavailable([&]() -> Status {
    std::vector<Result<resp::Reply>> results = execute_once(requests);
    Status status;
    std::size_t remaining_count = 0;
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index]) {
        replies[reply_indexes[index]] = *std::move(results[index]);
        continue;
      }
      const Error& error = results[index].error();
      const Command& command = requests[index].command;
      status = make_error(error.code, "{} {:?} failed: {}", command[0],
                          command.size() > 1 ? command[1].substr(0, 200) : "", error.message);
      if (!is_unavailable(error)) return status;
      std::swap(requests[remaining_count], requests[index]);
      reply_indexes[remaining_count++] = reply_indexes[index];
    }
    requests.resize(remaining_count);
    return status;
  }));
  return replies;
}

}  // namespace keelkv::rdb
