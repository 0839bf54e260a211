#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "bench/operation.h"
#include "bench/random_generator.h"

namespace keelkv::bench {

struct ItemRange {
  Item first = 0;
  Item end = 0;
};

// Divides the items among the threads, without splitting a match. A range may be empty.
ItemRange get_thread_items(const Options& options, std::uint32_t thread_index);

// Chooses one thread's requests and keeps the ledger of its items. A value has at most one write in
// flight, so the order of its versions is known. Performs no I/O.
class RequestGenerator {
 public:
  // Precondition: `items` is not empty.
  RequestGenerator(const Options& options, const Dataset& dataset, Ledger& ledger, ItemRange items);

  // Returns a request of the workload's mix. finish_request() must follow.
  LoadRequest generate_request(MonotonicTime intended_time);
  void finish_request(const LoadRequest& request, Outcome outcome);

  // A scan applies each of `operations` to each item. Its writes store version 0.
  void start_scan(std::span<const Operation* const> operations);
  std::optional<LoadRequest> generate_scan_request();

 private:
  // Items are drawn this far ahead of their use, to prefetch their ledger entries.
  static constexpr std::size_t kPrefetchDistance = 8;

  struct RecentWrite {
    Item item = 0;
    std::uint32_t time_ms = 0;  // This is the time of its reply, modulo 2^32.
  };

  bool has_recent_write(Item item) const;
  Item draw_skewed_item();
  Item get_ranked_item(std::uint64_t rank) const;
  Item take_item();
  std::optional<LoadRequest> continue_login();
  const Operation& draw_operation();
  std::optional<LoadRequest> generate_write(const Operation& operation);
  LoadRequest begin_write(const Operation& operation, Item item);
  LoadRequest make_request(const Operation& operation, Item item);

  const Dataset& dataset_;
  Ledger& ledger_;
  const Workload workload_;
  const ItemRange items_;
  const bool waits_for_aof_;
  const std::uint64_t scatter_factor_;
  // Depends on the seed, so that generators that share a cluster have different hot shards.
  const std::uint64_t scatter_offset_;
  // The online players are a window of ranks, which each login advances by one. In the other
  // workloads it covers all items, and `requests_per_login_` is 0.
  const std::uint64_t online_count_;
  const double cold_fraction_;
  const std::uint32_t requests_per_login_;
  std::uint64_t login_count_ = 0;
  std::uint64_t request_count_since_login_ = 0;
  const double inverse_exponent_;
  const double rank_scale_;
  RandomGenerator random_;
  std::vector<double> cumulative_weights_;
  std::array<Item, kPrefetchDistance> upcoming_items_{};
  std::size_t upcoming_index_ = 0;
  std::deque<Item> unsettled_players_;
  std::uint32_t time_ms_ = 0;  // This is the intended time of the latest request, modulo 2^32.
  // An item's index is its remainder. A collision forgets the earlier write.
  std::array<RecentWrite, 4096> recent_writes_{};

  std::span<const Operation* const> scan_operations_;
  std::uint64_t scan_position_ = 0;
};

}  // namespace keelkv::bench
