#include "log/node/segment_copier.h"

#include <deque>

#include "base/logging.h"
#include "base/random.h"
#include "base/thread_start.h"
#include "log/snapshot/bulk_client.h"

namespace keelkv::log {
namespace {

// Hides the round trip between the sites, and the sync of each file.
constexpr std::size_t kSegmentsInFlight = 6;

// Downloads the segments of one log in parallel, and adopts them in order. Every request has the
// short control timeout, so that an unreachable peer delays the catch-up only briefly.
class SegmentCopy {
 public:
  SegmentCopy(NodeResources& resources, ShardId shard, io::PeerAddress peer)
      : resources_(resources),
        shard_(shard),
        peer_(std::move(peer)),
        client_(resources.context, peer_) {}

  SegmentCopy(const SegmentCopy&) = delete;
  SegmentCopy& operator=(const SegmentCopy&) = delete;

  ~SegmentCopy() {
    is_cancelled_ = true;
    for (const Download& download : downloads_) {
      download.result.wait();
      resources_.catalog.discard_file(get_segment_file_name(shard_, download.file_id));
    }
  }

  Status run() {
    while (true) {
      KEELKV_RETURN_IF_ERROR(start_downloads());
      if (downloads_.empty()) return {};
      KEELKV_ASSIGN_OR_RETURN(const CopiedSegment segment, downloads_.front().result.get());
      KEELKV_RETURN_IF_ERROR(resources_.catalog.adopt_segment(shard_, segment));
      downloads_.pop_front();
      ++resources_.counters.copied_segment_count;
    }
  }

 private:
  struct Download {
    std::uint64_t file_id = 0;
    Lsn last_lsn = 0;
    std::shared_future<Result<CopiedSegment>> result;
  };

  // Listing from the log's end each time also keeps the peer from trimming what is in flight.
  Status start_downloads() {
    const std::optional<ReadRequest> request = resources_.catalog.make_catch_up_request(shard_);
    if (!request) return {};
    KEELKV_ASSIGN_OR_RETURN(const std::vector<SegmentRange> ranges,
                            client_.call(ListSegments{shard_, *request, kSegmentsInFlight}));
    for (const SegmentRange& range : ranges) {
      if (!downloads_.empty() && range.previous.lsn < downloads_.back().last_lsn) continue;
      const std::uint64_t file_id = generate_random_integer();
      downloads_.push_back({file_id, range.end.lsn, start_async([this, file_id, range] {
                              return download_segment(file_id, range);
                            })});
    }
    return {};
  }

  Result<CopiedSegment> download_segment(std::uint64_t file_id, const SegmentRange& range) const {
    BulkClient client(resources_.context, peer_);
    KEELKV_ASSIGN_OR_RETURN(
        SegmentFileWriter writer,
        SegmentFileWriter::create(*resources_.rebuild_files, shard_, file_id, range));
    while (!writer.is_complete()) {
      if (is_cancelled_) return make_error(ErrorCode::kCancelled, "cancelled");
      KEELKV_ASSIGN_OR_RETURN(const std::string entries,
                              client.call(ReadEntries{shard_, writer.get_end(), range.end.lsn}));
      KEELKV_RETURN_IF_ERROR(writer.add_entries(entries));
    }
    return writer.finish();
  }

  NodeResources& resources_;
  const ShardId shard_;
  const io::PeerAddress peer_;
  BulkClient client_;
  std::atomic<bool> is_cancelled_ = false;
  std::deque<Download> downloads_;
};

}  // namespace

SegmentCopier::SegmentCopier(NodeResources& resources)
    : resources_(resources), threads_("segment-copy", kMaxConcurrentSegmentCopies) {}

void SegmentCopier::start_copy(ShardId shard, const io::PeerAddress& peer) {
  threads_.submit([this, shard, peer] {
    const Status status = SegmentCopy(resources_, shard, peer).run();
    if (!status) {
      log_info("shard {}: stopped copying segments from {:?}: {}", shard, peer.node,
               status.error().message);
    }
    resources_.catalog.finish_segment_copy(shard, /*has_failed=*/!status);
  });
}

}  // namespace keelkv::log
