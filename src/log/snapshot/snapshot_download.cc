#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/checksum.h"
#include "log/snapshot/bulk_client.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::log {
namespace {

// For a smaller snapshot, a second source is not worth the risk of waiting for an unreachable one.
constexpr std::uint64_t kMinStripedBytes = 256 * kMiB;

class MemberDownload final : public SnapshotDownload {
 public:
  // `client` has opened `index` on members[member_index].
  MemberDownload(io::PeerContext context, std::vector<io::PeerAddress> members, ShardId shard,
                 SnapshotIndex index, std::size_t member_index, std::unique_ptr<BulkClient> client)
      : context_(std::move(context)),
        members_(std::move(members)),
        shard_(shard),
        index_(std::move(index)),
        index_checksum_(compute_checksum(encode(index_))),
        first_member_index_(member_index),
        preferred_member_index_(member_index) {
    idle_connections_.push_back({member_index, std::move(client)});
  }

  const SnapshotIndex& get_index() const override { return index_; }

  // Spreads later connections over the source and the next member, if that has the same snapshot.
  void try_add_second_source() {
    std::uint64_t size_bytes = 0;
    for (const SnapshotSection& section : index_.sections) size_bytes += section.size_bytes;
    const std::size_t second_index = first_member_index_ + 1;
    if (second_index == members_.size() || size_bytes < kMinStripedBytes) return;
    is_striped_ = BulkClient(context_, members_[second_index])
                      .call(OpenSnapshot{shard_, index_checksum_})
                      .has_value();
  }

  Result<std::string> read_section(std::size_t section_index) override {
    Connection connection = take_connection();
    std::string failures;
    for (std::size_t attempt = 0; attempt < members_.size(); ++attempt) {
      Result<std::string> bytes =
          read_from_member(connection, ReadSections{section_index, /*count=*/1});
      if (bytes) {
        return_connection(std::move(connection));
        return bytes;
      }
      failures += "; " + bytes.error().message;
      connection = {.member_index = (connection.member_index + 1) % members_.size()};
    }
    return make_error(ErrorCode::kUnavailable,
                      "no member serves section {} of the snapshot at lsn {}{}", section_index,
                      index_.description.lsn, failures);
  }

  Result<std::string> read_sections(std::size_t first_index, std::size_t count) override {
    if (!has_batch_failed_) {
      Connection connection = take_connection();
      if (auto bytes = read_from_member(connection, ReadSections{first_index, count})) {
        return_connection(std::move(connection));
        return bytes;
      }
      // The member may be down, or have a damaged section.
      has_batch_failed_ = true;
    }
    return SnapshotDownload::read_sections(first_index, count);
  }

 private:
  struct Connection {
    std::size_t member_index = 0;
    std::unique_ptr<BulkClient> client;  // It is null until connected.
  };

  Connection take_connection() {
    const std::lock_guard lock(mutex_);
    if (idle_connections_.empty()) {
      const bool should_alternate = is_striped_ && !has_batch_failed_;
      return {.member_index = should_alternate ? first_member_index_ + (++connection_count_ % 2)
                                               : preferred_member_index_};
    }
    Connection connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  void return_connection(Connection connection) {
    const std::lock_guard lock(mutex_);
    preferred_member_index_ = connection.member_index;
    idle_connections_.push_back(std::move(connection));
  }

  Result<std::string> read_from_member(Connection& connection, const ReadSections& request) {
    const io::PeerAddress& member = members_[connection.member_index];
    if (!connection.client) {
      connection.client = std::make_unique<BulkClient>(context_, member);
      KEELKV_RETURN_IF_ERROR(connection.client->call(OpenSnapshot{shard_, index_checksum_}));
    }
    Result<std::string> bytes = connection.client->call(request, BulkClient::kTransferTimeout);
    if (bytes &&
        !has_valid_checksums(
            *bytes, std::span(index_.sections).subspan(request.first_index, request.count))) {
      return make_error(ErrorCode::kCorruption, "checksum mismatch from node {:?}", member.node);
    }
    return bytes;
  }

  const io::PeerContext context_;
  const std::vector<io::PeerAddress> members_;
  const ShardId shard_;
  const SnapshotIndex index_;
  const std::uint64_t index_checksum_;
  const std::size_t first_member_index_;

  std::atomic<bool> has_batch_failed_ = false;
  bool is_striped_ = false;
  std::mutex mutex_;
  std::size_t connection_count_ = 0;
  std::size_t preferred_member_index_;
  std::vector<Connection> idle_connections_;
};

}  // namespace

Result<std::string> SnapshotDownload::read_sections(std::size_t first_index, std::size_t count) {
  std::string sections;
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    KEELKV_ASSIGN_OR_RETURN(const std::string bytes, read_section(index));
    sections += bytes;
  }
  return sections;
}

Result<std::unique_ptr<SnapshotDownload>> SnapshotDownload::open(
    const io::PeerContext& context, std::vector<io::PeerAddress> members, ShardId shard,
    Lsn min_lsn) {
  std::ranges::stable_partition(
      members, [&](const io::PeerAddress& member) { return member.site == context.site; });
  ErrorCode code = ErrorCode::kNotFound;
  std::string failures;
  for (std::size_t member_index = 0; member_index < members.size(); ++member_index) {
    auto client = std::make_unique<BulkClient>(context, members[member_index]);
    Result<SnapshotIndex> index = client->call(OpenSnapshot{shard});
    if (index && index->description.lsn >= min_lsn) {
      // A source in this site spares the links between the sites.
      const bool is_remote = members[member_index].site != context.site;
      auto download = std::make_unique<MemberDownload>(
          context, std::move(members), shard, *std::move(index), member_index, std::move(client));
      if (is_remote) download->try_add_second_source();
      return download;
    }
    if (!index && index.error().code != ErrorCode::kNotFound) {
      code = ErrorCode::kUnavailable;
      failures += "; " + index.error().message;
    }
  }
  return make_error(code, "no member has a snapshot of shard {} at or above lsn {}{}", shard,
                    min_lsn, failures);
}

Result<std::unique_ptr<SnapshotDownload>> SnapshotDownload::open_from(
    const io::PeerContext& context, std::vector<io::PeerAddress> members, ShardId shard) {
  auto client = std::make_unique<BulkClient>(context, members.front());
  KEELKV_ASSIGN_OR_RETURN(SnapshotIndex index, client->call(OpenSnapshot{shard}));
  auto download =
      std::make_unique<MemberDownload>(context, std::move(members), shard, std::move(index),
                                       /*member_index=*/0, std::move(client));
  download->try_add_second_source();
  return download;
}

}  // namespace keelkv::log
