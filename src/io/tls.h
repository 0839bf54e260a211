#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/result.h"
#include "io/endpoint.h"

struct ssl_ctx_st;
struct ssl_st;

namespace keelkv::io {

// Paths of PEM files.
struct TlsOptions {
  std::string certificate_file;  // Empty for a client that presents no certificate.
  std::string key_file;
  std::string ca_file;                      // Empty for the system's certificate authorities.
  bool require_client_certificate = false;  // Mutual TLS.
};

// Certificates for both directions, TLS 1.2 or newer. A connecting side verifies that the server's
// certificate names the host that it connects to. Thread-safe.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> load(const TlsOptions& options);

  // Reads the files again, for connections opened from now on. Changes nothing on failure.
  Status reload();

 private:
  friend class TlsSession;

  TlsOptions options_;
  std::atomic<std::shared_ptr<ssl_ctx_st>> context_;
};

// Internal to src/io: the TLS state of one connection. Performs no I/O.
class TlsSession {
 public:
  // `server` is null on the accepting side.
  TlsSession(TlsContext& context, const Endpoint* server);

  Status decrypt(std::string_view ciphertext, std::string& plaintext);

  // Appends handshake records to `ciphertext` and, once established, moves `plaintext` to it.
  Status encrypt(std::string& plaintext, std::string& ciphertext);

  bool is_established() const;
  bool has_output() const;

 private:
  Status check_result(int result) const;

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace keelkv::io
