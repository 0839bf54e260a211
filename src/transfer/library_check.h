#pragma once

#include <string_view>

#include "base/result.h"
#include "rdb/dump_payload.h"

namespace keelkv::transfer {

// Fails if a server of `dialect` would refuse the function library `source`, and with it the whole
// file. Those servers give the top-level code of a library fewer globals than KeelKV does.
// Precondition: KeelKV has loaded `source`, so that code ends.
Status check_library_loads(std::string_view source, rdb::Dialect dialect);

}  // namespace keelkv::transfer
