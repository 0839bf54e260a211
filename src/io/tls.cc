#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <vector>

#include "base/types.h"
#include "io/prometheus.h"

namespace keelkv::io {
namespace {

// Plaintext is encrypted in pieces, which keeps OpenSSL's memory buffer small.
constexpr std::size_t kRecordBytes = 16 * kKiB;

std::unexpected<Error> make_openssl_error(ErrorCode code, std::string_view operation) {
  std::array<char, 256> description{};
  ERR_error_string_n(ERR_get_error(), description.data(), description.size());
  ERR_clear_error();
  return make_error(code, "{}: {}", operation, description.data());
}

Status check_file_loaded(int result, std::string_view kind, const std::string& path) {
  if (result == 1) return {};
  return make_openssl_error(ErrorCode::kInvalidArgument,
                            fmt::format("cannot load TLS {} file {:?}", kind, path));
}

void set_expected_host(X509_VERIFY_PARAM* parameters, const std::string& host) {
  if (is_numeric_host(host)) {
    X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str());
  } else {
    X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size());
  }
}

// Returns the time at which `certificate` expires, if it is valid now.
Result<UnixMilliseconds> check_validity_period(const X509* certificate, const std::string& path) {
  const bool has_expired = X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0;
  if (has_expired || X509_cmp_current_time(X509_get0_notBefore(certificate)) >= 0) {
    return make_error(ErrorCode::kInvalidArgument, "a certificate in {:?} {}", path,
                      has_expired ? "has expired" : "is not valid yet");
  }
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
  return UnixMilliseconds{timegm(&expiry)} * 1000;
}

// Returns OpenSSL's purposes that `role` needs, with the names of their extended key usages.
// A mere client needs none, because its server may not ask for a certificate.
std::vector<std::pair<int, std::string_view>> list_purposes(TlsRole role) {
  std::vector<std::pair<int, std::string_view>> purposes;
  if (role != TlsRole::kClient) purposes.emplace_back(X509_PURPOSE_SSL_SERVER, "serverAuth");
  if (role == TlsRole::kClientAndServer)
    purposes.emplace_back(X509_PURPOSE_SSL_CLIENT, "clientAuth");
  return purposes;
}

// Checks the certificate that `context` presents. Returns the earliest expiry in its chain.
Result<UnixMilliseconds> check_own_certificate(SSL_CTX* context, const TlsOptions& options) {
  X509* certificate = SSL_CTX_get0_certificate(context);
  if (certificate == nullptr) return TlsContext::kNoExpiry;
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  for (const auto& [purpose, usage_name] : list_purposes(options.role)) {
    if (X509_check_purpose(certificate, purpose, /*ca=*/0) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "the key usage of {:?} does not allow {}",
                        options.certificate_file, usage_name);
    }
    if (options.own_host.empty()) continue;
    X509_STORE_CTX_cleanup(verification.get());
    X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context), certificate, chain);
    X509_STORE_CTX_set_purpose(verification.get(), purpose);
    set_expected_host(X509_STORE_CTX_get0_param(verification.get()), options.own_host);
    if (X509_verify_cert(verification.get()) != 1) {
      return make_error(
          ErrorCode::kInvalidArgument, "other nodes would refuse {:?} for host {}: {}",
          options.certificate_file, options.own_host,
          X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get())));
    }
  }
  if (!options.own_host.empty()) {
    chain = X509_STORE_CTX_get0_chain(verification.get());  // It includes the authority.
  }
  KEELKV_ASSIGN_OR_RETURN(UnixMilliseconds earliest_expiry,
                          check_validity_period(certificate, options.certificate_file));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    KEELKV_ASSIGN_OR_RETURN(
        const UnixMilliseconds expiry,
        check_validity_period(sk_X509_value(chain, index), options.certificate_file));
    earliest_expiry = std::min(earliest_expiry, expiry);
  }
  return earliest_expiry;
}

// The first handshake would otherwise decode these, and publish them to the other threads with an
// atomic flag in libcrypto, which ThreadSanitizer does not see.
void decode_trusted_extensions(SSL_CTX* context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      X509_check_purpose(certificate, /*id=*/-1, /*ca=*/0);
  }
}

void move_ciphertext(SSL* ssl, std::string& ciphertext) {
  std::array<char, kRecordBytes + 256> buffer;
  int size = 0;
  while ((size = BIO_read(SSL_get_wbio(ssl), buffer.data(), buffer.size())) > 0) {
    ciphertext.append(buffer.data(), size);
  }
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load(const TlsOptions& options) {
  auto context = std::make_shared<TlsContext>();
  context->options_ = options;
  KEELKV_RETURN_IF_ERROR(context->reload());
  return context;
}

Status TlsContext::reload() {
  // Threads may still use OpenSSL while the process exits.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  const std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  const auto& [certificate_file, key_file, ca_file, require_client_certificate, own_host, role] =
      options_;
  if (!certificate_file.empty()) {
    KEELKV_RETURN_IF_ERROR(
        check_file_loaded(SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()),
                          "certificate", certificate_file));
    KEELKV_RETURN_IF_ERROR(check_file_loaded(
        SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM), "key", key_file));
    KEELKV_RETURN_IF_ERROR(check_file_loaded(SSL_CTX_check_private_key(context), "key", key_file));
  }
  if (ca_file.empty() && require_client_certificate) {
    return make_error(ErrorCode::kInvalidArgument, "mutual TLS needs a CA file");
  }
  KEELKV_RETURN_IF_ERROR(check_file_loaded(ca_file.empty()
                                               ? SSL_CTX_set_default_verify_paths(context)
                                               : SSL_CTX_load_verify_file(context, ca_file.c_str()),
                                           "CA", ca_file));
  KEELKV_ASSIGN_OR_RETURN(expiry_time_, check_own_certificate(context, options_));
  decode_trusted_extensions(context);
  context_ = owner;
  return {};
}

UnixMilliseconds get_earliest_expiry_time(std::initializer_list<const TlsContext*> contexts) {
  UnixMilliseconds expiry_time = TlsContext::kNoExpiry;
  for (const TlsContext* context : contexts) {
    if (context != nullptr) expiry_time = std::min(expiry_time, context->get_expiry_time());
  }
  return expiry_time;
}

void add_certificate_metric(MetricSet& metrics, UnixMilliseconds expiry_time) {
  if (expiry_time == TlsContext::kNoExpiry) return;
  metrics.add_gauge("keelkv_certificate_expiry_timestamp_seconds",
                    "When the first of this node's certificates expires.", expiry_time / 1000.0);
}

TlsSession::TlsSession(TlsContext& context, const Endpoint* server)
    : ssl_(SSL_new(context.context_.load().get()), SSL_free) {
  SSL* ssl = ssl_.get();
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (server == nullptr) {
    SSL_set_accept_state(ssl);
    if (context.options_.require_client_certificate) {
      SSL_set_verify(ssl, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    }
    return;
  }
  SSL_set_connect_state(ssl);
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  set_expected_host(SSL_get0_param(ssl), server->host);
  if (!is_numeric_host(server->host)) SSL_set_tlsext_host_name(ssl, server->host.c_str());
}

Status TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext) {
  BIO_write(SSL_get_rbio(ssl_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  std::array<char, kRecordBytes> record;
  // SSL_get_error() requires an empty error queue before SSL_read(). The handshake clears its own.
  ERR_clear_error();
  while (true) {
    const int result = SSL_read(ssl_.get(), record.data(), record.size());
    if (result <= 0) return check_result(result);
    plaintext.append(record.data(), result);
  }
}

Status TlsSession::encrypt(std::string& plaintext, std::string& ciphertext) {
  if (!is_established()) KEELKV_RETURN_IF_ERROR(check_result(SSL_do_handshake(ssl_.get())));
  move_ciphertext(ssl_.get(), ciphertext);
  if (!is_established()) return {};
  for (std::size_t offset = 0; offset < plaintext.size(); offset += kRecordBytes) {
    const auto size = static_cast<int>(std::min(kRecordBytes, plaintext.size() - offset));
    if (SSL_write(ssl_.get(), plaintext.data() + offset, size) != size) {
      return make_openssl_error(ErrorCode::kUnavailable, "TLS write");
    }
    move_ciphertext(ssl_.get(), ciphertext);
  }
  plaintext.clear();
  return {};
}

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

bool TlsSession::has_output() const { return BIO_ctrl_pending(SSL_get_wbio(ssl_.get())) > 0; }

Status TlsSession::check_result(int result) const {
  const int error = SSL_get_error(ssl_.get(), result);
  // OpenSSL reads nothing after close_notify, so further input would accumulate without a limit.
  if (error == SSL_ERROR_ZERO_RETURN && BIO_ctrl_pending(SSL_get_rbio(ssl_.get())) > 0) {
    return make_error(ErrorCode::kCorruption, "TLS: the peer sent data after close_notify");
  }
  // After the peer's close_notify, the end of its TCP stream closes the connection.
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) {
    return {};
  }
  const long verify_result = SSL_get_verify_result(ssl_.get());
  return make_openssl_error(
      ErrorCode::kPermissionDenied,
      verify_result == X509_V_OK
          ? "TLS"
          : fmt::format("TLS certificate: {}", X509_verify_cert_error_string(verify_result)));
}

}  // namespace keelkv::io
