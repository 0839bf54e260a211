// Release 0.4 reports no outcomes, on a link or in a receipt. This code derives one from the text
// of a reply, so it can take a script's own error for a refusal.
#pragma once

#include <optional>
#include <string_view>

#include "server/executor/failure.h"

namespace keelkv::server {

// Returns nothing unless `reply` looks like that of a request which has failed although it is
// valid.
std::optional<Failure> guess_failure(std::string_view reply);

}  // namespace keelkv::server
