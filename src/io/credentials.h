#pragma once

#include <memory>
#include <string>

#include "io/tls.h"

namespace keelkv::io {

// How a tool authenticates at a client port.
struct Credentials {
  std::string user = "default";
  std::string password;             // Empty sends no AUTH.
  std::shared_ptr<TlsContext> tls;  // Null connects without TLS.
};

}  // namespace keelkv::io
