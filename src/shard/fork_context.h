#pragma once

#include "log/client/log_session.h"
#include "store/database.h"
#include "store/task_runner.h"

namespace keelkv::shard {

// Short tasks never wait behind long ones, and no other task waits behind a long read.
enum class TaskLength : std::uint8_t { kShort, kLong, kLongRead };

// What forked requests need from their Shard.
class ForkContext {
 public:
  virtual ~ForkContext() = default;

  virtual store::Database& get_database() = 0;
  virtual log::LogSession& get_log_session() = 0;
  // Returns whether this copy is a primary that is not handing over.
  virtual bool is_accepting_commands() const = 0;
  virtual bool is_rebuilding() const = 0;
  virtual void refresh_time() = 0;
  // Begins the transaction of the next record.
  virtual store::Transaction& begin_internal_transaction() = 0;
  virtual store::TaskRunner make_task_runner(TaskLength length) = 0;
};

}  // namespace keelkv::shard
