#include "backup/s3_store.h"

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <cstdlib>
#include <sstream>
#include <thread>

#include "backup/s3_signature.h"
#include "base/clock.h"

namespace keelkv::backup {
namespace {

using XmlTree = boost::property_tree::ptree;

// S3 asks clients to retry its 500 and 503 replies.
constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 200ms;

struct S3Settings {
  io::Endpoint server;
  std::string host_header;
  std::shared_ptr<io::TlsContext> tls;
  std::string region;
  S3Credentials credentials;
  std::string bucket;
  std::string prefix;  // Empty, or ends with '/'.
};

// Returns an empty tree if `text` is not XML.
XmlTree parse_xml(const std::string& text) {
  XmlTree tree;
  std::istringstream input(text);
  try {
    boost::property_tree::read_xml(input, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
  return tree;
}

Error describe_failure(const HttpReply& reply) {
  const XmlTree tree = parse_xml(reply.body);
  const auto code = tree.get<std::string>("Error.Code", "");
  Error error{ErrorCode::kIo, fmt::format("HTTP {} {:?} {:?}", reply.status_code, code,
                                          tree.get<std::string>("Error.Message", ""))};
  if (code == "NoSuchKey") error.code = ErrorCode::kNotFound;
  if (reply.status_code == 403) error.code = ErrorCode::kPermissionDenied;
  if (reply.status_code >= 500) error.code = ErrorCode::kUnavailable;
  return error;
}

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(S3Settings settings) : settings_(std::move(settings)) {}

  Status put_object(const std::string& name, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(send_request({.method = "PUT", .path = get_path(name), .body = bytes}));
    return {};
  }

  Result<std::string> get_object(const std::string& name) override {
    return send_request({.method = "GET", .path = get_path(name)});
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    std::vector<std::string> names;
    std::string token;
    do {
      KEELKV_ASSIGN_OR_RETURN(token, list_page(directory, token, names));
    } while (!token.empty());
    std::ranges::sort(names);
    return names;
  }

  Status delete_object(const std::string& name) override {
    const Result<std::string> body = send_request({.method = "DELETE", .path = get_path(name)});
    if (!body && body.error().code != ErrorCode::kNotFound) return std::unexpected(body.error());
    return {};
  }

 private:
  std::string get_bucket_path() const { return "/" + encode_uri(settings_.bucket, false); }

  std::string get_path(const std::string& name) const {
    return get_bucket_path() + "/" + encode_uri(settings_.prefix + name, /*keep_slashes=*/true);
  }

  // Appends to `names`, and returns the token of the next page or an empty string.
  Result<std::string> list_page(const std::string& directory, const std::string& token,
                                std::vector<std::string>& names) {
    std::string query = token.empty() ? "" : "continuation-token=" + encode_uri(token, false) + "&";
    query += "list-type=2&prefix=" + encode_uri(settings_.prefix + directory, false);
    KEELKV_ASSIGN_OR_RETURN(
        const std::string body,
        send_request({.method = "GET", .path = get_bucket_path(), .query = query}));
    const XmlTree tree = parse_xml(body);
    const auto page = tree.get_child_optional("ListBucketResult");
    if (!page) return make_error(ErrorCode::kIo, "the listing of {:?} is malformed", directory);
    for (const auto& [tag, element] : *page) {
      const auto key = element.get<std::string>("Key", "");
      if (tag == "Contents" && key.starts_with(settings_.prefix)) {
        names.push_back(key.substr(settings_.prefix.size()));
      }
    }
    if (!page->get("IsTruncated", false)) return std::string();
    auto next_token = page->get<std::string>("NextContinuationToken", "");
    if (next_token.empty() || next_token == token) {
      return make_error(ErrorCode::kIo,
                        "the listing of {:?} is truncated, and has no new NextContinuationToken",
                        directory);
    }
    return next_token;
  }

  Result<std::string> send_once(HttpRequest request) {
    request.headers["host"] = settings_.host_header;
    sign_s3_request(request, settings_.credentials, settings_.region, std::time(nullptr));
    KEELKV_ASSIGN_OR_RETURN(HttpReply reply,
                            send_http_request(settings_.server, settings_.tls, request));
    if (reply.status_code / 100 != 2) return std::unexpected(describe_failure(reply));
    return std::move(reply.body);
  }

  Result<std::string> send_request(const HttpRequest& request) {
    for (int attempt = 1;; ++attempt) {
      Result<std::string> body = send_once(request);
      if (body) return body;
      if (body.error().code != ErrorCode::kUnavailable || attempt == kMaxAttemptCount) {
        return make_error(body.error().code, "{} {}{}: {}", request.method, settings_.host_header,
                          request.path, body.error().message);
      }
      std::this_thread::sleep_for(attempt * kRetryDelay);
    }
  }

  const S3Settings settings_;
};

std::string_view remove_trailing_slashes(std::string_view text) {
  return text.substr(0, text.find_last_not_of('/') + 1);
}

Status read_endpoint(const ArchiveLocation& location, S3Settings& settings) {
  const std::string_view url = remove_trailing_slashes(location.s3_endpoint);
  const bool is_secure = url.starts_with("https://");
  const std::string_view authority = url.substr(url.find('/') + (url.contains("//") ? 2 : 1));
  if ((!is_secure && !url.starts_with("http://")) || authority.contains('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an S3 archive needs --s3-endpoint http[s]://HOST[:PORT], got {:?}", url);
  }
  settings.host_header = authority;
  const bool has_port = authority.contains(':') && !authority.ends_with(']');
  const std::string_view default_port = is_secure ? ":443" : ":80";
  KEELKV_ASSIGN_OR_RETURN(settings.server, io::parse_endpoint(fmt::format(
                                               "{}{}", authority, has_port ? "" : default_port)));
  if (!is_secure) return {};
  KEELKV_ASSIGN_OR_RETURN(settings.tls, io::TlsContext::load({.ca_file = location.s3_ca_file}));
  return {};
}

Result<S3Credentials> read_credentials() {
  const auto read_variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::string(value != nullptr ? value : "");
  };
  S3Credentials credentials{read_variable("AWS_ACCESS_KEY_ID"),
                            read_variable("AWS_SECRET_ACCESS_KEY"),
                            read_variable("AWS_SESSION_TOKEN")};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an S3 archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  return credentials;
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(const ArchiveLocation& location) {
  const std::string_view path =
      remove_trailing_slashes(std::string_view(location.url).substr(kS3Scheme.size()));
  const std::size_t slash = path.find('/');
  S3Settings settings{.region = location.s3_region, .bucket = std::string(path.substr(0, slash))};
  if (settings.bucket.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "archive {:?} names no bucket", location.url);
  }
  if (slash != std::string_view::npos) settings.prefix = std::string(path.substr(slash + 1)) + "/";
  KEELKV_RETURN_IF_ERROR(read_endpoint(location, settings));
  KEELKV_ASSIGN_OR_RETURN(settings.credentials, read_credentials());
  return std::make_unique<S3Store>(std::move(settings));
}

}  // namespace keelkv::backup
