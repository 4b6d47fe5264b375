#include "common/metrics.h"

namespace nyala {

prometheus::Counter& get_counter(MetricRegistry& registry, const std::string& name,
                                 const std::string& help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry).Add({});
}

prometheus::Gauge& get_gauge(MetricRegistry& registry, const std::string& name,
                             const std::string& help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add({});
}

prometheus::Histogram& get_latency_histogram(MetricRegistry& registry, const std::string& name,
                                             const std::string& help) {
  prometheus::Histogram::BucketBoundaries bounds;
  for (double seconds = 50e-6; seconds < 75; seconds *= 1.5) bounds.push_back(seconds);
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add({}, bounds);
}

}  // namespace nyala
