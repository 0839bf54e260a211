#include "server/commands/shared_entry_update.h"

#include "commands/command_error.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

constexpr int kMaxAttemptCount = 20;

void attempt_update(Session& session, const SharedEntryUpdate& update, int attempt_count) {
  const ClientPort& port = session.get_port();
  const control::Topology& topology = port.get_topology();
  if (!topology.is_initialized) commands::throw_error("{}", kUninitializedError);
  const control::SharedTable& table =
      update.table == control::SharedTableId::kUsers ? topology.users : topology.settings;
  control::SharedEntryWrite write{
      .table = update.table, .key = update.key, .new_value = update.compute_value(port)};
  if (const auto entry = table.find(update.key); entry != table.end()) {
    write.expected_value = entry->second;
  }
  const auto handle_result = [update, attempt_count](Session& resumed, const Status& status) {
    if (status) {
      update.finish(resumed);
    } else if (status.error().code == ErrorCode::kAlreadyExists &&
               attempt_count < kMaxAttemptCount) {
      attempt_update(resumed, update, attempt_count + 1);
    } else {
      commands::throw_error("{} {}",
                            status.error().code == ErrorCode::kTimeout ? "UNCERTAIN" : "ERR",
                            status.error().message);
    }
  };
  port.get_node().control_plane->write_shared_entry(
      std::move(write), [resume = session.suspend(), handle_result](const Status& status) {
        resume([handle_result, status](Session& resumed, resp::ReplyWriter&) {
          handle_result(resumed, status);
        });
      });
}

}  // namespace

void update_shared_entry(Session& session, const SharedEntryUpdate& update) {
  attempt_update(session, update, 1);
}

}  // namespace keelkv::server
