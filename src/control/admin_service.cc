#include "control/admin_service.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "base/audit_log.h"
#include "control/admin_commands.h"
#include "control/control_node.h"

namespace keelkv::control {
namespace {

constexpr std::size_t kMaxChannelCount = 256;
// A node that can confirm its map reports every acknowledged change.
constexpr Duration kConfirmationTimeout = 300ms;

Result<AdminCall> parse_call(std::string_view frame) {
  KEELKV_ASSIGN_OR_RETURN(AdminRequest request, decode<AdminRequest>(frame));
  const std::string name = boost::to_lower_copy(request.subcommand);
  const std::size_t argument_count = request.arguments.size();
  if ((name == "status" && argument_count == 0) || (name == "init" && argument_count == 1) ||
      (name == "force-recover" && argument_count >= 1)) {
    return AdminCall{{.command = "keelkv|" + name}, std::move(request.arguments), {}};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "a peer port has no subcommand {:?} with {} arguments", name, argument_count);
}

// Returns `call.reply`, preceded by the call's line in the audit log.
ControlPlane::ReplyCallback make_audited_reply(const AdminCall& call, std::string address) {
  AuditArguments arguments;
  for (const std::string& argument : call.arguments) arguments.add_text(argument);
  return [call, address = std::move(address),
          list = arguments.format_list()](Result<std::string> json) {
    const std::string_view error_code =
        !json && json.error().code == ErrorCode::kTimeout ? "UNCERTAIN" : "ERR";
    write_audit_line({.user = "",
                      .address = address,
                      .result = json ? "ok" : error_code,
                      .command = call.requester.command,
                      .arguments = list,
                      .context = "peer-port"},
                     AuditClass::kUnlimited);
    call.reply(std::move(json));
  };
}

}  // namespace

void AdminService::accept_channel(std::unique_ptr<io::PeerChannel> channel) {
  if (channels_.size() >= kMaxChannelCount) channels_.erase(channels_.begin());
  const std::uint64_t id = next_channel_id_++;
  channel->set_callbacks({.handle_frame = std::bind_front(&AdminService::handle_frame, this, id),
                          .handle_close = [this, id](const Error&) { channels_.erase(id); }});
  channels_[id] = std::move(channel);
}

void AdminService::handle_frame(std::uint64_t channel_id, std::string_view frame) {
  // Any further request is ignored.
  channels_.at(channel_id)
      ->set_callbacks(
          {.handle_frame = [](std::string_view) {},
           .handle_close = [this, channel_id](const Error&) { channels_.erase(channel_id); }});
  Result<AdminCall> call = parse_call(frame);
  if (!call) return send_reply(channel_id, std::unexpected(call.error()));
  call->reply = std::bind_front(&AdminService::send_reply, this, channel_id);
  if (call->requester.command != "keelkv|status") {
    call->reply = make_audited_reply(
        *call, io::format_endpoint(channels_.at(channel_id)->get_remote_endpoint()));
  }
  node_.confirm_map(kConfirmationTimeout,
                    [this, call = *std::move(call)](bool) { execute_admin_command(node_, call); });
}

void AdminService::send_reply(std::uint64_t channel_id, const Result<std::string>& json) {
  const auto channel = channels_.find(channel_id);
  if (channel == channels_.end()) return;
  channel->second->send_message(json ? AdminReply{.json = *json}
                                     : AdminReply{.error = json.error()});
}

}  // namespace keelkv::control
