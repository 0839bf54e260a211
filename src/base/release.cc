#include "base/release.h"

namespace keelkv {

// Only this file has the definition, so that a new release recompiles nothing else.
std::string_view get_release() { return KEELKV_VERSION; }

}  // namespace keelkv
