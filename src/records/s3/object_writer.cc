#include "records/s3/object_writer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "records/s3/objects.h"
#include "records/s3/read_monitor.h"
#include "records/s3/xml.h"
#include "runtime/base/base64.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr std::string_view kMarkHeader = "x-amz-meta-eshuf-upload";

Error Taken(const S3Location& location) {
  return {ErrorKind::kConflict, "{}: another writer has made it", location.Url()};
}

}  // namespace

ObjectWriter::ObjectWriter(S3Location location) : location_(std::move(location)) {}

void ObjectWriter::Lend(std::span<char> memory) {
  lent_ = memory;
  if (spool_.size() == 0) spool_ = NewSpool();
}

void ObjectWriter::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    if (spool_.size() == part_bytes_) {
      StartPart();
      spool_ = NextSpool();
    }
    const std::string_view piece = bytes.substr(0, part_bytes_ - spool_.size());
    spool_.Append(piece);
    sha256_.Add(piece);
    bytes.remove_prefix(piece.size());
  }
}

void ObjectWriter::Commit() {
  if (!upload_) {
    Put(spool_, sha256_.Take(), {}, /*with_md5=*/true);
    return;
  }
  StartPart();
  while (!under_way_.empty()) AwaitOldestPart();
  Complete();
  upload_->NoteCompleted();
}

bool ObjectWriter::CommitUnlessTaken() {
  unless_taken_ = true;
  try {
    Commit();
    return true;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kConflict) throw;
    return false;
  }
}

HttpResponse ObjectWriter::Deliver(S3Request request) {
  const S3Connection::Lease s3 = S3Connection::Borrow();
  const bool makes_object =
      request.method == "PUT" ? request.query.empty() : request.query.contains("uploadId");
  // Some stores refuse the condition, and not all say so. It is left out only if the key is free,
  // and the refusal has outlasted the request that showed this.
  for (int refusals = 0; makes_object && unless_taken_ && refusals < 2;) {
    S3Request conditional = request;
    conditional.headers["if-none-match"] = "*";
    try {
      return s3->Run(s3->Send(std::move(conditional)));
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kInvalid) throw;
      const bool says_so =
          std::string_view(error.what()).find(": NotImplemented:") != std::string::npos;
      refusals += says_so ? 2 : 1;
    }
    if (FindObject(location_)) throw Taken(location_);
  }
  return s3->Run(s3->Send(std::move(request)));
}

HttpResponse ObjectWriter::Send(std::string method, HttpQuery query, HttpHeaders headers,
                                std::string body) {
  return Deliver({.method = std::move(method),
                  .location = location_,
                  .query = std::move(query),
                  .headers = std::move(headers),
                  .body = std::move(body)});
}

// S3 checks the bytes against the signed hash. Object Lock does not count that, and wants the MD5.
HttpResponse ObjectWriter::Put(const Spool& spool, const std::string& sha256, HttpQuery query,
                               bool with_md5) {
  std::string buffer;
  const auto piece = [&](uint64_t offset) { return spool.PieceAt(offset, buffer); };
  HttpHeaders headers;
  if (with_md5) {
    RunningHash md5 = RunningHash::Md5();
    for (uint64_t offset = 0; offset < spool.size();) {
      const std::string_view bytes = piece(offset);
      md5.Add(bytes);
      offset += bytes.size();
    }
    headers["content-md5"] = Base64(md5.Take());
  }
  return Deliver({.method = "PUT",
                  .location = location_,
                  .query = std::move(query),
                  .headers = std::move(headers),
                  .upload = {.size = spool.size(), .piece = piece},
                  .upload_sha256 = sha256});
}

void ObjectWriter::BeginUpload() {
  mark_ = Hex(SecureRandomBytes(16));
  const HttpResponse begun =
      Send("POST", {{"uploads", ""}}, {{std::string(kMarkHeader), mark_}}, "");
  std::string id = TextAt(XmlAnswer::Parse(begun.body).root, "UploadId");
  if (id.empty()) {
    throw Error(ErrorKind::kInvalid, "{}: the endpoint began no upload", location_.Url());
  }
  upload_.emplace(location_, std::move(id));
  parts_need_md5_ = !ReadS3Settings(location_.Url()).signs();
  senders_ = std::make_unique<Senders>();
}

void ObjectWriter::StartPart() {
  const size_t number = part_etags_.size() + under_way_.size() + 1;
  if (number > kS3PartsMax) {
    throw Error(ErrorKind::kInvalid, "{}: too large for S3; use more shards", location_.Url());
  }
  if (!upload_) BeginUpload();
  const HttpQuery query{{"partNumber", std::to_string(number)}, {"uploadId", upload_->id()}};
  PartUnderWay& part = under_way_.emplace_back(std::move(spool_));
  const auto put = std::make_shared<std::packaged_task<std::string()>>(
      std::bind_front(&ObjectWriter::PutPart, this, std::cref(part.spool), sha256_.Take(), query));
  part.etag = put->get_future();
  senders_->threads.Start([put] { (*put)(); });
}

// An MD5 costs as much as all else that is done to a part, so only a refusal asks for it.
std::string ObjectWriter::PutPart(const Spool& spool, const std::string& sha256,
                                  const HttpQuery& query) {
  // A store may keep a part that ends after the abort, so a part that is going well is not cut off.
  const ReadMonitor monitor([this](Duration held_up) {
    if (!given_up_ || held_up == Duration()) return;
    throw Error(ErrorKind::kUnavailable, "{}: it was given up", location_.Url());
  });
  while (true) {
    const bool with_md5 = parts_need_md5_;
    try {
      return std::string(HeaderOf(Put(spool, sha256, query, with_md5).headers, "etag"));
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kNotFound) {
        throw Error(ErrorKind::kUnavailable, "{}: another attempt ended this upload",
                    location_.Url());
      }
      if (with_md5 || error.kind() != ErrorKind::kInvalid) throw;
      parts_need_md5_ = true;
    }
  }
}

// Returns its spool, emptied.
Spool ObjectWriter::AwaitOldestPart() {
  for (auto waited = 1s; under_way_.front().etag.wait_for(1s) != std::future_status::ready;) {
    ReadMonitor::Tell(waited++);
  }
  PartUnderWay part = std::move(under_way_.front());
  under_way_.pop_front();
  part_etags_.push_back(part.etag.get());
  part.spool.Clear();
  return std::move(part.spool);
}

Spool ObjectWriter::NextSpool() {
  const bool is_free = under_way_.front().etag.wait_for(0s) == std::future_status::ready;
  return is_free || under_way_.size() == kS3PartsAtOnce ? AwaitOldestPart() : NewSpool();
}

Spool ObjectWriter::NewSpool() {
  if (lent_.size() < part_bytes_) return {};
  return Spool(std::exchange(lent_, lent_.subspan(part_bytes_)).first(part_bytes_));
}

void ObjectWriter::Complete() {
  Xml xml;
  for (size_t index = 0; index < part_etags_.size(); ++index) {
    Xml& part = xml.add("CompleteMultipartUpload.Part", "");
    part.put("PartNumber", index + 1);
    part.put("ETag", part_etags_[index]);
  }
  try {
    Send("POST", {{"uploadId", upload_->id()}}, {}, FormatXml(xml));
    return;
  } catch (const Error& error) {
    // The upload is gone also if an attempt completed it, and the answer was lost.
    if (error.kind() != ErrorKind::kNotFound) throw;
  }
  const bool exists = FindObject(location_).has_value();
  if (exists && HeaderOf(Send("HEAD", {}, {}, "").headers, kMarkHeader) == mark_) return;
  if (exists && unless_taken_) throw Taken(location_);
  throw Error(ErrorKind::kUnavailable, "{}: the upload was not completed", location_.Url());
}

}  // namespace eshuf
