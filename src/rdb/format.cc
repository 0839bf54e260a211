#include "rdb/format.h"

#include <boost/crc.hpp>

namespace keelkv::rdb {

std::uint64_t compute_crc64(std::string_view bytes) {
  boost::crc_optimal<64, 0xAD93D23594C935A9, 0, 0, true, true> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace keelkv::rdb
