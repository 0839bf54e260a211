#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <vector>

#include "base/types.h"
#include "io/peer_host_check.h"
#include "io/prometheus.h"
#include "io/tls_resumption.h"

namespace keelkv::io {
namespace {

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
  return read_expiry_time(certificate);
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

std::vector<X509*> list_authorities(SSL_CTX* context) {
  std::vector<X509*> authorities;
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      authorities.push_back(certificate);
  }
  return authorities;
}

// An expired authority counts only if the file has no successor for it.
UnixMilliseconds compute_authority_expiry_time(SSL_CTX* context) {
  std::set<UnixMilliseconds> times;
  for (const X509* authority : list_authorities(context)) times.insert(read_expiry_time(authority));
  if (times.empty()) return TlsContext::kNoExpiry;
  const auto first_valid = times.upper_bound(get_unix_milliseconds());
  return first_valid == times.end() ? *times.rbegin() : *first_valid;
}

bool presents_host(SSL_CTX* context, const std::string& host) {
  X509* const certificate = context == nullptr ? nullptr : SSL_CTX_get0_certificate(context);
  return certificate != nullptr && has_host(certificate, host);
}

// If the certificate's file has no chain, OpenSSL would look for one among the authorities in each
// handshake, which lists their directory and verifies the signatures.
void build_chain_once(SSL_CTX* context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  if (SSL_CTX_get0_certificate(context) != nullptr && chain == nullptr) {
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR);
    ERR_clear_error();
  }
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
}

// The first handshake would otherwise decode these, and publish them to the other threads with an
// atomic flag in libcrypto, which ThreadSanitizer does not see.
void decode_trusted_extensions(SSL_CTX* context) {
  for (X509* authority : list_authorities(context))
    X509_check_purpose(authority, /*id=*/-1, /*ca=*/0);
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
  // OpenSSL's default would prompt for the passphrase of an encrypted key, and block this thread.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  const auto& [certificate_file, key_file, ca_file, require_client_certificate, own_host, role,
               client_hosts, peer_host_check] = options_;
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
  const auto client_host =
      std::ranges::find_if(client_hosts, std::bind_front(presents_host, get_context().get()));
  if (client_host != client_hosts.end() && !presents_host(context, *client_host)) {
    return make_error(ErrorCode::kInvalidArgument, "clients would refuse {:?} for host {}",
                      certificate_file, *client_host);
  }
  KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds own_expiry_time,
                          check_own_certificate(context, options_));
  const bool verifies_clients = require_client_certificate && role == TlsRole::kServer;
  expiry_time_ = std::min(own_expiry_time,
                          verifies_clients ? compute_authority_expiry_time(context) : kNoExpiry);
  build_chain_once(context);
  if (role == TlsRole::kServer) enable_session_resumption(context);
  decode_trusted_extensions(context);
  if (peer_host_check) peer_host_check->install(context);
  const std::lock_guard lock(context_mutex_);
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

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_read(method, [](BIO* bio, char* buffer, int max_size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t size = input.copy(buffer, max_size);
      input.remove_prefix(size);
      return static_cast<int>(size);
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

TlsSession::TlsSession(TlsContext& context, const Endpoint* server)
    : ssl_(SSL_new(context.get_context().get()), SSL_free) {
  SSL* ssl = ssl_.get();
  BIO* const bio = BIO_new(get_bio_method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl, bio, bio);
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
  input_ = ciphertext;
  std::array<char, kRecordBytes> record;
  // SSL_get_error() requires an empty error queue before SSL_read(). The handshake clears its own.
  ERR_clear_error();
  while (true) {
    const int result = SSL_read(ssl_.get(), record.data(), record.size());
    if (result > 0) {
      plaintext.append(record.data(), result);
      continue;
    }
    const bool has_unread_input = !std::exchange(input_, {}).empty();
    KEELKV_RETURN_IF_ERROR(check_result(result));
    if (!has_unread_input) return {};
    return make_error(ErrorCode::kCorruption, "TLS: the peer sent data after close_notify");
  }
}

Status TlsSession::encrypt(std::string& plaintext, std::string& ciphertext) {
  if (!is_established()) KEELKV_RETURN_IF_ERROR(check_result(SSL_do_handshake(ssl_.get())));
  if (has_output()) ciphertext += output_;
  std::string().swap(output_);
  if (!is_established() || plaintext.empty()) return {};
  // The BIO appends the records to `ciphertext` itself.
  output_.swap(ciphertext);
  std::size_t written_bytes = 0;
  const int result = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_bytes);
  output_.swap(ciphertext);
  if (result != 1) return make_openssl_error(ErrorCode::kUnavailable, "TLS write");
  plaintext.clear();
  return {};
}

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

bool TlsSession::awaits_client_hello() const {
  // With TLS 1.3, the server answers an accepted ClientHello with its Finished message.
  char finished_byte = 0;
  return SSL_is_server(ssl_.get()) == 1 && SSL_version(ssl_.get()) != TLS1_2_VERSION &&
         SSL_get_finished(ssl_.get(), &finished_byte, 1) == 0;
}

bool TlsSession::has_input_ended() const {
  return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void TlsSession::end_output() {
  if (is_established() && (SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) == 0)
    SSL_shutdown(ssl_.get());
}

Status TlsSession::check_result(int result) const {
  const int error = SSL_get_error(ssl_.get(), result);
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
