#include "cli/archive_options.h"

namespace keelkv::cli {

CLI::Option* add_archive_options(CLI::App& command, backup::ArchiveLocation& location) {
  CLI::Option* const archive =
      command.add_option("--archive", location.url, "A directory, or s3://BUCKET[/PREFIX]")
          ->required();
  command.add_option("--s3-endpoint", location.s3_endpoint, "http[s]://HOST[:PORT] of the store")
      ->envname("AWS_ENDPOINT_URL");
  command.add_option("--s3-region", location.s3_region, "The bucket's region")
      ->envname("AWS_REGION")
      ->capture_default_str();
  command.add_option("--s3-ca-file", location.s3_ca_file, "The store's certificate authority")
      ->check(CLI::ExistingFile);
  command.add_option("--s3-credentials-file", location.s3_credentials_file,
                     "An AWS credentials file, which is read again when its credentials expire");
  command.add_option("--s3-profile", location.s3_profile, "The profile in the credentials file")
      ->envname("AWS_PROFILE")
      ->capture_default_str();
  return archive;
}

void add_time_options(CLI::App& command, CLI::Option* archive, std::optional<std::string>& time,
                      backup::RestoreOptions& options) {
  // An empty argument, as from an unset shell variable, must not select the latest time.
  command
      .add_option_function<std::string>(
          "--time", [&time](const std::string& text) { time = text; },
          "RFC 3339, such as 2027-01-07T23:05:54.315Z (default: the latest)")
      ->needs(archive);
  command
      .add_flag("--allow-later-writes", options.allows_later_writes,
                "Include the writes whose wrong timestamps do not show whether they precede --time")
      ->needs(archive);
}

Result<backup::Archive> open_archive(const backup::ArchiveLocation& location) {
  KEELKV_ASSIGN_OR_RETURN(auto store, backup::open_object_store(location));
  return backup::Archive(std::move(store));
}

}  // namespace keelkv::cli
