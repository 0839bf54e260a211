#pragma once

#include "migration/slot_writer.h"
#include "transfer/import_target.h"

namespace keelkv::migration {

// Returns a target whose writes execute only while their slot has the marker that `writer` wrote
// last. `writer` must outlive the result, and must not flush while that is in use.
std::unique_ptr<transfer::ImportTarget> make_fenced_target(client::ClusterOptions options,
                                                           const SlotWriter& writer);

}  // namespace keelkv::migration
