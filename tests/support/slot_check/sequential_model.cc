#include "support/slot_check/sequential_model.h"

#include "base/check.h"
#include "commands/command_context.h"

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

void SequentialModel::roll_back_to(Lsn savepoint) {
  database_.roll_back_to(savepoint);
  lsn_ = savepoint;
}

}  // namespace keelkv::slot_check
