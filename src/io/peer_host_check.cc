#include "io/peer_host_check.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "base/logging.h"
#include "io/endpoint.h"

namespace keelkv::io {
namespace {

constexpr Duration kMinListingInterval = 1s;

std::vector<std::shared_ptr<X509>> read_certificates(const std::string& path) {
  std::vector<std::shared_ptr<X509>> certificates;
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  while (X509* certificate =
             file ? PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, nullptr) : nullptr) {
    certificates.emplace_back(certificate, X509_free);
  }
  ERR_clear_error();  // The end of the file is an error too.
  return certificates;
}

}  // namespace

bool has_host(X509* certificate, const std::string& host) {
  return (is_numeric_host(host)
              ? X509_check_ip_asc(certificate, host.c_str(), 0)
              : X509_check_host(certificate, host.data(), host.size(), 0, nullptr)) == 1;
}

void PeerHostCheck::install(SSL_CTX* context) {
  const auto verify_chain = [](X509_STORE_CTX* verification, void* self) {
    if (X509_verify_cert(verification) != 1) return 0;
    if (static_cast<PeerHostCheck*>(self)->accepts_chain(verification)) return 1;
    X509_STORE_CTX_set_error(verification, X509_V_ERR_CERT_REJECTED);
    return 0;
  };
  SSL_CTX_set_cert_verify_callback(context, verify_chain, this);
  const std::lock_guard lock(mutex_);
  client_authorities_ = read_certificates(client_ca_file_);
  hosts_ = list_hosts_();
}

bool PeerHostCheck::accepts_chain(X509_STORE_CTX* verification) {
  const auto* const ssl = static_cast<SSL*>(
      X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx()));
  // The connecting side has verified the name of the host that it has chosen.
  if (SSL_is_server(ssl) == 0) return true;
  X509* const certificate = X509_STORE_CTX_get0_cert(verification);
  STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(verification);
  const std::lock_guard lock(mutex_);
  bool is_shared = client_authorities_.empty();
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    is_shared |= is_client_authority(sk_X509_value(chain, index));
  }
  if (!is_shared || names_node(certificate)) return true;
  if (MonotonicClock::now() < next_listing_time_) return false;
  next_listing_time_ = MonotonicClock::now() + kMinListingInterval;
  hosts_ = list_hosts_();
  if (names_node(certificate)) return true;
  std::array<char, 256> subject{};
  X509_NAME_oneline(X509_get_subject_name(certificate), subject.data(), subject.size());
  log_warning(
      "certificate {:?} gets no peer access: its authority may also sign clients ({}), and it is "
      "no "
      "server certificate for the host of a node in the configuration file",
      std::string_view(subject.data()), client_ca_file_);
  return false;
}

// An authority that was issued again has another certificate, but the same key.
bool PeerHostCheck::is_client_authority(X509* certificate) const {
  return std::ranges::any_of(client_authorities_, [certificate](const auto& authority) {
    return EVP_PKEY_eq(X509_get0_pubkey(authority.get()), X509_get0_pubkey(certificate)) == 1;
  });
}

bool PeerHostCheck::names_node(X509* certificate) const {
  return X509_check_purpose(certificate, X509_PURPOSE_SSL_SERVER, /*ca=*/0) == 1 &&
         std::ranges::any_of(hosts_, std::bind_front(has_host, certificate));
}

}  // namespace keelkv::io
