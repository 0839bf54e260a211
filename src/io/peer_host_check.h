// If one authority signs the certificates of both nodes and applications, only their names tell
// them apart. This check refuses an application's certificate on a peer port.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"

struct ssl_ctx_st;
struct x509_st;
struct x509_store_ctx_st;

namespace keelkv::io {

// Thread-safe.
class PeerHostCheck {
 public:
  using HostLister = std::function<std::vector<std::string>()>;

  // `list_hosts` returns the hosts of the cluster's nodes. It is called again, at most once a
  // second, when a certificate names none of them.
  PeerHostCheck(std::string client_ca_file, HostLister list_hosts)
      : client_ca_file_(std::move(client_ca_file)), list_hosts_(std::move(list_hosts)) {}

  // Reads `client_ca_file` again, and makes the handshakes of `context` run the check. If the file
  // cannot be read, every authority counts as one of clients. This object must outlive `context`.
  void install(ssl_ctx_st* context);

 private:
  bool accepts_chain(x509_store_ctx_st* verification);
  bool is_client_authority(x509_st* certificate) const;
  bool names_node(x509_st* certificate) const;

  const std::string client_ca_file_;
  const HostLister list_hosts_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<x509_st>> client_authorities_;
  std::vector<std::string> hosts_;
  MonotonicTime next_listing_time_ = MonotonicTime::min();
};

bool has_host(x509_st* certificate, const std::string& host);

}  // namespace keelkv::io
