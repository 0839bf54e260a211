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
  void delete_expired_data(UnixMilliseconds now_ms);

  Lsn get_savepoint() const { return lsn_; }
  void roll_back_to(Lsn savepoint);
  // Unlike the digest of a database, this also depends on the order of each list.
  std::uint64_t compute_digest();

 private:
  commands::FakeEnvironment environment_;
  store::Database database_;
  Lsn lsn_{};
};

}  // namespace keelkv::slot_check
