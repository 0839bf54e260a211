#include "io/tls_resumption.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>

#include "base/bytes.h"

namespace keelkv::io {
namespace {

constexpr long kSessionLifetimeSeconds = 12L * 3600;

// The ticket of a resumed session inherits the deadline.
int store_deadline(SSL* ssl, void* /*argument*/) {
  if (SSL_session_reused(ssl) == 1) return 1;
  UnixMilliseconds deadline = get_unix_milliseconds() + (1000 * kSessionLifetimeSeconds);
  const STACK_OF(X509)* const chain = SSL_get0_verified_chain(ssl);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    deadline = std::min(deadline, read_expiry_time(sk_X509_value(chain, index)));
  }
  return SSL_SESSION_set1_ticket_appdata(SSL_get_session(ssl), &deadline, sizeof(deadline));
}

SSL_TICKET_RETURN check_deadline(SSL* /*ssl*/, SSL_SESSION* session, const unsigned char* /*name*/,
                                 std::size_t /*name_size*/, SSL_TICKET_STATUS status,
                                 void* /*argument*/) {
  void* data = nullptr;
  std::size_t size = 0;
  const bool is_valid =
      (status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW) &&
      SSL_SESSION_get0_ticket_appdata(session, &data, &size) == 1 &&
      size == sizeof(UnixMilliseconds) &&
      get_unix_milliseconds() < load_unaligned<UnixMilliseconds>(static_cast<const char*>(data));
  return is_valid ? SSL_TICKET_RETURN_USE_RENEW : SSL_TICKET_RETURN_IGNORE_RENEW;
}

}  // namespace

UnixMilliseconds read_expiry_time(const X509* certificate) {
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
  return UnixMilliseconds{timegm(&expiry)} * 1000;
}

void enable_session_resumption(SSL_CTX* context) {
  // OpenSSL resumes no session with a client certificate unless the context has an ID.
  constexpr unsigned char kContextId = 1;
  SSL_CTX_set_session_id_context(context, &kContextId, sizeof(kContextId));
  SSL_CTX_clear_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_timeout(context, kSessionLifetimeSeconds);
  SSL_CTX_set_session_ticket_cb(context, store_deadline, check_deadline, nullptr);
}

}  // namespace keelkv::io
