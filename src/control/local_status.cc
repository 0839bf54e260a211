#include "control/local_status.h"

namespace keelkv::control {
namespace {

constexpr Duration kRateInterval = 1s;
constexpr Duration kStallTimeout = 2s;

// Returns whether the change is urgent.
bool store_copy(NodeView& node, CopyStatus copy) {
  const auto [entry, is_new] = node.copies.try_emplace(copy.shard_id);
  CopyStatus& stored = entry->second;
  const bool is_urgent = is_new || stored.role != copy.role || stored.epoch != copy.epoch ||
                         stored.finished_move_id != copy.finished_move_id ||
                         stored.used_view_mask != copy.used_view_mask ||
                         stored.committed_digest != copy.committed_digest ||
                         stored.latest_import_move_id != copy.latest_import_move_id;
  stored = std::move(copy);
  return is_urgent;
}

// Returns whether the change is urgent.
bool store_resident_bytes(NodeView& node, std::uint64_t resident_bytes) {
  const bool was_full = node.get_free_memory_bytes() == 0;
  node.resident_bytes = resident_bytes;
  return was_full != (node.get_free_memory_bytes() == 0);
}

}  // namespace

bool LocalStatus::update_copy(CopyStatus copy, MonotonicTime now) {
  if (!assigned_shards_.contains(copy.shard_id)) return false;
  ReportHistory& history = histories_[copy.shard_id];
  history.report_time = now;
  if (const Duration elapsed = now - history.sample_time; elapsed >= kRateInterval) {
    const std::uint64_t count = std::max(copy.command_count, history.sampled_command_count);
    history.commands_per_second = (count - history.sampled_command_count) / to_seconds(elapsed);
    history.sampled_command_count = copy.command_count;
    history.sample_time = now;
  }
  copy.commands_per_second = history.commands_per_second;

  const auto stored = node_.copies.find(copy.shard_id);
  if (stored != node_.copies.end() && stored->second == copy) return false;
  changed_shards_.insert(copy.shard_id);
  return record_urgency(store_copy(node_, std::move(copy)));
}

void LocalStatus::set_assignments(const std::vector<CopyAssignment>& assignments) {
  std::set<ShardId> assigned_shards = {kSystemShardId};
  for (const CopyAssignment& assignment : assignments) assigned_shards.insert(assignment.shard_id);
  for (const ShardId id : assigned_shards_) {
    if (assigned_shards.contains(id)) continue;
    node_.copies.erase(id);
    histories_.erase(id);
    has_urgent_change_ = true;
    changed_shards_.insert(id);
  }
  assigned_shards_ = std::move(assigned_shards);
}

void LocalStatus::mark_stalled_copies(MonotonicTime now) {
  for (auto& [id, copy] : node_.copies) {
    if (now - histories_[id].report_time >= kStallTimeout &&
        !std::exchange(copy.is_stalled, true)) {
      changed_shards_.insert(id);
    }
  }
}

void LocalStatus::mark_shutting_down() {
  node_.is_shutting_down = true;
  has_node_changed_ = has_urgent_change_ = true;
}

void LocalStatus::set_paused(bool has_paused) {
  has_node_changed_ |= std::exchange(node_.has_paused, has_paused) != has_paused;
}

bool LocalStatus::set_responds_slowly(bool responds_slowly) {
  const bool has_changed = std::exchange(node_.responds_slowly, responds_slowly) != responds_slowly;
  has_node_changed_ |= has_changed;
  return record_urgency(has_changed);
}

void LocalStatus::set_drained(bool is_drained) {
  has_node_changed_ |= record_urgency(std::exchange(node_.is_drained, is_drained) != is_drained);
}

void LocalStatus::set_certificate_expiry_time(UnixMilliseconds time) {
  has_node_changed_ |= std::exchange(node_.certificate_expiry_time, time) != time;
}

bool LocalStatus::set_resident_bytes(std::uint64_t resident_bytes) {
  has_node_changed_ = true;
  return record_urgency(store_resident_bytes(node_, resident_bytes));
}

void LocalStatus::set_path_delays(std::vector<log::PathDelay> delays) {
  has_node_changed_ |= node_.path_delays != delays;
  node_.path_delays = std::move(delays);
}

bool LocalStatus::record_urgency(bool is_urgent) {
  has_urgent_change_ |= is_urgent;
  return is_urgent;
}

NodeStatus LocalStatus::make_complete_status() const {
  NodeStatus status = make_empty_status();
  for (const auto& [id, copy] : node_.copies) status.changed_copies.push_back(copy);
  return status;
}

std::optional<NodeStatus> LocalStatus::take_changes() {
  has_urgent_change_ = false;
  if (!std::exchange(has_node_changed_, false) && changed_shards_.empty()) return std::nullopt;
  NodeStatus status = make_empty_status();
  for (const ShardId id : std::exchange(changed_shards_, {})) {
    if (const auto copy = node_.copies.find(id); copy != node_.copies.end()) {
      status.changed_copies.push_back(copy->second);
    } else {
      status.removed_copies.push_back(id);
    }
  }
  return status;
}

NodeStatus LocalStatus::make_empty_status() const {
  return {.version = node_.version,
          .memory_capacity_bytes = node_.capacity_bytes,
          .resident_bytes = node_.resident_bytes,
          .is_shutting_down = node_.is_shutting_down,
          .certificate_expiry_time = node_.certificate_expiry_time,
          .path_delays = node_.path_delays,
          .has_paused = node_.has_paused,
          .responds_slowly = node_.responds_slowly,
          .is_drained = node_.is_drained,
          .endpoint_ports = node_.endpoint_ports.value_or(EndpointPorts())};
}

bool apply_node_status(NodeView& node, NodeStatus status) {
  bool is_urgent = node.is_shutting_down != status.is_shutting_down;
  node.version = std::move(status.version);
  node.supported_version = status.supported_version;
  node.capacity_bytes = status.memory_capacity_bytes;
  is_urgent |= store_resident_bytes(node, status.resident_bytes);
  node.certificate_expiry_time = status.certificate_expiry_time;
  node.is_shutting_down = status.is_shutting_down;
  node.has_paused = status.has_paused;
  is_urgent |=
      std::exchange(node.responds_slowly, status.responds_slowly) != status.responds_slowly;
  is_urgent |= std::exchange(node.is_drained, status.is_drained) != status.is_drained;
  is_urgent |= std::exchange(node.endpoint_ports, status.endpoint_ports) != status.endpoint_ports;
  node.path_delays = std::move(status.path_delays);
  for (CopyStatus& copy : status.changed_copies) is_urgent |= store_copy(node, std::move(copy));
  for (const ShardId id : status.removed_copies) is_urgent |= node.copies.erase(id) > 0;
  return is_urgent;
}

}  // namespace keelkv::control
