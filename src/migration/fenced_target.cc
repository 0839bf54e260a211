#include "migration/fenced_target.h"

namespace keelkv::migration {
namespace {

class FencedTarget final : public transfer::ImportTarget {
 public:
  FencedTarget(client::ClusterOptions options, const SlotWriter& writer, std::stop_token stop_token,
               std::vector<client::Request>& deletions)
      : client_(std::move(options)),
        writer_(writer),
        stop_token_(std::move(stop_token)),
        deletions_(deletions) {}

  Status refresh_topology() override { return client_.refresh_topology(); }

  std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) override {
    std::vector<client::Request> loads;
    for (const client::Request& request : requests)
      loads.push_back(writer_.make_load_request(request));
    std::vector<Result<resp::Reply>> replies = client_.execute_once(loads);
    for (Result<resp::Reply>& reply : replies) {
      if (!reply) mark_space_error_as_transient(reply.error());
    }
    return replies;
  }

  Status execute_idempotent(std::vector<client::Request> requests) override {
    for (client::Request& request : requests) {
      if (request.command[0] == "UNLINK") deletions_.push_back(request);
      request = writer_.make_load_request(std::move(request));
    }
    return execute_until_stopped(client_, stop_token_, std::move(requests));
  }

  Result<std::vector<resp::Reply>> execute_on_all_shards(const client::Command& command) override {
    return client_.execute_on_all_shards(command);
  }

  Status retry_while_unavailable(const std::function<Status()>& attempt) override {
    return retry_until_stopped(client_, stop_token_, attempt);
  }

 private:
  client::ClusterClient client_;
  const SlotWriter& writer_;
  const std::stop_token stop_token_;
  std::vector<client::Request>& deletions_;
};

}  // namespace

std::unique_ptr<transfer::ImportTarget> make_fenced_target(
    client::ClusterOptions options, const SlotWriter& writer, std::stop_token stop_token,
    std::vector<client::Request>& deletions) {
  return std::make_unique<FencedTarget>(std::move(options), writer, std::move(stop_token),
                                        deletions);
}

}  // namespace keelkv::migration
