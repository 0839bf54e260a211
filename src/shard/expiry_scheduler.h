#pragma once

#include "log/client/shard_clock.h"
#include "shard/shard_host.h"
#include "shard/slot_ownership.h"

namespace keelkv::shard {

// What background expiry needs from its Shard. MoveContext describes the methods.
class ExpiryContext {
 public:
  virtual ~ExpiryContext() = default;

  virtual bool is_accepting_commands() const = 0;
  virtual log::LogSession& get_log_session() = 0;
  virtual const SlotOwnership& get_slot_ownership() const = 0;
  virtual store::Database& get_database() = 0;
  virtual void refresh_time() = 0;
  virtual Dependency execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                                      const SlotState* slot_state) = 0;
};

// Makes a primary delete expired keys in the background, and correct deadlines and the watermark
// after a clock was wrong. See journal/expiry.md.
class ExpiryScheduler {
 public:
  // `now` and `time` are the clock readings that ExpiryContext::refresh_time() updates.
  ExpiryScheduler(ExpiryContext& context, ShardHost& host, const MonotonicTime& now,
                  const log::ShardTime& time)
      : context_(context), host_(host), now_(now), time_(time) {}

  // A primary that can append calls this at each tick.
  void schedule_expiry();
  // Returns whether to call it again at once. Otherwise a commit or a tick continues the expiry.
  bool run_step();

  bool is_due() const { return is_due_; }
  void set_due() { is_due_ = true; }

 private:
  bool delete_expired_keys();

  ExpiryContext& context_;
  ShardHost& host_;
  const MonotonicTime& now_;
  const log::ShardTime& time_;
  bool is_due_ = false;
};

}  // namespace keelkv::shard
