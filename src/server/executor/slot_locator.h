#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "server/executor/failure.h"
#include "server/shared_state.h"
#include "shard/shard.h"

namespace keelkv::server {

inline constexpr std::string_view kReadOnlyError =
    "READONLY You can't write against a read only replica.";

inline constexpr std::string_view kNotPrimaryError =
    "CLUSTERDOWN This node is not the primary of its shard; nothing was executed";

inline constexpr std::string_view kUninitializedError =
    "CLUSTERDOWN This node has not read the cluster map";

// Decides whether a request belongs to the shard of one port, and where to redirect it otherwise.
class SlotLocator {
 public:
  // `state` and the bytes of `node_name` must outlive the locator.
  SlotLocator(const SharedState& state, std::string_view node_name, control::CopyAddress self)
      : state_(state), node_name_(node_name), self_(std::move(self)) {}

  // The shard is null while the port has no copy.
  shard::Shard* find_shard() const { return shard_; }
  void set_shard(shard::Shard* shard) { shard_ = shard; }
  const control::CopyAddress& get_self() const { return self_; }
  void set_self(const control::CopyAddress& self) { self_ = self; }

  bool owns_slot(Slot slot) const {
    if (shard_ == nullptr || !shard_->get_slot_ownership().is_owned(slot) || is_unverified(slot))
      return false;
    const control::ShardRoute* const owner = get_topology().find_slot_owner(slot);
    return owner == nullptr || owner->id == shard_->get_id() || !has_missed_move_of(slot);
  }
  // See Topology::unverified_slots. Precondition of both: the port has a shard.
  bool is_unverified(Slot slot) const {
    return get_topology().unverified_slots[slot] && was_recovered_by_force();
  }
  bool may_have_unverified_slots() const {
    return get_topology().unverified_slots.any() && was_recovered_by_force();
  }
  // Returns whether the request is for this port's shard, which then decides on its admission.
  bool may_serve_slot(const std::optional<Slot>& slot) const {
    return shard_ != nullptr &&
           (!slot || owns_slot(*slot) || find_route(slot) == find_route(std::nullopt));
  }
  // Returns the shard that owns `slot`, or this port's own shard for no slot. May return null.
  const control::ShardRoute* find_route(std::optional<Slot> slot) const;
  // Returns this port as the clients of `view` know it.
  control::CopyAddress get_self(control::ViewId view) const;
  // Returns whether this port is the gateway of site view `view` for the request.
  bool may_forward(const std::optional<Slot>& slot, control::ViewId view) const {
    return (is_gateway(view) || is_draining_with(slot, view)) &&
           (may_serve_slot(slot) || (slot && may_have_gained_slot(*slot)));
  }
  // Returns whether this port executes SPUBLISH and SSUBSCRIBE in `slot` for the clients of `view`.
  bool serves_channels(Slot slot, control::ViewId view) const;
  bool is_gateway(control::ViewId view) const {
    return (redirected_view_mask_ & (1U << view)) == 0;
  }
  // Call this after the topology, the shard or the port's endpoint has changed.
  void update_gateways();
  // Returns the failure of a request that was not executed: kMoved, kReadOnly or kUnavailable.
  Failure make_refusal(std::optional<Slot> slot, control::ViewId view = control::kDirectView) const;
  // Works like make_refusal(), but always returns kUnavailable.
  Failure make_unavailability(std::optional<Slot> slot) const;

 private:
  const control::Topology& get_topology() const { return *state_.topology; }
  // Returns whether the map, which has another owner for `slot`, is more recent than the shard. A
  // forced recovery can bring back slots that have moved away.
  [[gnu::cold]] bool has_missed_move_of(Slot slot) const;
  [[gnu::cold]] bool was_recovered_by_force() const;
  std::string describe_unavailability(std::optional<Slot> slot) const;
  const control::CopyAddress* find_redirection_target(std::optional<Slot> slot) const;
  // Returns whether this port is a former gateway that `view` still lists with `slot`.
  [[gnu::cold]] bool is_draining_with(std::optional<Slot> slot, control::ViewId view) const;
  // Returns whether the primary may own `slot` although this copy and the map do not show it yet.
  // The source redirects here by then, so only the primary can decide.
  bool may_have_gained_slot(Slot slot) const;
  // Returns null if the gateway is unknown or is this port.
  const control::CopyAddress* find_other_gateway(ShardId shard_id, control::ViewId view) const;

  shard::Shard* shard_ = nullptr;
  std::uint32_t redirected_view_mask_ = 0;  // Bit v is set if view v names another gateway.
  const SharedState& state_;
  const std::string_view node_name_;
  control::CopyAddress self_;
};

}  // namespace keelkv::server
