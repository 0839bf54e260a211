// Checks the hidden state of transactions across shards, which no reply shows.
#pragma once

#include <map>
#include <string>

#include "server/cross_shard/home_messages.h"
#include "store/database.h"

namespace keelkv::simulation {

bool has_lock_or_decision(store::Database& database);

// Requires the causes with which a restore keeps each transaction whole. It does not follow moves.
class DecisionChecker {
 public:
  // `database` has the committed state of `shard_id` at `lsn`. Returns a violation, or nothing.
  std::string check_causes(ShardId shard_id, Lsn lsn, store::Database& database);

 private:
  // These have been seen on any copy.
  std::map<store::AttemptId, server::cross_shard::Decision> decisions_;
};

}  // namespace keelkv::simulation
