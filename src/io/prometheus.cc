#include "io/prometheus.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>
#include <iterator>

namespace keelkv::io {
namespace {

constexpr double kNanosecondsPerSecond = 1e9;
constexpr std::array kLatencyBoundsSeconds{
    0.00001, 0.000025, 0.00005, 0.0001, 0.00015, 0.00025, 0.00035, 0.0005, 0.00075, 0.001,
    0.0015,  0.002,    0.00225, 0.0025, 0.00275, 0.003,   0.0035,  0.004,  0.005,   0.0075,
    0.01,    0.025,    0.05,    0.1,    0.25,    0.5,     1.0,     5.0};

void append_sample(std::string& output, std::string_view name, const MetricSet::Labels& labels,
                   double value) {
  output += name;
  char separator = '{';
  for (const auto& [label_name, label_value] : labels) {
    fmt::format_to(
        std::back_inserter(output), "{}{}=\"{}\"", std::exchange(separator, ','), label_name,
        absl::StrReplaceAll(label_value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
  }
  fmt::format_to(std::back_inserter(output), "{} {}\n", labels.empty() ? "" : "}", value);
}

}  // namespace

void MetricSet::add_counter(std::string_view name, std::string_view help, double value,
                            const Labels& labels) {
  append_sample(get_samples(name, "counter", help), name, labels, value);
}

void MetricSet::add_gauge(std::string_view name, std::string_view help, double value,
                          const Labels& labels) {
  append_sample(get_samples(name, "gauge", help), name, labels, value);
}

void MetricSet::add_latency_histogram(std::string_view name, std::string_view help,
                                      const Histogram& nanoseconds, const Labels& labels) {
  std::string& samples = get_samples(name, "histogram", help);
  const std::string bucket_name = fmt::format("{}_bucket", name);
  Labels bucket_labels = labels;
  std::string& bound_label = bucket_labels.emplace_back("le", "").second;
  for (const double bound_seconds : kLatencyBoundsSeconds) {
    bound_label = fmt::to_string(bound_seconds);
    const auto bound = static_cast<std::uint64_t>(bound_seconds * kNanosecondsPerSecond);
    append_sample(samples, bucket_name, bucket_labels, nanoseconds.count_at_most(bound));
  }
  bound_label = "+Inf";
  append_sample(samples, bucket_name, bucket_labels, nanoseconds.get_count());
  append_sample(samples, fmt::format("{}_sum", name), labels,
                nanoseconds.get_sum() / kNanosecondsPerSecond);
  append_sample(samples, fmt::format("{}_count", name), labels, nanoseconds.get_count());
}

void MetricSet::merge(const MetricSet& other) {
  for (const auto& [name, family] : other.families_) {
    const auto [position, is_new] = families_.try_emplace(name, family);
    if (!is_new) position->second.samples += family.samples;
  }
}

std::string MetricSet::render_text() const {
  std::string text;
  for (const auto& [name, family] : families_) text.append(family.header).append(family.samples);
  return text;
}

std::string& MetricSet::get_samples(std::string_view name, std::string_view type,
                                    std::string_view help) {
  const auto [position, is_new] = families_.try_emplace(std::string(name));
  if (is_new)
    position->second.header = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  return position->second.samples;
}

}  // namespace keelkv::io
