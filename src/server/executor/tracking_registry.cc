#include "server/executor/tracking_registry.h"

#include "base/injection.h"
#include "server/connection/client_connection.h"
#include "server/connection/client_tracker.h"
#include "server/executor/port_executor.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kItemOverheadBytes = 80;
constexpr std::size_t kMaxTableBytes = 32 * kMiB;
// The table may exceed its reservation by this much.
constexpr std::size_t kUnreservedBytes = 64 * kKiB;
// With this ratio, the tables of 64 ports leave a fifth of the free memory to large reads.
constexpr std::int64_t kAvailableBytesPerTableByte = 16;
// This limits the size of one step's batches, multiplied by the number of BCAST clients.
constexpr std::size_t kMaxBroadcastBytes = 16 * kMiB;
constexpr Duration kBudgetPollInterval = 100ms;
// More changes at once invalidate all keys, so that their lookups cannot stall the worker.
constexpr std::size_t kMaxBatchBytes = 1 * kMiB;
constexpr Duration kCommitPollInterval = 250us;

}  // namespace

void TrackingRegistry::begin_observation() {
  if (port_.get_role() != shard::Role::kPrimary) return;
  has_unobserved_changes_ = true;
  unobserved_lsn_.reset();
  port_.schedule_invalidations();
}

void TrackingRegistry::set_has_feeds(bool has_feeds) {
  if (has_feeds && !has_trackers()) begin_observation();
  if (std::exchange(has_feeds_, has_feeds) && !has_trackers()) end_observation();
}

std::uint64_t TrackingRegistry::add_tracker(ClientTracker& tracker) {
  if (!has_trackers()) begin_observation();
  trackers_.emplace(++last_tracker_id_, &tracker);
  if (tracker.get_options().is_broadcast) broadcast_trackers_.emplace(last_tracker_id_, &tracker);
  port_.update_key_observer();
  return last_tracker_id_;
}

void TrackingRegistry::remove_tracker(std::uint64_t tracker_id) {
  trackers_.erase(tracker_id);
  broadcast_trackers_.erase(tracker_id);
  if (!has_trackers()) end_observation();
}

void TrackingRegistry::end_observation() {
  clear_writer();
  items_.clear();
  item_bytes_ = 0;
  table_memory_.resize(0);
  open_batch_ = {};
  uncommitted_batches_.clear();
  has_unobserved_changes_ = false;
  next_poll_time_ = MonotonicTime::max();
}

bool TrackingRegistry::add_key(std::string_view key, std::uint64_t tracker_id) {
  if (items_.contains(ItemView(key, tracker_id))) return false;
  items_.emplace(key, tracker_id);
  item_bytes_ += kItemOverheadBytes + key.size();
  if (item_bytes_ > table_memory_.get_size_bytes() + kUnreservedBytes)
    port_.schedule_invalidations();
  return true;
}

bool TrackingRegistry::remove_key(std::string_view key, std::uint64_t tracker_id) {
  const auto item = items_.find(ItemView(key, tracker_id));
  if (item == items_.end()) return false;
  erase_item(item);
  return true;
}

TrackingRegistry::ItemSet::iterator TrackingRegistry::erase_item(ItemSet::iterator item) {
  item_bytes_ -= kItemOverheadBytes + item->first.size();
  return items_.erase(item);
}

std::uint64_t TrackingRegistry::get_current_writer() const {
  if (writer_id_ == 0 || writing_executor_id_ == 0) return writer_id_;
  const Session* const executor = port_.find_session(writing_executor_id_);
  const bool is_executing =
      executor != nullptr && executor->get_request_state() == RequestState::kExecuting;
  return is_executing ? writer_id_ : 0;
}

// The key is looked up only after the commit, because a read until then may return the old version.
void TrackingRegistry::add_change(std::string_view key, std::uint64_t writer_id) {
  if (open_batch_.has_all_keys) return;
  port_.schedule_invalidations();
  const ItemView change(key, writer_id);
  if (!open_batch_.changes.empty() && ItemView(open_batch_.changes.back()) == change) return;
  open_batch_.size_bytes += kItemOverheadBytes + key.size();
  if (open_batch_.size_bytes > kMaxBatchBytes) return add_change_of_all_keys();
  open_batch_.changes.emplace_back(change);
}

// A read that is registered later returns this change, so it needs no invalidation.
void TrackingRegistry::add_committed_change(std::string_view key, std::uint64_t writer_id) {
  if (broadcast_trackers_.empty()) {
    const auto item = items_.lower_bound(ItemView(key, 0));
    if (item == items_.end() || item->first != key) return;
  }
  const auto writer = tracker_ids_by_writer_.find(writer_id);
  add_change(key, writer == tracker_ids_by_writer_.end() ? 0 : writer->second);
}

void TrackingRegistry::handle_discontinuity() {
  if (!has_trackers()) return;
  port_.schedule_invalidations();
  // A primary that continues its term can still commit the changes.
  if (port_.get_role() != shard::Role::kPrimary) {
    open_batch_ = {};
    uncommitted_batches_.clear();
    has_unobserved_changes_ = false;
  }
  uncommitted_batches_.push_front({.has_all_keys = true});
}

void TrackingRegistry::send_invalidations() {
  const shard::Shard* const shard = port_.find_shard();
  // A request on the offload thread reports changes before it has a record.
  if ((open_batch_.has_all_keys || !open_batch_.changes.empty()) &&
      (shard == nullptr || !shard->is_offloaded())) {
    if (port_.get_role() == shard::Role::kPrimary &&
        !reach_injection_point("bug_invalidate_before_commit")) {
      open_batch_.lsn = shard->get_applied_lsn();
    }
    uncommitted_batches_.push_back(std::exchange(open_batch_, {}));
  }
  const Lsn commit_lsn = shard == nullptr ? Lsn() : shard->get_committed_state_lsn();
  if (has_unobserved_changes_ && shard != nullptr && !shard->is_offloaded()) {
    if (!unobserved_lsn_) unobserved_lsn_ = shard->get_applied_lsn();
    has_unobserved_changes_ = commit_lsn < *unobserved_lsn_;
  }
  std::size_t broadcast_bytes = 0;
  while (!uncommitted_batches_.empty() && uncommitted_batches_.front().lsn <= commit_lsn) {
    const Batch& batch = uncommitted_batches_.front();
    if (has_feeds_) {
      batch.has_all_keys ? port_.get_feeds().send_change_of_all_keys()
                         : port_.get_feeds().send_changes(batch.changes);
    }
    send_batch(batch);
    broadcast_bytes += batch.size_bytes * broadcast_trackers_.size();
    if (!batch.has_all_keys) broadcast_batch(batch, broadcast_bytes <= kMaxBroadcastBytes);
    uncommitted_batches_.pop_front();
  }
  // A table whose limit has fallen shrinks in several steps.
  const std::size_t max_bytes = compute_table_limit();
  evict_keys(std::max(max_bytes + kMaxBatchBytes, table_memory_.get_size_bytes()) - kMaxBatchBytes);
  table_memory_.resize(item_bytes_);
  const bool is_waiting = !uncommitted_batches_.empty() || open_batch_.has_all_keys ||
                          !open_batch_.changes.empty() || item_bytes_ > max_bytes ||
                          has_unobserved_changes_;
  next_poll_time_ = port_.read_clock() + (is_waiting ? kCommitPollInterval : kBudgetPollInterval);
}

std::size_t TrackingRegistry::compute_table_limit() const {
  if (budget_ == nullptr) return kMaxTableBytes;
  return std::clamp<std::int64_t>(
      budget_->get_available_bytes(MemoryUse::kRead) / kAvailableBytesPerTableByte,
      kUnreservedBytes, kMaxTableBytes);
}

void TrackingRegistry::send_batch(const Batch& batch) {
  if (batch.has_all_keys) {
    items_.clear();
    item_bytes_ = 0;
    for (const auto& [id, tracker] : trackers_) tracker->send_invalidation(std::nullopt);
    return;
  }
  KeysByTracker keys;
  for (const auto& [key, writer_id] : batch.changes) {
    for (auto item = items_.lower_bound(ItemView(key, 0));
         item != items_.end() && item->first == key;) {
      if (item->second == writer_id) {
        ++item;
      } else {
        keys[item->second].push_back(key);
        item = erase_item(item);
      }
    }
  }
  send_keys(keys);
}

void TrackingRegistry::broadcast_batch(const Batch& batch, bool lists_keys) const {
  std::vector<std::string_view> keys;
  for (const auto& [id, tracker] : broadcast_trackers_) {
    if (!lists_keys) {
      tracker->send_invalidation(std::nullopt);
      continue;
    }
    keys.clear();
    for (const auto& [key, writer_id] : batch.changes) {
      if (id != writer_id && tracker->is_subscribed_to(key)) keys.push_back(key);
    }
    if (!keys.empty()) tracker->send_invalidation(keys);
  }
}

void TrackingRegistry::send_keys(const KeysByTracker& keys) const {
  for (const auto& [id, names] : keys) {
    if (const auto tracker = trackers_.find(id); tracker != trackers_.end()) {
      tracker->second->send_invalidation(std::vector<std::string_view>(names.begin(), names.end()));
    }
  }
}

void TrackingRegistry::evict_keys(std::size_t max_bytes) {
  if (item_bytes_ <= max_bytes) return;
  KeysByTracker keys;
  for (auto item = items_.lower_bound(ItemView(eviction_cursor_, 0)); item_bytes_ > max_bytes;
       item = erase_item(item)) {
    if (item == items_.end()) item = items_.begin();
    eviction_cursor_ = keys[item->second].emplace_back(item->first);
  }
  send_keys(keys);
}

}  // namespace keelkv::server
