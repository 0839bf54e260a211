// This file defines the Prometheus text exposition format, version 0.0.4.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/histogram.h"

namespace keelkv::io {

inline constexpr std::string_view kPrometheusContentType = "text/plain; version=0.0.4";

// Collects samples in any order and groups them by metric name, as the format requires. `name`,
// `help` and label names are program constants; label values may be arbitrary text.
class MetricSet {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  void add_counter(std::string_view name, std::string_view help, double value,
                   const Labels& labels = {});
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const Labels& labels = {});

  // Exports a histogram of nanoseconds in seconds, with buckets from 10 us to 5 s.
  void add_latency_histogram(std::string_view name, std::string_view help,
                             const Histogram& nanoseconds, const Labels& labels = {});

  // The samples of `other` must differ from these in name or labels.
  void merge(const MetricSet& other);

  std::string render_text() const;

 private:
  struct Family {
    std::string header;
    std::string samples;
  };

  std::string& get_samples(std::string_view name, std::string_view type, std::string_view help);

  std::map<std::string, Family, std::less<>> families_;
};

}  // namespace keelkv::io
