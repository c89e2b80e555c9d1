// How long one task's pulls from each source have lately taken.
//
// A source whose link is full answers slowly. The pulls that wait there would fill the task's
// window, and the quick sources would then be asked no more often than the slow ones.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace eshuf {

class PullTimes {
 public:
  void Note(uint32_t source, double seconds);

  // Whether its pulls take clearly longer than those of the quickest quarter of the sources.
  [[nodiscard]] bool IsSlow(uint32_t source) const;

 private:
  std::vector<double> seconds_;  // By source. It is 0 until a pull has ended.
  double quick_seconds_ = 0;
  size_t notes_since_ranking_ = 0;
};

}  // namespace eshuf
