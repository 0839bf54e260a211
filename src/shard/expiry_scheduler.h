#pragma once

#include "shard/shard_context.h"

namespace keelkv::shard {

// Makes a primary delete expired keys in the background, and correct deadlines and the watermark
// after a clock was wrong. See journal/expiry.md.
class ExpiryScheduler {
 public:
  explicit ExpiryScheduler(ShardContext& context) : context_(context) {}

  // A primary that can append calls this at each tick.
  void schedule_expiry();
  // Returns whether to call it again at once. Otherwise a commit or a tick continues the expiry.
  bool run_step();

  bool is_due() const { return is_due_; }
  void set_due() { is_due_ = true; }

 private:
  bool delete_expired_keys();

  ShardContext& context_;
  bool is_due_ = false;
};

}  // namespace keelkv::shard
