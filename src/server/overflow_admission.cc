#include "server/overflow_admission.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

namespace keelkv::server {
namespace {

// The first command must arrive, and a refusal must leave, within this time.
constexpr Duration kAdmissionTimeout = 2s;
// `keelkv cluster` opens a connection for each command, and waits at most 45 s for the reply.
constexpr Duration kMaxConnectionDuration = 60s;
constexpr std::size_t kMaxHeaderBytes = 64;

// Returns nothing while `request` ends before the command's name does.
std::optional<std::string_view> find_command_name(std::string_view request) {
  for (int header_count = request.starts_with('*') ? 2 : 0; header_count > 0; --header_count) {
    const std::size_t line_end = request.find('\n');
    if (line_end == std::string_view::npos) return std::nullopt;
    request.remove_prefix(line_end + 1);
  }
  const std::size_t name_end = request.find_first_of(" \r\n");
  if (name_end == std::string_view::npos) return std::nullopt;
  return request.substr(0, name_end);
}

}  // namespace

std::uint64_t get_max_overflow_count(std::uint64_t max_clients) {
  return std::clamp<std::uint64_t>(max_clients / 8, 8, 256);
}

OverflowAdmission::OverflowAdmission(io::EventLoop& loop, Callbacks callbacks)
    : callbacks_(std::move(callbacks)), timer_(loop, [this] {
        state_ == State::kUndecided ? refuse_connection() : callbacks_.abort();
      }) {
  timer_.start_after(kAdmissionTimeout);
}

std::optional<std::string> OverflowAdmission::handle_input(std::string_view input) {
  if (state_ == State::kRefused) return std::nullopt;
  input_.append(input);
  const std::optional<std::string_view> name = find_command_name(input_);
  if (name && boost::iequals(*name, "keelkv")) {
    state_ = State::kAdmitted;
    timer_.start_after(kMaxConnectionDuration);
    return std::move(input_);
  }
  if (name || input_.size() > kMaxHeaderBytes) refuse_connection();
  return std::nullopt;
}

void OverflowAdmission::refuse_connection() {
  state_ = State::kRefused;
  timer_.start_after(kAdmissionTimeout);
  callbacks_.refuse();
}

}  // namespace keelkv::server
