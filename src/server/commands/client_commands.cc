// This file implements the CLIENT command. As on a Redis node, it sees the connections of one port,
// except on an endpoint.
#include <functional>

#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"
#include "server/endpoint/client_ids.h"
#include "server/endpoint/session_recorder.h"

namespace keelkv::server {
namespace {

using namespace commands;

constexpr std::size_t kMaxAttributeBytes = 1024;
constexpr std::size_t kMaxFilterCount = 32;

// Formats the session's line of CLIENT LIST at most once, however many filters read it.
struct Candidate {
  // The line has spaces only between its fields.
  std::string_view read_field(std::string_view name) {
    if (line.empty()) line = session.describe(id, MonotonicClock::now());
    const std::size_t begin = line.find(fmt::format(" {}=", name)) + name.size() + 2;
    return std::string_view(line).substr(begin, line.find(' ', begin) - begin);
  }

  const ClientConnection& session;
  std::uint64_t id = 0;  // The caller knows the session by this.
  std::string line = {};
};

using SessionFilter = std::function<bool(Candidate&)>;

SessionFilter parse_type_filter(std::string_view type) {
  if (is_keyword(type, "normal") || is_keyword(type, "pubsub")) {
    return [is_subscriber = is_keyword(type, "pubsub")](Candidate& candidate) {
      return candidate.session.has_subscriptions() == is_subscriber;
    };
  }
  for (const std::string_view replication_type : {"master", "primary", "slave", "replica"}) {
    if (is_keyword(type, replication_type)) return [](Candidate&) { return false; };
  }
  throw_error("ERR Unknown client type '{:.128}'", type);
}

SessionFilter parse_id_filter(ArgumentReader& reader) {
  std::set<std::int64_t> ids = {reader.read_integer()};
  while (reader.has_next() && resp::parse_int64(reader.get_remaining().front())) {
    ids.insert(reader.read_integer());
  }
  return [ids](Candidate& candidate) { return ids.contains(candidate.id); };
}

SessionFilter parse_filter(std::string_view name, ArgumentReader& reader) {
  if (is_keyword(name.substr(0, 4), "not-") && !is_keyword(name.substr(4, 4), "not-"))
    return std::not_fn(parse_filter(name.substr(4), reader));
  if (is_keyword(name, "id")) return parse_id_filter(reader);
  const std::string_view value = reader.read_next();
  if (is_keyword(name, "type")) return parse_type_filter(value);
  if (is_keyword(name, "user")) {
    return [value](Candidate& candidate) {
      return candidate.session.get_user() != nullptr &&
             candidate.session.get_user()->get_name() == value;
    };
  }
  if (is_keyword(name, "maxage") || is_keyword(name, "idle")) {
    return [field = is_keyword(name, "idle") ? "idle" : "age",
            seconds = parse_integer(value)](Candidate& candidate) {
      return resp::parse_int64(candidate.read_field(field)) >= seconds;
    };
  }
  if (is_keyword(name, "ip")) {
    return [value](Candidate& candidate) {
      const Result<io::Endpoint> endpoint =
          io::parse_endpoint(candidate.session.get_info().address);
      return endpoint && endpoint->host == value;
    };
  }
  for (const std::string_view field : {"flags", "capa"}) {
    if (!is_keyword(name, field)) continue;
    return [field, value](Candidate& candidate) {
      return value.find_first_not_of(candidate.read_field(field)) == std::string_view::npos;
    };
  }
  for (const std::string_view field : {"addr", "laddr", "name", "lib-name", "lib-ver", "db"}) {
    if (is_keyword(name, field))
      return [field, value](Candidate& candidate) { return candidate.read_field(field) == value; };
  }
  throw_syntax_error();
}

// `skips_caller` is the default of the option SKIPME.
std::vector<ClientConnection*> select_sessions(const PortCall& call, ArgumentReader reader,
                                               bool skips_caller) {
  std::vector<SessionFilter> filters;
  while (reader.has_next()) {
    if (reader.accept_keyword("skipme", 1)) {
      skips_caller = reader.accept_keyword("yes");
      if (!skips_caller && !reader.accept_keyword("no")) throw_syntax_error();
    } else {
      filters.push_back(parse_filter(reader.read_next(), reader));
    }
  }
  if (filters.size() > kMaxFilterCount)
    throw_error("ERR {} filters exceed the limit of {}", filters.size(), kMaxFilterCount);
  std::vector<ClientConnection*> sessions;
  for (const auto& entry : call.port.get_connections()) {
    ClientConnection& session = *entry.second;
    Candidate candidate{session, call.get_client_id(session)};
    const auto accepts = [&](const SessionFilter& filter) { return filter(candidate); };
    if ((!skips_caller || candidate.id != call.caller_id) &&
        std::ranges::all_of(filters, accepts)) {
      sessions.push_back(&session);
    }
  }
  return sessions;
}

void execute_list(const PortCall& call, ReplyWriter& reply) {
  const MonotonicTime now = MonotonicClock::now();
  std::string text;
  for (const ClientConnection* selected : select_sessions(call, {call.arguments, 2}, false)) {
    text += selected->describe(call.get_client_id(*selected), now) + '\n';
  }
  reply.write_verbatim_string(text);
}

resp::Reply merge_lists(const MergeCall& /*call*/, ReplyParts&& parts) {
  for (const resp::Reply& part : std::span(parts).subspan(1))
    parts.front().text += get_verbatim_text(part);
  return std::move(parts.front());
}

resp::Reply make_kill_reply(Arguments arguments, std::int64_t killed_count) {
  if (arguments.size() > 3) return make_integer_reply(killed_count);
  if (killed_count == 0) throw_error("ERR No such client");
  return {.type = resp::ReplyType::kSimpleString, .text = "OK"};
}

// Ends the tickets of the user, if the filters select all its clients.
void record_killed_user(const PortCall& call) {
  std::optional<std::string_view> user_name;
  for (ArgumentReader reader(call.arguments, 2); reader.has_next();) {
    if (reader.accept_keyword("skipme", 1)) {
      reader.read_next();
    } else if (!user_name && reader.accept_keyword("user", 1)) {
      user_name = reader.read_next();
    } else {
      return;
    }
  }
  const User* const user =
      user_name ? call.port.get_context().users.find_user(*user_name) : nullptr;
  if (user == nullptr) return;
  const UnixMilliseconds now = get_unix_milliseconds();
  call.port.get_router_guard().forget_kills(now - (SessionRecorder::kTicketLifetime / 1ms));
  call.port.get_router_guard().record_kill(user->get_name(), now);
}

void execute_kill(const PortCall& call, ReplyWriter& reply) {
  const Arguments arguments = call.arguments;
  const std::array<std::string_view, 2> address_filter{"addr", arguments[2]};
  const std::vector<ClientConnection*> sessions =
      arguments.size() == 3 ? select_sessions(call, {address_filter, 0}, false)
                            : select_sessions(call, {arguments, 2}, true);
  for (ClientConnection* selected : sessions) {
    call.get_client_id(*selected) != call.caller_id ? selected->close_or_abort()
                                                    : selected->close_after_replies();
  }
  if (call.is_partial && call.port.is_endpoint()) record_killed_user(call);
  call.is_partial ? reply.write_integer(sessions.size())
                  : write_decoded_reply(make_kill_reply(arguments, std::ssize(sessions)), reply);
}

resp::Reply merge_kill_counts(const MergeCall& call, ReplyParts&& parts) {
  const resp::Reply total = add_integers(parts);
  return call.is_final ? make_kill_reply(call.arguments, total.integer) : total;
}

void execute_info(ClientConnection& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_verbatim_string(session.describe(get_client_id(session), MonotonicClock::now()) +
                              '\n');
}

void execute_id(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_integer(get_client_id(session));
}

void execute_getname(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  const std::string& name = session.get_info().name;
  name.empty() ? reply.write_null() : reply.write_bulk_string(name);
}

void execute_setname(Session& session, Arguments arguments, ReplyWriter& reply) {
  validate_client_attribute("Client names", arguments[2]);
  session.get_info().name = arguments[2];
  reply.write_ok();
}

void execute_setinfo(Session& session, Arguments arguments, ReplyWriter& reply) {
  const bool is_name = is_keyword(arguments[2], "lib-name");
  if (!is_name && !is_keyword(arguments[2], "lib-ver")) {
    throw_error("ERR Unrecognized option '{:.128}'", arguments[2]);
  }
  validate_client_attribute(arguments[2], arguments[3]);
  ClientInfo& info = session.get_info();
  (is_name ? info.library_name : info.library_version) = arguments[3];
  reply.write_ok();
}

void execute_reply(Session& session, Arguments arguments, ReplyWriter& reply) {
  if (is_keyword(arguments[2], "on")) {
    session.get_output().set_mode(ReplyMode::kOn);
    reply.write_ok();
  } else if (is_keyword(arguments[2], "off")) {
    session.get_output().set_mode(ReplyMode::kOff);
  } else if (!is_keyword(arguments[2], "skip")) {
    throw_syntax_error();
  } else if (session.get_output().get_mode() != ReplyMode::kOff) {
    session.get_output().set_mode(ReplyMode::kSkipNext);
  }
}

void execute_unblock(const PortCall& call, ReplyWriter& reply) {
  ArgumentReader reader(call.arguments, 2);
  ClientConnection* const target =
      call.port.find_connection(reader.read_integer() - call.get_id_base());
  const bool sends_error = reader.accept_keyword("error");
  if (!sends_error) reader.accept_keyword("timeout");
  if (reader.has_next()) throw_error("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
  const bool is_blocked =
      target != nullptr && (target->is_blocked() || target->is_blocked_on_primary());
  if (is_blocked)
    target->unblock(
        sends_error ? std::optional(make_rejection("UNBLOCKED client unblocked via CLIENT UNBLOCK"))
                    : std::nullopt);
  reply.write_integer(is_blocked ? 1 : 0);
}

void execute_pause(const PortCall& call, ReplyWriter& reply) {
  constexpr std::int64_t kMaxPauseMilliseconds = std::chrono::years(1) / 1ms;
  ArgumentReader reader(call.arguments, 2);
  const std::int64_t timeout_ms =
      parse_timeout_milliseconds(reader.read_next(), get_unix_milliseconds());
  const bool pauses_reads = !reader.accept_keyword("write");
  if (pauses_reads) reader.accept_keyword("all");
  if (reader.has_next()) throw_error("ERR CLIENT PAUSE mode must be WRITE or ALL");
  call.port.pause_clients(std::min(timeout_ms, kMaxPauseMilliseconds) * 1ms, pauses_reads);
  reply.write_ok();
}

void execute_unpause(const PortCall& call, ReplyWriter& reply) {
  call.port.resume_clients();
  reply.write_ok();
}

void execute_capa(Session& session, Arguments arguments, ReplyWriter& reply) {
  for (const std::string_view capability : arguments.subspan(2))
    session.get_info().has_redirect_capability |= is_keyword(capability, "redirect");
  reply.write_ok();
}

// There is no eviction, so these switches change nothing.
void execute_ignored_switch(Session& /*session*/, Arguments arguments, ReplyWriter& reply) {
  if (!is_keyword(arguments[2], "on") && !is_keyword(arguments[2], "off")) throw_syntax_error();
  reply.write_ok();
}

constexpr std::uint32_t kOwn = kAnyRole | kNoScript;
constexpr std::uint32_t kOthers = kOwn | kAdmin;
constexpr std::uint32_t kCategory = kConnectionCategory;

constexpr std::array kCommands{
    make_session_row<execute_id>("client|id", 2, kOwn, kCategory),
    make_session_row<execute_info>("client|info", 2, kOwn, kCategory),
    make_session_row<execute_getname>("client|getname", 2, kOwn, kCategory),
    make_session_row<execute_setname>("client|setname", 3, kOwn, kCategory, "name"),
    make_session_row<execute_setinfo>("client|setinfo", 4, kOwn, kCategory,
                                      "LIB-NAME name | LIB-VER version"),
    make_session_row<execute_reply>("client|reply", 3, kOwn | kNoMulti, kCategory,
                                    "ON | OFF | SKIP"),
    make_session_row<execute_capa>("client|capa", -3, kOwn, kCategory,
                                   "capability [capability ...]"),
    make_session_row<execute_ignored_switch>("client|no-evict", 3, kOthers, kCategory, "ON | OFF"),
    make_session_row<execute_ignored_switch>("client|no-touch", 3, kOwn, kCategory, "ON | OFF"),
    make_session_row<execute_on_port<execute_list>>("client|list", -2, kOthers, kCategory,
                                                    "[filter value ...]"),
    make_session_row<execute_on_port<execute_kill>>("client|kill", -3, kOthers, kCategory,
                                                    "address | filter value [filter value ...]"),
    make_session_row<execute_on_port<execute_unblock>>("client|unblock", -3, kOthers, kCategory,
                                                       "id [TIMEOUT | ERROR]"),
    make_session_row<execute_on_port<execute_pause>>("client|pause", -3, kOthers, kCategory,
                                                     "milliseconds [WRITE | ALL]"),
    make_session_row<execute_on_port<execute_unpause>>("client|unpause", 2, kOthers, kCategory),
    make_help_command("client|help", kCategory),
};

using enum NodeCommand::Effect;

constexpr NodeCommand kNodeCommands[] = {
    {"client|list", kLists, execute_list, merge_lists},
    {"client|kill", kChanges, execute_kill, merge_kill_counts},
    {"client|unblock", kChanges, execute_unblock, merge_counts},
    {"client|pause", kChanges, execute_pause},
    {"client|unpause", kChanges, execute_unpause},
};

}  // namespace

std::span<const NodeCommand> get_client_node_commands() { return kNodeCommands; }

void validate_client_attribute(std::string_view subject, std::string_view value) {
  if (std::ranges::any_of(value, [](char byte) { return byte < '!' || byte > '~'; })) {
    throw_error("ERR {} cannot contain spaces, newlines or special characters.", subject);
  }
  if (value.size() > kMaxAttributeBytes) {
    throw_error("ERR {} cannot exceed {} bytes", subject, kMaxAttributeBytes);
  }
}

std::span<const CommandSpec> get_client_commands() { return kCommands; }

}  // namespace keelkv::server
