#pragma once

#include <atomic>
#include <limits>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "io/endpoint.h"

struct bio_method_st;
struct ssl_ctx_st;
struct ssl_st;

namespace keelkv::io {

class MetricSet;
class PeerHostCheck;

enum class TlsRole : std::uint8_t { kClient, kServer, kClientAndServer };

// These are the paths of PEM files.
struct TlsOptions {
  std::string certificate_file;  // It is empty for a client that presents no certificate.
  std::string key_file;
  std::string ca_file;                      // It is empty for the system's certificate authorities.
  bool require_client_certificate = false;  // This uses mutual TLS.
  // If not empty, peers verify the certificate against `ca_file` and this host, so loading does
  // too.
  std::string own_host;
  TlsRole role = TlsRole::kClient;  // Loading checks that the certificate's key usage allows it.
  // Clients may verify these names, so a reload must keep the first that the loaded one has.
  std::vector<std::string> client_hosts;
  std::shared_ptr<PeerHostCheck> peer_host_check = {};
};

// Certificates for both directions, TLS 1.2 or newer. A connecting side verifies that the server's
// certificate names the host that it connects to. Thread-safe.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> load(const TlsOptions& options);

  // Reads the files again, for connections opened from now on. Changes nothing on failure, which
  // includes a certificate that has expired or is not valid yet.
  Status reload();

  static constexpr UnixMilliseconds kNoExpiry = std::numeric_limits<UnixMilliseconds>::max();
  // Returns when the first certificate of the loaded chain, or of the clients' authorities,
  // expires.
  UnixMilliseconds get_expiry_time() const { return expiry_time_; }

 private:
  friend class TlsSession;

  std::shared_ptr<ssl_ctx_st> get_context() const {
    const std::lock_guard lock(context_mutex_);
    return context_;
  }

  TlsOptions options_;
  // In GCC 12, a load of std::atomic<std::shared_ptr> is not ordered before the next store.
  mutable std::mutex context_mutex_;
  std::shared_ptr<ssl_ctx_st> context_;
  std::atomic<UnixMilliseconds> expiry_time_ = kNoExpiry;
};

// Returns TlsContext::kNoExpiry if every context is null.
UnixMilliseconds get_earliest_expiry_time(std::initializer_list<const TlsContext*> contexts);

// Adds no series for TlsContext::kNoExpiry.
void add_certificate_metric(MetricSet& metrics, UnixMilliseconds expiry_time);

// This is internal to src/io: the TLS state of one connection. Performs no I/O.
class TlsSession {
 public:
  // `server` is null on the accepting side.
  TlsSession(TlsContext& context, const Endpoint* server);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  Status decrypt(std::string_view ciphertext, std::string& plaintext);

  // Appends handshake records to `ciphertext` and, once established, moves `plaintext` to it.
  Status encrypt(std::string& plaintext, std::string& ciphertext);

  bool is_established() const;
  // Returns whether this is a server whose client cannot send data before it has had an answer.
  bool awaits_client_hello() const;
  bool has_output() const { return !output_.empty(); }
  // Returns whether decrypt() has met the peer's close_notify.
  bool has_input_ended() const;
  // Adds close_notify to the output, unless that is impossible or has been done.
  void end_output();

 private:
  // OpenSSL's memory BIO never shrinks, so this one uses `input_` and `output_` instead.
  static const bio_method_st* get_bio_method();
  Status check_result(int result) const;

  std::string_view input_;  // This is the unread ciphertext during decrypt().
  std::string output_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace keelkv::io
