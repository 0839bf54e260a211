// The RDB encoding of a stream: nodes of entries, metadata, then consumer groups.
#pragma once

#include "rdb/value.h"
#include "store/types/stream.h"

namespace keelkv::rdb {

// Returns the stream's records. Throws FormatError.
StreamRecords read_stream(Decoder& decoder, Type type);

// Redis 8.10 refuses a file in which a stream's entries-added is below its length or above
// INT64_MAX, or below the entries-read of a group. This clamps both counters, as its commands do.
// Returns whether it has changed one.
bool clamp_stream_counters(store::SortedSet& records);

// These write Type::kStream3, without the type.
// write_stream() returns ListpackBuilder::has_ambiguous_size() of any of its nodes.
bool write_stream(Encoder& encoder, const store::StreamReader& stream);
// Writes a stream that never had an entry, with the groups of `stream`.
void write_stream_groups_only(Encoder& encoder, const store::StreamReader& stream,
                              bool includes_pending);

}  // namespace keelkv::rdb
