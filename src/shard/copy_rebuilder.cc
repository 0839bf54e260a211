#include "shard/copy_rebuilder.h"

#include "base/check.h"
#include "base/logging.h"
#include "shard/outcome_keeper.h"

namespace keelkv::shard {
namespace {

// Keeps a log that this copy cannot apply from being replayed in a tight loop.
constexpr Duration kMinRebuildInterval = 1s;

}  // namespace

void CopyRebuilder::report_corruption(const Error& cause) {
  if (context_.is_offloaded())
    return context_.defer_event([this, cause] { report_corruption(cause); });
  log_error("shard {}: rebuilding this copy: {}", context_.get_id(), cause.message);
  cause.code == ErrorCode::kNoSpace ? context_.host.handle_memory_overflow(context_.applied_lsn + 1)
                                    : context_.divergence.report_rebuild(cause);
  discard_copy();
}

void CopyRebuilder::set_unloaded(bool is_unloaded) {
  is_unloaded_ = is_unloaded;
  if (context_.rebuild_state != RebuildState::kNone)
    context_.rebuild_state = RebuildState::kScheduled;
  if (is_unloaded) discard_copy();
}

void CopyRebuilder::discard_copy() {
  if (context_.is_offloaded()) return context_.defer_event([this] { discard_copy(); });
  if (context_.session->is_leader()) {
    must_rebuild_after_term_ = true;
    context_.hand_over({});
  } else {
    schedule_rebuild();
  }
}

void CopyRebuilder::handle_snapshot_required(bool has_diverged) {
  if (context_.is_offloaded())
    return context_.defer_event([=, this] { handle_snapshot_required(has_diverged); });
  schedule_rebuild();
  if (has_diverged) context_.min_serving_lsn = 0;
}

void CopyRebuilder::handle_leadership_ended() {
  if (std::exchange(must_rebuild_after_term_, false)) schedule_rebuild();
}

void CopyRebuilder::schedule_rebuild() {
  context_.session->pause_feed();
  context_.min_serving_lsn = std::max(context_.min_serving_lsn, context_.applied_lsn);
  roles_.forget_unresolved_term();
  if (context_.rebuild_state == RebuildState::kNone)
    context_.rebuild_state = RebuildState::kScheduled;
  roles_.update_role();
  context_.host.schedule_background_work();
}

void CopyRebuilder::start_rebuild() {
  if (is_unloaded_) {
    context_.rebuild_state = RebuildState::kUnloaded;
    return replace_database(std::make_unique<store::Database>());
  }
  context_.refresh_time();
  if (context_.now < next_rebuild_time_) return;
  next_rebuild_time_ = context_.now + kMinRebuildInterval;
  context_.rebuild_state = RebuildState::kLoading;
  auto empty_database = std::make_unique<store::Database>();
  if (const Lsn snapshot_lsn = context_.session->get_status().snapshot.lsn; snapshot_lsn == 0) {
    install_database(std::move(empty_database), {}, nullptr);
  } else {
    replace_database(std::move(empty_database));
    context_.host.load_snapshot(snapshot_lsn);
  }
}

void CopyRebuilder::install_database(std::unique_ptr<store::Database> database,
                                     log::Position position,
                                     std::unique_ptr<OutcomeTable> outcomes) {
  KEELKV_CHECK(context_.rebuild_state == RebuildState::kLoading);
  replace_database(std::move(database));
  if (outcomes) context_.outcomes->get_table() = std::move(*outcomes);
  context_.applied_lsn = position.lsn;
  replayer_.restart_from(position.lsn);
  context_.rebuild_state = RebuildState::kNone;
  roles_.reload_slots();
  if (ReceiptListener* listener = replayer_.find_receipt_listener()) listener->handle_log_gap();
  context_.session->restart_from(position);
  context_.session->resume_feed();
  roles_.update_role();
}

void CopyRebuilder::replace_database(std::unique_ptr<store::Database> database) {
  forks_.interrupt_requests(context_.applied_lsn);
  forks_.discard_group();
  context_.host.schedule_background_work();
  context_.outcomes->get_table() = {};
  context_.database->detach_listeners();
  context_.host.dispose_database(std::exchange(context_.database, std::move(database)));
  context_.database->set_observer(context_.key_observer);
  context_.database->set_task_runner(context_.make_task_runner(TaskLength::kLong));
  context_.update_served_slots();
  context_.host.handle_rollback();
}

}  // namespace keelkv::shard
