#include "base/result.h"

#include <cerrno>
#include <system_error>

namespace keelkv {
namespace {

ErrorCode get_error_code(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
      return ErrorCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    case ECONNREFUSED:
    case ECONNRESET:
    case EHOSTUNREACH:
    case ENETUNREACH:
    case EPIPE:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

std::unexpected<Error> make_system_error(int error_number, std::string_view operation) {
  return make_error(get_error_code(error_number), "{}: {}", operation,
                    std::generic_category().message(error_number));
}

}  // namespace keelkv
