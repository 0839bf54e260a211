#include "backup/s3_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace keelkv::backup {
namespace {

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string compute_hex_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_bytes(bytes), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString(digest);
}

std::string compute_hmac(std::string_view key, std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_bytes(bytes), bytes.size(),
       reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

}  // namespace

std::string encode_uri(std::string_view text, bool keep_slashes) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || std::string_view("-_.~").contains(character) ||
        (keep_slashes && character == '/')) {
      encoded.push_back(character);
    } else {
      encoded += fmt::format("%{:02X}", static_cast<std::uint8_t>(character));
    }
  }
  return encoded;
}

void sign_s3_request(HttpRequest& request, const S3Credentials& credentials,
                     std::string_view region, std::time_t time) {
  const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(time));
  const std::string date = timestamp.substr(0, timestamp.find('T'));
  const std::string body_hash = compute_hex_sha256(request.body);
  request.headers["x-amz-date"] = timestamp;
  request.headers["x-amz-content-sha256"] = body_hash;
  if (!credentials.session_token.empty()) {
    request.headers["x-amz-security-token"] = credentials.session_token;
  }

  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : request.headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names.append(header_names.empty() ? "" : ";").append(name);
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path, request.query,
                  header_lines, header_names, body_hash);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, region);
  const std::string signed_text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                              compute_hex_sha256(canonical_request));

  std::string signature = "AWS4" + credentials.secret_access_key;
  for (const std::string_view part :
       std::initializer_list<std::string_view>{date, region, "s3", "aws4_request", signed_text}) {
    signature = compute_hmac(signature, part);
  }
  request.headers["authorization"] = fmt::format(
      "AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}", credentials.access_key_id,
      scope, header_names, absl::BytesToHexString(signature));
}

}  // namespace keelkv::backup
