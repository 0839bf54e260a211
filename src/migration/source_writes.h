// Finds out whether a source has accepted writes after the copy became final.
#pragma once

#include "migration/options.h"
#include "migration/source.h"

namespace keelkv::migration {

// Fails unless the replication stream of `primary` has no write after `checkpoint`. An offset
// cannot show that, because an idle primary's PINGs advance it too.
Status check_no_later_write(const Options& options, const io::Endpoint& primary, Origin checkpoint);

}  // namespace keelkv::migration
