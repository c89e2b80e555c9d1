// A file of any format, plain or compressed: "FORMAT\n" and its bytes. However it is cut into units
// and batches, it must give the same records. For `megatron`, the bytes are an index, "\n--\n" and
// the data. `.tsv` is no format, but the file's extension.
#include "records/input/input.h"

#include <optional>
#include <utility>
#include <vector>

#include "fuzz/harness.h"
#include "records/format/megatron_index.h"
#include "runtime/base/bytes.h"

namespace eshuf::fuzz {
namespace {

using Records = std::vector<std::string>;

Records Read(const Inputs& inputs, uint64_t unit_bytes, size_t batch_bytes) {
  const ReadLimits limits{
      .batch_bytes = batch_bytes, .record_bytes_max = 64 * kKiB, .decoder_bytes_max = 8 * kMiB};
  std::string buffer(limits.BufferBytes(), '\0');
  Records records;
  for (const pb::InputUnit& unit : PlanUnits(inputs, unit_bytes)) {
    const auto reader = UnitReader::Open(inputs.format, unit, limits, buffer);
    while (std::optional<RecordBatch> batch = reader->Next()) {
      for (const uint32_t size : batch->sizes) {
        CHECK(size <= batch->bytes.size());
        records.emplace_back(batch->bytes.substr(0, size));
        batch->bytes.remove_prefix(size);
      }
      CHECK(batch->bytes.empty());
      if (records.size() > 100'000) throw Error(ErrorKind::kExhausted, "enough of this bomb");
    }
  }
  return records;
}

}  // namespace

void Fuzz(std::string_view input) {
  std::string_view format = CutAt(input, "\n");
  Folder folder;
  if (IsMegatron(format)) folder.Write("a.idx", CutAt(input, "\n--\n"));
  std::string name = IsMegatron(format) ? "a.bin" : "a";
  if (format == ".tsv") name += std::exchange(format, "");
  if (input.starts_with("\x1f\x8b")) name += ".gz";
  if (input.starts_with("\x28\xb5")) name += ".zst";
  const std::string path = folder.Write(name, input);
  const auto attempt = [&](uint64_t unit_bytes, size_t batch_bytes) -> std::optional<Records> {
    try {
      return Read(ListInputs(std::span(&path, 1), format), unit_bytes, batch_bytes);
    } catch (const Error&) {
      return std::nullopt;
    }
  };
  CHECK(attempt(kMiB, 64 * kKiB) == attempt(1 + (input.size() / 3), 64));
}

}  // namespace eshuf::fuzz
