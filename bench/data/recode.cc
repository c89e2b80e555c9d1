#include "recode.h"

#include <isa-l/igzip_lib.h>
#include <zdict.h>
#include <zstd.h>

#include <chrono>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>
#include <string_view>
#include <vector>

#include "parallel.h"

namespace bench {
namespace {

namespace fs = std::filesystem;

// As eshuf has them.
constexpr int kLevel = 3;
constexpr size_t kDictionaryBytes = 64 << 10;
constexpr size_t kSampleBytes = 2 << 20;

// Of a file under 4 GiB. The view lasts until the thread's next call.
std::string_view Decoded(const fs::path& path) {
  static thread_local std::string stored;
  static thread_local std::string text;
  static thread_local inflate_state state;
  stored.resize(fs::file_size(path));
  std::ifstream(path).read(stored.data(), std::ssize(stored));
  isal_inflate_init(&state);
  std::memcpy(&state.avail_out, &stored.at(stored.size() - sizeof(uint32_t)), sizeof(uint32_t));
  text.resize(state.avail_out);
  state.crc_flag = ISAL_GZIP;
  state.next_in = reinterpret_cast<uint8_t*>(stored.data());
  state.avail_in = stored.size();
  state.next_out = reinterpret_cast<uint8_t*>(text.data());
  if (isal_inflate_stateless(&state) != ISAL_DECOMP_OK) Fail(path.string() + " is not gzip");
  return text;
}

void ForEachLine(std::string_view text, const auto& take) {
  while (const size_t size = text.find('\n') + 1) {
    take(text.substr(0, size));
    text.remove_prefix(size);
  }
}

std::string DictionaryFor(const std::vector<fs::path>& files) {
  std::string sample;
  for (const fs::path& file : files) {
    if (sample.size() < kSampleBytes) sample += Decoded(file).substr(0, kSampleBytes);
  }
  std::vector<size_t> sizes;
  ForEachLine(sample, [&](std::string_view line) { sizes.push_back(line.size()); });
  std::string dictionary(kDictionaryBytes, '\0');
  const size_t size = ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), sample.data(),
                                            sizes.data(), sizes.size());
  if (ZDICT_isError(size) != 0) Fail(ZDICT_getErrorName(size));
  return dictionary.substr(0, size);
}

}  // namespace

double SecondsToRecode(const std::string& folder) {
  const std::vector<fs::path> files(fs::directory_iterator(folder), {});
  const std::string dictionary = DictionaryFor(files);
  const std::shared_ptr<ZSTD_CDict> tables(
      ZSTD_createCDict(dictionary.data(), dictionary.size(), kLevel), ZSTD_freeCDict);
  const auto began = std::chrono::steady_clock::now();
  ForEachInParallel(files.size(), [&](size_t file) {
    static thread_local const std::shared_ptr<ZSTD_CCtx> kContext(ZSTD_createCCtx(), ZSTD_freeCCtx);
    static thread_local std::string coded;
    const std::string_view text = Decoded(files[file]);
    coded.resize(ZSTD_compressBound(text.size()));
    ForEachLine(text, [&](std::string_view line) {
      const size_t size = ZSTD_compress_usingCDict(kContext.get(), coded.data(), coded.size(),
                                                   line.data(), line.size(), tables.get());
      if (ZSTD_isError(size) != 0) Fail(ZSTD_getErrorName(size));
    });
  });
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

}  // namespace bench
