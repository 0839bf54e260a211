// This file implements the subcommands of CLIENT for client-side caching.
#include "server/commands/session_commands.h"
#include "server/connection/client_tracker.h"
#include "server/endpoint/client_ids.h"

namespace keelkv::server {
namespace {

using namespace commands;

constexpr std::size_t kMaxPrefixBytes = 64 * kKiB;

TrackingOptions parse_options(Session& session, Arguments arguments) {
  TrackingOptions options;
  for (ArgumentReader reader(arguments, 3); reader.has_next();) {
    if (reader.accept_keyword("redirect", 1)) {
      if (options.redirect_id != 0)
        throw_error("ERR A client can only redirect to a single other client");
      options.redirect_id = reader.read_integer();
      PortExecutor& port = session.get_port_executor();
      const std::uint64_t id = get_session_id(port, options.redirect_id);
      if (port.find_connection(id) == nullptr && !port.find_endpoint_poster(id))
        throw_error("ERR The client ID you want redirect to does not exist");
    } else if (reader.accept_keyword("prefix", 1)) {
      options.prefixes.emplace(reader.read_next());
    } else if (reader.accept_keyword("bcast")) {
      options.is_broadcast = true;
    } else if (reader.accept_keyword("optin")) {
      options.is_opt_in = true;
    } else if (reader.accept_keyword("optout")) {
      options.is_opt_out = true;
    } else if (reader.accept_keyword("noloop")) {
      options.ignores_own_writes = true;
    } else {
      throw_syntax_error();
    }
  }
  return options;
}

void check_modes(const TrackingOptions& options, const TrackingOptions& previous) {
  if (!options.is_broadcast && !options.prefixes.empty())
    throw_error("ERR PREFIX option requires BCAST mode to be enabled");
  if (options.is_broadcast && (options.is_opt_in || options.is_opt_out))
    throw_error("ERR OPTIN and OPTOUT are not compatible with BCAST");
  if (options.is_opt_in && options.is_opt_out)
    throw_error("ERR You can't specify both OPTIN mode and OPTOUT mode");
  const bool switches_broadcast = options.is_broadcast != previous.is_broadcast;
  if (switches_broadcast || (options.is_opt_in && previous.is_opt_out) ||
      (options.is_opt_out && previous.is_opt_in)) {
    throw_error(
        "ERR You can't switch {} before disabling tracking for this client, and then re-enabling "
        "it with a different mode.",
        switches_broadcast ? "BCAST mode on/off" : "OPTIN/OPTOUT mode");
  }
}

void check_prefixes(const TrackingOptions& options) {
  std::size_t size_bytes = 0;
  const std::string* previous = nullptr;
  for (const std::string& prefix : options.prefixes) {
    if (previous != nullptr && prefix.starts_with(*previous)) {
      throw_error(
          "ERR Prefix '{:.128}' overlaps with another prefix '{:.128}'. Prefixes for a single "
          "client must not overlap.",
          prefix, *previous);
    }
    previous = &prefix;
    size_bytes += prefix.size() + 1;
  }
  if (size_bytes > kMaxPrefixBytes)
    throw_error("ERR the prefixes of {} bytes exceed {} bytes", size_bytes, kMaxPrefixBytes);
}

void execute_tracking(ClientConnection& session, Arguments arguments, ReplyWriter& reply) {
  TrackingOptions options = parse_options(session, arguments);
  if (is_keyword(arguments[2], "off")) {
    session.set_tracker(nullptr);
    return reply.write_ok();
  }
  if (!is_keyword(arguments[2], "on")) throw_syntax_error();
  ClientTracker* const tracker = session.find_tracker();
  check_modes(options, tracker != nullptr ? tracker->get_options() : options);
  if (options.is_broadcast && options.prefixes.empty()) options.prefixes.emplace();
  if (tracker != nullptr) options.prefixes.merge(auto(tracker->get_options().prefixes));
  check_prefixes(options);
  if (tracker != nullptr) {
    tracker->set_options(std::move(options));
  } else {
    session.set_tracker(std::make_unique<ClientTracker>(session, std::move(options)));
  }
  if (session.is_in_nested_command()) session.find_tracker()->invalidate_all_after_request();
  reply.write_ok();
}

void execute_caching(ClientConnection& session, Arguments arguments, ReplyWriter& reply) {
  ClientTracker* const tracker = session.find_tracker();
  if (tracker == nullptr) {
    throw_error(
        "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or "
        "OPTOUT mode enabled");
  }
  const bool is_cached = is_keyword(arguments[2], "yes");
  if (!is_cached && !is_keyword(arguments[2], "no")) throw_syntax_error();
  if (is_cached ? !tracker->get_options().is_opt_in : !tracker->get_options().is_opt_out) {
    throw_error("ERR CLIENT CACHING {} is only valid when tracking is enabled in {} mode.",
                is_cached ? "YES" : "NO", is_cached ? "OPTIN" : "OPTOUT");
  }
  tracker->invert_next_default();
  reply.write_ok();
}

void execute_getredir(ClientConnection& session, Arguments /*arguments*/, ReplyWriter& reply) {
  const ClientTracker* const tracker = session.find_tracker();
  reply.write_integer(
      tracker == nullptr ? -1 : static_cast<std::int64_t>(tracker->get_options().redirect_id));
}

void execute_trackinginfo(ClientConnection& session, Arguments arguments, ReplyWriter& reply) {
  const ClientTracker* const tracker = session.find_tracker();
  const bool is_on = tracker != nullptr;
  const TrackingOptions options = is_on ? tracker->get_options() : TrackingOptions();
  const std::pair<bool, std::string_view> all_flags[] = {
      {true, is_on ? "on" : "off"},
      {options.is_broadcast, "bcast"},
      {options.is_opt_in, "optin"},
      {options.is_opt_out, "optout"},
      {is_on && tracker->is_default_inverted(), options.is_opt_in ? "caching-yes" : "caching-no"},
      {options.ignores_own_writes, "noloop"},
      {is_on && tracker->is_redirect_broken(), "broken_redirect"}};
  std::vector<std::string_view> flags;
  for (const auto& [is_set, name] : all_flags) {
    if (is_set) flags.push_back(name);
  }
  reply.write_map_header(3);
  reply.write_bulk_string("flags");
  reply.write_set_header(flags.size());
  for (const std::string_view flag : flags) reply.write_bulk_string(flag);
  reply.write_bulk_string("redirect");
  execute_getredir(session, arguments, reply);
  reply.write_bulk_string("prefixes");
  reply.write_bulk_string_array(options.prefixes);
}

constexpr std::uint32_t kFlags = kAnyRole | kNoScript;
constexpr std::uint32_t kCategory = kConnectionCategory;

constexpr std::array kCommands{
    make_session_row<execute_tracking>(
        "client|tracking", -3, kFlags, kCategory,
        "(ON | OFF) [REDIRECT id] [BCAST [PREFIX prefix] ... | OPTIN | OPTOUT] [NOLOOP]"),
    make_session_row<execute_caching>("client|caching", 3, kFlags, kCategory, "YES | NO"),
    make_session_row<execute_getredir>("client|getredir", 2, kFlags, kCategory),
    make_session_row<execute_trackinginfo>("client|trackinginfo", 2, kFlags, kCategory),
};

}  // namespace

std::span<const CommandSpec> get_tracking_commands() { return kCommands; }

}  // namespace keelkv::server
