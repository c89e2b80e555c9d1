#include "records/fields/field_reader.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "records/codec/coded_record.h"
#include "records/codec/test_text.h"

namespace eshuf {
namespace {

using Value = std::pair<FieldKind, std::string>;
using enum FieldKind;

// Reads each record both as it is and coded.
class Fields : public testing::Test {
 protected:
  Value Read(FieldReader& reader, const std::string& record) {
    std::string coded;
    EncodeRecord(compressor_, record, [&](std::string_view part) { coded += part; });
    const Value value = ReadStored(reader, plain_, record);
    EXPECT_EQ(ReadStored(reader, coded_, coded), value);
    return value;
  }

  Value IdOf(const std::string& line) { return Read(*id_, line + '\n'); }

 private:
  static Value ReadStored(FieldReader& reader, RecordBytes& bytes, std::string_view stored) {
    std::string text;
    bytes.Open(stored);
    const FieldKind kind = reader.Read(bytes, [&](uint64_t offset, std::string_view part) {
      EXPECT_TRUE(offset == 0 || offset == text.size());
      text.resize(offset);
      text += part;
    });
    return {kind, kind == kString || kind == kInteger ? text : ""};
  }

  Dictionary dictionary_ = TestText(1).Train();
  Compressor compressor_{dictionary_};
  RecordBytes plain_;
  RecordBytes coded_{dictionary_.bytes()};
  std::unique_ptr<FieldReader> id_ = MakeJsonFieldReader("id");
};

TEST_F(Fields, AJsonValueIsTheSameHoweverItIsWritten) {
  EXPECT_EQ(IdOf(R"({"id":"é/😀"})"), Value(kString, "é/😀"));
  EXPECT_EQ(IdOf(R"( { "\u0069d" : "\u00e9\/\ud83d\uDE00" } )"), Value(kString, "é/😀"));
  EXPECT_EQ(IdOf(R"({"id":""})"), Value(kString, ""));
  EXPECT_EQ(IdOf("{\"id\":\"caf\xe9\"}"), Value(kString, "caf\xe9"));
  EXPECT_EQ(IdOf(R"({"id":-0})"), Value(kInteger, "0"));
  EXPECT_EQ(IdOf(R"({"id":-9223372036854775808})"), Value(kInteger, "-9223372036854775808"));
  EXPECT_EQ(IdOf(R"({"id":18446744073709551615})"), Value(kInteger, "18446744073709551615"));
}

TEST_F(Fields, OnlyTheLastMemberOfTheTopLevelCounts) {
  EXPECT_EQ(IdOf(R"({"a":{"id":1},"b":["id",2],"c":"id","":3,"i":4,"ids":5,"id":6,"id":7})"),
            Value(kInteger, "7"));
  EXPECT_EQ(IdOf(R"({"id":"long","\u0069d":"","a":{"id":1},"b":NaN})"), Value(kString, ""));
  EXPECT_EQ(IdOf(R"({"id":1,"id":[2]})").first, kOther);
  EXPECT_EQ(IdOf(R"({"id":1,"a":tru,"id":2})").first, kMalformed);
  for (const char* line : {"{}", R"({"a":{"id":1}})", R"([{"id":1}])", R"("id")", "1", "null"}) {
    EXPECT_EQ(IdOf(line).first, kMissing) << line;
  }
}

TEST_F(Fields, OtherValuesAreToldApart) {
  EXPECT_EQ(IdOf(R"({"id":null})").first, kNull);
  for (const std::string value :
       {"1.0", "1e3", "18446744073709551616", "true", "[1]", "{}", "NaN"}) {
    EXPECT_EQ(IdOf(R"({"id":)" + value + '}').first, kOther) << value;
  }
  EXPECT_EQ(IdOf(R"({'id':1})").first, kMalformed);
  EXPECT_EQ(IdOf(R"({"id":"1)").first, kMalformed);
  EXPECT_EQ(IdOf(R"({"a":)" + std::string(100'000, '[')).first, kMalformed);
}

TEST_F(Fields, PythonsJsonIsReadWhereverAPieceEnds) {
  const std::string rest = R"(\ud83d\\ud83d","b":[NaN,-Infinity],"id":"NaN\udc00\ud83d\ude00"})";
  const std::string strict = R"(","b":[1.5e3,null],"\u0069d":-1234567890123456789})";
  for (size_t size = kPieceBytesMax - 100; size < kPieceBytesMax; ++size) {
    const std::string start = R"({"a":")" + std::string(size, 'x');
    EXPECT_EQ(IdOf(start + rest), Value(kString, "NaN\uFFFD😀"));
    EXPECT_EQ(IdOf(start + strict), Value(kInteger, "-1234567890123456789"));
  }
}

TEST_F(Fields, AKeyMayBeLongerThanAPiece) {
  const std::string key = TestText(1).Words(100'000);
  EXPECT_EQ(IdOf(R"({"id":")" + key + R"(\ud800"})"), Value(kString, key + "\uFFFD"));
}

TEST_F(Fields, ARowThatIsCutShortIsMalformed) {
  pb::Field::Column column;
  column.add_parts()->set_value_level(1);
  column.add_parts()->set_value_level(1);
  const auto reader = MakeRowFieldReader(column);
  const std::string row = "\1\2ab\1\3key";
  EXPECT_EQ(Read(*reader, row), Value(kString, "key"));
  for (size_t size = 1; size < row.size(); ++size) {
    EXPECT_EQ(Read(*reader, row.substr(0, size)).first, kMalformed) << size;
  }
}

}  // namespace
}  // namespace eshuf
