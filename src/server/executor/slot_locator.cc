#include "server/executor/slot_locator.h"

#include "log/client/election.h"

namespace keelkv::server {
namespace {

// Prefers a reachable copy to a failed primary: it holds the request until the election is over.
const control::CopyAddress* select_reachable_copy(const control::ShardRoute& route) {
  if (route.get_primary().is_reachable) return &route.get_primary();
  const auto copy = std::ranges::find_if(route.copies, &control::CopyAddress::is_serving);
  return copy == route.copies.end() ? &route.get_primary() : &*copy;
}

}  // namespace

const control::ShardRoute* SlotLocator::find_route(std::optional<Slot> slot) const {
  if (shard_ != nullptr && (!slot || owns_slot(*slot))) {
    return get_topology().find_shard(shard_->get_id());
  }
  if (!slot ||
      (shard_ != nullptr && shard_->get_slot_ownership().is_owned(*slot) && is_unverified(*slot)))
    return nullptr;
  const std::optional<ShardId> new_owner =
      shard_ == nullptr ? std::nullopt : shard_->get_slot_ownership().find_new_owner(*slot);
  const control::ShardRoute* route = new_owner ? get_topology().find_shard(*new_owner) : nullptr;
  if (route != nullptr) return route;
  route = get_topology().find_slot_owner(*slot);
  if (route == nullptr || shard_ == nullptr || route->id != shard_->get_id() ||
      shard_->get_role() != shard::Role::kPrimary) {
    return route;
  }
  // A primary knows its own slots, so this node's map lags by several moves.
  const std::optional<ShardId> recipient = shard_->get_slot_ownership().find_last_recipient(*slot);
  const control::ShardRoute* const recipient_route =
      recipient ? get_topology().find_shard(*recipient) : nullptr;
  return recipient_route != nullptr ? recipient_route : route;
}

bool SlotLocator::has_missed_move_of(Slot slot) const {
  // A frozen slot waits for the outcome of its move.
  return !get_topology().moving_slots[slot] && shard_->get_slot_ownership().is_served(slot) &&
         shard_->get_slot_ownership().get_state().finished.attempt.move_id <
             get_topology().next_move_id;
}

bool SlotLocator::was_recovered_by_force() const {
  return log::get_recovery_count(shard_->get_epoch()) > 0;
}

const control::CopyAddress* SlotLocator::find_redirection_target(std::optional<Slot> slot) const {
  const control::ShardRoute* const route = find_route(slot);
  if (route == nullptr) return nullptr;
  const bool is_own_shard = shard_ != nullptr && route->id == shard_->get_id();
  // The log knows this shard's primary sooner than the Topology does.
  const control::CopyAddress* target =
      is_own_shard ? route->find_copy(shard_->get_primary_node()) : nullptr;
  if (target == nullptr && slot && !route->has_reachable_copy_besides(node_name_)) {
    target = &route->get_primary();  // This node may be the isolated one, and the client not.
  } else if (!is_own_shard) {
    target = select_reachable_copy(*route);
  }
  return target != nullptr && target->cluster_node_id != self_.cluster_node_id ? target : nullptr;
}

const control::CopyAddress* SlotLocator::find_other_gateway(ShardId shard_id,
                                                            control::ViewId view) const {
  const control::SiteView* const site_view = get_topology().find_site_view(view);
  const control::CopyAddress* const gateway =
      site_view == nullptr ? nullptr : site_view->find_gateway(shard_id);
  return gateway != nullptr && gateway->cluster_node_id != self_.cluster_node_id ? gateway
                                                                                 : nullptr;
}

// node-redis ignores the address in MOVED, so it would return here until it gives up.
bool SlotLocator::is_draining_with(std::optional<Slot> slot, control::ViewId view) const {
  const control::CopyAddress* const gateway =
      slot && shard_ != nullptr ? find_other_gateway(shard_->get_id(), view) : nullptr;
  if (gateway == nullptr || !gateway->is_reachable) return false;
  const auto lists_slot_here = [&](const control::ShardRoute& entry) {
    const control::CopyAddress& copy = entry.get_primary();
    return copy.cluster_node_id == self_.cluster_node_id && copy.is_serving &&
           entry.slots == std::vector<SlotRange>{{*slot, *slot}};
  };
  return std::ranges::any_of(get_topology().find_site_view(view)->shards, lists_slot_here);
}

bool SlotLocator::may_have_gained_slot(Slot slot) const {
  const control::ShardRoute* const route = find_route(std::nullopt);
  // Clients send the slot that a new shard lists early long before it moves, and expect the
  // redirection of a block before its EXEC.
  return route != nullptr && get_topology().growing_shards.contains(route->id) &&
         !shard_->get_primary_node().empty() &&
         route->slots != std::vector<SlotRange>{{slot, slot}};
}

// A site's copies and maps learn of a move at different times, so each gateway may name the other.
// A message reaches the subscribers of every port, so both may serve the channel meanwhile.
bool SlotLocator::serves_channels(Slot slot, control::ViewId view) const {
  if (owns_slot(slot)) return true;
  if (view == control::kDirectView || shard_ == nullptr) return false;
  const control::ShardRoute* const owner = get_topology().find_slot_owner(slot);
  return (owner != nullptr && owner->id == shard_->get_id()) || may_have_gained_slot(slot);
}

control::CopyAddress SlotLocator::get_self(control::ViewId view) const {
  control::CopyAddress self = self_;
  if (const auto* site_view = get_topology().find_site_view(view)) {
    self.port += site_view->local_port_offset;
  }
  return self;
}

void SlotLocator::update_gateways() {
  redirected_view_mask_ = 0;
  for (const control::SiteView& view : get_topology().site_views) {
    if (shard_ != nullptr && find_other_gateway(shard_->get_id(), view.id) != nullptr) {
      redirected_view_mask_ |= 1U << view.id;
    }
  }
}

Failure SlotLocator::make_refusal(std::optional<Slot> slot, control::ViewId view) const {
  const control::ShardRoute* const route = find_route(slot);
  const control::CopyAddress* const target = view == control::kDirectView || route == nullptr
                                                 ? find_redirection_target(slot)
                                                 : find_other_gateway(route->id, view);
  if (target == nullptr) return make_unavailability(slot);
  if (slot)
    return {Outcome::kMoved, fmt::format("MOVED {} {}:{}", *slot, target->host, target->port),
            slot};
  return view == control::kDirectView
             ? Failure{Outcome::kReadOnly, std::string(kReadOnlyError)}
             : Failure{Outcome::kUnavailable, std::string(kNotPrimaryError)};
}

Failure SlotLocator::make_unavailability(std::optional<Slot> slot) const {
  return {Outcome::kUnavailable, describe_unavailability(slot)};
}

std::string SlotLocator::describe_unavailability(std::optional<Slot> slot) const {
  const control::ShardRoute* const route = find_route(slot);
  if (shard_ != nullptr && shard_->is_offloaded() && may_serve_slot(slot)) {
    return fmt::format("CLUSTERDOWN Shard {} is busy with a slow request; nothing was executed",
                       shard_->get_id());
  }
  if (!get_topology().is_initialized) return std::string(kUninitializedError);
  if (route == nullptr) {
    return slot ? "CLUSTERDOWN Hash slot not served" : "CLUSTERDOWN This port has no shard";
  }
  return fmt::format("CLUSTERDOWN Shard {} has no primary that can commit; nothing was executed",
                     route->id);
}

}  // namespace keelkv::server
