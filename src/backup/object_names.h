// Builds and parses the names of an archive's objects.
#pragma once

#include <charconv>

#include "backup/catalog.h"

namespace keelkv::backup {

inline std::string get_directory(ShardId shard, std::string_view kind) {
  if (shard == kSystemShardId) return fmt::format("shard-system/{}/", kind);
  return fmt::format("shard-{}/{}/", shard, kind);
}

// `part` is "index" or the index of an object.
std::string get_snapshot_name(ShardId shard, const ArchivedSnapshot& snapshot, const auto& part,
                              std::string_view kind = "snapshots") {
  return fmt::format("{}{:020}-{:016x}-{}", get_directory(shard, kind), snapshot.lsn,
                     snapshot.index_checksum, part);
}

// Returns the number in field `field_index` of the last component of `name`.
template <typename Integer>
std::optional<Integer> parse_name_field(std::string_view name, std::size_t field_index) {
  constexpr std::size_t kFieldDigitCount = 20;
  const std::size_t offset = name.rfind('/') + 1 + field_index * (kFieldDigitCount + 1);
  if (offset + kFieldDigitCount > name.size()) return std::nullopt;
  const char* end = name.data() + offset + kFieldDigitCount;
  Integer value = 0;
  if (std::from_chars(name.data() + offset, end, value).ptr != end) return std::nullopt;
  return value;
}

inline Lsn parse_lsn_field(std::string_view name, std::size_t field_index) {
  return parse_name_field<std::uint64_t>(name, field_index).value_or(0);
}

}  // namespace keelkv::backup
