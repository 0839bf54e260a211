#pragma once

#include <string>
#include <vector>

#include "shard/maintenance.h"

namespace keelkv::shard {

// Passes the events of a shard's log to the parts of the copy. While another thread has the
// database, it queues the events that need it.
class LogListener final : public log::SessionListener {
 public:
  LogListener(ShardContext& context, AdmissionControl& admission, RoleTracker& roles,
              EntryReplayer& replayer, CopyRebuilder& rebuilder, Maintenance& maintenance)
      : context_(context),
        admission_(admission),
        roles_(roles),
        replayer_(replayer),
        rebuilder_(rebuilder),
        maintenance_(maintenance) {}

  // See the Shard's methods of these names.
  void set_offload_runner(OffloadRunner runner) { offload_runner_ = std::move(runner); }
  void resume_after_offload();

 private:
  // log::SessionListener
  void prefetch_entries(std::string_view entries) override {
    if (!context_.is_offloaded())
      replayer_.prefetch_entries(*context_.database, entries, context_.applied_lsn);
  }
  void apply_entry(const log::EntryView& entry, bool is_own) override;
  void handle_leadership_started() override;
  void handle_commit(Lsn commit_lsn) override;
  void handle_confirmation() override { context_.tracker->advance_confirmation(); }
  void handle_offer_available(Lsn lsn) override { context_.tracker->advance_offer(lsn); }
  void handle_member_acknowledgement() override {
    if (ReceiptListener* listener = replayer_.find_receipt_listener())
      listener->handle_member_acknowledgement();
  }
  void handle_leadership_ended() override;
  void handle_snapshot_required(bool has_diverged) override {
    rebuilder_.handle_snapshot_required(has_diverged);
  }
  void handle_clock_sample() override;
  void handle_status_changed() override {
    if (!context_.is_offloaded()) roles_.update_role();
  }

  void apply_entry_from(const log::EntryView& entry, bool is_own, Lsn first_lsn);
  // Begins an offload that has no transaction.
  store::Database& take_database();
  // Runs `work` on the offload thread. The caller defers its event, which then finds the work done.
  void offload_undo_work(std::function<void(store::Database&)> work);
  void offload_replay(std::vector<std::string> records, const log::EntryView& entry, bool is_own,
                      Lsn next_lsn);
  void defer_entry(const log::EntryView& entry, bool is_own);
  void defer_commit(Lsn commit_lsn);
  void defer_leadership_end();
  void pause_feed_during_offload();

  ShardContext& context_;
  AdmissionControl& admission_;
  RoleTracker& roles_;
  EntryReplayer& replayer_;
  CopyRebuilder& rebuilder_;
  Maintenance& maintenance_;
  OffloadRunner offload_runner_;
};

}  // namespace keelkv::shard
