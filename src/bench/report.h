#pragma once

#include <string>

#include "bench/benchmark.h"
#include "bench/worker.h"

namespace keelkv::bench {

// Returns one line, without its line feed.
std::string format_progress(PhaseKind kind, Duration elapsed, const Sample& sample);

std::string format_text_report(const Options& options, const BenchmarkResult& result);

// docs/operators/benchmark.md describes the fields.
std::string format_json_report(const Options& options, const BenchmarkResult& result);

}  // namespace keelkv::bench
