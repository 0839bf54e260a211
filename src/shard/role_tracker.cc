#include "shard/role_tracker.h"

#include "base/injection.h"
#include "base/logging.h"
#include "shard/outcome_keeper.h"

namespace keelkv::shard {

void RoleTracker::handle_leadership_started() {
  if (std::exchange(has_unresolved_term_, false)) context_.tracker->seal_term();
  context_.applied_lsn = context_.session->get_commit_lsn();
  context_.is_accepting_commands = true;
  admission_.begin_term();
  context_.tracker->begin_term(context_.applied_lsn);
  moves_.begin_term();
  forks_.abort_inherited_group();
  update_role();
  log_info("shard {}: primary in epoch {} at LSN {}", context_.get_id(), context_.get_epoch(),
           context_.applied_lsn);
}

void RoleTracker::handle_commit(Lsn commit_lsn) {
  context_.applied_lsn = commit_lsn;
  context_.database->mark_committed(commit_lsn);
  context_.outcomes->handle_commit(commit_lsn);
  if (context_.slots.commit(commit_lsn)) handle_slot_change();
  context_.tracker->advance_commit(commit_lsn);
  forks_.handle_commit(commit_lsn);
  admission_.handle_commit(commit_lsn);
  context_.schedule_database_work();
}

void RoleTracker::prepare_rollback() {
  context_.is_accepting_commands = false;
  moves_.end_term();
}

void RoleTracker::handle_leadership_ended() {
  prepare_rollback();
  has_unresolved_term_ = true;
  context_.database->roll_back_to(context_.applied_lsn);
  context_.outcomes->handle_commit(context_.applied_lsn);
  context_.outcomes->end_term();
  forks_.interrupt_requests(context_.applied_lsn);
  context_.host.schedule_background_work();
  reload_slots();
  context_.tracker->end_term();
  update_role();
  context_.host.handle_rollback();
  log_info("shard {}: no longer primary, at LSN {}", context_.get_id(), context_.applied_lsn);
}

void RoleTracker::finish_entry(Lsn last_lsn, bool is_own, bool may_have_changed_metadata) {
  context_.applied_lsn = last_lsn;
  if (may_have_changed_metadata) reload_slots();
  if (has_unresolved_term_ && is_own) {
    reach_injection_point("shard_own_entry_committed_after_demotion");
    context_.tracker->advance_commit(context_.applied_lsn);
  } else if (std::exchange(has_unresolved_term_, false)) {
    context_.tracker->seal_term();
  }
  context_.role == Role::kLoading ? update_role() : admission_.handle_log_progress();
  forks_.update_feed_hold();
  context_.schedule_database_work();
}

void RoleTracker::reload_slots() {
  store::Transaction& transaction =
      context_.database->begin({.mode = store::TransactionMode::kReplica});
  const bool has_changed = context_.slots.load(transaction);
  std::ignore = transaction.finish();
  if (has_changed) handle_slot_change();
}

void RoleTracker::handle_slot_change() {
  context_.update_served_slots();
  if (moves_.get_source().is_active()) context_.host.schedule_background_work();
  admission_.wake_slot_waiters();
  context_.host.handle_state_change();
}

void RoleTracker::update_role() {
  admission_.handle_log_progress();
  const log::SessionStatus& status = context_.session->get_status();
  Role role = Role::kLoading;
  std::string_view primary_node;
  if (context_.tracker->get_active_term_id() != 0) {
    role = Role::kPrimary;
    primary_node = context_.options.node_name;
  } else {
    const bool was_serving = context_.role != Role::kLoading;
    if (context_.rebuild_state == RebuildState::kNone &&
        (was_serving ||
         (status.is_caught_up && context_.applied_lsn >= context_.min_serving_lsn))) {
      role = Role::kReplica;
    }
    // This node's name is that of a term that has ended or has yet to begin.
    if (status.has_live_leader && status.leader_name != context_.options.node_name) {
      primary_node = status.leader_name;
    }
  }
  if (role == context_.role && primary_node == context_.primary_node &&
      context_.get_epoch() == announced_epoch_)
    return;

  context_.role = role;
  context_.update_served_slots();
  context_.primary_node = primary_node;
  announced_epoch_ = context_.get_epoch();
  if (context_.role != Role::kLoading) context_.divergence.report_recovery();
  if (!context_.primary_node.empty()) admission_.handle_known_primary();
  context_.tracker->set_primary_known(!context_.primary_node.empty());
  context_.host.handle_state_change();
}

}  // namespace keelkv::shard
