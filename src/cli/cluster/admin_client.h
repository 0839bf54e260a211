// Sends KEELKV commands to the client ports or the peer ports of data nodes.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "io/credentials.h"
#include "io/endpoint.h"
#include "io/peer_channel.h"

namespace keelkv::cli {

using Json = nlohmann::ordered_json;

// The second kind is for peer ports, which also answer while a node cannot confirm its users. They
// take only STATUS, INIT and FORCE-RECOVER.
using AdminCredentials = std::variant<io::Credentials, io::PeerContext>;

// Executes `KEELKV arguments...` on a new connection. An error reply gives kInvalidArgument, or
// kPermissionDenied if it concerns credentials; other codes mean that no reply arrived.
Result<Json> execute_on_node(const io::Endpoint& endpoint, const AdminCredentials& credentials,
                             const std::vector<std::string>& arguments, Duration timeout);

// Learns the other data nodes from each status, so that a long operation outlives the first node.
class AdminClient {
 public:
  AdminClient(std::vector<io::Endpoint> endpoints, AdminCredentials credentials)
      : endpoints_(std::move(endpoints)), credentials_(std::move(credentials)) {}

  // Returns the status from the first node that answers.
  Result<Json> fetch_status();

  // Sends the command once, to the node that answered last.
  Result<Json> execute_command(const std::vector<std::string>& arguments) const;

  // Makes the next call begin with another node, unless keep_node() was called.
  void switch_node();
  // From now on, the client leaves a node only if it does not answer.
  void keep_node() { keeps_node_ = true; }
  // Makes the next call begin with `node`, which is an element of a status's "nodes".
  Status prefer_node(const Json& node);

 private:
  Result<io::Endpoint> parse_node_endpoint(const Json& node) const;
  void rotate_endpoints();
  void learn_endpoints(const Json& status);

  std::vector<io::Endpoint> endpoints_;  // The list is never empty, and is tried in order.
  AdminCredentials credentials_;
  bool keeps_node_ = false;
};

}  // namespace keelkv::cli
