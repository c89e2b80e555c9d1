// The linker takes this file only for a program that has not linked records/arrow before it.
#include "records/input/parquet_library.h"

namespace eshuf {

void RequireArrow() { throw ArrowNeeded(); }

pb::ParquetSchema ReadParquetSchema(const pb::InputFile& /*file*/,
                                    std::span<const std::string> /*folder_keys*/,
                                    std::span<const std::string> /*columns*/,
                                    FooterFindings* /*findings*/) {
  throw ArrowNeeded();
}

void SettleSchema(pb::ParquetSchema& /*schema*/) { throw ArrowNeeded(); }

std::unique_ptr<UnitReader> OpenParquetUnit(std::string_view /*header*/,
                                            const pb::InputUnit& /*unit*/,
                                            const ReadLimits& /*limits*/,
                                            std::span<char> /*buffer*/) {
  throw ArrowNeeded();
}

std::string FirstRowAsText(std::string_view /*file*/) { throw ArrowNeeded(); }

std::unique_ptr<ParquetWriter> ParquetWriter::Open(std::string_view /*header*/, PageCodec /*codec*/,
                                                   unsigned /*threads*/, FileWriter& /*file*/) {
  throw ArrowNeeded();
}

uint64_t ParquetWriter::BytesPerThread(std::string_view /*header*/) { throw ArrowNeeded(); }

}  // namespace eshuf
