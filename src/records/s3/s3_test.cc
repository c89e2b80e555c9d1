#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <semaphore>

#include "records/s3/credential_process.h"
#include "records/s3/key_cache.h"
#include "records/s3/location.h"
#include "records/s3/object_writer.h"
#include "records/s3/read_monitor.h"
#include "records/s3/settings.h"
#include "records/s3/signature.h"
#include "runtime/base/crypto.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

// The example of Amazon's S3 API reference, with its made-up key.
TEST(Signature, IsThatOfAmazonsExample) {
  HttpRequest request{
      .method = "GET",
      .path = "/test.txt",
      .headers = {{"host", "examplebucket.s3.amazonaws.com"}, {"range", "bytes=0-9"}}};
  SignRequest(request, Sha256(""),
              {.access_key = "AKIAIOSFODNN7EXAMPLE",
               .secret_key = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"},
              "us-east-1", 1369353600);
  EXPECT_EQ(request.headers["authorization"],
            "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"
            "SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,"
            "Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
}

std::string UrlFor(std::string_view url, const std::string& endpoint, std::string_view region,
                   AddressingStyle style = AddressingStyle::kAuto) {
  const S3Address address =
      AddressOf(S3Location::Parse(url), {.url = endpoint, .style = style}, region);
  return address.origin + address.path;
}

TEST(Location, PutsTheBucketWhereTheServiceWantsIt) {
  EXPECT_EQ(UrlFor("s3://data/a b/c+", "", "eu-west-1"),
            "https://data.s3.eu-west-1.amazonaws.com/a%20b/c%2B");
  EXPECT_EQ(UrlFor("s3://my.data/a", "", "cn-north-1"),
            "https://s3.cn-north-1.amazonaws.com.cn/my.data/a");
  EXPECT_EQ(UrlFor("s3://data", "http://store:9000/", "any"), "http://store:9000/data");
  EXPECT_EQ(UrlFor("s3://data/a", "http://store/s3/", "any"), "http://store/s3/data/a");
  EXPECT_EQ(UrlFor("s3://data/a", "", "eu-west-1", AddressingStyle::kPath),
            "https://s3.eu-west-1.amazonaws.com/data/a");
  const S3Endpoint variant{.fips = true, .dual_stack = true};
  EXPECT_EQ(AddressOf({.bucket = "data"}, variant, "us-east-2").origin,
            "https://data.s3-fips.dualstack.us-east-2.amazonaws.com");
}

TEST(Location, ADirectoryBucketHasTheEndpointOfItsZone) {
  EXPECT_EQ(UrlFor("s3://my--data--use1-az4--x-s3/a", "", "us-east-1"),
            "https://my--data--use1-az4--x-s3.s3express-use1-az4.us-east-1.amazonaws.com/a");
  const S3Endpoint variant{.fips = true, .dual_stack = true};
  EXPECT_EQ(AddressOf({.bucket = "b--usw2-lax1-az1--x-s3"}, variant, "us-west-2").origin,
            "https://b--usw2-lax1-az1--x-s3.s3express-fips-usw2-lax1-az1.dualstack.us-west-2."
            "amazonaws.com");
  EXPECT_EQ(S3Location::Parse("s3://b--elsewhere.example--x-s3").Zone(), "");
}

TEST(Location, NoNameCanLeadToAnotherHost) {
  for (const char* url : {"s3://", "s3://a:80/b", "s3://a@b/c", "s3://a#/b", "s3://../b"}) {
    EXPECT_THROW(S3Location::Parse(url), Error) << url;
  }
  EXPECT_THROW(UrlFor("s3://data/a", "", "elsewhere.example/"), Error);
}

TEST(PartSizes, StayWithinTheLimitsUpToTheLargestObject) {
  for (uint64_t size = 1; size <= 5 * 1024 * kGiB; size += size / 3 + 1) {
    ASSERT_GE(S3PartBytes(size), 5 * kMiB);
    ASSERT_LE(S3PartBytes(size), 5 * kGiB);
    ASSERT_GE(S3PartBytes(size) * kS3PartsMax, 5 * size);
  }
}

TEST(CredentialProcess, IsSplitByQuotesAndNotExpanded) {
  const IssuedKeys keys = RunCredentialProcess(
      R"(printf '{"Version": 1, "AccessKeyId": "%s", "SecretAccessKey": "%s", )"
      R"("SessionToken": "%s", "Expiration": "%s"}' "a 'b'" $HOME\ * '' )"
      "1970-01-02T01:00:00.5+01:00");
  EXPECT_THAT(keys.credentials, testing::FieldsAre("a 'b'", "$HOME *", ""));
  EXPECT_EQ(keys.expires, 86400);
}

TEST(CredentialProcess, TakesTheUsualSpellingsOfATime) {
  const auto expiry = [](const std::string& time) {
    const std::string keys = R"({"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "s", )";
    return RunCredentialProcess("echo '" + keys + R"("Expiration": ")" + time + "\"}'").expires;
  };
  for (const char* time :
       {"1970-01-02T00:00:00UTC", "1970-01-02 00:00:00.25+00:00", "1970-01-02t00:00:00z",
        "1970-01-01T22:30-0130", "19700102T000000Z", "1970-01-02 00:00:00 +0000 UTC",
        "Fri, 02 Jan 1970 00:00:00 GMT", "Fri Jan  2 00:00:00 UTC 1970"}) {
    EXPECT_EQ(expiry(time), 86400) << time;
  }
  EXPECT_THROW(expiry("1970-01-02T00:00:00"), Error);
}

TEST(Address, IsInTheDomainOfItsRegionsPartition) {
  const auto origin = [](const char* region) {
    return AddressOf({.bucket = "b"}, {}, region).origin;
  };
  EXPECT_EQ(origin("us-gov-west-1"), "https://b.s3.us-gov-west-1.amazonaws.com");
  EXPECT_EQ(origin("eusc-de-east-1"), "https://b.s3.eusc-de-east-1.amazonaws.eu");
  EXPECT_EQ(origin("us-iso-east-1"), "https://b.s3.us-iso-east-1.c2s.ic.gov");
  EXPECT_EQ(origin("us-isob-east-1"), "https://b.s3.us-isob-east-1.sc2s.sgov.gov");
  EXPECT_EQ(origin("eu-isoe-west-1"), "https://b.s3.eu-isoe-west-1.cloud.adc-e.uk");
  EXPECT_EQ(origin("us-isof-south-1"), "https://b.s3.us-isof-south-1.csp.hci.ic.gov");
}

TEST(CredentialProcess, FailsWithoutQuotingItsOutput) {
  for (const char* command : {"false", "echo hidden", "echo 'hidden", "yes hidden",
                              R"(echo '{"Version": 2, "SecretAccessKey": "hidden"}')"}) {
    EXPECT_THAT([&] { RunCredentialProcess(command); },
                testing::ThrowsMessage<Error>(testing::Not(testing::HasSubstr("hidden"))));
  }
}

class KeyCacheTest : public testing::Test {
 protected:
  std::string KeyAt(int64_t now) {
    now_ = now;
    return cache_.KeysFor({.keys = {.issuers = {CredentialProcess{"issue"}}}}, now).access_key;
  }

  int64_t now_ = 0;
  int runs_ = 0;
  bool fails_ = false;
  KeyCache cache_{[this](const S3Settings&, int64_t) -> IssuedKeys {
    ++runs_;
    if (fails_) throw Error(ErrorKind::kDenied, "it fails");
    return {.credentials = {.access_key = std::to_string(now_)}, .expires = now_ + 3600};
  }};
};

TEST_F(KeyCacheTest, RenewsBeforeTheEndAndAfterARefusal) {
  EXPECT_EQ(KeyAt(0), "0");
  EXPECT_EQ(KeyAt(2699), "0");
  EXPECT_EQ(KeyAt(2700), "2700");
  cache_.NoteRefused({.access_key = "0"});
  EXPECT_EQ(KeyAt(2701), "2700");
  cache_.NoteRefused({.access_key = "2700"});
  EXPECT_EQ(KeyAt(2702), "2702");
}

TEST_F(KeyCacheTest, OldKeysServeWhileRenewingFails) {
  KeyAt(0);
  fails_ = true;
  for (int64_t now = 1; now < 3600; ++now) ASSERT_EQ(KeyAt(now), "0");
  EXPECT_THAT(runs_, testing::AllOf(testing::Gt(5), testing::Lt(20)));
  EXPECT_THROW(KeyAt(3600), Error);
  fails_ = false;
  EXPECT_EQ(KeyAt(3601), "3601");
}

TEST_F(KeyCacheTest, RenewsAfterTheClockWasSetBack) {
  fails_ = true;
  EXPECT_THROW(KeyAt(7200), Error);
  fails_ = false;
  EXPECT_EQ(KeyAt(100), "100");
  EXPECT_EQ(KeyAt(99), "100");
}

TEST(KeyCache, AMonitorEndsTheWaitForASilentIssuer) {
  std::binary_semaphore may_answer(0);
  int runs = 0;
  KeyCache cache([&](const S3Settings&, int64_t) -> IssuedKeys {
    ++runs;
    may_answer.acquire();
    return {.credentials = {.access_key = "late"}};
  });
  const S3Settings settings{.keys = {.issuers = {CredentialProcess{"issue"}}}};
  for (int wait = 0; wait < 2; ++wait) {
    const ReadMonitor monitor([](Duration) { throw Error(ErrorKind::kUnavailable, "give way"); });
    EXPECT_THROW(cache.KeysFor(settings, 0), Error);
  }
  may_answer.release();
  EXPECT_EQ(cache.KeysFor(settings, 0).access_key, "late");
  EXPECT_EQ(runs, 1);
}

class SettingsTest : public testing::Test {
 protected:
  void SetUp() override {
    home_.Write(
        ".aws/credentials",
        "\xEF\xBB\xBF[default]\r\naws_access_key_id=plain\r\naws_secret_access_key = a=b\r\n"
        "# aws_session_token = old\r\n[work]\r\nAWS_ACCESS_KEY_ID=work\r\n"
        "aws_secret_access_key=c\r\naws_session_token=t");
    home_.Write(
        ".aws/config",
        "[default]\nregion = eu-west-1\n[profile work]\nsts =\n  endpoint_url = http://sts\n"
        "endpoint_url = http://store\n[profile nested]\ns3 =\n  endpoint_url = http://store\n");
  }

  S3Settings Read(std::map<std::string, std::string> variables) {
    variables["HOME"] = home_.Path();
    const Environment environment = [&](const std::string& name) { return variables[name]; };
    return ReadS3Settings(environment, AwsFiles::Read(environment), "s3://data/a");
  }

 private:
  TestFolder home_;
};

TEST_F(SettingsTest, ComeFromTheProfile) {
  EXPECT_THAT(Read({}).keys.fixed, testing::FieldsAre("plain", "a=b", ""));
  EXPECT_EQ(Read({}).region, "eu-west-1");
  const S3Settings work = Read({{"AWS_PROFILE", "work"}});
  EXPECT_THAT(work.keys.fixed, testing::FieldsAre("work", "c", "t"));
  EXPECT_EQ(work.region, "us-east-1");
  EXPECT_EQ(work.endpoint.url, "http://store");
  EXPECT_THROW(Read({{"AWS_PROFILE", "nested"}}), Error);
}

TEST_F(SettingsTest, VariablesComeFirstAndKeysAreNeverMixed) {
  const S3Settings settings = Read({{"AWS_PROFILE", "work"},
                                    {"AWS_ACCESS_KEY_ID", "id"},
                                    {"AWS_SECRET_ACCESS_KEY", "key"},
                                    {"AWS_ENDPOINT_URL", "http://all"},
                                    {"AWS_ENDPOINT_URL_S3", "http://s3"}});
  EXPECT_THAT(settings.keys.fixed, testing::FieldsAre("id", "key", ""));
  EXPECT_EQ(settings.endpoint.url, "http://s3");
  EXPECT_THROW(Read({{"AWS_ACCESS_KEY_ID", "id"}}), Error);
  EXPECT_THROW(Read({{"AWS_MAX_ATTEMPTS", "many"}}), Error);
}

// These only read settings, and ask nobody.
TEST_F(SettingsTest, AnInstancesRoleCountsOnlyIfItIsAskedFor) {
  const auto issuers = [&](const char* disabled) {
    return Read({{"AWS_SHARED_CREDENTIALS_FILE", "/dev/null"},
                 {"AWS_EC2_METADATA_DISABLED", disabled}})
        .keys.issuers;
  };
  EXPECT_THAT(issuers(""), testing::IsEmpty());
  EXPECT_THAT(issuers("true"), testing::IsEmpty());
  EXPECT_THAT(issuers("false"),
              testing::ElementsAre(testing::VariantWith<InstanceMetadata>(testing::_)));
}

TEST_F(SettingsTest, AContainersAgentIsLocalOrHasTls) {
  const auto signs = [&](const char* url) {
    return Read({{"AWS_SHARED_CREDENTIALS_FILE", "/dev/null"},
                 {"AWS_CONTAINER_CREDENTIALS_FULL_URI", url}})
        .signs();
  };
  for (const char* url : {"http://127.0.0.2:1/a", "http://[::1]/a", "https://agent.invalid/a"}) {
    EXPECT_TRUE(signs(url)) << url;
  }
  for (const char* url : {"http://agent.invalid/a", "http://127.0.0.1.invalid/a"}) {
    EXPECT_THROW(signs(url), Error) << url;
  }
}

TEST(Sts, IsThatOfTheRegion) {
  EXPECT_EQ(AmazonsStsUrl({}, "cn-north-1"), "https://sts.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(AmazonsStsUrl({.fips = true}, "us-east-2"), "https://sts-fips.us-east-2.amazonaws.com");
  EXPECT_EQ(AmazonsStsUrl({}, "elsewhere.example/"), "");
}

}  // namespace
}  // namespace eshuf
