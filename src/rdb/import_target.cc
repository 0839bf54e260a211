#include "rdb/import_target.h"

namespace keelkv::rdb {
namespace {

class ClusterTarget final : public ImportTarget {
 public:
  explicit ClusterTarget(ClusterOptions options) : client_(std::move(options)) {}

  Status refresh_topology() override { return client_.refresh_topology(); }

  std::vector<Result<resp::Reply>> execute_once(std::span<const Request> requests) override {
    return client_.execute_once(requests);
  }

  Status execute_idempotent(std::vector<Request> requests) override {
    KEELKV_RETURN_IF_ERROR(client_.execute_idempotent(std::move(requests)));
    return {};
  }

  Result<std::vector<resp::Reply>> execute_on_all_shards(const Command& command) override {
    // A command without keys is not redirected, so a changed topology restarts it on all shards.
    std::vector<resp::Reply> replies;
    KEELKV_RETURN_IF_ERROR(client_.retry_while_unavailable([&]() -> Status {
      std::vector<Request> requests;
      for (const Slot slot : client_.list_first_slots()) requests.push_back({slot, command});
      replies.clear();
      for (Result<resp::Reply>& reply : client_.execute_once(requests)) {
        KEELKV_ASSIGN_OR_RETURN(replies.emplace_back(), std::move(reply));
      }
      return {};
    }));
    return replies;
  }

  Status retry_while_unavailable(const std::function<Status()>& attempt) override {
    return client_.retry_while_unavailable(attempt);
  }

 private:
  ClusterClient client_;
};

}  // namespace

std::unique_ptr<ImportTarget> make_cluster_target(ClusterOptions options) {
  return std::make_unique<ClusterTarget>(std::move(options));
}

}  // namespace keelkv::rdb
