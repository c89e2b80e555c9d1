// What a driver tells the workers with each call: the job, which waves are open, and where the runs
// of the ready ones are. It is serialized once for all calls, and a worker gets each list once.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/protocol/columns.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/run_sources.h"

namespace eshuf {

class JobUpdate {
 public:
  explicit JobUpdate(const pb::ExchangeJob& job);

  // Workers drop what runs they have of a wave that opens, unless it is `adopted` with them.
  void Open(uint32_t wave, bool adopted = false);
  void Close(uint32_t wave);

  // The number by which lists name this worker.
  uint32_t NumberOf(const pb::Peer& source);

  // An open wave is ready while it has a list.
  void List(uint32_t wave, std::vector<ListedRun> runs);
  [[nodiscard]] const std::map<uint32_t, uint64_t>& versions() const {
    return versions_;
  }  // By wave.

  // Rises with each change, and is above that of any earlier driver.
  [[nodiscard]] uint64_t serial() const { return serial_; }

  // A serialized FollowTasks, without the lists that there were at that serial.
  SharedBytes Since(uint64_t serial);

 private:
  struct OpenWave {
    uint32_t wave;
    uint64_t opened;
  };

  void Withdraw(uint32_t wave);
  void Compose();

  std::string job_;
  uint64_t serial_;
  std::vector<OpenWave> open_;  // The oldest first.
  std::map<uint32_t, uint64_t> versions_;
  pb::Sources sources_;
  boost::unordered_flat_map<uint64_t, uint32_t> numbers_;  // By id.

  // Each is a serialized FollowTasks, by its version. The newest come first, so that what any
  // worker lacks is the beginning of one text.
  std::map<uint64_t, std::string, std::greater<>> lists_;
  SharedBytes text_;
  size_t head_bytes_ = 0;
  uint64_t composed_ = UINT64_MAX;  // The serial of `text_`.
};

}  // namespace eshuf
