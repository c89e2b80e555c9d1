// Names a block's holders to the worker that reads it, the nearest first. That is done millions of
// times for a job, so what it needs of the membership is kept close together, and already
// serialized.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <string>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class HolderNames {
 public:
  // Adds the reader's fellow holders to a serialized pb::BlockSource, but silent ones only if none
  // is heard. A block that the others lack has moved, and a search finds it long before a call to a
  // vanished machine ends. That call would hold up all of the reader's runs.
  void Append(const Membership& membership, std::span<const WorkerId> holders, WorkerId reader,
              std::string& source);

 private:
  struct Name {
    size_t host = 0;     // A hash.
    uint32_t begin = 0;  // In `fields_`.
    uint32_t size = 0;   // 0 if it is not worth asking.
    bool silent = false;
    bool late = false;
  };

  Name NameOf(const Membership& membership, WorkerId worker);

  boost::unordered_flat_map<uint64_t, Name> names_;
  std::string fields_;
  uint64_t generation_ = 0;
};

}  // namespace eshuf
