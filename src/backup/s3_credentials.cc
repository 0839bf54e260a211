#include "backup/s3_credentials.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <boost/property_tree/ini_parser.hpp>
#include <cstdlib>
#include <fstream>
#include <sstream>

namespace keelkv::backup {
namespace {

Result<S3Credentials> read_environment() {
  const auto read_variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::string(absl::StripAsciiWhitespace(value != nullptr ? value : ""));
  };
  S3Credentials credentials{read_variable("AWS_ACCESS_KEY_ID"),
                            read_variable("AWS_SECRET_ACCESS_KEY"),
                            read_variable("AWS_SESSION_TOKEN")};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an S3 archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
                      "--s3-credentials-file");
  }
  return credentials;
}

// The format has neither quotes nor comments after a value, so they would become part of a key.
bool has_extra_characters(std::string_view value) {
  const bool is_quoted =
      (value.starts_with('"') || value.starts_with('\'')) && value.ends_with(value.front());
  return is_quoted || value.contains(" #") || value.contains(" ;") || value.contains("\u00A0");
}

Result<S3Credentials> read_file(const std::string& path, const std::string& profile) {
  const std::ifstream file(path);
  if (!file) return make_system_error(errno, "open " + path);
  std::stringstream text;
  text << file.rdbuf();
  constexpr const char* kByteOrderMark = "\xEF\xBB\xBF";
  std::istringstream input{std::string(absl::StripPrefix(text.str(), kByteOrderMark))};
  boost::property_tree::iptree profiles;
  try {
    boost::property_tree::read_ini(input, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.line(),
                      error.message());
  }
  const auto section = profiles.find(profile);
  if (section == profiles.not_found()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no profile {:?}", path, profile);
  }
  for (const auto& [key, value] : section->second) {
    if (absl::StartsWithIgnoreCase(key, "aws_") && has_extra_characters(value.data())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} in profile {:?} of {} must have no quotes, comment or no-break space",
                        key, profile, path);
    }
  }
  S3Credentials credentials{section->second.get("aws_access_key_id", ""),
                            section->second.get("aws_secret_access_key", ""),
                            section->second.get("aws_session_token", "")};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "profile {:?} of {} needs aws_access_key_id and aws_secret_access_key",
                      profile, path);
  }
  return credentials;
}

}  // namespace

Result<S3Credentials> read_s3_credentials(const ArchiveLocation& location) {
  if (!location.s3_credentials_file.empty()) {
    return read_file(location.s3_credentials_file, location.s3_profile);
  }
  Result<S3Credentials> credentials = read_environment();
  const char* path = std::getenv("AWS_SHARED_CREDENTIALS_FILE");
  return credentials || path == nullptr ? credentials : read_file(path, location.s3_profile);
}

}  // namespace keelkv::backup
