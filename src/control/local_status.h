// Maintains this node's entry in the ClusterView, and collects its changes for the other nodes.
#pragma once

#include <map>
#include <set>

#include "control/cluster_view.h"
#include "control/messages.h"
#include "control/topology.h"

namespace keelkv::control {

class LocalStatus {
 public:
  // `node` must outlive this object.
  explicit LocalStatus(NodeView& node) : node_(node) {}

  // Returns whether routing or planning should see the change at once.
  bool update_copy(CopyStatus copy, MonotonicTime now);

  // Forgets the copies that are not in `assignments`, and ignores their late reports.
  void set_assignments(const std::vector<CopyAssignment>& assignments);

  void mark_stalled_copies(MonotonicTime now);
  void mark_shutting_down();
  void set_paused(bool has_paused);
  // Returns whether that is a change.
  bool set_responds_slowly(bool responds_slowly);
  void set_drained(bool is_drained);
  void set_certificate_expiry_time(UnixMilliseconds time);
  void set_path_delays(std::vector<log::PathDelay> delays);
  // Returns whether the node has reached or left its limit, which the others need to know at once.
  bool set_resident_bytes(std::uint64_t resident_bytes);

  NodeStatus make_complete_status() const;
  // Returns what has changed since the previous call, if anything.
  std::optional<NodeStatus> take_changes();
  // Returns whether every data node needs the next result of take_changes().
  bool has_urgent_change() const { return has_urgent_change_; }

 private:
  struct ReportHistory {
    MonotonicTime report_time;
    MonotonicTime sample_time;
    std::uint64_t sampled_command_count = 0;
    std::uint64_t commands_per_second = 0;
  };

  NodeStatus make_empty_status() const;
  // Returns `is_urgent`.
  bool record_urgency(bool is_urgent);

  NodeView& node_;
  std::set<ShardId> assigned_shards_ = {kSystemShardId};
  std::map<ShardId, ReportHistory> histories_;
  std::set<ShardId> changed_shards_;
  bool has_node_changed_ = false;
  bool has_urgent_change_ = false;
};

// Applies `status` to `node`. Returns whether routing or planning should see it at once.
bool apply_node_status(NodeView& node, NodeStatus status);

}  // namespace keelkv::control
