#include "log/storage/log_file_reader.h"

#include <algorithm>

namespace keelkv::log {

Result<std::string> LogFileReader::read_entries(std::size_t max_bytes) {
  std::string entries;
  while (next_lsn_ <= log_.end.lsn && entries.size() < max_bytes) {
    if (next_lsn_ > segment_last_lsn_) {
      const SegmentDescriptor& segment =
          *std::ranges::lower_bound(log_.segments, next_lsn_, {}, &SegmentDescriptor::last_lsn);
      const std::string name = get_segment_file_name(log_.shard, segment.file_id);
      KEELKV_ASSIGN_OR_RETURN(segment_,
                              SegmentReader::open(file_system_, name, {segment.first_lsn, 0}));
      segment_last_lsn_ = segment.last_lsn;
    }
    KEELKV_ASSIGN_OR_RETURN(const EntryView entry, segment_->seek_entry(next_lsn_));
    entries.append(entry.bytes);
    next_lsn_ = entry.get_last_lsn() + 1;
  }
  return entries;
}

}  // namespace keelkv::log
