// Commands that suspend their session until the control thread answers.
#pragma once

#include "control/messages.h"
#include "server/acl/client_authorization.h"
#include "server/session.h"

namespace keelkv::server {

enum class EditReply : std::uint8_t { kOk, kChangeCount };

// Has the controller apply `edit`, which was made from the request `arguments`. Throws CommandError
// if `edit` holds an error.
void submit_shared_edit(Session& session, commands::Arguments arguments,
                        Result<control::EditSharedState> edit, EditReply reply_kind);

// Passes a subcommand of KEELKV to the control thread, and replies with its JSON.
void submit_admin_command(Session& session, commands::Arguments arguments,
                          resp::ReplyWriter& reply);

}  // namespace keelkv::server
