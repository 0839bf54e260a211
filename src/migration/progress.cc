#include "migration/progress.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "transfer/cluster_contents.h"

namespace keelkv::migration {

std::string make_migration_key(Slot slot, std::string_view suffix) {
  return fmt::format("{}keelkv-migration:{}", transfer::get_hash_tag(slot), suffix);
}

bool is_migration_key(std::string_view name) {
  return name.starts_with(make_migration_key(get_key_slot(name), ""));
}

std::string make_state_key() { return make_migration_key(0, "state"); }

Result<std::string> read_state(client::ClusterClient& target) {
  KEELKV_ASSIGN_OR_RETURN(resp::Reply reply, target.execute_on_key({"GET", make_state_key()}));
  return std::move(reply.text);
}

std::string make_marker_key(Slot slot) { return make_migration_key(slot, "marker"); }

std::string format_marker(std::string_view generation, std::int64_t offset, std::uint64_t version) {
  return fmt::format("{} {} {:x}", generation, offset, version);
}

std::optional<Marker> parse_marker(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  std::int64_t offset = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[1], &offset)) return std::nullopt;
  return Marker{fields[0], offset};
}

Result<std::vector<resp::Reply>> read_markers(client::ClusterClient& target,
                                              std::span<const Slot> slots) {
  std::vector<client::Request> requests;
  for (const Slot slot : slots) requests.push_back({slot, {"GET", make_marker_key(slot)}});
  return target.execute_idempotent(std::move(requests));
}

std::string make_checkpoint_key(Slot slot) { return make_migration_key(slot, "checkpoint"); }

CheckpointKey::CheckpointKey(std::span<const Slot> slots, std::uint64_t database)
    : slot_(slots.front()),
      name_(make_checkpoint_key(slot_)),
      scope_checksum_(std::to_string(compute_checksum(
          {reinterpret_cast<const char*>(slots.data()), slots.size_bytes()}, database))) {}

client::Request CheckpointKey::make_write_request(const Checkpoint& checkpoint) const {
  return {
      slot_,
      {"SET", name_,
       fmt::format("{} {} {} {} {}", scope_checksum_, checkpoint.generation,
                   checkpoint.replication_id, checkpoint.offset, checkpoint.selected_database)}};
}

Result<std::optional<Checkpoint>> CheckpointKey::read_checkpoint(
    client::ClusterClient& target) const {
  KEELKV_ASSIGN_OR_RETURN(const resp::Reply reply, target.execute_on_key({"GET", name_}));
  const std::vector<std::string> fields = absl::StrSplit(reply.text, ' ');
  if (fields.size() != 5 || fields[0] != scope_checksum_) return std::nullopt;
  Checkpoint checkpoint{.generation = fields[1], .replication_id = fields[2]};
  if (!absl::SimpleAtoi(fields[3], &checkpoint.offset) ||
      !absl::SimpleAtoi(fields[4], &checkpoint.selected_database)) {
    return std::nullopt;
  }
  return checkpoint;
}

std::optional<std::int64_t> find_highest_offset(const Checkpoint& checkpoint,
                                                std::span<const resp::Reply> markers) {
  std::int64_t offset = checkpoint.offset;
  for (const resp::Reply& reply : markers) {
    const std::optional<Marker> marker = parse_marker(reply.text);
    if (!marker || marker->generation != checkpoint.generation) return std::nullopt;
    offset = std::max(offset, marker->offset);
  }
  return offset;
}

}  // namespace keelkv::migration
