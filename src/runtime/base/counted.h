#pragma once

#include <cstdint>

namespace eshuf {

// Adds to a sum for as long as it lives.
class Counted {
 public:
  explicit Counted(uint64_t& sum, uint64_t amount = 1) : sum_(&sum), amount_(amount) {
    sum += amount;
  }
  Counted(const Counted&) = delete;
  Counted& operator=(const Counted&) = delete;
  ~Counted() { *sum_ -= amount_; }

 private:
  uint64_t* sum_;
  uint64_t amount_;
};

}  // namespace eshuf
