#include "router/ticket.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "base/codec.h"

namespace keelkv::router {
namespace {

constexpr std::size_t kSignatureBytes = 32;

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(kSignatureBytes, '\0');
  KEELKV_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                    reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace

TicketSigner::TicketSigner(std::string_view cluster_key, std::string_view router_secret)
    : key_(compute_hmac(cluster_key, router_secret)) {}

// The message of a signature is never empty.
std::uint64_t TicketSigner::derive_origin_id() const {
  return load_unaligned<std::uint64_t>(compute_hmac(key_, "").data());
}

std::string TicketSigner::compute_signature(std::uint64_t session_id, std::string_view body) const {
  return compute_hmac(key_, encode(std::pair(session_id, body)));
}

std::string TicketSigner::sign_ticket(std::uint64_t session_id, const Ticket& ticket) const {
  const std::string body = encode(ticket);
  return compute_signature(session_id, body) + body;
}

Result<Ticket> TicketSigner::verify_ticket(std::uint64_t session_id, std::string_view bytes,
                                           UnixMilliseconds now) const {
  const std::string_view body = bytes.substr(std::min(bytes.size(), kSignatureBytes));
  if (body.empty() || CRYPTO_memcmp(compute_signature(session_id, body).data(), bytes.data(),
                                    kSignatureBytes) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "its ticket has an invalid signature");
  }
  KEELKV_ASSIGN_OR_RETURN(Ticket ticket, decode<Ticket>(body));
  if (now > ticket.expiry_time) {
    return make_error(ErrorCode::kPermissionDenied, "its ticket expired {} ms ago",
                      now - ticket.expiry_time);
  }
  return ticket;
}

}  // namespace keelkv::router
