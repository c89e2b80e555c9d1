#include "records/arrow/page_holes.h"

#include <arrow/io/buffered.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>

#include <utility>

#include "records/input/hole_finder.h"

namespace eshuf {

std::optional<uint64_t> FindHoleInPages(const std::shared_ptr<arrow::io::RandomAccessFile>& file,
                                        const StoredChunk& chunk, uint64_t first_zeros,
                                        LimitedPool& pool) {
  const parquet::ReaderProperties properties(&pool);
  const int64_t size = chunk.end - chunk.begin;
  PARQUET_ASSIGN_OR_THROW(const auto stored,
                          arrow::io::RandomAccessFile::GetStream(file, chunk.begin, size));
  PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::BufferedInputStream::Create(
                                                 properties.buffer_size(), &pool, stored, size));
  // Without a codec, Arrow gives each page as it is stored.
  const auto pages = parquet::PageReader::Open(
      stream, chunk.values, parquet::Compression::UNCOMPRESSED, properties, *chunk.column);
  pages->set_max_page_header_size(pool.page_header_bytes_max());
  for (uint64_t page_end = chunk.begin;;) {
    PARQUET_ASSIGN_OR_THROW(const auto next, file->ReadAt(static_cast<int64_t>(page_end), 1));
    // No header begins with a zero.
    if (std::cmp_less(page_end, chunk.end) && next->size() == 1 && (*next)[0] == 0) {
      return first_zeros + kPageHoleBytes > page_end ? first_zeros : page_end;
    }
    const std::shared_ptr<parquet::Page> page = pages->NextPage();
    if (!page) return std::nullopt;
    // The buffered stream's own Tell is wrong after it has peeked at a header.
    PARQUET_ASSIGN_OR_THROW(const int64_t read, stored->Tell());
    page_end = chunk.begin + read - stream->bytes_buffered();
    const auto* const version_2 = dynamic_cast<const parquet::DataPageV2*>(page.get());
    if (version_2 != nullptr && !version_2->is_compressed()) continue;
    HoleFinder holes(kPageHoleBytes);
    holes.Add(std::string_view(*page->buffer()), page_end - page->size());
    if (const auto hole = holes.hole(/*short_at_end=*/false)) return hole;
  }
}

}  // namespace eshuf
