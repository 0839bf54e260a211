#include "cli/connection_options.h"

#include <absl/strings/str_replace.h>

#include "config/configuration.h"

namespace keelkv::cli {
namespace {

std::string add_prefix(const char* names, bool is_for_source) {
  return absl::StrReplaceAll(names, {{"--", is_for_source ? "--source-" : "--"}});
}

}  // namespace

Result<std::pair<io::Endpoint, std::string>> parse_site_address(const std::string& text) {
  const std::size_t separator = text.find('=');
  if (separator == 0 || separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{:?} is not SITE=HOST:PORT", text);
  }
  KEELKV_ASSIGN_OR_RETURN(const io::Endpoint endpoint,
                          io::parse_endpoint(text.substr(separator + 1)));
  return std::pair(endpoint, text.substr(0, separator));
}

CLI::App& CredentialOptions::add_to(CLI::App& command, bool is_for_source) {
  CLI::App& group = *command.add_option_group(is_for_source ? "Source credentials" : "Credentials");
  group.add_option(add_prefix("--user", is_for_source), user_, "ACL user")->capture_default_str();
  group
      .add_option(add_prefix("--password-file", is_for_source), password_file_,
                  "File that holds the password")
      ->envname(is_for_source ? "KEELKV_SOURCE_PASSWORD_FILE" : "KEELKV_PASSWORD_FILE");
  add_tls_options(group, is_for_source);
  return group;
}

void CredentialOptions::add_tls_options(CLI::App& group, bool is_for_source) {
  group.add_flag_callback(
      add_prefix("--tls", is_for_source), [this] { uses_tls_ = true; },
      "Connect with TLS; the next options imply it");
  // An empty value, as from an unset shell variable, selects TLS too.
  const auto add_tls_file = [&](const char* names, const char* variable, std::string& path,
                                const char* description) {
    return group.add_option(add_prefix(names, is_for_source), path, description)
        ->envname(fmt::format("KEELKV_{}{}", is_for_source ? "SOURCE_" : "", variable))
        ->each([this](const std::string&) { uses_tls_ = true; });
  };
  add_tls_file("--tls-ca-file,--tls-ca", "TLS_CA_FILE", tls_.ca_file, "Certificate authority");
  CLI::Option* certificate =
      add_tls_file("--tls-certificate-file,--tls-certificate", "TLS_CERTIFICATE_FILE",
                   tls_.certificate_file, "Client certificate");
  certificate->needs(
      add_tls_file("--tls-key-file,--tls-key", "TLS_KEY_FILE", tls_.key_file, "Its private key")
          ->needs(certificate));
}

Result<io::Credentials> CredentialOptions::load() const {
  io::Credentials credentials{.user = user_};
  if (!password_file_.empty()) {
    KEELKV_ASSIGN_OR_RETURN(credentials.password, config::read_password_file(password_file_));
  }
  if (uses_tls_) {
    KEELKV_ASSIGN_OR_RETURN(credentials.tls, io::TlsContext::load(tls_));
  }
  return credentials;
}

CLI::Option* ConnectionOptions::add_to(CLI::App& command) {
  credentials_.add_to(command);
  return command
      .add_option("--address", addresses_,
                  "HOST:PORT of any client port; separate several with commas")
      ->delimiter(',')
      ->allow_extra_args(false);
}

CLI::Option* ConnectionOptions::add_as_source_to(CLI::App& command) {
  credentials_.add_to(command, /*is_for_source=*/true);
  return command
      .add_option("--source", addresses_,
                  "HOST:PORT of a Redis or Valkey server; separate several with commas")
      ->delimiter(',')
      ->allow_extra_args(false);
}

Result<client::ClusterOptions> ConnectionOptions::load() const {
  client::ClusterOptions options;
  for (const std::string& address : addresses_) {
    KEELKV_ASSIGN_OR_RETURN(options.seed_endpoints.emplace_back(), io::parse_endpoint(address));
  }
  KEELKV_ASSIGN_OR_RETURN(options.credentials, credentials_.load());
  return options;
}

}  // namespace keelkv::cli
