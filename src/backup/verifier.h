// Compares what a catalog claims with the objects that the archive really has.
#pragma once

#include <deque>

#include "backup/archive.h"

namespace keelkv::backup {

// Reads the catalog, lists every shard's objects, and adds the missing ones to the damage.
Result<Catalog> read_verified_catalog(Archive& archive);

// Verifies the shards in turn, in steps of bounded cost. A shard's turn lists all of its objects,
// and reads those that were damaged and a share of the others, which rotates. Not thread-safe.
class Verifier {
 public:
  struct Report {
    ShardId shard = 0;
    ShardDamage damage;
  };

  explicit Verifier(Archive& archive) : archive_(archive) {}

  // Returns a report if the step ends a shard's turn. Precondition: `catalog` has a shard.
  Result<std::optional<Report>> run_step(const Catalog& catalog);

 private:
  struct Turn {
    ShardArchive state;
    std::vector<LogObject> log_objects;
    std::vector<std::string> snapshot_names;
    std::deque<std::string> unread_names;
  };

  Status start_turn(const Catalog& catalog);

  Archive& archive_;
  ShardId shard_ = kSystemShardId;  // This is the shard of the current or the previous turn.
  std::optional<Turn> turn_;
  std::map<ShardId, std::string> last_sampled_names_;
};

}  // namespace keelkv::backup
