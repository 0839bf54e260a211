// The keys and prefixes that the clients of one port cache. It learns of changes from the port's
// own copy, or on an endpoint from feeds, and reports each only after it has committed. Not
// thread-safe. See journal/client-tracking.md.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/memory_budget.h"
#include "base/types.h"

namespace keelkv::server {

class ClientTracker;
class PortExecutor;

// Names an endpoint's client in the changes of a feed. The result is no tracker's ID.
constexpr std::uint64_t make_writer_id(std::uint64_t origin_id, std::uint64_t client_id) {
  return (origin_id + client_id) | (std::uint64_t{1} << 63);  // The IDs of origins are random.
}

class TrackingRegistry {
 public:
  // `budget` may be null.
  TrackingRegistry(PortExecutor& port, MemoryBudget* budget) : port_(port), budget_(budget) {}

  // The port's feeds of changed keys count as one.
  bool has_trackers() const { return !trackers_.empty() || has_feeds_; }
  std::size_t get_tracker_count() const { return trackers_.size(); }
  // Returns whether changes from before the first tracker have yet to commit. No invalidation will
  // follow them, so a read must not return an earlier version.
  bool has_unobserved_changes() const { return has_unobserved_changes_; }
  // Each client counts once for each of its keys.
  std::size_t get_item_count() const { return items_.size(); }

  // --- For ClientTracker ---

  // Returns the tracker's ID, which is never reused.
  std::uint64_t add_tracker(ClientTracker& tracker);
  void remove_tracker(std::uint64_t tracker_id);
  // Returns false if the tracker has the key already.
  bool add_key(std::string_view key, std::uint64_t tracker_id);
  // Returns whether the tracker had the key.
  bool remove_key(std::string_view key, std::uint64_t tracker_id);
  // The tracker gets no invalidation for the changes that are made while the client `executor_id`
  // is executing, or with an `executor_id` of 0, for those until the next call.
  void set_writer(std::uint64_t tracker_id, std::uint64_t executor_id) {
    writer_id_ = tracker_id;
    writing_executor_id_ = executor_id;
  }
  // On an endpoint, the tracker gets no invalidation for the changes with `writer_id`.
  void add_remote_writer(std::uint64_t writer_id, std::uint64_t tracker_id) {
    tracker_ids_by_writer_[writer_id] = tracker_id;
  }
  void remove_remote_writer(std::uint64_t writer_id) { tracker_ids_by_writer_.erase(writer_id); }
  void clear_writer() { writer_id_ = 0; }

  // --- For the port. All but the last two only queue work for send_invalidations(). ---

  void set_has_feeds(bool has_feeds);
  // Reports a change from a feed; see KeyChange.
  void add_committed_change(std::string_view key, std::uint64_t writer_id);
  void add_change(std::string_view key) { add_change(key, get_current_writer()); }
  // An expiry is no write of the client whose request has met it.
  void add_expiry(std::string_view key) {
    if (get_current_writer() != 0) add_change(key, 0);
  }
  void add_change_of_all_keys() { open_batch_ = {.has_all_keys = true}; }
  // The copy may have missed changes, or undone some that it has reported.
  void handle_discontinuity();

  void send_invalidations();
  // Returns when send_invalidations() must be called again.
  MonotonicTime get_next_deadline() const { return next_poll_time_; }

 private:
  using Item = std::pair<std::string, std::uint64_t>;
  using ItemView = std::pair<std::string_view, std::uint64_t>;
  struct ItemOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(ItemView left, ItemView right) const { return left < right; }
  };
  using ItemSet = absl::btree_set<Item, ItemOrder>;
  using KeysByTracker = std::map<std::uint64_t, std::vector<std::string>>;

  struct Batch {
    // Each change has its key, and the ID of the tracker that made it or 0.
    std::vector<Item> changes = {};
    std::size_t size_bytes = 0;
    bool has_all_keys = false;
    Lsn lsn = 0;
  };

  void begin_observation();
  void end_observation();
  std::uint64_t get_current_writer() const;
  void add_change(std::string_view key, std::uint64_t writer_id);
  void send_batch(const Batch& batch);
  void broadcast_batch(const Batch& batch, bool lists_keys) const;
  void send_keys(const KeysByTracker& keys) const;
  std::size_t compute_table_limit() const;
  // Invalidates keys that have not changed, until the table has at most `max_bytes`.
  void evict_keys(std::size_t max_bytes);
  ItemSet::iterator erase_item(ItemSet::iterator item);

  PortExecutor& port_;
  MemoryBudget* const budget_;
  MemoryReservation table_memory_{budget_, MemoryUse::kRead};
  std::map<std::uint64_t, ClientTracker*> trackers_;
  std::map<std::uint64_t, ClientTracker*> broadcast_trackers_;
  std::map<std::uint64_t, std::uint64_t> tracker_ids_by_writer_;
  bool has_feeds_ = false;
  std::uint64_t last_tracker_id_ = 0;
  std::uint64_t writer_id_ = 0;
  std::uint64_t writing_executor_id_ = 0;
  // The items of a removed tracker stay until their keys change or are evicted.
  ItemSet items_;
  std::size_t item_bytes_ = 0;
  std::string eviction_cursor_;
  bool has_unobserved_changes_ = false;
  std::optional<Lsn> unobserved_lsn_;  // This is the last of them, once that is known.
  Batch open_batch_;
  std::deque<Batch> uncommitted_batches_;
  MonotonicTime next_poll_time_ = MonotonicTime::max();
};

}  // namespace keelkv::server
