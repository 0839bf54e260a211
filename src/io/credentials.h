#pragma once

#include <memory>
#include <string>

#include "io/tls.h"

namespace keelkv::io {

// Describes how a tool authenticates at a client port.
struct Credentials {
  std::string user = "default";
  std::string password;             // An empty password sends no AUTH.
  std::shared_ptr<TlsContext> tls;  // A null context connects without TLS.
};

}  // namespace keelkv::io
