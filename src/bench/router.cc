#include "bench/router.h"

#include <algorithm>
#include <set>

#include "base/random.h"

namespace keelkv::bench {
namespace {

constexpr Duration kCheckInterval = 10ms;
// While a primary does not answer, each check asks one server for the slot map.
constexpr Duration kFailoverCheckInterval = 2500us;
// Each query has its own handshake, and more of them would keep the servers unresponsive.
constexpr Duration kTlsQueryInterval = 100ms;
// Each query opens a connection, so frequent ones from many generators would overload the servers.
constexpr Duration kLateReplyQueryInterval = 1s;
// These promise that the command was not executed, and that it may succeed later.
constexpr auto kRetryCodes =
    std::to_array<std::string_view>({"UNAVAILABLE", "ASK", "TRYAGAIN", "CLUSTERDOWN", "LOADING",
                                     "READONLY", "MASTERDOWN", "NOREPLICAS"});
constexpr auto kRefusalCodes = std::to_array<std::string_view>({"OOM", "NOAUTH", "NOPERM"});
constexpr std::string_view kBlockOomPrefix = "EXECABORT Transaction discarded because of: OOM ";

bool is_one_of(std::string_view code, std::span<const std::string_view> codes) {
  return std::ranges::find(codes, code) != codes.end();
}

}  // namespace

Router::Router(io::EventLoop& loop, const Options& options, const Dataset& dataset,
               const Topology& topology, RouterListener& listener)
    : loop_(loop),
      options_(options),
      dataset_(dataset),
      listener_(listener),
      pools_by_slot_(kSlotCount, &get_pool(topology.front().endpoints.front())),
      known_addresses_(options.seed_endpoints),
      random_(generate_random_integer()),
      flush_hook_(loop, [this] { flush_pools(); }),
      check_timer_(loop, [this] { check_pools(); }) {
  for (const auto& [slots, endpoints] : topology) assign_slots(slots, endpoints.front());
  add_known_addresses(topology);
  check_timer_.start_after(kCheckInterval);
}

void Router::configure(PoolLimits limits, RetryPolicy policy) {
  policy_ = policy;
  if (std::exchange(limits_, limits) == limits) return;
  for (const auto& [endpoint, pool] : pools_) pool->set_limits(limits);
}

void Router::handle_reply(const LoadRequest& request, std::string_view replies, MonotonicTime now) {
  listener_.handle_success(request, replies, now);
  flush_hook_.schedule();
}

void Router::handle_error(ConnectionPool& pool, const LoadRequest& request, std::string_view error,
                          MonotonicTime now) {
  flush_hook_.schedule();
  const std::string_view code = error.substr(0, error.find(' '));
  const bool is_oom = code == "OOM" || error.starts_with(kBlockOomPrefix);
  if (code == "MOVED") {
    follow_redirect(pool, request.slot, error);
    retry_request(request, code, now);
  } else if (code == "NOSCRIPT") {
    LoadRequest with_script = request;
    with_script.sends_script_body = true;
    retry_request(with_script, code, now);
  } else if (is_one_of(code, kRetryCodes) || (is_oom && policy_.retries_oom)) {
    if (!policy_.retries_refusals) {
      return listener_.handle_failure(request, Outcome::kNotExecuted, code);
    }
    pool.back_off(now);
    retry_request(request, code, now);
  } else if (code == "UNCERTAIN") {
    fail_or_retry(request, Outcome::kUnknown, code, now);
  } else {
    const bool is_refusal = is_one_of(code, kRefusalCodes);
    listener_.handle_failure(request, is_refusal ? Outcome::kNotExecuted : Outcome::kUnknown,
                             error);
  }
}

void Router::handle_loss(const LoadRequest& request, Outcome outcome, MonotonicTime now) {
  fail_or_retry(request, outcome, "connection lost", now);
}

ConnectionPool& Router::get_pool(const io::Endpoint& endpoint) {
  std::unique_ptr<ConnectionPool>& pool = pools_[endpoint];
  if (!pool) {
    PoolListener& listener = *this;
    pool = std::make_unique<ConnectionPool>(loop_, endpoint, options_, dataset_, listener);
    pool->set_limits(limits_);
  }
  return *pool;
}

void Router::add_known_addresses(const Topology& topology) {
  std::set<io::Endpoint> endpoints(known_addresses_.begin(), known_addresses_.end());
  for (const SlotOwners& owners : topology) {
    endpoints.insert(owners.endpoints.begin(), owners.endpoints.end());
  }
  known_addresses_.assign(endpoints.begin(), endpoints.end());
}

void Router::follow_redirect(ConnectionPool& pool, Slot slot, std::string_view error) {
  const Result<io::Endpoint> endpoint = io::parse_endpoint(error.substr(error.rfind(' ') + 1));
  // A late redirect from an earlier owner must not undo a newer one.
  if (!endpoint || pools_by_slot_[slot] != &pool) return;
  pools_by_slot_[slot] = &get_pool(*endpoint);
  if (options_.reloads_slot_map) redirect_target_ = *endpoint;
}

// Stock clients also reload the slot map after a redirect.
void Router::query_slots_of_target(const io::Endpoint& target) {
  queries_[query_count_++ % kMaxQueryCount] = std::make_unique<TopologyQuery>(
      loop_, target, options_, [this, target](const Result<Topology>& topology) {
        if (!topology) return;
        for (const auto& [slots, endpoints] : *topology) {
          if (endpoints.front() == target) assign_slots(slots, target);
        }
      });
}

void Router::assign_slots(SlotRange slots, const io::Endpoint& primary) {
  std::fill(&pools_by_slot_[slots.first], &pools_by_slot_[slots.last] + 1, &get_pool(primary));
}

void Router::retry_request(const LoadRequest& request, std::string_view code, MonotonicTime now) {
  if (now - request.intended_time > policy_.timeout) {
    listener_.handle_failure(request, Outcome::kNotExecuted, code);
  } else {
    listener_.handle_retry();
    submit_request(request, now);
  }
}

void Router::fail_or_retry(const LoadRequest& request, Outcome outcome, std::string_view code,
                           MonotonicTime now) {
  if (outcome != Outcome::kUnknown || !request.operation->is_write())
    return retry_request(request, code, now);
  if (!policy_.are_writes_idempotent && !request.operation->has_token)
    return listener_.handle_failure(request, outcome, code);
  LoadRequest resend = request;
  resend.may_have_executed = true;
  retry_request(resend, code, now);
}

void Router::flush_pools() {
  const MonotonicTime now = MonotonicClock::now();
  for (const auto& [endpoint, pool] : pools_) pool->flush_queue(now);
}

void Router::check_pools() {
  const MonotonicTime now = MonotonicClock::now();
  bool has_unresponsive_pool = false;
  for (const auto& [endpoint, pool] : pools_) {
    std::deque<LoadRequest>& queue = pool->get_queue();
    for (; !queue.empty() && now - queue.front().intended_time > policy_.timeout;
         queue.pop_front()) {
      listener_.handle_failure(queue.front(), Outcome::kNotExecuted, "timeout before sending");
    }
    pool->close_stalled_connections(now - options_.request_timeout, now);
    // A load without retries is meant to overload the servers, so it expects late replies.
    has_unresponsive_pool |= policy_.retries_refusals && pool->is_unresponsive(now);
  }
  if (has_unresponsive_pool && now >= next_query_time_) {
    query_topology();
    if (options_.connection.tls) next_query_time_ = now + kTlsQueryInterval;
    if (policy_.expects_late_replies) next_query_time_ = now + kLateReplyQueryInterval;
  }
  if (const auto target = std::exchange(redirect_target_, {})) query_slots_of_target(*target);
  check_timer_.start_after(has_unresponsive_pool ? kFailoverCheckInterval : kCheckInterval);
  flush_hook_.schedule();
}

void Router::query_topology() {
  const io::Endpoint& endpoint = known_addresses_[random_.generate_below(known_addresses_.size())];
  queries_[query_count_++ % kMaxQueryCount] = std::make_unique<TopologyQuery>(
      loop_, endpoint, options_, [this](const Result<Topology>& topology) {
        if (topology) replace_unresponsive_primaries(*topology);
      });
}

// An isolated server has an old slot map, so a primary that answers is never replaced.
void Router::replace_unresponsive_primaries(const Topology& topology) {
  const MonotonicTime now = MonotonicClock::now();
  std::set<ConnectionPool*> replaced_pools;
  for (const auto& [slots, endpoints] : topology) {
    ConnectionPool* const primary = &get_pool(endpoints.front());
    for (std::size_t slot = slots.first; slot <= slots.last; ++slot) {
      if (pools_by_slot_[slot] != primary && pools_by_slot_[slot]->is_unresponsive(now)) {
        replaced_pools.insert(std::exchange(pools_by_slot_[slot], primary));
      }
    }
  }
  for (ConnectionPool* pool : replaced_pools) reroute_queue(*pool, now);
  if (!replaced_pools.empty()) add_known_addresses(topology);
}

void Router::reroute_queue(ConnectionPool& pool, MonotonicTime now) {
  for (const LoadRequest& request : std::exchange(pool.get_queue(), {}))
    submit_request(request, now);
}

}  // namespace keelkv::bench
