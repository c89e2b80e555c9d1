#include "records/s3/object_writer.h"

#include <algorithm>
#include <utility>

#include "records/s3/xml.h"
#include "runtime/base/base64.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr std::string_view kMarkHeader = "x-amz-meta-eshuf-upload";
constexpr uint64_t kPieceBytes = 128 * kKiB;

}  // namespace

ObjectWriter::ObjectWriter(S3Location location)
    : location_(std::move(location)), spool_(CreateTemporaryFile()) {}

void ObjectWriter::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    if (spooled_bytes_ == part_bytes_) SendPart();
    const std::string_view piece = bytes.substr(0, part_bytes_ - spooled_bytes_);
    spool_->Write(spooled_bytes_, piece);
    sha256_.Add(piece);
    md5_.Add(piece);
    spooled_bytes_ += piece.size();
    bytes.remove_prefix(piece.size());
  }
}

void ObjectWriter::Commit() {
  if (!upload_) {
    SendSpool({});
    return;
  }
  SendPart();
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
  if (unless_taken_ && makes_object) {
    S3Request conditional = request;
    conditional.headers["if-none-match"] = "*";
    try {
      return s3->Run(s3->Send(std::move(conditional)));
    } catch (const Error& error) {
      // Some stores answer the header with 501. Any other cause shows again without it.
      if (error.kind() != ErrorKind::kInvalid) throw;
    }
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
HttpResponse ObjectWriter::SendSpool(HttpQuery query) {
  const uint64_t size = std::exchange(spooled_bytes_, 0);
  std::string buffer;
  const auto piece = [&](uint64_t offset) -> std::string_view {
    buffer.resize(std::min(kPieceBytes, size - offset));
    spool_->Read(offset, buffer);
    return buffer;
  };
  return Deliver({.method = "PUT",
                  .location = location_,
                  .query = std::move(query),
                  .headers = {{"content-md5", Base64(md5_.Take())}},
                  .upload = {.size = size, .piece = piece},
                  .upload_sha256 = sha256_.Take()});
}

void ObjectWriter::SendPart() {
  if (part_etags_.size() == kS3PartsMax) {
    throw Error(ErrorKind::kInvalid, "{}: too large for S3; use more shards", location_.Url());
  }
  if (!upload_) {
    mark_ = Hex(SecureRandomBytes(16));
    const HttpResponse begun =
        Send("POST", {{"uploads", ""}}, {{std::string(kMarkHeader), mark_}}, "");
    std::string id = TextAt(XmlAnswer::Parse(begun.body).root, "UploadId");
    if (id.empty()) {
      throw Error(ErrorKind::kInvalid, "{}: the endpoint began no upload", location_.Url());
    }
    upload_.emplace(location_, std::move(id));
  }
  try {
    const HttpResponse sent = SendSpool(
        {{"partNumber", std::to_string(part_etags_.size() + 1)}, {"uploadId", upload_->id()}});
    part_etags_.emplace_back(HeaderOf(sent.headers, "etag"));
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kNotFound) throw;
    throw Error(ErrorKind::kUnavailable, "{}: another attempt ended this upload", location_.Url());
  }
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
  if (HeaderOf(Send("HEAD", {}, {}, "").headers, kMarkHeader) != mark_) {
    throw Error(ErrorKind::kUnavailable, "{}: the upload was not completed", location_.Url());
  }
}

}  // namespace eshuf
