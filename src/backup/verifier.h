// Compares what a catalog claims with the objects that the archive really has.
#pragma once

#include <deque>
#include <set>

#include "backup/archive.h"

namespace keelkv::backup {

// Reads the catalog, lists every shard's objects, and reads those that were damaged. The damage of
// the result is what is missing or still damaged.
Result<Catalog> read_verified_catalog(Archive& archive);

// Verifies the shards in turn, in steps of bounded cost. A shard's turn lists all of its objects,
// and reads those that were damaged and a share of the others, which rotates. It also adds
// missing parity. Not thread-safe.
class Verifier {
 public:
  struct Report {
    ShardId shard = 0;
    ShardDamage damage;
  };

  explicit Verifier(Archive& archive) : archive_(archive) {}

  // Returns a report if the step ends a shard's turn. Precondition: `catalog` has a shard.
  Result<std::optional<Report>> run_step(const Catalog& catalog);

  // Runs a whole turn of `shard`, whose share of intact objects is what one step reads.
  Result<ShardDamage> verify_shard(const Catalog& catalog, ShardId shard);

  void abandon_turn() { turn_.reset(); }

  // Runs a whole turn of `shard` that reads no intact object.
  static Result<ShardDamage> confirm_damage(Archive& archive, ShardId shard,
                                            const ShardArchive& state);

 private:
  struct Turn {
    static Result<Turn> list_objects(Archive& archive, ShardId shard, const ShardArchive& state);
    // An error leaves the object in its previous state, and the next call continues after it.
    Result<std::size_t> read_next_object(Archive& archive);
    Status read_damaged_objects(Archive& archive);
    // Reads objects up to the limits of one step.
    Status read_objects(Archive& archive);
    bool is_finished() const { return damaged_names.empty() && sampled_names.empty(); }
    ShardDamage find_damage() const;

    ShardId shard = 0;
    ShardArchive state;
    std::vector<LogObject> log_objects;
    std::vector<std::string> snapshot_names;
    std::deque<std::string> damaged_names;  // These are read first.
    std::deque<std::string> sampled_names;
    std::set<std::string> intact_log_names;
    std::set<std::string> intact_snapshot_names;
  };

  // The log can grow faster than it is read, so the snapshots have their own cursor.
  struct SamplingCursors {
    std::string log_name;
    std::string snapshot_name;
  };

  Result<Turn> start_turn(const Catalog& catalog, ShardId shard);

  Archive& archive_;
  ShardId shard_ = kSystemShardId;  // This is the shard of the current or the previous turn.
  std::optional<Turn> turn_;
  std::map<ShardId, SamplingCursors> cursors_;
};

}  // namespace keelkv::backup
