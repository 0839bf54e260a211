// The fixed costs of every request: parsing it, finding its command and writing its reply.
#include <benchmark/benchmark.h>

#include <array>
#include <string>
#include <vector>

#include "commands/command_table.h"
#include "resp/reply_writer.h"
#include "resp/request_parser.h"

namespace keelkv {
namespace {

void measure_request_parsing(benchmark::State& state) {
  const std::string value(100, 'v');
  std::string request;
  resp::ReplyWriter(request).write_bulk_string_array(
      std::array<std::string_view, 3>{"SET", "session:12345678", value});
  resp::RequestParser parser;
  std::vector<std::string_view> arguments;
  for ([[maybe_unused]] auto iteration : state) {
    arguments.clear();
    benchmark::DoNotOptimize(parser.parse(request, arguments));
  }
}
BENCHMARK(measure_request_parsing);

void measure_command_lookup(benchmark::State& state) {
  const commands::CommandTable table;
  const std::array<std::string_view, 3> arguments{"ZREVRANK", "key", "member"};
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(table.resolve_command(arguments));
  }
}
BENCHMARK(measure_command_lookup);

// Writes 100 strings of the given size.
void measure_array_reply(benchmark::State& state) {
  const std::vector<std::string> elements(100, std::string(state.range(0), 'v'));
  std::string output;
  for ([[maybe_unused]] auto iteration : state) {
    output.clear();
    resp::ReplyWriter(output).write_bulk_string_array(elements);
    benchmark::DoNotOptimize(output.data());
  }
}
BENCHMARK(measure_array_reply)->Arg(3)->Arg(12)->Arg(100);

}  // namespace
}  // namespace keelkv
