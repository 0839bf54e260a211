#include "client/cluster_client.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <thread>

#include "base/random.h"
#include "base/slot_tags.h"
#include "client/slot_map.h"

namespace keelkv::client {
namespace {

constexpr Duration kTopologyTimeout = 2s;
// A primary that is silent for this long may have been replaced.
constexpr Duration kReplyTimeout = 15s;
constexpr Duration kRetryDelay = 100ms;
constexpr std::size_t kFenceIdLength = 24;
// The pause ends with the write, so this bounds only the two round trips of an attempt.
constexpr Duration kWritePause = 500ms;
constexpr int kAttemptCountWithoutPause = 2;
constexpr const char* kFenceSeconds = "86400";

bool is_unavailable(const Error& error) { return error.code == ErrorCode::kUnavailable; }

std::string make_fence_token(Slot slot, std::string_view fence_id) {
  return fmt::format("{}{}", get_slot_tag(slot), fence_id);
}

Command make_conditional_command(const Request& request, std::string_view fence_id) {
  constexpr std::ptrdiff_t kTokenArgumentCount = 4;  // IDEMPOTENT token EX seconds
  const auto wrapped_begin =
      request.command.begin() + (request.is_fenced ? 0 : kTokenArgumentCount);
  Command command(request.command.begin(), wrapped_begin);
  if (request.is_fenced)
    command = {"IDEMPOTENT", make_fence_token(request.slot, fence_id), "NOSTORE"};
  if (request.watched_key) command.insert(command.end(), {"IFWATCHED", *request.watched_key});
  if (request.pause_ms > 0)
    command.insert(command.end(), {"PAUSE", std::to_string(request.pause_ms)});
  command.insert(command.end(), wrapped_begin, request.command.end());
  return command;
}

}  // namespace

std::string make_fence_key(Slot slot) { return get_slot_tag(slot) + "keelkv-fence"; }

// It uses the token of those writes for a deletion that deletes nothing.
Request make_fence_request(Slot slot, std::string_view fence_id) {
  const std::string token = make_fence_token(slot, fence_id);
  return {slot, {"IDEMPOTENT", token, "EX", kFenceSeconds, "UNLINK", make_fence_key(slot)}};
}

ClusterClient::ClusterClient(ClusterOptions options)
    : options_(std::move(options)),
      known_addresses_(options_.seed_endpoints),
      fence_id_(generate_random_hex(kFenceIdLength)) {}

ClusterClient::~ClusterClient() = default;

Connection& ClusterClient::get_connection(const io::Endpoint& endpoint) {
  std::unique_ptr<Connection>& connection = connections_[endpoint];
  if (connection == nullptr || connection->is_closed()) {
    connection = std::make_unique<Connection>(
        loop_, endpoint, ConnectionOptions{options_.credentials, options_.database});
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
                    std::min(MonotonicClock::now() + timeout, deadline_));
  } while (!is_idle() && count_bytes() != previous_bytes);

  for (const auto& [endpoint, connection] : connections_) {
    if (connection->is_idle()) continue;
    connection->handle_close(
        {ErrorCode::kTimeout, fmt::format("no reply within {} s", to_seconds(timeout))});
  }
  std::erase_if(connections_, [](const auto& pair) { return pair.second->is_closed(); });
}

Status ClusterClient::adopt_standalone_primary(const io::Endpoint& endpoint,
                                               std::string_view info) {
  if (!info.contains("\nrole:master")) {
    return make_error(ErrorCode::kUnavailable, "{} is not a primary",
                      io::format_endpoint(endpoint));
  }
  primaries_.assign(kSlotCount, endpoint);
  // The next refresh asks this server first, so that two primaries do not alternate.
  std::ranges::rotate(known_addresses_, std::ranges::find(known_addresses_, endpoint));
  return {};
}

Result<resp::Reply> ClusterClient::fetch_slot_map(const io::Endpoint& endpoint) {
  Result<resp::Reply> reply;
  get_connection(endpoint).send_command({"CLUSTER", "SLOTS"}, reply);
  wait_for_replies(kTopologyTimeout);
  const bool may_be_endpoint = reply ? reply->elements.size() == 1
                                     : reply.error().message.contains("cluster support disabled");
  if (!may_be_endpoint) return reply;
  Result<resp::Reply> direct_reply;
  get_connection(endpoint).send_command({"CLUSTER", "SLOTS", "DIRECT"}, direct_reply);
  wait_for_replies(kTopologyTimeout);
  has_left_endpoint_ |=
      direct_reply && (!reply || resp::format_reply(*direct_reply) != resp::format_reply(*reply));
  // Other servers refuse the option.
  return direct_reply || is_unavailable(direct_reply.error()) ? direct_reply : reply;
}

void ClusterClient::explain_unreachable_shard(const io::Endpoint& endpoint,
                                              Result<resp::Reply>& reply) const {
  if (reply || !has_left_endpoint_ || connections_.contains(endpoint)) return;
  reply.error().message +=
      ". This is a shard's direct address, which must be reachable even if --address is an "
      "endpoint or a router";
}

Status ClusterClient::fetch_topology(const io::Endpoint& endpoint) {
  Result<resp::Reply> reply;
  if (options_.allows_standalone) {
    get_connection(endpoint).send_command({"INFO", "cluster", "replication"}, reply);
    wait_for_replies(kTopologyTimeout);
    if (!reply) return std::unexpected(reply.error());
    is_standalone_ = !reply->text.contains("\ncluster_enabled:1");
    if (is_standalone_) return adopt_standalone_primary(endpoint, reply->text);
  }
  reply = fetch_slot_map(endpoint);
  if (!reply) return std::unexpected(reply.error());

  KEELKV_ASSIGN_OR_RETURN(const SlotMap slot_map, parse_slot_map(*reply, endpoint));
  std::vector<io::Endpoint> primaries(kSlotCount);
  for (const auto& [slots, nodes] : slot_map) {
    std::fill(&primaries[slots.first], &primaries[slots.last] + 1, nodes.front());
    for (const io::Endpoint& node : nodes) {
      if (std::ranges::count(known_addresses_, node) == 0) known_addresses_.push_back(node);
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
  for (std::size_t attempt = known_addresses_.size(); attempt > 0; --attempt) {
    const io::Endpoint endpoint = known_addresses_.front();
    std::ranges::rotate(known_addresses_, known_addresses_.begin() + 1);
    status = fetch_topology(endpoint);
    if (status || !is_unavailable(status.error())) break;
    for (const io::Endpoint& fallback : std::exchange(options_.fallback_endpoints, {})) {
      if (std::ranges::count(known_addresses_, fallback) == 0)
        known_addresses_.insert(known_addresses_.end() - 1, fallback);
    }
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

SlotSet ClusterClient::get_shard_slots(Slot slot) const {
  SlotSet slots;
  for (Slot other = 0; other < kSlotCount; ++other)
    slots[other] = primaries_[other] == primaries_[slot];
  return slots;
}

Status ClusterClient::confirm_primaries(const SlotSet& slots) {
  if (is_standalone_) return {};
  std::vector<Request> reads;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot]) reads.push_back({slot, {"EXISTS", get_slot_tag(slot)}});
  }
  const Result<std::vector<resp::Reply>> replies = execute_all(reads);
  if (replies) return {};
  return make_error(replies.error().code, "EXISTS could not confirm the primary of a slot: {}",
                    replies.error().message);
}

Status ClusterClient::raise_fences() {
  if (unfenced_slots_.none()) return {};
  std::vector<Request> fences;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (unfenced_slots_[slot]) fences.push_back(make_fence_request(slot, fence_id_));
  }
  const std::vector<Result<resp::Reply>> replies = send_requests(fences);
  Status status;
  for (std::size_t index = 0; index < fences.size(); ++index) {
    unfenced_slots_[fences[index].slot] = !replies[index];
    if (!replies[index]) status = std::unexpected(replies[index].error());
  }
  if (status) fence_id_ = generate_random_hex(kFenceIdLength);
  return status;
}

std::vector<Result<resp::Reply>> ClusterClient::watch_keys(std::span<const Request> requests) {
  std::vector<Result<resp::Reply>> replies(requests.size());
  std::map<io::Endpoint, Result<resp::Reply>> unwatch_replies;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (!requests[index].watched_key) continue;
    const io::Endpoint& primary = primaries_[requests[index].slot];
    Connection& connection = get_connection(primary);
    if (const auto [entry, is_new] = unwatch_replies.try_emplace(primary); is_new)
      connection.send_command({"UNWATCH"}, entry->second);
    connection.send_command({"WATCH", *requests[index].watched_key}, replies[index]);
  }
  if (unwatch_replies.empty()) return replies;
  wait_for_replies(std::min(kReplyTimeout, options_.timeout));
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].watched_key && replies[index])
      replies[index] = unwatch_replies.at(primaries_[requests[index].slot]);
  }
  return replies;
}

std::vector<Result<resp::Reply>> ClusterClient::send_requests(std::span<const Request> requests) {
  std::vector<Result<resp::Reply>> replies = watch_keys(requests);
  std::vector<std::size_t> fenced_indexes;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (!replies[index]) continue;
    const Request& request = requests[index];
    Connection& connection = get_connection(primaries_[request.slot]);
    if (request.is_fenced) fenced_indexes.push_back(index);
    if (request.is_fenced || request.watched_key) {
      connection.send_command(make_conditional_command(request, fence_id_), replies[index]);
    } else {
      connection.send_command(request.command, replies[index]);
    }
  }
  wait_for_replies(std::min(kReplyTimeout, options_.timeout));
  for (std::size_t index = 0; index < requests.size(); ++index)
    explain_unreachable_shard(primaries_[requests[index].slot], replies[index]);
  for (const std::size_t index : fenced_indexes) {
    if (replies[index]) continue;
    const Error& error = replies[index].error();
    const Slot slot = requests[index].slot;
    const std::string_view cause = get_cause(error, primaries_[slot]);
    if (is_unavailable(error) && !cause.starts_with("MOVED ")) unfenced_slots_.set(slot);
  }
  return replies;
}

std::vector<Result<resp::Reply>> ClusterClient::attempt_requests(
    std::span<const Request> requests) {
  if (const Status status = raise_fences(); !status) {
    return {requests.size(), std::unexpected(status.error())};
  }
  return send_requests(requests);
}

std::vector<Result<resp::Reply>> ClusterClient::execute_once(std::span<const Request> requests) {
  std::vector<Result<resp::Reply>> replies = attempt_requests(requests);
  const auto is_refused = [&](std::size_t index) {
    return !replies[index] && requests[index].watched_key &&
           get_cause(replies[index].error(), primaries_[requests[index].slot])
               .starts_with("CHANGED ");
  };
  std::vector<std::size_t> refused_indexes;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (is_refused(index)) refused_indexes.push_back(index);
  }
  const MonotonicTime deadline = std::min(MonotonicClock::now() + options_.timeout, deadline_);
  Duration attempt_duration{};
  for (int attempt = 0; !refused_indexes.empty() && MonotonicClock::now() < deadline; ++attempt) {
    std::vector<Request> refused_requests;
    refused_requests.reserve(refused_indexes.size());
    for (const std::size_t index : refused_indexes) refused_requests.push_back(requests[index]);
    if (attempt >= kAttemptCountWithoutPause && attempt_duration < kWritePause) {
      for (Request& request : refused_requests) request.pause_ms = kWritePause / 1ms;
    }
    const MonotonicTime start_time = MonotonicClock::now();
    std::vector<Result<resp::Reply>> new_replies = attempt_requests(refused_requests);
    attempt_duration = MonotonicClock::now() - start_time;
    for (std::size_t position = 0; position < refused_indexes.size(); ++position)
      replies[refused_indexes[position]] = std::move(new_replies[position]);
    std::erase_if(refused_indexes, std::not_fn(is_refused));
  }
  for (const std::size_t index : refused_indexes) {
    replies[index] = make_error(ErrorCode::kTimeout,
                                "another client wrote key {:?} during every attempt for {} s; stop "
                                "that client, and repeat the command",
                                requests[index].watched_key.value_or("").substr(0, 200),
                                to_seconds(options_.timeout));
  }
  return replies;
}

std::vector<Result<resp::Reply>> ClusterClient::execute_on_nodes(
    std::span<const io::Endpoint> endpoints, const Command& command) {
  std::vector<Result<resp::Reply>> replies(endpoints.size());
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    get_connection(endpoints[index]).send_command(command, replies[index]);
  }
  wait_for_replies(std::min(kReplyTimeout, options_.timeout));
  return replies;
}

Result<std::vector<resp::Reply>> ClusterClient::execute_all(std::span<const Request> requests) {
  std::vector<resp::Reply> replies;
  for (Result<resp::Reply>& reply : execute_once(requests)) {
    KEELKV_ASSIGN_OR_RETURN(replies.emplace_back(), std::move(reply));
  }
  return replies;
}

Status ClusterClient::retry_while_unavailable(const std::function<Status()>& attempt) {
  Status status = attempt();
  const MonotonicTime deadline = std::min(MonotonicClock::now() + options_.timeout, deadline_);
  while (!status && is_unavailable(status.error()) && MonotonicClock::now() < deadline) {
    std::this_thread::sleep_for(kRetryDelay);
    status = refresh_topology();
    if (status) status = attempt();
  }
  return status;
}

Result<std::vector<resp::Reply>> ClusterClient::execute_idempotent(std::vector<Request> requests) {
  std::vector<resp::Reply> replies(requests.size());
  // This is where the reply of each remaining request belongs.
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

// A command without keys is not redirected, so a changed topology restarts it on all shards.
Result<std::vector<resp::Reply>> ClusterClient::broadcast_commands(
    std::span<const Command> commands, bool is_fenced) {
  // A migration follows the topology of its source by itself.
  const bool needs_confirmation = !options_.allows_standalone;
  std::vector<resp::Reply> replies;
  KEELKV_RETURN_IF_ERROR(retry_while_unavailable([&]() -> Status {
    std::vector<Request> requests;
    SlotSet first_slots;
    for (const Slot slot : list_first_slots()) {
      first_slots.set(slot);
      for (const Command& command : commands) {
        requests.push_back({slot, command, is_fenced});
        if (is_fenced && command[0] == "FUNCTION")
          requests.back().watched_key = make_fence_key(slot);
      }
    }
    // Otherwise a replica could answer, and then become the primary.
    if (needs_confirmation) KEELKV_RETURN_IF_ERROR(confirm_primaries(first_slots));
    KEELKV_ASSIGN_OR_RETURN(replies, execute_all(requests));
    return needs_confirmation ? confirm_primaries(~SlotSet()) : Status();
  }));
  return replies;
}

Result<std::vector<resp::Reply>> ClusterClient::execute_on_all_shards(const Command& command) {
  return broadcast_commands({&command, 1}, /*is_fenced=*/false);
}

Status ClusterClient::write_to_all_shards(std::span<const Command> commands) {
  KEELKV_RETURN_IF_ERROR(broadcast_commands(commands, /*is_fenced=*/true));
  return {};
}

Result<resp::Reply> ClusterClient::execute_on_key(Command command) {
  const Slot slot = get_key_slot(command[1]);
  KEELKV_ASSIGN_OR_RETURN(std::vector<resp::Reply> replies,
                          execute_idempotent({{slot, std::move(command)}}));
  return std::move(replies.front());
}

}  // namespace keelkv::client
