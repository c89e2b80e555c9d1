// Writes an object of any size. Calls block, and throw as S3Connection does.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/s3/connection.h"
#include "records/s3/open_uploads.h"
#include "records/s3/spool.h"
#include "runtime/base/bytes.h"
#include "runtime/base/running_hash.h"
#include "runtime/io/thread_pool.h"

namespace eshuf {

// S3 takes at most 10,000 parts, each of 5 MiB to 5 GiB but for the last, and R2 wants all but the
// last of one size. This size leaves room for an object five times as large as expected.
inline constexpr uint64_t kS3PartsMax = 10'000;
constexpr uint64_t S3PartBytes(uint64_t expected_bytes) {
  return std::clamp<uint64_t>(expected_bytes / (kS3PartsMax / 5) + 1, 8 * kMiB, 5 * kGiB);
}

// A store gives one connection far less than a link carries.
inline constexpr size_t kS3PartsAtOnce = 4;

// The object appears at Commit, whole. A few parts are sent while the next is appended, so a part's
// failure is thrown by a later call.
class ObjectWriter {
 public:
  explicit ObjectWriter(S3Location location);
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;
  ~ObjectWriter() { given_up_ = true; }

  // Call it before Append, for an object that may be larger than 16 GB.
  void ExpectSize(uint64_t bytes) { part_bytes_ = S3PartBytes(bytes); }

  // As many parts wait in this memory as fit. It must outlast the writer.
  void Lend(std::span<char> memory);

  void Append(std::string_view bytes);
  void Commit();

  // False if the key is taken, perhaps by this very call if an answer was lost. A store without
  // conditional writes replaces an object that appears during the call.
  bool CommitUnlessTaken();

 private:
  struct PartUnderWay {
    Spool spool;
    std::future<std::string> etag;
  };

  struct Senders {
    Poller poller;
    ThreadPool threads{poller, kS3PartsAtOnce, ThreadPool::OnCancel::kWait};
  };

  HttpResponse Send(std::string method, HttpQuery query, HttpHeaders headers, std::string body);
  HttpResponse Put(const Spool& spool, const std::string& sha256, HttpQuery query, bool with_md5);
  HttpResponse Deliver(S3Request request);
  void BeginUpload();
  void StartPart();
  std::string PutPart(const Spool& spool, const std::string& sha256, const HttpQuery& query);
  Spool AwaitOldestPart();
  Spool NextSpool();
  Spool NewSpool();
  void Complete();

  S3Location location_;
  std::span<char> lent_;  // What no spool has taken yet.
  Spool spool_;
  uint64_t part_bytes_ = S3PartBytes(0);
  bool unless_taken_ = false;
  std::atomic<bool> parts_need_md5_ = false;
  std::atomic<bool> given_up_ = false;  // Parts that the store holds up then end.
  RunningHash sha256_ = RunningHash::Sha256();
  std::string mark_;  // Random, and kept with a multipart object, so that it can be told as ours.
  std::optional<OpenUpload> upload_;
  std::vector<std::string> part_etags_;
  std::deque<PartUnderWay> under_way_;
  std::unique_ptr<Senders> senders_;  // Last, so that they end before an upload is aborted.
};

}  // namespace eshuf
