// The header is internal to src/io. See journal/tls-reconnect-storms.md.
#pragma once

#include "base/clock.h"

struct ssl_ctx_st;
struct x509_st;

namespace keelkv::io {

UnixMilliseconds read_expiry_time(const x509_st* certificate);

// Lets clients resume their sessions with tickets. The tickets' key is random and belongs to
// `context`, so no ticket outlives the authorities that verified its client. A session also ends
// when a certificate of that client's chain expires, and 12 hours after its full handshake.
void enable_session_resumption(ssl_ctx_st* context);

}  // namespace keelkv::io
