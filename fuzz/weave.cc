// A woven blob: its takes, of three bytes each, then "\n--\n", and then changes to its weave, of
// three bytes each. It is read as it is, and with the CRCs of its stretches made right again.
#include <cstring>
#include <vector>

#include "cluster/store/test_weave.h"
#include "fuzz/harness.h"

namespace eshuf::fuzz {
namespace {

constexpr size_t kFooterBytes = 12;

// False if damage was noticed.
bool ReadInSteps(TestWeave& file, std::string& read) {
  try {
    WeaveReader reader = file.Open();
    reader.ExpectReadsUpTo(read.size());
    for (size_t end = read.size(), step = 1; end > 0; end -= step) {
      step = std::min(3 * step, end);
      reader.Read(end - step, std::span(read).subspan(end - step, step));
    }
    return true;
  } catch (const DamagedWeave&) {
    return false;
  }
}

void SealStretches(std::string& stored, uint64_t stretches) {
  const size_t index = stored.size() - kFooterBytes - ((stretches + 1) * sizeof(WeaveMark));
  for (size_t at = index; stretches-- > 0; at += sizeof(WeaveMark)) {
    const uint64_t begin = LoadAs<WeaveMark>(&stored[at]).position;
    const uint64_t end = LoadAs<WeaveMark>(&stored[at + sizeof(WeaveMark)]).position;
    if (end > index || begin > end || end - begin < 4) continue;
    const uint32_t crc = Crc32(View(stored).substr(begin + 4, end - begin - 4),
                               Crc32(View(stored).substr(at, sizeof(WeaveMark))));
    std::memcpy(&stored[begin], &crc, sizeof crc);
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  std::vector<TestWeave::Take> takes;
  for (std::string_view rest = CutAt(input, "\n--\n"); rest.size() >= 3; rest.remove_prefix(3)) {
    takes.push_back({.strand = LoadAs<uint16_t>(rest.data()) % 1024U,
                     .size = 1 + (LoadAs<uint16_t>(&rest[1]) / 16U)});
  }
  TestWeave file(takes);
  file.cold = takes.size() % 2 == 0;
  std::string read(file.blob.size(), '\0');
  CHECK(ReadInSteps(file, read) && read == file.blob);

  const auto stretches = LoadAs<uint64_t>(&file.stored[file.stored.size() - kFooterBytes]);
  const std::span weave = std::span(file.stored).subspan(file.blob.size());
  for (; input.size() >= 3; input.remove_prefix(3)) {
    weave[LoadAs<uint16_t>(input.data()) % weave.size()] = input[2];
  }
  CHECK(!ReadInSteps(file, read) || read == file.blob);
  SealStretches(file.stored, stretches);
  ReadInSteps(file, read);
}

}  // namespace eshuf::fuzz
