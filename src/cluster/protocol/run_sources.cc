#include "cluster/protocol/run_sources.h"

#include <zstd.h>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

void RequireSound(bool is) {
  if (!is) throw Error(ErrorKind::kInvalid, "a list of runs is malformed");
}

std::string Pack(const google::protobuf::MessageLite& message) {
  const std::string plain = message.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const size_t size = ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1);
  CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

template <typename Packed>
Packed Unpack(std::string_view packed) {
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string plain(size < kGiB ? size : 0, '\0');
  Packed message;
  RequireSound(ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) == size &&
               message.ParseFromString(plain));
  return message;
}

}  // namespace

std::string PackRuns(const RunList& list) {
  pb::RunSteps steps;
  steps.set_version(list.version);
  for (ListedRun previous; const ListedRun& run : list.runs) {
    steps.add_gaps(run.slots.begin - previous.slots.end);
    steps.add_sizes(run.slots.size());
    steps.add_source_steps(static_cast<int32_t>(run.source - previous.source));
    previous = run;
  }
  return Pack(steps);
}

RunList UnpackRuns(std::string_view packed) {
  const auto steps = Unpack<pb::RunSteps>(packed);
  const int count = steps.gaps_size();
  RequireSound(steps.sizes_size() == count && steps.source_steps_size() == count);
  RunList list{.version = steps.version()};
  list.runs.reserve(count);
  ListedRun run;
  for (int index = 0; index < count; ++index) {
    run.source += static_cast<uint32_t>(steps.source_steps(index));
    run.slots.begin = run.slots.end + steps.gaps(index);
    run.slots.end = run.slots.begin + steps.sizes(index);
    list.runs.push_back(run);
  }
  return list;
}

std::string PackSources(const pb::Sources& sources) { return Pack(sources); }

pb::Sources UnpackSources(std::string_view packed) { return Unpack<pb::Sources>(packed); }

}  // namespace eshuf
