#include "server/shared_state.h"

#include "base/codec.h"
#include "base/logging.h"
#include "server/node_context.h"

namespace keelkv::server {

ParameterValues decode_parameter_overrides(const control::SharedTable& settings) {
  const auto entry = settings.find(kParameterOverridesKey);
  if (entry == settings.end()) return {};
  Result<ParameterValues> overrides = decode<ParameterValues>(entry->second);
  if (!overrides) log_error("ignoring the CONFIG SET values: {}", overrides.error().message);
  return std::move(overrides).value_or(ParameterValues());
}

SharedState make_shared_state(const NodeContext& node, const UserCodec& user_codec,
                              const SharedState& previous,
                              std::shared_ptr<const control::Topology> topology) {
  SharedState state = previous;
  state.topology = std::move(topology);
  if (!previous.topology) {
    state.users = std::make_shared<UserTable>(user_codec.decode_users(state.topology->users));
  } else if (previous.topology->users != state.topology->users) {
    state.users = std::make_shared<UserTable>(
        user_codec.decode_users(state.topology->users, previous.topology->users, *previous.users));
  }
  if (!previous.topology || previous.topology->settings != state.topology->settings) {
    state.settings = std::make_shared<RuntimeSettings>(make_runtime_settings(
        node.configuration, node.self, decode_parameter_overrides(state.topology->settings)));
  }
  return state;
}

}  // namespace keelkv::server
