#include "log/protocol/feed_sender.h"

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::log {
namespace {

// A follower applies one message without interruption, while its worker runs other shards too. This
// many bytes of deletions take about 250 microseconds.
constexpr std::size_t kMaxPayloadBytes = 8 * kKiB;
constexpr std::size_t kMaxDiskReadBytes = 512 * kKiB;
// Acknowledgements for the worker's primaries wait behind this much feed data.
constexpr std::size_t kMaxQueuedBytes = 2 * kMiB;

}  // namespace

FeedSender::FeedSender(ServiceContext& context, const Acceptor& acceptor, ShardId shard_id,
                       ConnectionId connection, const Watch& watch)
    : context_(context),
      acceptor_(acceptor),
      shard_id_(shard_id),
      connection_(connection),
      feed_id_(watch.feed_id),
      deletion_count_(acceptor.get_deletion_count()),
      position_(watch.position),
      byte_limit_(watch.byte_limit) {}

void FeedSender::raise_byte_limit(std::uint64_t byte_limit) {
  byte_limit_ = std::max(byte_limit_, byte_limit);
}

bool FeedSender::send_entries() {
  if (has_ended_ || is_reading_) return true;
  StoredLog* log = acceptor_.get_log();
  if (log == nullptr || acceptor_.get_deletion_count() != deletion_count_) {
    end_feed(FeedState::kUnreadable);
    return true;
  }
  if (position_.lsn < log->get_start().lsn) {
    end_feed(FeedState::kTrimmed);
    return true;
  }
  if (!is_verified_ && !verify_position()) return true;

  const Lsn commit_lsn = acceptor_.get_commit_lsn();
  if (position_.lsn >= commit_lsn && !has_reported_state_) send_payload({});
  while (position_.lsn < commit_lsn && sent_bytes_ < byte_limit_ && !has_ended_) {
    if (context_.environment.get_queued_bytes(connection_) > kMaxQueuedBytes) return false;
    const std::string_view entries =
        log->read_cached(position_.lsn + 1, commit_lsn, kMaxPayloadBytes);
    if (entries.empty()) {
      start_disk_read();
      break;
    }
    send_payload(entries);
  }
  return true;
}

// Returns false if the follower's position contradicts the committed log.
bool FeedSender::verify_position() {
  const Lsn commit_lsn = acceptor_.get_commit_lsn();
  is_verified_ = position_.lsn <= commit_lsn;
  const bool has_diverged = is_verified_
                                ? !acceptor_.contains(position_)
                                : acceptor_.get_log()->get_epoch_at(commit_lsn) > position_.epoch;
  if (has_diverged) {
    // Of two conflicting logs, the one with the later commit continues.
    const bool is_member_outdated = acceptor_.get_log()->get_commit_position() < position_;
    end_feed(is_member_outdated ? FeedState::kUnreadable : FeedState::kDiverged);
  }
  return !has_diverged;
}

void FeedSender::start_disk_read() {
  reach_injection_point("log_feed_read_from_disk");
  is_reading_ = true;
  acceptor_.get_log()->read(position_.lsn + 1, acceptor_.get_commit_lsn(), kMaxDiskReadBytes,
                            [weak_feed = weak_from_this()](const Result<std::string>& entries) {
                              const std::shared_ptr<FeedSender> feed = weak_feed.lock();
                              if (!feed) return;
                              feed->is_reading_ = false;
                              if (!entries) return feed->end_feed(FeedState::kUnreadable);
                              feed->send_payload(*entries);
                              // If the connection is congested, the credit for this payload resumes
                              // the feed.
                              feed->send_entries();
                            });
}

// Sends `entries` in messages of about kMaxPayloadBytes, or one empty message.
void FeedSender::send_payload(std::string_view entries) {
  has_reported_state_ = true;
  sent_bytes_ += entries.size();
  context_.counters.feed_bytes += entries.size();
  do {
    const Lsn previous_lsn = position_.lsn;
    std::size_t size = 0;
    while (size < entries.size() && size < kMaxPayloadBytes) {
      const std::optional<EntryView> entry = parse_entry(entries.substr(size));
      if (!entry) return end_feed(FeedState::kUnreadable);
      KEELKV_CHECK(entry->header.first_lsn <= acceptor_.get_commit_lsn(),
                   "shard {} would feed lsn {} with commit lsn {}", shard_id_,
                   entry->header.first_lsn, acceptor_.get_commit_lsn());
      position_ = entry->get_end();
      size += entry->bytes.size();
    }
    const FeedState state =
        position_.lsn < acceptor_.get_commit_lsn() ? FeedState::kBehind : FeedState::kCurrent;
    context_.sender.send(connection_, shard_id_, FeedData{feed_id_, previous_lsn, state},
                         entries.substr(0, size));
    entries.remove_prefix(size);
  } while (!entries.empty());
}

void FeedSender::end_feed(FeedState state) {
  has_ended_ = true;
  context_.sender.send(connection_, shard_id_, FeedData{feed_id_, position_.lsn, state});
}

}  // namespace keelkv::log
