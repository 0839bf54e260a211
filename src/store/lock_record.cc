#include "store/lock_record.h"

#include "base/bytes.h"

namespace keelkv::store {

std::string make_lock_name(const AttemptId& attempt, Slot slot) {
  std::string name(kLockNamePrefix);
  ByteWriter writer(name);
  writer.write_fixed(attempt.number);
  writer.write_fixed(attempt.origin);
  writer.write_fixed(slot);
  return name;
}

}  // namespace keelkv::store
