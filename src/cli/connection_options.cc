#include "cli/connection_options.h"

#include "config/configuration.h"

namespace keelkv::cli {

CLI::Option* ConnectionOptions::add_to(CLI::App& command) {
  CLI::App& group = *command.add_option_group("Credentials");
  group.add_option("--user", user_, "ACL user")->capture_default_str();
  group.add_option("--password-file", password_file_, "File that holds the password")
      ->envname("KEELKV_PASSWORD_FILE");
  group.add_flag("--tls", uses_tls_, "Connect with TLS");
  group.add_option("--tls-ca-file", tls_.ca_file, "Certificate authority; implies --tls");
  group.add_option("--tls-certificate-file", tls_.certificate_file, "Client certificate");
  group.add_option("--tls-key-file", tls_.key_file, "Its private key");
  return command
      .add_option("--address", addresses_,
                  "HOST:PORT of any client port; separate several with commas")
      ->delimiter(',')
      ->allow_extra_args(false);
}

Result<rdb::ClusterOptions> ConnectionOptions::load() const {
  rdb::ClusterOptions options{.user = user_};
  for (const std::string& address : addresses_) {
    KEELKV_ASSIGN_OR_RETURN(options.seed_endpoints.emplace_back(), io::parse_endpoint(address));
  }
  if (!password_file_.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.password, config::read_password_file(password_file_));
  }
  if (uses_tls_ || !tls_.ca_file.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.tls, io::TlsContext::load(tls_));
  }
  return options;
}

}  // namespace keelkv::cli
