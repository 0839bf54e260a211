// Arbitrary requests, including MIGRATION, to a primary whose slot {a} is in a live migration.
// TestConnection checks that each reply is well-formed.
#include <sstream>

#include "support/scripted_port.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  server::ScriptedPort node;
  node.port.settings.commands = {
      .max_string_bytes = 1 << 16, .max_reply_bytes = 1 << 20, .script_timeout = 10ms};
  server::TestConnection connection(node.port, 1, [](const resp::Reply&) {});
  connection.append_input("MIGRATION BEGIN a 1\r\nMIGRATION ACQUIRE a 1 1\r\n");
  // The first byte of a line selects the beginning of its request.
  constexpr std::array kPrefixes{"", "MIGRATION ", "MIGRATION LOAD a 1 1 0 ",
                                 "MIGRATION APPLY a 1 1 1 0 origin "};
  const std::string input(reinterpret_cast<const char*>(data), size);
  std::istringstream lines(input);
  for (std::string line; std::getline(lines, line) && !line.empty();) {
    const auto prefix_index = static_cast<std::uint8_t>(line[0]) % kPrefixes.size();
    connection.append_input(kPrefixes.at(prefix_index) + line.substr(1) + "\r\n");
    node.run_until_idle();
  }
  return 0;
}
