// The command-line options of tools that connect to a cluster's client ports.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/credentials.h"
#include "rdb/cluster_client.h"

namespace keelkv::cli {

class CredentialOptions {
 public:
  // Adds the options in a group, which it returns. This object must stay at its address.
  CLI::App& add_to(CLI::App& command);

  // Reads the files that the options name. Any TLS option selects TLS.
  Result<io::Credentials> load() const;

 private:
  std::string user_ = "default";
  std::string password_file_;
  bool uses_tls_ = false;
  io::TlsOptions tls_;
};

class ConnectionOptions {
 public:
  // Adds --address, which it returns, and the options for credentials and TLS. This object must
  // stay at its address.
  CLI::Option* add_to(CLI::App& command);

  // Parses the addresses and reads the files that the options name.
  Result<rdb::ClusterOptions> load() const;

 private:
  std::vector<std::string> addresses_;
  CredentialOptions credentials_;
};

}  // namespace keelkv::cli
