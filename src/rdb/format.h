// Constants of the RDB format of Redis and Valkey. See docs/contributors/formats/rdb.md.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <stdexcept>
#include <string_view>

#include "base/result.h"

namespace keelkv::rdb {

// The two formats are the same up to kCommonVersion. Later type numbers differ in meaning.
inline constexpr int kCommonVersion = 11;
inline constexpr int kRedisFieldExpiryVersion = 12;
inline constexpr int kRedisShortTrailerVersion = 14;
inline constexpr int kMaxRedisVersion = 17;
inline constexpr int kValkeyVersion = 80;
inline constexpr int kMaxValkeyVersion = 81;

constexpr bool is_valkey_version(int version) {
  return version >= kValkeyVersion && version <= kMaxValkeyVersion;
}

constexpr bool is_supported_version(int version) {
  return (version >= 1 && version <= kMaxRedisVersion) || is_valkey_version(version);
}

enum class Type : std::uint8_t {
  kString = 0,
  kList = 1,
  kSet = 2,
  kSortedSetWithTextScores = 3,
  kHash = 4,
  kSortedSet = 5,
  kEarlyModule = 6,
  kModule = 7,
  kHashZipmap = 9,
  kListZiplist = 10,
  kSetIntset = 11,
  kSortedSetZiplist = 12,
  kHashZiplist = 13,
  kListOfZiplists = 14,
  kStream1 = 15,
  kHashListpack = 16,
  kSortedSetListpack = 17,
  kListOfListpacks = 18,
  kStream2 = 19,
  kSetListpack = 20,
  kStream3 = 21,
  kValkeyHashWithDeadlines = 22,
  kRedisHashWithDeadlines = 24,
  kRedisHashListpackWithDeadlines = 25,
  kRedisStream4 = 26,
  kRedisStream5 = 27,
  kRedisTemplateHashListpack = 29,
  kRedisTemplateReferenceListpack = 30,
  kRedisTemplateHash = 31,
  kRedisTemplateReference = 32,
};

enum class Opcode : std::uint8_t {
  kRedisNoEviction = 241,
  kRedisHashTemplate = 242,
  kSlotImportOrModuleMetadata = 243,
  kSlotSizes = 244,
  kFunctionLibrary = 245,
  kModuleData = 247,
  kIdleTime = 248,
  kFrequency = 249,
  kProperty = 250,
  kDatabaseSizes = 251,
  kDeadlineMilliseconds = 252,
  kDeadlineSeconds = 253,
  kSelectDatabase = 254,
  kEnd = 255,
};

// Returns the CRC-64/Jones of `bytes`, which follow bytes with the checksum `crc`.
std::uint64_t compute_crc64(std::string_view bytes, std::uint64_t crc = 0);

// The decoders and encoders throw this. The functions that other modules call return it as an
// Error.
class FormatError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Values>
[[noreturn, gnu::cold]] void throw_format_error(fmt::format_string<Values...> format,
                                                Values&&... values) {
  throw FormatError(fmt::format(format, std::forward<Values>(values)...));
}

}  // namespace keelkv::rdb
