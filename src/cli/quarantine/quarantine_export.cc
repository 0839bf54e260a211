#include "cli/quarantine/quarantine_export.h"

#include <absl/strings/escaping.h>

#include "backup/timestamps.h"
#include "cli/quarantine/effect_json.h"
#include "io/output_file.h"
#include "log/protocol/entry_time.h"
#include "shard/record.h"
#include "shard/snapshot_format.h"

namespace keelkv::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kTimeout = log::BulkClient::kTransferTimeout;

Json describe_shard(ShardId shard) {
  return shard == kSystemShardId ? Json("system") : Json(shard);
}

// Adds `bytes` to `json` and returns its line. Digests and the cluster map do not consist of
// effects.
std::string format_line(Json json, ShardId shard, std::string_view bytes) {
  if (Result<Json> effects = describe_effects(bytes);
      effects && shard != kSystemShardId && !bytes.starts_with('\0')) {
    json["effects"] = *std::move(effects);
  } else {
    json["base64"] = absl::Base64Escape({bytes.data(), bytes.size()});
  }
  return json.dump() + "\n";
}

Status export_snapshot(log::BulkClient& client, ShardId shard, const log::SnapshotIndex& index,
                       io::OutputFile& file) {
  const Json json = {{"shard", describe_shard(shard)}, {"snapshot_lsn", index.description.lsn}};
  for (std::size_t section_index = 0; section_index < index.sections.size(); ++section_index) {
    KEELKV_ASSIGN_OR_RETURN(std::string bytes,
                            client.call(log::ReadSections{section_index, /*count=*/1}, kTimeout));
    if (shard != kSystemShardId) {
      KEELKV_RETURN_IF_ERROR(shard::decompress_section(std::exchange(bytes, {}), bytes));
    }
    KEELKV_RETURN_IF_ERROR(file.append(format_line(json, shard, bytes)));
  }
  return {};
}

std::string format_entry(ShardId shard, const log::EntryView& entry, Lsn commit_lsn) {
  std::string lines;
  entry.for_each_record([&](Lsn lsn, std::string_view record) {
    lines += format_line(
        {{"shard", describe_shard(shard)},
         {"epoch", entry.header.epoch},
         {"lsn", lsn},
         {"time", backup::format_timestamp(log::get_entry_time(entry.header))},
         {"is_known_committed", lsn <= commit_lsn}},
        shard, shard == kSystemShardId ? record : shard::decode_record(record).get_data());
  });
  return lines;
}

Status export_entries(log::BulkClient& client, const log::QuarantineExtent& log,
                      io::OutputFile& file) {
  for (Lsn next_lsn = log.first_lsn; next_lsn <= log.last_lsn;) {
    KEELKV_ASSIGN_OR_RETURN(const std::string entries,
                            client.call(log::ReadQuarantinedEntries{}, kTimeout));
    std::string_view remaining = entries;
    do {
      const std::optional<log::EntryView> entry = log::take_verified_entry(remaining);
      if (!entry || entry->header.first_lsn != next_lsn) {
        return make_error(ErrorCode::kCorruption, "lsn {} of quarantined log {} is damaged",
                          next_lsn, log.id);
      }
      KEELKV_RETURN_IF_ERROR(file.append(format_entry(log.shard, *entry, log.commit_lsn)));
      next_lsn = entry->get_last_lsn() + 1;
    } while (!remaining.empty());
  }
  return {};
}

}  // namespace

Status export_quarantined_logs(log::BulkClient& client, std::span<const log::QuarantineExtent> logs,
                               const std::filesystem::path& path) {
  KEELKV_ASSIGN_OR_RETURN(io::OutputFile file, io::OutputFile::create(path));
  for (const log::QuarantineExtent& log : logs) {
    KEELKV_ASSIGN_OR_RETURN(const log::SnapshotIndex index,
                            client.call(log::OpenQuarantinedLog{log.id}, kTimeout));
    KEELKV_RETURN_IF_ERROR(export_snapshot(client, log.shard, index, file));
    KEELKV_RETURN_IF_ERROR(export_entries(client, log, file));
  }
  return file.publish();
}

}  // namespace keelkv::cli
