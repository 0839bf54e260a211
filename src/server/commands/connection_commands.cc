#include "base/logging.h"
#include "router/protocol.h"
#include "server/acl/client_authorization.h"
#include "server/commands/info_commands.h"
#include "server/commands/session_commands.h"
#include "server/endpoint/client_ids.h"

namespace keelkv::server {
namespace {

using namespace commands;

void authenticate(Session& session, std::string_view name, std::string_view password) {
  if (session.authenticate(name, password)) return;
  ClientPort& port = session.get_port();
  if (!port.get_topology().is_initialized && name != kDefaultUserName) {
    throw_error("LOADING This node has not read the users yet");
  }
  ++port.get_statistics().authentication_failure_count;
  port.get_acl_log().add_authentication_failure(name, session.get_info().address);
  throw_error("WRONGPASS invalid username-password pair or user is disabled.");
}

void execute_auth(Session& session, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() > 3) throw_syntax_error();
  const bool has_name = arguments.size() == 3;
  const User& default_user = session.get_port().get_users().find(kDefaultUserName)->second;
  if (!has_name && default_user.accepts_any_password()) {
    throw_error(
        "ERR AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  authenticate(session, has_name ? arguments[1] : kDefaultUserName, arguments.back());
  reply.write_ok();
}

// Unlike AUTH, it admits a default user without a password on a node that cannot confirm its users.
void execute_keelkv_auth(Session& session, Arguments arguments, ReplyWriter& reply) {
  execute_auth(session, arguments.subspan(1), reply);
}

// The reply comes from the RouterLink that takes over the socket.
void execute_route(ClientConnection& session, Arguments arguments, ReplyWriter& /*reply*/) {
  if (arguments[2] != router::kProtocolVersion) {
    throw_error("ERR This node supports only version {} of the router's protocol",
                router::kProtocolVersion);
  }
  if (const Status status = session.get_port().upgrade_connection(session); !status)
    throw_error("ERR {}", status.error().message);
}

void write_hello_reply(const Session& session, ReplyWriter& reply) {
  const ClientPort& port = session.get_port();
  reply.write_map_header(8);
  write_field(reply, "server", "redis");
  write_field(reply, "version", kRedisVersion);
  write_field(reply, "proto", std::to_underlying(reply.get_protocol()));
  write_field(reply, "id", get_client_id(session));
  write_field(reply, "mode",
              port.get_endpoint_kind() == EndpointKind::kStandalone ? "standalone" : "cluster");
  write_field(reply, "role", is_shown_as_replica(session) ? "replica" : "master");
  reply.write_bulk_string("modules");
  reply.write_array_header(0);
  write_field(reply, "availability_zone", port.get_node().self.site);
}

void execute_hello(Session& session, Arguments arguments, ReplyWriter& reply) {
  ArgumentReader reader(arguments, 1);
  std::int64_t version = std::to_underlying(reply.get_protocol());
  if (reader.has_next()) {
    version =
        parse_integer(reader.read_next(), "ERR Protocol version is not an integer or out of range");
    if (version != 2 && version != 3) throw_error("NOPROTO unsupported protocol version");
  }
  std::optional<std::pair<std::string_view, std::string_view>> credentials;
  std::optional<std::string_view> client_name;
  while (reader.has_next()) {
    if (reader.accept_keyword("auth", 2)) {
      const std::string_view user_name = reader.read_next();
      credentials.emplace(user_name, reader.read_next());
    } else if (reader.accept_keyword("setname", 1)) {
      client_name = reader.read_next();
      validate_client_attribute("Client names", *client_name);
    } else {
      throw_error("ERR Syntax error in HELLO option '{:.128}'", reader.read_next());
    }
  }
  if (credentials) authenticate(session, credentials->first, credentials->second);
  if (session.get_user() == nullptr) {
    throw_error(
        "NOAUTH HELLO must be called with the client already authenticated, or with the option "
        "AUTH <user> <password>");
  }
  if (client_name) session.get_info().name = *client_name;
  reply.set_protocol(static_cast<resp::Protocol>(version));
  write_hello_reply(session, reply);
}

void execute_ping(Session& session, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() > 2) throw_arity_error("ping");
  const bool has_message = arguments.size() == 2;
  const ClientConnection* const connection = session.find_connection();
  if (connection != nullptr && connection->has_subscriptions() && !reply.is_resp3()) {
    reply.write_bulk_string_array(
        std::array<std::string_view, 2>{"pong", has_message ? arguments[1] : ""});
  } else {
    has_message ? reply.write_bulk_string(arguments[1]) : reply.write_raw("+PONG\r\n");
  }
}

void execute_echo(Session& /*session*/, Arguments arguments, ReplyWriter& reply) {
  reply.write_bulk_string(arguments[1]);
}

void execute_select(Session& /*session*/, Arguments arguments, ReplyWriter& reply) {
  if (parse_integer(arguments[1]) != 0) throw_error("ERR DB index is out of range");
  reply.write_ok();
}

void execute_time(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  if (shard::Shard* shard = find_time_source(session.get_port())) {
    const bool is_busy_for_other_client =
        shard->is_offloaded() && session.get_request_state() != RequestState::kRunning;
    elapsed += is_busy_for_other_client ? (shard->read_unix_time() - get_unix_milliseconds()) * 1ms
                                        : shard->get_command_runner().get_clock_correction();
  }
  reply.write_array_header(2);
  reply.write_bulk_integer(elapsed / 1s);
  reply.write_bulk_integer(elapsed % 1s / 1us);
}

void execute_quit(ClientConnection& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_ok();
  session.close_after_replies();
}

void execute_reset(ClientConnection& session, Arguments /*arguments*/, ReplyWriter& reply) {
  session.reset();
  reply.write_simple_string("RESET");
}

template <bool kIsReadOnly>
void execute_read_mode(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  session.set_read_only(kIsReadOnly);
  reply.write_ok();
}

// A web page can make a browser send an HTTP request here, whose body would run as inline commands.
void reject_http_request(ClientConnection& session, Arguments /*arguments*/,
                         ReplyWriter& /*reply*/) {
  log_debug("closing client {}, which sent an HTTP request", session.get_info().address);
  session.close_after_replies();
}

// Every write is durable in two sites before its reply. WAIT and WAITAOF also wait until replicas
// have applied the writes so far, so that their reads include those.
template <bool kReportsLocalCopy>
void execute_wait(CommandContext& context) {
  static constexpr std::int64_t kMaxTimeoutMs = 30'000;
  for (const std::string_view argument : context.arguments.subspan(1)) parse_integer(argument);
  const std::int64_t replica_count = parse_integer(context.arguments.last(2).front());
  const std::int64_t timeout_ms = parse_integer(context.arguments.back());
  if (timeout_ms < 0) throw_error("ERR timeout is negative");
  if (context.transaction.is_read_only()) {
    throw_error("ERR {} cannot be used with replica instances", context.arguments[0]);
  }
  const auto write_counts = [is_durable = !context.is_script_call](ReplyWriter& reply,
                                                                   std::size_t applied_count) {
    if (kReportsLocalCopy) {
      reply.write_array_header(2);
      reply.write_integer(is_durable ? 1 : 0);
    }
    reply.write_integer(applied_count);
  };
  // A script or a transaction continues before its own writes have reached any other node.
  if (context.is_script_call) return write_counts(context.reply, 0);
  context.transaction.depend_on_all_writes();
  bool is_waiting = false;
  context.environment.use_session([&](Environment& environment) {
    auto& session = get_session(environment);
    is_waiting =
        session.get_request_state() == RequestState::kExecuting && !session.is_in_nested_command();
    if (!is_waiting) return;
    const ClientPort& port = session.get_port();
    control::ReplicaWait wait{
        .shard_id = port.find_shard()->get_id(),
        .lsn = port.find_shard()->get_last_write_lsn(),
        .min_epoch = port.find_shard()->get_log_session().get_commit_position().epoch,
        .max_epoch = port.find_shard()->get_log_session().get_epoch(),
        .primary_node = port.get_node().self.name,
        .replica_count = static_cast<std::size_t>(std::max<std::int64_t>(replica_count, 0)),
        .deadline =
            MonotonicClock::now() +
            (timeout_ms == 0 || timeout_ms > kMaxTimeoutMs ? kMaxTimeoutMs : timeout_ms) * 1ms};
    for (const control::CopyAddress* replica : list_replicas(port))
      wait.nodes.push_back(replica->node_name);
    wait.callback = [resume = session.suspend(), write_counts](std::size_t applied_count) {
      resume([=](Session&, ReplyWriter& reply) { write_counts(reply, applied_count); });
    };
    port.get_node().control_plane->wait_for_replicas(std::move(wait));
  });
  if (!is_waiting) write_counts(context.reply, 0);
}

constexpr std::uint32_t kHandshake = kAnyRole | kFast | kNoAuth | kNoScript;
constexpr std::uint32_t kAuthenticates = kHandshake | kSkipSlowLog | kNeedsConfirmation;
constexpr std::uint32_t kAlwaysAllowed = kHandshake | kNotQueued | kAllowSubscribed;
constexpr std::uint32_t kCategory = kConnectionCategory;
constexpr RowFactory make_row{kConnectionCategory | kBlockingCategory};

constexpr std::array kCommands{
    make_session_row<execute_auth>("auth", -2, kAuthenticates, kCategory, "[username] password"),
    make_session_row<execute_hello>("hello", -1, kAuthenticates, kCategory,
                                    "[protover [AUTH username password] [SETNAME name]]"),
    make_session_row<execute_keelkv_auth>("keelkv|auth", 4,
                                          kAuthenticates | kAllowUnconfirmed | kNoMulti, kCategory,
                                          "username password"),
    make_session_row<execute_route>("keelkv|route", 3, kHandshake | kNoMulti, kCategory, "version"),
    make_session_row<execute_ping>("ping", -1, kFast | kAllowSubscribed, kCategory, "[message]"),
    make_session_row<execute_echo>("echo", 2, kAnyRole | kFast, kCategory, "message"),
    make_session_row<execute_select>("select", 2, kAnyRole | kFast, kCategory, "0"),
    make_session_row<execute_time>("time", 1, kAnyRole | kFast, 0),
    make_session_row<execute_quit>("quit", -1, kAlwaysAllowed, kCategory),
    make_session_row<execute_reset>("reset", 1, kAlwaysAllowed, kCategory),
    make_session_row<execute_read_mode<true>>("readonly", 1, kAnyRole | kFast | kNoScript,
                                              kCategory),
    make_session_row<execute_read_mode<false>>("readwrite", 1, kAnyRole | kFast | kNoScript,
                                               kCategory),
    make_session_row<reply_ok>("asking", 1, kFast, kCategory),
    make_session_row<reject_http_request>("post", -1, kAlwaysAllowed, 0),
    make_session_row<reject_http_request>("host:", -1, kAlwaysAllowed, 0),
    make_row("wait", 3, 0, kNoKeys, execute_wait<false>, "numreplicas timeout"),
    make_row("waitaof", 4, 0, kNoKeys, execute_wait<true>, "numlocal numreplicas timeout"),
};

}  // namespace

std::span<const CommandSpec> get_connection_commands() { return kCommands; }

}  // namespace keelkv::server
