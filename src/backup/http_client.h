#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/endpoint.h"
#include "io/tls.h"

namespace keelkv::backup {

struct HttpRequest {
  std::string method;
  std::string path;                            // Percent-encoded.
  std::string query;                           // Percent-encoded, and sorted by name.
  std::map<std::string, std::string> headers;  // With lowercase names.
  std::string_view body;
};

struct HttpReply {
  unsigned status_code = 0;
  std::string body;
};

// Sends `request` on a new connection, with TLS if `tls` is set, and waits for the reply. Fails
// with kTimeout after 30 s without progress.
Result<HttpReply> send_http_request(const io::Endpoint& server,
                                    const std::shared_ptr<io::TlsContext>& tls,
                                    const HttpRequest& request);

}  // namespace keelkv::backup
