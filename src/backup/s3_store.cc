#include "backup/s3_store.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <sstream>
#include <thread>

#include "backup/s3_connection.h"
#include "base/clock.h"
#include "base/logging.h"
#include "base/random.h"

namespace keelkv::backup {
namespace {

using XmlTree = boost::property_tree::ptree;

// Each delay is random, up to a limit that doubles. No attempt starts after kRetryTimeout.
constexpr int kMaxAttemptCount = 8;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kRetryTimeout = 40s;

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

ErrorCode classify_failure(long status_code, std::string_view code) {
  if (code == "NoSuchKey") return ErrorCode::kNotFound;
  // The object is in a storage class that cannot be read.
  if (code == "InvalidObjectState") return ErrorCode::kIo;
  // A condition does not hold, or the store lacks the feature.
  if (status_code == 412 || status_code == 501) return ErrorCode::kCancelled;
  if (status_code == 401 || status_code == 403 || code == "ExpiredToken" ||
      code == "InvalidToken" || code == "TokenRefreshRequired") {
    return ErrorCode::kPermissionDenied;
  }
  const bool is_transient = status_code >= 500 || status_code == 408 || status_code == 429 ||
                            code == "RequestTimeout" || code == "SlowDown" ||
                            code == "OperationAborted" || code == "ConditionalRequestConflict" ||
                            code == "IncompleteBody" || code == "XAmzContentSHA256Mismatch";
  return is_transient ? ErrorCode::kUnavailable : ErrorCode::kIo;
}

std::unexpected<Error> describe_failure(const S3Reply& reply) {
  const XmlTree tree = parse_xml(reply.body);
  const auto code = tree.get<std::string>("Error.Code", "");
  return make_error(classify_failure(reply.status_code, code), "HTTP {} {:?} {:?}",
                    reply.status_code, code, tree.get<std::string>("Error.Message", ""));
}

class S3Store final : public ObjectStore {
 public:
  // `prefix` is empty or ends with '/'.
  S3Store(ArchiveLocation location, std::string bucket_url, std::string prefix,
          S3Credentials credentials)
      : location_(std::move(location)),
        bucket_url_(std::move(bucket_url)),
        prefix_(std::move(prefix)),
        credentials_(std::move(credentials)) {}

  Status put_object(const std::string& name, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(send_request({"PUT", get_url(name), bytes}));
    return {};
  }

  Result<std::string> get_object(const std::string& name) override {
    KEELKV_ASSIGN_OR_RETURN(S3Reply reply, send_request({"GET", get_url(name)}));
    return std::move(reply.body);
  }

  Status replace_object(const std::string& name, std::string_view bytes) override {
    KEELKV_ASSIGN_OR_RETURN(const StoredVersion previous, read_version(name));
    const Result<S3Reply> reply =
        send_request({"PUT", get_url(name), bytes, previous.condition_header});
    if (reply) return {};
    if (reply.error().code != ErrorCode::kCancelled) return std::unexpected(reply.error());
    KEELKV_ASSIGN_OR_RETURN(const StoredVersion current, read_version(name));
    // An earlier attempt has succeeded, and its reply was lost.
    if (current.bytes == bytes) return {};
    // The store has refused a condition that holds, so it lacks conditional writes.
    if (current.condition_header == previous.condition_header) return put_object(name, bytes);
    return make_error(ErrorCode::kUnavailable, "object {} changed while it was being replaced",
                      name);
  }

  bool may_complete_writes_late() const override { return true; }

  Result<bool> has_object_with_prefix(const std::string& prefix) override {
    std::vector<std::string> names;
    std::string token;
    do {
      KEELKV_ASSIGN_OR_RETURN(token, list_page(prefix, token, names));
    } while (names.empty() && !token.empty());
    return !names.empty();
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
    const Result<S3Reply> reply = send_request({"DELETE", get_url(name)});
    if (!reply && reply.error().code != ErrorCode::kNotFound) return std::unexpected(reply.error());
    return {};
  }

  Status reload_credentials() override {
    KEELKV_ASSIGN_OR_RETURN(S3Credentials credentials, read_s3_credentials(location_));
    const std::lock_guard lock(mutex_);
    credentials_ = std::move(credentials);
    // A new connection reads the certificate authority's file again.
    idle_connections_.clear();
    return {};
  }

 private:
  struct StoredVersion {
    std::string bytes;
    // This holds only for this version. It is empty if the store reports no ETag.
    std::string condition_header;
  };

  Result<StoredVersion> read_version(const std::string& name) {
    Result<S3Reply> reply = send_request({"GET", get_url(name)});
    if (!reply && reply.error().code == ErrorCode::kNotFound)
      return StoredVersion{{}, "if-none-match: *"};
    if (!reply) return std::unexpected(reply.error());
    return StoredVersion{std::move(reply->body),
                         reply->etag.empty() ? "" : "if-match: " + reply->etag};
  }

  std::string get_url(const std::string& name) const {
    return bucket_url_ + "/" +
           absl::StrReplaceAll(encode_uri_component(prefix_ + name), {{"%2F", "/"}});
  }

  // Appends to `names`, and returns the token of the next page or an empty string.
  Result<std::string> list_page(const std::string& directory, const std::string& token,
                                std::vector<std::string>& names) {
    std::string query =
        token.empty() ? "" : "continuation-token=" + encode_uri_component(token) + "&";
    query += "list-type=2&prefix=" + encode_uri_component(prefix_ + directory);
    KEELKV_ASSIGN_OR_RETURN(const S3Reply reply, send_request({"GET", bucket_url_ + "?" + query}));
    const XmlTree tree = parse_xml(reply.body);
    const auto page = tree.get_child_optional("ListBucketResult");
    if (!page) return make_error(ErrorCode::kIo, "the listing of {:?} is malformed", directory);
    for (const auto& [tag, element] : *page) {
      const auto key = element.get<std::string>("Key", "");
      if (tag == "Contents" && key.starts_with(prefix_)) {
        names.push_back(key.substr(prefix_.size()));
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

  S3Credentials get_credentials() {
    const std::lock_guard lock(mutex_);
    return credentials_;
  }

  S3Connection take_connection() {
    const std::lock_guard lock(mutex_);
    if (idle_connections_.empty()) return {};
    S3Connection connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  void return_connection(S3Connection connection) {
    const std::lock_guard lock(mutex_);
    idle_connections_.push_back(std::move(connection));
  }

  Result<S3Reply> send_once(const S3Request& request, const S3Credentials& credentials) {
    S3Connection connection = take_connection();
    KEELKV_ASSIGN_OR_RETURN(S3Reply reply,
                            connection.send_request(location_, credentials, request));
    return_connection(std::move(connection));
    if (reply.status_code / 100 != 2) return describe_failure(reply);
    return reply;
  }

  // Returns whether there are other credentials than `rejected_credentials` now.
  bool refresh_credentials(const S3Credentials& rejected_credentials) {
    if (const Status status = reload_credentials(); !status) {
      log_warning("cannot reload the S3 credentials: {}", status.error().message);
    }
    return get_credentials() != rejected_credentials;
  }

  // Every request is idempotent, so one with an unknown outcome is repeated too.
  Result<S3Reply> send_request(const S3Request& request) {
    const MonotonicTime deadline = MonotonicClock::now() + kRetryTimeout;
    Duration max_delay = kFirstRetryDelay;
    for (int attempt = 1;; ++attempt, max_delay *= 2) {
      const S3Credentials credentials = get_credentials();
      Result<S3Reply> reply = send_once(request, credentials);
      if (reply) return reply;
      const auto& [code, message] = reply.error();
      const bool is_retryable =
          code == ErrorCode::kUnavailable ||
          (code == ErrorCode::kPermissionDenied && refresh_credentials(credentials));
      if (!is_retryable || attempt == kMaxAttemptCount || MonotonicClock::now() > deadline) {
        return make_error(code, "{} {}: {}", request.method, request.url, message);
      }
      std::this_thread::sleep_for(Duration(generate_random_integer() % max_delay.count()));
    }
  }

  const ArchiveLocation location_;
  const std::string bucket_url_;
  const std::string prefix_;

  std::mutex mutex_;
  S3Credentials credentials_;
  std::vector<S3Connection> idle_connections_;
};

std::string_view remove_trailing_slashes(std::string_view text) {
  return text.substr(0, text.find_last_not_of('/') + 1);
}

Status check_endpoint(std::string_view url) {
  const bool has_scheme = url.starts_with("https://") || url.starts_with("http://");
  if (has_scheme && url.find_first_of("/?#@", url.find("//") + 2) == std::string_view::npos) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "an S3 archive needs --s3-endpoint http[s]://HOST[:PORT], got {:?}", url);
}

// Many stores normalize such a path when they write an object, but not when they list it.
bool has_ambiguous_segment(const std::string& prefix) {
  const std::string path = "/" + prefix;
  return path.contains("//") || path.contains("/./") || path.contains("/../");
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(const ArchiveLocation& location) {
  const std::string_view path =
      remove_trailing_slashes(std::string_view(location.url).substr(kS3Scheme.size()));
  const std::string_view bucket = path.substr(0, path.find('/'));
  if (bucket.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "archive {:?} names no bucket", location.url);
  }
  std::string prefix = bucket == path ? "" : std::string(path.substr(bucket.size() + 1)) + "/";
  const std::string_view endpoint = remove_trailing_slashes(location.s3_endpoint);
  KEELKV_RETURN_IF_ERROR(check_endpoint(endpoint));
  KEELKV_ASSIGN_OR_RETURN(S3Credentials credentials, read_s3_credentials(location));
  const bool is_ambiguous = has_ambiguous_segment(prefix);
  std::unique_ptr<ObjectStore> store = std::make_unique<S3Store>(
      location, fmt::format("{}/{}", endpoint, encode_uri_component(bucket)), std::move(prefix),
      std::move(credentials));
  if (!is_ambiguous) return store;
  // Release 0.3 could write such an archive to a store that takes names literally.
  KEELKV_ASSIGN_OR_RETURN(const bool has_objects, store->has_object_with_prefix(""));
  if (has_objects) return store;
  return make_error(ErrorCode::kInvalidArgument,
                    "the prefix of archive {:?} must have no empty, '.' or '..' segment",
                    location.url);
}

}  // namespace keelkv::backup
