#include "backup/s3_connection.h"

#include <curl/curl.h>
#include <openssl/sha.h>

#include <array>

#include "base/check.h"

namespace keelkv::backup {
namespace {

// Several attempts fit into the log nodes' trim hold.
constexpr long kConnectTimeoutSeconds = 10;
constexpr long kProgressTimeoutSeconds = 10;

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

CURL* create_handle() {
  static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURL* handle = curl_easy_init();
  KEELKV_CHECK(initialization == CURLE_OK && handle != nullptr, "cannot initialize libcurl");
  return handle;
}

std::string compute_sha256_hex(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

HeaderList make_headers(const S3Credentials& credentials, const S3Request& request) {
  curl_slist* headers = nullptr;
  const auto add_header = [&](const std::string& header) {
    headers = curl_slist_append(headers, header.c_str());
  };
  // S3 requires this header. libcurl 7.88 signs its value, but does not add it.
  add_header("x-amz-content-sha256: " + compute_sha256_hex(request.body));
  if (!request.body.empty()) add_header("content-type: application/octet-stream");
  if (!request.condition_header.empty()) add_header(request.condition_header);
  if (!credentials.session_token.empty()) {
    add_header("x-amz-security-token: " + credentials.session_token);
  }
  return {headers, curl_slist_free_all};
}

std::size_t append_to_body(char* bytes, std::size_t /*size*/, std::size_t count, void* body) {
  static_cast<std::string*>(body)->append(bytes, count);
  return count;
}

// Otherwise the ephemeral port could keep a node on this machine from listening.
int allow_address_reuse(void* /*context*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  const int enabled = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  return CURL_SOCKOPT_OK;
}

bool is_configuration_error(CURLcode code) {
  return code == CURLE_URL_MALFORMAT || code == CURLE_PEER_FAILED_VERIFICATION ||
         code == CURLE_SSL_CACERT_BADFILE || code == CURLE_BAD_FUNCTION_ARGUMENT;
}

}  // namespace

std::string encode_uri_component(std::string_view text) {
  if (text.empty()) return {};
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

S3Connection::S3Connection() : handle_(create_handle(), curl_easy_cleanup) {}

Result<S3Reply> S3Connection::send_request(const ArchiveLocation& location,
                                           const S3Credentials& credentials,
                                           const S3Request& request) {
  const auto set_option = [this](CURLoption option, auto value) {
    const CURLcode code = curl_easy_setopt(handle_.get(), option, value);
    KEELKV_CHECK(code == CURLE_OK, "libcurl option {}: {}", static_cast<int>(option),
                 curl_easy_strerror(code));
  };
  S3Reply reply;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  const HeaderList headers = make_headers(credentials, request);
  set_option(CURLOPT_URL, request.url.c_str());
  set_option(CURLOPT_CUSTOMREQUEST, request.method);
  set_option(CURLOPT_HTTPHEADER, headers.get());
  set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", location.s3_region).c_str());
  set_option(CURLOPT_USERNAME, credentials.access_key_id.c_str());
  set_option(CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
  set_option(CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  set_option(CURLOPT_PATH_AS_IS, 1L);
  set_option(CURLOPT_PROXY, "");
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_SOCKOPTFUNCTION, &allow_address_reuse);
  set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set_option(CURLOPT_LOW_SPEED_TIME, kProgressTimeoutSeconds);
  set_option(CURLOPT_WRITEFUNCTION, append_to_body);
  set_option(CURLOPT_WRITEDATA, &reply.body);
  set_option(CURLOPT_ERRORBUFFER, error_text.data());
  if (!location.s3_ca_file.empty()) {
    set_option(CURLOPT_CAINFO, location.s3_ca_file.c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  if (!request.body.empty()) {
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set_option(CURLOPT_POSTFIELDS, request.body.data());
  }
  const CURLcode code = curl_easy_perform(handle_.get());
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &reply.status_code);
  if (curl_header* etag = nullptr;
      curl_easy_header(handle_.get(), "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK) {
    reply.etag = etag->value;
  }
  // This clears the pointers to local variables, and keeps the connection.
  curl_easy_reset(handle_.get());
  if (code == CURLE_OK) return reply;
  return make_error(
      is_configuration_error(code) ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}",
      error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code));
}

}  // namespace keelkv::backup
