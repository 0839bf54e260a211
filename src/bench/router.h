#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "bench/connection_pool.h"
#include "bench/random_generator.h"
#include "bench/topology.h"

namespace keelkv::bench {

// Each submitted request ends in exactly one call of the first two methods.
class RouterListener {
 public:
  virtual ~RouterListener() = default;

  virtual void handle_success(const LoadRequest& request, std::string_view replies,
                              MonotonicTime now) = 0;
  virtual void handle_failure(const LoadRequest& request, Outcome outcome,
                              std::string_view code) = 0;
  virtual void handle_retry() = 0;
};

struct RetryPolicy {
  // Counts from the request's intended time.
  Duration timeout{};
  // Otherwise a write is sent again only if it was certainly not executed.
  bool are_writes_idempotent = false;
  bool retries_refusals = true;
  bool retries_oom = false;  // A full log disk refuses writes only until the next snapshot.
  // A late reply then rarely means a failover, so the slot map is queried only once a second.
  bool expects_late_replies = false;
};

// One thread's Redis Cluster client. It follows MOVED, and asks other servers for the slot map
// while a primary does not answer.
class Router final : private PoolListener {
 public:
  Router(io::EventLoop& loop, const Options& options, const Dataset& dataset,
         const Topology& topology, RouterListener& listener);

  // Precondition: no request is pending.
  void configure(PoolLimits limits, RetryPolicy policy);

  void submit_request(const LoadRequest& request, MonotonicTime now) {
    pools_by_slot_[request.slot]->submit_request(request, now);
    flush_hook_.schedule();
  }

 private:
  // The oldest query is dropped, which gives each a timeout.
  static constexpr std::size_t kMaxQueryCount = 128;

  void handle_reply(const LoadRequest& request, std::string_view replies,
                    MonotonicTime now) override;
  void handle_error(ConnectionPool& pool, const LoadRequest& request, std::string_view error,
                    MonotonicTime now) override;
  void handle_loss(const LoadRequest& request, Outcome outcome, MonotonicTime now) override;

  ConnectionPool& get_pool(const io::Endpoint& endpoint);
  void add_known_addresses(const Topology& topology);
  void follow_redirect(ConnectionPool& pool, Slot slot, std::string_view error);
  void retry_request(const LoadRequest& request, std::string_view code, MonotonicTime now);
  void fail_or_retry(const LoadRequest& request, Outcome outcome, std::string_view code,
                     MonotonicTime now);
  void flush_pools();
  void check_pools();
  void query_slots_of_target(const io::Endpoint& target);
  void assign_slots(SlotRange slots, const io::Endpoint& primary);
  void query_topology();
  void replace_unresponsive_primaries(const Topology& topology);
  void reroute_queue(ConnectionPool& pool, MonotonicTime now);

  io::EventLoop& loop_;
  const Options& options_;
  const Dataset& dataset_;
  RouterListener& listener_;
  PoolLimits limits_;
  RetryPolicy policy_;
  std::map<io::Endpoint, std::unique_ptr<ConnectionPool>> pools_;
  std::vector<ConnectionPool*> pools_by_slot_;
  std::vector<io::Endpoint> known_addresses_;
  std::array<std::unique_ptr<TopologyQuery>, kMaxQueryCount> queries_;
  std::size_t query_count_ = 0;
  std::optional<io::Endpoint> redirect_target_;  // This is the latest one since the last check.
  MonotonicTime next_query_time_;
  RandomGenerator random_;
  io::IterationHook flush_hook_;
  io::Timer check_timer_;
};

}  // namespace keelkv::bench
