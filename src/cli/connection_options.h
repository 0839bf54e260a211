// This file defines the command-line options of tools that connect to a cluster's client ports.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/cluster_client.h"
#include "io/credentials.h"

namespace keelkv::cli {

// Parses "SITE=HOST:PORT".
Result<std::pair<io::Endpoint, std::string>> parse_site_address(const std::string& text);

class CredentialOptions {
 public:
  // Adds the options in a group, which it returns. This object must stay at its address.
  // With `is_for_source`, their names begin with --source-.
  CLI::App& add_to(CLI::App& command, bool is_for_source = false);
  // Adds only the options for TLS to `group`.
  void add_tls_options(CLI::App& group, bool is_for_source = false);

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
  // Adds the same options for the source of a migration, and returns --source.
  CLI::Option* add_as_source_to(CLI::App& command);

  // Parses the addresses and reads the files that the options name.
  Result<client::ClusterOptions> load() const;

 private:
  std::vector<std::string> addresses_;
  CredentialOptions credentials_;
};

}  // namespace keelkv::cli
