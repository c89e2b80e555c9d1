#include "runtime/net/url.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

TEST(Url, SplitsIntoWhatARequestNeeds) {
  const Url url = SplitUrl("HTTPS://a.example/b%20c/@d?x=1+%2B&y&&z=http://e/#f");
  EXPECT_TRUE(url.secure);
  EXPECT_EQ(url.origin, "https://a.example");
  EXPECT_EQ(url.address, "a.example:443");
  EXPECT_EQ(url.path, "/b%20c/@d");
  EXPECT_EQ(url.query, (HttpQuery{{"x", "1 +"}, {"y", ""}, {"z", "http://e/"}}));
  EXPECT_EQ(SplitUrl("http://[::1]").address, "[::1]:80");
  EXPECT_EQ(SplitUrl("http://[::1]:7?a=/").address, "[::1]:7");
  EXPECT_EQ(SplitUrl("http://a").path, "/");
}

TEST(Url, RefusesWhatIsNotOne) {
  for (const char* text :
       {"", "http", "a:80", "ftp://a", "http://", "http://a:b", "http://u:p@a", "http://a/b c",
        "http://a\r\n", "http://a?%", "http://a?%4", "http://a?%-1"}) {
    EXPECT_THROW(SplitUrl(text), Error) << text;
  }
}

TEST(Url, AnyEndingIsSplitOrRefused) {
  EXPECT_THAT(SplitUrl("http://a/b?#x").query, testing::IsEmpty());
  constexpr std::string_view kMarks = "a1:/?#[]@%&=";
  std::vector<std::string> endings{""};
  for (size_t i = 0; endings[i].size() < 4; ++i) {
    for (const char mark : kMarks) endings.push_back(endings[i] + mark);
  }
  for (const std::string start : {"", "http:", "http://", "http://a/"}) {
    for (const std::string& ending : endings) {
      try {
        EXPECT_THAT(SplitUrl(start + ending).path, testing::StartsWith("/"));
      } catch (const Error& error) {
        EXPECT_EQ(error.kind(), ErrorKind::kInvalid) << start << ending;
      }
    }
  }
}

TEST(Url, AQueryCarriesEveryByte) {
  std::string bytes;
  for (int byte = 0; byte < 256; ++byte) bytes += static_cast<char>(byte);
  const HttpQuery query{{bytes, bytes}, {"a", ""}};
  EXPECT_EQ(SplitUrl("http://a?" + FormatQuery(query)).query, query);
  EXPECT_EQ(PercentEncode("aZ9-._~/ \xff"), "aZ9-._~%2F%20%FF");
}

}  // namespace
}  // namespace eshuf
