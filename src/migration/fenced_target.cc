#include "migration/fenced_target.h"

#include "base/types.h"
#include "migration/progress.h"
#include "transfer/cluster_target.h"

namespace keelkv::migration {
namespace {

constexpr std::size_t kMaxFencedPieceBytes = 4 * kMiB;

// The key is the marker. The arguments are its expected value and one command.
constexpr const char* kFenceScript = R"lua(
if redis.call('GET', KEYS[1]) ~= ARGV[1] then
  return redis.error_reply('ERR another import has taken over the slot, or its marker was deleted')
end
return redis.pcall(unpack(ARGV, 2))
)lua";

// A piece that is too large for a script needs no fence, because it writes to a temporary key.
bool needs_fence(const client::Command& command) {
  if (command[0] == "RENAME") return true;
  std::size_t size_bytes = 0;
  for (const std::string& argument : command) size_bytes += argument.size();
  return command[0] != "TIME" && command.size() <= kMaxScriptArgumentCount &&
         size_bytes <= kMaxFencedPieceBytes;
}

class FencedTarget final : public transfer::ClusterTarget {
 public:
  FencedTarget(client::ClusterOptions options, const SlotWriter& writer)
      : ClusterTarget(std::move(options)), writer_(writer) {}

  Status refresh_topology() override {
    KEELKV_RETURN_IF_ERROR(ClusterTarget::refresh_topology());
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> hashes,
                            execute_on_all_shards({"SCRIPT", "LOAD", kFenceScript}));
    script_hash_ = hashes.front().text;
    return {};
  }

  std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) override {
    std::vector<client::Request> fenced_requests(requests.begin(), requests.end());
    for (client::Request& request : fenced_requests) {
      if (needs_fence(request.command)) add_fence(request);
    }
    return send_requests(fenced_requests);
  }

  Status execute_idempotent(std::vector<client::Request> requests) override {
    for (client::Request& request : requests) add_fence(request);
    return retry_while_unavailable([&]() -> Status {
      std::vector<client::Request> sent = std::exchange(requests, {});
      const std::vector<Result<resp::Reply>> replies = send_requests(sent);
      Status status;
      for (std::size_t index = 0; index < sent.size(); ++index) {
        if (replies[index]) continue;
        const Error& error = replies[index].error();
        const auto command = std::span(sent[index].command).subspan(kFenceArgumentCount);
        status = make_error(error.code, "{} {:?} failed: {}", command[0], command[1].substr(0, 200),
                            error.message);
        if (error.code != ErrorCode::kUnavailable) return status;
        requests.push_back(std::move(sent[index]));
      }
      return status;
    });
  }

 private:
  static constexpr std::size_t kFenceArgumentCount = 5;

  void add_fence(client::Request& request) const {
    request.command.insert(request.command.begin(),
                           {"EVALSHA", script_hash_, "1", make_marker_key(request.slot),
                            writer_.get_marker(request.slot)});
  }

  // A stalled node can exceed the time limit with any script. It then undoes the write.
  std::vector<Result<resp::Reply>> send_requests(std::span<const client::Request> requests) {
    std::vector<Result<resp::Reply>> replies = ClusterTarget::execute_once(requests);
    for (Result<resp::Reply>& reply : replies) {
      if (!reply && reply.error().message.contains("its writes undone")) {
        reply.error().code = ErrorCode::kUnavailable;
      }
    }
    return replies;
  }

  const SlotWriter& writer_;
  std::string script_hash_;
};

}  // namespace

std::unique_ptr<transfer::ImportTarget> make_fenced_target(client::ClusterOptions options,
                                                           const SlotWriter& writer) {
  return std::make_unique<FencedTarget>(std::move(options), writer);
}

}  // namespace keelkv::migration
