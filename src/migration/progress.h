// The state of a migration. It is stored in keys of the target, so that it commits with the writes
// that it describes and moves with their slots. The cutover deletes these keys.
#pragma once

#include <optional>

#include "client/cluster_client.h"

namespace keelkv::migration {

bool is_migration_key(std::string_view name);

// The state key exists from the start of a migration until its cutover has succeeded. It holds
// kFollowingState, except while a cutover deletes the markers.
std::string make_state_key();
inline constexpr const char* kFollowingState = "following";
// Returns an empty string if no migration is in progress.
Result<std::string> read_state(client::ClusterClient& target);

// Each slot has a marker, and every write to the slot compares and replaces it.
struct Marker {
  // This identifies the load of the snapshot that the slot's data is based on.
  std::string generation;
  // The slot has all of its writes up to this replication offset, and no later one.
  std::int64_t offset = 0;
};

std::string make_marker_key(Slot slot);
// `version` makes the text differ from that of every other write.
std::string format_marker(std::string_view generation, std::int64_t offset, std::uint64_t version);
std::optional<Marker> parse_marker(const std::string& text);
// The text of a missing marker is empty.
Result<std::vector<resp::Reply>> read_markers(client::ClusterClient& target,
                                              std::span<const Slot> slots);

// Each source shard has a checkpoint in its first slot. All of its slots have reached `offset`.
struct Checkpoint {
  std::string generation;
  std::string replication_id;
  std::int64_t offset = 0;
  // This is the argument of the last SELECT before `offset`.
  std::uint64_t selected_database = 0;
};

std::string make_checkpoint_key(Slot slot);

// A checkpoint is valid only for the slots and the database that it was written for.
class CheckpointKey {
 public:
  CheckpointKey(std::span<const Slot> slots, std::uint64_t database);

  client::Request make_write_request(const Checkpoint& checkpoint) const;
  client::Request make_delete_request() const { return {slot_, {"DEL", name_}}; }
  Result<std::optional<Checkpoint>> read_checkpoint(client::ClusterClient& target) const;

 private:
  Slot slot_;
  std::string name_;
  std::string scope_checksum_;
};

// Returns the highest offset that any slot has applied, or nullopt unless all `markers` are of the
// generation of `checkpoint`.
std::optional<std::int64_t> find_highest_offset(const Checkpoint& checkpoint,
                                                std::span<const resp::Reply> markers);

// Returns the name of a key that the migration keeps in `slot`.
std::string make_migration_key(Slot slot, std::string_view suffix);

}  // namespace keelkv::migration
