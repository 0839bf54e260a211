// Compares the machines of two processes. A process that cannot identify its machine has a
// site-wide MachineId, which stands for any machine of its site.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace keelkv {

// The ID of one machine is odd. A site-wide ID is even, and has its highest bit set.
constexpr MachineId make_machine_id(std::uint64_t machine_hash) { return machine_hash | 1; }
constexpr MachineId make_site_wide_machine_id(std::uint64_t site_hash) {
  return (site_hash | std::uint64_t{1} << 63) & ~std::uint64_t{1};
}
constexpr bool is_site_wide(MachineId id) { return id == make_site_wide_machine_id(id); }

// Returns true only if the two machines are known to have different clocks.
constexpr bool are_different_machines(MachineId machine_id, MachineId other_id) {
  return machine_id != 0 && other_id != 0 && machine_id != other_id &&
         is_site_wide(machine_id) == is_site_wide(other_id);
}

}  // namespace keelkv
