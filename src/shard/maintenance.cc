#include "shard/maintenance.h"

#include "shard/outcome_keeper.h"

namespace keelkv::shard {

void Maintenance::tick() {
  context_.refresh_time();
  context_.tracker->expire_waiters(context_.now);
  if (context_.is_offloaded()) {
    context_.offload->has_deferred_tick = true;
    return;
  }
  if (context_.is_accepting_commands && !context_.session->is_backlog_full()) {
    context_.divergence.record_clock_offset(
        context_.read_unix_time() - (context_.now.time_since_epoch() / 1ms), context_.now);
    context_.outcomes->tick();
    if (context_.divergence.try_schedule_digest(context_.session->get_last_lsn(), context_.now)) {
      context_.session->append(encode_digest_record(context_.database->get_ordered_digest()));
      context_.last_digest_record = {context_.session->get_last_lsn(),
                                     context_.tracker->get_active_term_id()};
    }
    expiry_.schedule_expiry();
  }
  if (context_.rebuild_state == RebuildState::kScheduled) context_.host.schedule_background_work();
  moves_.tick(context_.now);
  context_.database->tick(context_.now);
  forks_.tick();
  context_.schedule_database_work();
}

bool Maintenance::run_background_step() {
  if (context_.is_offloaded()) return false;
  context_.gated_actions.run_released();
  if (context_.rebuild_state == RebuildState::kScheduled) rebuilder_.start_rebuild();
  const bool is_expiring = expiry_.is_due() && expiry_.run_step();
  if (context_.database->has_background_work()) context_.database->run_background_step();
  const bool is_streaming = moves_.run_step();
  const bool has_task_ended = context_.has_task_ended->exchange(false);
  if (has_task_ended) context_.database->resume_merging();
  const bool is_logging = forks_.run_step(has_task_ended);
  return is_expiring || is_streaming || is_logging || context_.database->has_background_work();
}

void Maintenance::handle_clock_sample() {
  // A primary whose clock has stopped gets no further tick that would extend its short deadlines.
  if (context_.is_accepting_commands && context_.host.read_monotonic_clock() == context_.now &&
      context_.read_unix_time() > context_.time.now_ms) {
    expiry_.set_due();
    context_.host.schedule_background_work();
  }
}

}  // namespace keelkv::shard
