#include "migration/source_writes.h"

#include "migration/replication_link.h"
#include "migration/stream_reader.h"
#include "migration/translator.h"

namespace keelkv::migration {

Status check_no_later_write(const Options& options, const io::Endpoint& primary,
                            Origin checkpoint) {
  const auto make_failure = [&](std::string_view cause) {
    return make_error(ErrorCode::kAlreadyExists, "source {} {} since the copy became final",
                      io::format_endpoint(primary), cause);
  };
  ReplicationLink link(options, primary, {});
  KEELKV_ASSIGN_OR_RETURN(const ReplicationInfo info, link.connect());
  if (!has_offset(info, checkpoint.replication_id, checkpoint.offset))
    return make_failure("has restarted or failed over");
  if (info.offset == checkpoint.offset) return {};
  KEELKV_ASSIGN_OR_RETURN(const auto start, link.start_stream(info.id, checkpoint.offset));
  if (start.has_snapshot) return make_failure("may have accepted writes");
  for (StreamReader reader; checkpoint.offset < info.offset;) {
    KEELKV_ASSIGN_OR_RETURN(const auto command, reader.read_command());
    if (!command) {
      KEELKV_RETURN_IF_ERROR(link.read_stream(reader.get_buffer(), /*should_wait=*/true));
      continue;
    }
    checkpoint.offset += command->size_bytes;
    if (command->arguments.empty()) continue;
    const Result<Translation> translation =
        translate_command(command->arguments, options.database, checkpoint.selected_database);
    if (!translation || !translation->requests.empty() || translation->changes_libraries ||
        !translation->reload_cause.empty()) {
      return make_failure("has accepted writes");
    }
  }
  return {};
}

}  // namespace keelkv::migration
