#include "server/executor/client_state.h"

namespace keelkv::server {

ClientState::ClientState(PortExecutor& port, std::uint64_t id)
    : port_(port),
      id_(id),
      authorization_(port.get_context().users),
      last_request_time_(port.read_clock()),
      output_(*this),
      watches_(port.get_watches(), id),
      info_{.created_at = last_request_time_} {}

void ClientState::reset_execution_state() {
  command_queue_.reset();
  watches_.clear();
  get_reply().set_protocol(resp::Protocol::kResp2);
  output_.set_mode(ReplyMode::kOn);
  set_read_only(false);
  info_.name.clear();
  authorization_.reset(last_request_time_);
  handle_user_change();
}

bool ClientState::authenticate(std::string_view name, std::string_view password) {
  if (!authorization_.authenticate(name, password, last_request_time_)) return false;
  handle_user_change();
  return true;
}

bool ClientState::apply_users() {
  const bool user_exists = authorization_.refresh_user();
  if (get_user() == nullptr) handle_user_change();
  const auto may_stay_subscribed = [this](SubscriptionKind kind) {
    return std::ranges::all_of(get_subscriptions(kind), [&](const std::string& name) {
      return get_user() != nullptr &&
             get_user()->may_use_channel(name, kind == SubscriptionKind::kPattern);
    });
  };
  return user_exists && std::ranges::all_of(kSubscriptionKinds, may_stay_subscribed);
}

// A site's client has come through the gateway of this shard, so only another shard's slot moves
// it.
std::string ClientState::describe_refusal(std::optional<Slot> slot) {
  if (view_ == control::kDirectView && !slot) return access_policy_.describe_refusal(slot);
  return view_ != control::kDirectView && get_router().may_serve_slot(slot)
             ? get_router().describe_unavailability(slot)
             : describe_redirection(slot);
}

std::string ClientState::describe_redirection(std::optional<Slot> slot) {
  std::string error = get_router().describe_refusal(slot, view_);
  if (slot && error.starts_with("MOVED")) handle_redirection(*slot);
  return error;
}

void ClientState::write_refusal(std::string& output, std::optional<Slot> slot) {
  const std::string error = describe_refusal(slot);
  port_.get_statistics().record_error(error);
  resp::ReplyWriter(output).write_error(error);
}

// A forwarded client's watches can be invalid without keys, if an earlier stream had those.
bool ClientState::needs_keyspace(const CommandQueue& queue) const {
  const auto has_handler = [](const QueuedCommand& command) {
    return command.spec->handler != nullptr;
  };
  return (queue.flags & commands::kWrite) != 0 || !watches_.is_empty() || watches_.is_invalid() ||
         std::ranges::any_of(queue.commands, has_handler);
}

std::string ClientState::describe_for_log() const {
  return fmt::format("client {} at {} (user {:?})", id_, info_.address, get_user_name());
}

}  // namespace keelkv::server
