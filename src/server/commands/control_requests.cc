#include "server/commands/control_requests.h"

#include "commands/command_error.h"
#include "server/client_port.h"
#include "server/shared_state_editor.h"

namespace keelkv::server {
namespace {

[[noreturn]] void throw_control_error(const Error& error) {
  std::string_view code = "ERR";
  if (error.code == ErrorCode::kTimeout) code = "UNCERTAIN";
  if (error.code == ErrorCode::kPermissionDenied) code = "NOPERM";
  commands::throw_error("{} {}", code, error.message);
}

control::Requester identify_requester(const Session& session, commands::Arguments arguments) {
  return make_requester(*session.get_user(),
                        *session.get_command_table().resolve_command(arguments));
}

}  // namespace

void submit_shared_edit(Session& session, commands::Arguments arguments,
                        Result<control::EditSharedState> edit, EditReply reply_kind) {
  if (!edit) throw_control_error(edit.error());
  const ClientPort& port = session.get_port();
  if (!port.get_topology().is_initialized) commands::throw_error("{}", kUninitializedError);
  port.get_node().control_plane->submit_request(
      {identify_requester(session, arguments), *std::move(edit)},
      [resume = session.suspend(), reply_kind](const Result<control::RequestResult>& result) {
        resume([result, reply_kind](Session&, resp::ReplyWriter& reply) {
          if (!result) throw_control_error(result.error());
          reply_kind == EditReply::kOk ? reply.write_ok()
                                       : reply.write_integer(result->change_count);
        });
      });
}

void submit_admin_command(Session& session, commands::Arguments arguments,
                          resp::ReplyWriter& /*reply*/) {
  session.get_port().get_node().control_plane->execute_command(
      identify_requester(session, arguments), {arguments.begin() + 2, arguments.end()},
      [resume = session.suspend()](Result<std::string> json) {
        resume([json = std::move(json)](Session&, resp::ReplyWriter& reply) {
          if (!json) throw_control_error(json.error());
          reply.write_bulk_string(*json);
        });
      });
}

}  // namespace keelkv::server
