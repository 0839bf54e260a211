// The RDB encoding of a stream: nodes of entries, metadata, then consumer groups.
#pragma once

#include "rdb/value.h"
#include "store/types/stream.h"

namespace keelkv::rdb {

// Returns the stream's records. Throws FormatError.
StreamRecords read_stream(Decoder& decoder, Type type);

// These write Type::kStream3, without the type.
// write_stream() returns ListpackBuilder::has_ambiguous_size() of any of its nodes.
bool write_stream(Encoder& encoder, const store::StreamReader& stream);
// Writes a stream that never had an entry, with the groups of `stream`.
void write_stream_groups_only(Encoder& encoder, const store::StreamReader& stream,
                              bool includes_pending);

}  // namespace keelkv::rdb
