#include "config/configuration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>

#include "config/node_directory.h"
#include "config/quantity.h"

namespace keelkv::config {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kNodes = R"(
[[nodes]]
name = "data-a1"
role = "data"
site = "a"
host = "127.0.0.1"
peer_port = 9000
client_port = 7000
max_memory = "1.5 GiB"

[[nodes]]
name = "log-a1"
role = "log"
site = "a"
host = "127.0.0.1"
peer_port = 9001
directory = "a"

[[nodes]]
name = "log-b1"
role = "log"
site = "b"
host = "127.0.0.1"
peer_port = 9003
directory = "b"

[[nodes]]
name = "log-c1"
role = "log"
site = "c"
host = "localhost"
peer_port = 9005
directory = "/var/c"
)";

Result<Configuration> parse_text(std::string_view text) {
  return parse_configuration(text, "/etc/keelkv/keelkv.toml");
}

std::string prepend_settings(std::string_view settings) {
  return std::string(settings) + std::string(kNodes);
}

std::string replace_in_nodes(std::string_view old_text, std::string_view new_text) {
  return boost::replace_first_copy(std::string(kNodes), old_text, new_text);
}

std::string get_error(std::string_view text) {
  const Result<Configuration> result = parse_text(text);
  return result ? "no error" : result.error().message;
}

TEST(Configuration, ResolvesDirectoryOfDataNode) {
  const auto resolve_directory = [](std::string_view text) {
    const Configuration configuration = parse_text(text).value();
    return resolve_node_directory(configuration, configuration.nodes[0]);
  };
  unsetenv("STATE_DIRECTORY");
  EXPECT_EQ(resolve_directory(replace_in_nodes("directory = \"a\"", "directory = \"/var/a/\"")),
            "/var/data-a1");
  setenv("STATE_DIRECTORY", "/state:/other", 1);
  EXPECT_EQ(resolve_directory(kNodes), "/state/data-a1");
  EXPECT_EQ(resolve_directory(replace_in_nodes("client_port", "directory = \"own\"\nclient_port")),
            "/etc/keelkv/own");
  unsetenv("STATE_DIRECTORY");
}

TEST(Configuration, AppliesDefaultsAndResolvesPaths) {
  const Result<Configuration> configuration = parse_text(kNodes);
  ASSERT_TRUE(configuration) << configuration.error().message;
  const NodeConfiguration& data_node = configuration->nodes[0];
  EXPECT_EQ(data_node.bind_host, "127.0.0.1");
  EXPECT_EQ(data_node.client_host, "127.0.0.1");
  EXPECT_EQ(data_node.max_memory_bytes, 1536 * kMiB);
  EXPECT_EQ(configuration->nodes[1].directory, "/etc/keelkv/a");
  EXPECT_EQ(configuration->nodes[3].directory, "/var/c");
  EXPECT_EQ(configuration->log.lease_duration, 300ms);
  EXPECT_EQ(configuration->log.min_lease_duration, 120ms);
}

std::string make_data_node(std::string_view name, std::string_view host, int peer_port,
                           std::string_view settings) {
  return fmt::format(
      "[[nodes]]\nname = {:?}\nrole = \"data\"\nsite = \"a\"\nhost = {:?}\npeer_port = {}\n{}\n",
      name, host, peer_port, settings);
}

// Returns the cluster and the standalone port of each data node.
std::vector<int> list_endpoint_ports(const std::string& text) {
  const Configuration configuration = parse_text(text).value();
  std::vector<int> ports;
  for (const NodeConfiguration& node : configuration.nodes) {
    if (node.role == NodeRole::kLog) continue;
    for (const EndpointKind kind : kEndpointKinds)
      ports.push_back(node.endpoint_ports.get_port(kind));
  }
  return ports;
}

TEST(Configuration, DefaultEndpointPortsAvoidEveryPortOfTheFile) {
  using testing::ElementsAre;
  const std::string nodes(kNodes);
  EXPECT_THAT(list_endpoint_ports(nodes), ElementsAre(6999, 6998));
  EXPECT_THAT(
      list_endpoint_ports(nodes + make_data_node("b", "127.0.0.2", 9000, "client_port = 7000")),
      ElementsAre(6999, 6998, 6999, 6998));
  EXPECT_THAT(
      list_endpoint_ports(nodes + make_data_node("b", "127.0.0.1", 9100, "client_port = 7512")),
      ElementsAre(6999, 6998, 6997, 6996));
  // Another host name may belong to the same machine.
  EXPECT_THAT(list_endpoint_ports(
                  nodes + make_data_node("b", "localhost", 6999,
                                         "client_port = 8000\ncluster_endpoint_port = 6997")),
              ElementsAre(6998, 6996, 6997, 7999));
  EXPECT_THAT(list_endpoint_ports(replace_in_nodes("7000", "1025")), ElementsAre(1024, 65535));
  EXPECT_THAT(
      list_endpoint_ports(prepend_settings("[cluster]\nrelay_address = \"127.0.0.1:9008\"")),
      ElementsAre(9007, 8999));
}

TEST(Configuration, ChecksEndpointSettings) {
  const auto add_setting = [](const std::string& setting) {
    return replace_in_nodes("client_port", setting + "\nclient_port");
  };
  EXPECT_THAT(list_endpoint_ports(add_setting("cluster_endpoint_port = 0")),
              testing::ElementsAre(0, 6999));
  EXPECT_THAT(get_error(add_setting("standalone_endpoint_port = 7100")),
              HasSubstr("overlap standalone_endpoint_port 7100-7100"));
  EXPECT_THAT(get_error(add_setting("cluster_endpoint_port = 9002")), HasSubstr("overlap"));
  EXPECT_THAT(get_error(add_setting("cluster_endpoint_port = 65536")), HasSubstr("0 to 65535"));
  EXPECT_THAT(get_error(add_setting("load_balancer_address = \"cache\"")),
              HasSubstr(":8: load_balancer_address"));
}

TEST(Configuration, AcceptsByteOrderMarkCrlfAndAnyLetterCase) {
  const std::string text = boost::replace_all_copy(
      prepend_settings("\xEF\xBB\xBF[log]\nread_mode = \"Quorum\"\nlease_duration = \"1 S\"\n"),
      "\n", "\r\n");
  const Result<Configuration> configuration = parse_text(text);
  ASSERT_TRUE(configuration) << configuration.error().message;
  EXPECT_EQ(configuration->log.read_mode, ReadMode::kQuorum);
  EXPECT_EQ(configuration->log.lease_duration, 1s);
  EXPECT_EQ(configuration->log.min_lease_duration, 1s);
}

TEST(Configuration, ErrorNamesFileLineAndCause) {
  EXPECT_THAT(get_error(prepend_settings("[log]\n\nlease = \"1s\"")),
              StartsWith("/etc/keelkv/keelkv.toml:3: unknown setting \"lease\" in [log]"));
  EXPECT_THAT(get_error(prepend_settings("[log]\nmin_lease_duration = \"1s\"")),
              HasSubstr("must not exceed lease_duration"));
  EXPECT_THAT(get_error(prepend_settings("[log]\nlease_duration = 300")),
              HasSubstr(":2: lease_duration in [log]: must be a string, such as \"300ms\""));
  EXPECT_THAT(get_error(prepend_settings("[log]\nlease_duration = \"1ms\"")),
              HasSubstr("below the minimum of 50 ms"));
  EXPECT_THAT(get_error(prepend_settings("[logs]")), HasSubstr(":1: unknown setting \"logs\""));
  EXPECT_THAT(get_error("[log\n"), StartsWith("/etc/keelkv/keelkv.toml:1: "));
  EXPECT_THAT(get_error(""), HasSubstr("lacks nodes"));
}

TEST(Configuration, RejectsInvalidNodes) {
  EXPECT_THAT(get_error(replace_in_nodes("peer_port", "peerport")),
              HasSubstr(":7: unknown setting \"peerport\""));
  EXPECT_THAT(get_error(replace_in_nodes("site = \"a\"", "")), HasSubstr("lacks site"));
  EXPECT_THAT(get_error(replace_in_nodes("9000", "70000")), HasSubstr("from 1 to 65534"));
  EXPECT_THAT(get_error(replace_in_nodes("\"log\"", "\"logs\"")),
              HasSubstr("not one of log, data"));
  EXPECT_THAT(get_error(replace_in_nodes("role = \"log\"", "")), HasSubstr("lacks role"));
  EXPECT_THAT(get_error(replace_in_nodes("log-b1", "log-a1")), HasSubstr("used twice"));
  EXPECT_THAT(get_error(replace_in_nodes("log-b1", "../b")), HasSubstr("letters, digits"));
  EXPECT_THAT(get_error(replace_in_nodes("9003", "7511")), HasSubstr("overlap client_port"));
  EXPECT_THAT(get_error(replace_in_nodes("localhost", "localhost:1")), HasSubstr("without a port"));
  EXPECT_THAT(get_error(replace_in_nodes("site = \"c\"", "site = \"b\"")),
              HasSubstr("expected 3 sites"));
}

TEST(Configuration, RefusesUnauthenticatedListenerBeyondLoopback) {
  const std::string nodes = replace_in_nodes("localhost", "192.0.2.1");
  EXPECT_THAT(get_error(nodes), HasSubstr("192.0.2.1 is not a loopback address"));
  EXPECT_THAT(get_error("[security]\npassword_file = \"p\"" + nodes), HasSubstr("not a loopback"));
  EXPECT_TRUE(parse_text("[security]\nallow_unauthenticated = true" + nodes));
  EXPECT_TRUE(parse_text(R"([security]
password_file = "p"
peer_tls = {certificate_file = "c", key_file = "k", ca_file = "a"})" +
                         nodes));
}

TEST(Configuration, FindNodeListsTheAlternatives) {
  const Configuration configuration = *parse_text(kNodes);
  EXPECT_EQ(find_node(configuration, "log-b1", NodeRole::kLog)->peer_port, 9003);
  EXPECT_THAT(find_node(configuration, "log-b1", NodeRole::kData).error().message,
              HasSubstr("its data nodes are: data-a1"));
}

TEST(Configuration, LoadReportsUnreadableFile) {
  EXPECT_THAT(load_configuration(testing::TempDir()).error().message, HasSubstr("cannot read"));
  EXPECT_EQ(load_configuration(testing::TempDir() + "/absent.toml").error().code,
            ErrorCode::kNotFound);
}

TEST(Quantity, ParsesUnits) {
  EXPECT_EQ(parse_byte_count("2gb").value(), 2'000'000'000U);
  EXPECT_EQ(parse_byte_count(" 64 KiB ").value(), 64 * kKiB);
  EXPECT_EQ(parse_duration("1.5min").value(), 90s);
  for (const char* text : {"", "12", "1,5GiB", "-1GiB", "nanB", "1e30B", "1G"}) {
    EXPECT_FALSE(parse_byte_count(text)) << text;
  }
  EXPECT_EQ(format_byte_count(1536 * kMiB), "1.5 GiB");
}

TEST(Configuration, RefusesDeeplyNestedKeys) {
  std::string key = "a";
  for (int depth = 0; depth < 1'000'000; ++depth) key += ".a";
  for (const std::string& line : {key + " = 1", "[" + key + "]", "x = {" + key + " = 1}"}) {
    EXPECT_THAT(parse_text(line).error().message, HasSubstr("1000000 dots, and the limit is"));
  }
}

}  // namespace
}  // namespace keelkv::config
