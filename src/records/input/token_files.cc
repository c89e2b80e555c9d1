#include "records/input/token_files.h"

#include <vector>

#include "records/files/in_parallel.h"
#include "records/format/llmc.h"
#include "records/input/source.h"

namespace eshuf {
namespace {

// 0 unless the file has llm.c's header.
uint32_t TokenBytesOf(const pb::InputFile& file) {
  if (file.stream() || file.shard()) return 0;
  const auto header = LlmcHeader::Parse(FirstBytesOf(file, LlmcHeader::kBytes));
  return header ? header->TokenBytes(file.size() - LlmcHeader::kBytes) : 0;
}

}  // namespace

void SettleTokenFiles(Inputs& inputs) {
  const std::vector<pb::InputFile>& files = inputs.files;
  const uint32_t first = TokenBytesOf(files.front());
  inputs.format.set_token_bytes(first);
  if (first == 0) return;
  InParallel(files.size(), RequestsAtOnce(files.back().path()), [&](size_t index) {
    const uint32_t own = TokenBytesOf(files[index]);
    if (own == 0 || own == first) return;
    throw Error(ErrorKind::kInvalid,
                "by their llm.c headers, {} has tokens of {} bytes, but {} has tokens of {}",
                files[index].path(), own, files.front().path(), first);
  });
}

}  // namespace eshuf
