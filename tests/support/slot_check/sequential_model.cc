#include "support/slot_check/sequential_model.h"

#include "base/check.h"
#include "base/checksum.h"
#include "commands/command_context.h"
#include "store/keyspace_reader.h"
#include "store/types/list.h"

namespace keelkv::slot_check {

SequentialModel::SequentialModel() {
  environment_.settings.enabled_event_classes = 0;
  // A blocking command takes effect when it finds an element, or else when it starts to wait.
  environment_.can_block = false;
}

resp::Reply SequentialModel::execute_command(const Command& command, UnixMilliseconds now_ms) {
  const std::vector<std::string_view> arguments(command.begin(), command.end());
  const commands::CommandSpec* spec = environment_.get_command_table().resolve_command(arguments);
  KEELKV_CHECK(spec != nullptr, "command {:?} is invalid", command.front());
  std::string bytes;
  resp::ReplyWriter writer(bytes);
  store::Transaction& transaction = database_.begin({.now_ms = now_ms, .lsn = ++lsn_});
  commands::CommandContext context{transaction, arguments, writer, environment_};
  commands::execute_command(*spec, context);
  std::ignore = transaction.finish();
  resp::Reply reply;
  resp::parse_reply(bytes, reply);
  return reply;
}

void SequentialModel::delete_expired_data(UnixMilliseconds now_ms) {
  for (const resp::Reply& key : execute_command({"KEYS", "*"}, /*now_ms=*/1).elements)
    execute_command({"EXISTS", key.text}, now_ms);
}

std::uint64_t SequentialModel::compute_digest() {
  std::uint64_t digest = database_.get_digest();
  store::Transaction& transaction = database_.begin({.mode = store::TransactionMode::kReplica});
  std::vector<store::ScannedKey> keys;
  store::KeyspaceReader(transaction).scan_keys(0, database_.get_statistics().key_count, keys);
  for (const store::ScannedKey& key : keys) {
    if (key.type != store::ValueType::kList) continue;
    std::uint64_t list_digest = compute_checksum(key.name);
    transaction.open(key.name).get_list()->visit_forward(0, [&](std::string_view element) {
      list_digest = compute_checksum(element, list_digest);
      return true;
    });
    digest += list_digest;
  }
  std::ignore = transaction.finish();
  return digest;
}

void SequentialModel::roll_back_to(Lsn savepoint) {
  database_.roll_back_to(savepoint);
  lsn_ = savepoint;
}

}  // namespace keelkv::slot_check
