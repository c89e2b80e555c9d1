// Reads one version of an object. Calls block, and throw as S3Connection does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "records/s3/connection.h"
#include "records/s3/objects.h"

namespace eshuf {

// Consecutive reads share one request, whose bytes go straight to the caller. If it breaks or
// trickles, another goes on from there. Throws kInvalid if the object no longer has its size and
// ETag.
class ObjectReader {
 public:
  explicit ObjectReader(S3Object object);

  // Fills `into`, and returns how many bytes there were: fewer only at the end.
  size_t Read(uint64_t offset, std::span<char> into);

  // Keeps requests from reaching further than `end` by themselves.
  void ExpectEnd(uint64_t end) { likely_end_ = end; }

 private:
  void Fetch(uint64_t offset, std::span<char> into);
  Task<> ReadSome(uint64_t offset, std::span<char> into, size_t& count);
  bool Trickles(size_t bytes, Duration waited);
  Task<> Request(uint64_t offset, uint64_t end);

  S3Object object_;
  std::optional<uint64_t> likely_end_;
  std::string start_;  // The first bytes, which are looked at several times to tell the format.
  S3Connection::Lease s3_;
  std::optional<HttpDownload> download_;
  uint64_t position_ = 0;  // Of the next byte of the download.
  uint64_t download_end_ = 0;
  bool accepts_gzip_ = false;  // Once an answer has not been the stored bytes.

  // Since the speed was last judged. The time between the caller's reads does not count.
  uint64_t bytes_gained_ = 0;
  Duration waited_{};
  int trickles_in_a_row_ = 0;
};

}  // namespace eshuf
