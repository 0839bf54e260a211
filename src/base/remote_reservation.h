#pragma once

#include <cstdint>

namespace keelkv {

// The space that one large write holds on several nodes. Destroying it releases the space. No
// method blocks, and the object belongs to one thread at a time.
class RemoteReservation {
 public:
  virtual ~RemoteReservation() = default;

  // Asks for `total_bytes` in all, unless at least that much has been requested.
  virtual void request_bytes(std::uint64_t total_bytes) = 0;
  // The nodes have received `used_bytes`, so their own measurements include that part.
  virtual void set_used_bytes(std::uint64_t used_bytes) = 0;
  virtual std::uint64_t get_requested_bytes() const = 0;
  virtual std::uint64_t get_granted_bytes() const = 0;
  // A refusal is final.
  virtual bool is_refused() const = 0;
  // The write has been logged, so the nodes keep the space until they have applied it.
  virtual void mark_committed() = 0;
};

}  // namespace keelkv
