#include "base/check.h"

#include <cstdlib>

#include "base/logging.h"

namespace keelkv {

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  log_error("{}:{}: check failed: {}. {}", file, line, condition, message);
  std::abort();
}

}  // namespace keelkv
