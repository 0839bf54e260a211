#pragma once

#include <exception>

namespace keelkv::commands {

// Ends a whole request from inside Environment::add_work(). Handlers and scripts let it pass, and
// the executor undoes the transaction.
struct RequestInterruption : std::exception {};

// The request is too slow for a worker's event loop, and must be executed again on another thread.
struct WorkLimitExceeded : RequestInterruption {};

}  // namespace keelkv::commands
