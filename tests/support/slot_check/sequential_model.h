#pragma once

#include "support/checked_executor.h"
#include "support/slot_check/slot_history.h"

namespace keelkv::slot_check {

// Defines what a command returns when nothing else runs: the production handler executes it on a
// private database, without a log or a fork. The differential tests compare that with Valkey.
class SequentialModel {
 public:
  SequentialModel();

  resp::Reply execute_command(const Command& command, UnixMilliseconds now_ms);

  Lsn get_savepoint() const { return lsn_; }
  void roll_back_to(Lsn savepoint);
  std::uint64_t get_digest() const { return database_.get_digest(); }

 private:
  commands::FakeEnvironment environment_;
  store::Database database_;
  Lsn lsn_{};
};

}  // namespace keelkv::slot_check
