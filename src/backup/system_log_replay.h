#pragma once

#include "control/cluster_map.h"
#include "log/protocol/entry.h"

namespace keelkv::backup {

// Applies the records of an entry of the system log to `map`.
inline Status apply_system_entry(const log::EntryView& entry, control::ClusterMap& map) {
  for (ByteReader reader(entry.get_payload()); !reader.is_at_end();) {
    const std::string_view record = reader.read_string();
    if (record.empty()) continue;
    KEELKV_ASSIGN_OR_RETURN(const auto changes, control::decode_map_record(record));
    for (const control::MapChange& change : changes) map.apply_change(change);
  }
  return {};
}

}  // namespace keelkv::backup
