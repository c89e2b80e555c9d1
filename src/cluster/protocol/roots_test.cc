#include "cluster/protocol/roots.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "records/files/storage.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

std::string Confined(const std::string& root, const std::string& path) {
  std::vector<std::string> paths = {path};
  try {
    Confine("team", std::span(&root, 1), paths);
  } catch (const Error& error) {
    return error.kind() == ErrorKind::kDenied ? "denied" : error.what();
  }
  return paths.front();
}

TEST(Roots, NoLinkOrDotsLeadOut) {
  const fs::path top = fs::canonical(testing::TempDir()) / Hex(SecureRandomBytes(8));
  const std::string root = top / "root";
  fs::create_directories(root + "/real");
  fs::create_directory_symlink("real", root + "/in");
  fs::create_directory_symlink("..", root + "/out");
  fs::create_symlink("../not-yet", root + "/dangling");
  fs::create_symlink("loop", root + "/loop");

  EXPECT_EQ(Confined(root, root), "resolved:" + root);
  EXPECT_EQ(Confined(root, root + "/in/new/file"), "resolved:" + root + "/real/new/file");
  EXPECT_EQ(Confined(root, root + "/out/root/file"), "resolved:" + root + "/file");
  EXPECT_THAT([&] { CheckedRoot(root + "/in/new"); }, FailsWith("link to " + root + "/real/new"));
  EXPECT_EQ(Confined(CheckedRoot(root + "//real/"), root + "/real/file"),
            "resolved:" + root + "/real/file");
  for (const char* rest : {"-other", "/..", "/out/file", "/missing/../out/file", "/missing/../..",
                           "/dangling", "/dangling/file", "/loop/file"}) {
    EXPECT_EQ(Confined(root, root + rest), "denied") << rest;
  }
  EXPECT_EQ(Confined(root, "file"), "denied");
  EXPECT_EQ(Confined(root + "/out", top / "file"), "denied");
  EXPECT_THAT(Confined(root, root + std::string(5000, '/')), testing::HasSubstr("fewer than 4096"));
  fs::remove_all(top);
}

TEST(Roots, ALinkSwappedInAfterTheCheckIsNotFollowed) {
  TestFolder top;
  top.Write("root/folder/file", "mine");
  top.Write("root/file", "mine");
  const std::string secret = top.Write("outside/file", "secret");
  const std::string folder = Confined(top.Path("root"), top.Path("root/folder"));
  const std::string file = Confined(top.Path("root"), top.Path("root/file"));
  Storage& storage = StorageFor(folder);
  ASSERT_EQ(ReadFile(folder + "/file"), "mine");
  const std::unique_ptr<FileWriter> begun = storage.Create(folder + "/begun");

  fs::rename(top.Path("root/folder"), top.Path("root/moved"));
  fs::create_directory_symlink(top.Path("outside"), top.Path("root/folder"));
  fs::remove(top.Path("root/file"));
  fs::create_symlink(secret, top.Path("root/file"));

  const auto refused = FailsWith("symbolic link");
  pb::InputFile listed = storage.Stat(secret).value_or(pb::InputFile());
  for (const std::string& path : {folder + "/file", file}) {
    listed.set_path(path);
    EXPECT_THAT([&] { storage.Open(listed); }, refused);
  }
  EXPECT_THAT([&] { begun->Commit(); }, refused);
  EXPECT_THAT([&] { WriteFile(folder + "/file", "changed"); }, refused);
  EXPECT_THAT([&] { storage.MakeFolder(folder + "/new"); }, refused);
  EXPECT_THAT([&] { storage.Names(folder); }, refused);
  EXPECT_THAT([&] { storage.Remove(folder + "/file"); }, refused);
  EXPECT_THAT(storage.Names(top.Path("outside")), testing::ElementsAre("file"));
  EXPECT_EQ(ReadFile(secret), "secret");
}

TEST(Roots, APrefixOfABucketEndsAtASlash) {
  const std::string root = CheckedRoot("s3://bucket/team/");
  EXPECT_EQ(Confined(root, "s3://bucket/team/a"), "s3://bucket/team/a");
  EXPECT_EQ(Confined(root, "s3://bucket/team2/a"), "denied");
  EXPECT_EQ(Confined(root, "s3://bucket/team/../other"), "denied");
  EXPECT_EQ(Confined("s3://bucket", "s3://bucket2/a"), "denied");
  for (const char* bad : {"", "relative", "s3://", "/a/.."}) EXPECT_THROW(CheckedRoot(bad), Error);
}

}  // namespace
}  // namespace eshuf
