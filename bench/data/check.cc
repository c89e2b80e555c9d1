#include "check.h"

#include <endian.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <atomic>
#include <cstring>
#include <fstream>
#include <memory>

#include "parallel.h"

namespace bench {
namespace {

constexpr size_t kReadBytes = 1 << 20;
constexpr size_t kKeyBytes = 16;

std::string Hex(std::string_view bytes) {
  std::string hex;
  for (const unsigned char byte : bytes) hex += fmt::format("{:02x}", byte);
  return hex;
}

// The keys of eshuf-order-1, end to end.
std::string KeysOf(const std::vector<uint64_t>& numbers, const std::string& seed, uint64_t epoch) {
  const std::string name = fmt::format("eshuf-order-1:{}:{}", epoch, seed);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> job_key{};
  SHA256(reinterpret_cast<const unsigned char*>(name.data()), name.size(), job_key.data());
  std::string keys(numbers.size() * kKeyBytes, '\0');
  for (size_t i = 0; i < numbers.size(); ++i) {
    const uint64_t big_endian = htobe64(numbers[i]);
    std::memcpy(&keys[((i + 1) * kKeyBytes) - sizeof big_endian], &big_endian, sizeof big_endian);
  }
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  auto* const bytes = reinterpret_cast<unsigned char*>(keys.data());
  int written = 0;
  if (EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_ecb(), nullptr, job_key.data(), nullptr) != 1 ||
      EVP_EncryptUpdate(cipher.get(), bytes, &written, bytes, static_cast<int>(keys.size())) != 1) {
    Fail("AES failed");
  }
  return keys;
}

void Join(Stretch& whole, const Stretch& next, const std::string& path) {
  if (!next.first_key.empty()) {
    if (next.first_key <= whole.last_key) Fail(path + ": records are out of order");
    if (whole.first_key.empty()) whole.first_key = next.first_key;
    whole.last_key = next.last_key;
  }
  whole.records += next.records;
  whole.bytes += next.bytes;
  whole.hash_sum += next.hash_sum;
}

class Checker {
 public:
  Checker(const DataSpec& spec, const Output& output)
      : spec_(spec), output_(output), records_(spec), seen_(output.seed ? 0 : spec.records) {}

  Stretch CheckFile(const std::string& path) {
    std::ifstream file(path == "-" ? "/dev/stdin" : path);
    Stretch whole;
    std::string text;
    while (file) {
      const size_t kept = text.size();
      text.resize(kept + kReadBytes);
      text.resize(kept + file.read(&text[kept], kReadBytes).gcount());
      const size_t whole_lines = text.rfind('\n') + 1;
      Join(whole, CheckLines(std::string_view(text).substr(0, whole_lines), path), path);
      text.erase(0, whole_lines);
    }
    if (!file.eof()) Fail("cannot read " + path);
    if (!text.empty()) Fail(path + ": the last record is cut short");
    return whole;
  }

 private:
  std::vector<uint64_t> NumbersOfGenuine(std::string_view lines, const std::string& path) const {
    std::vector<uint64_t> numbers;
    std::string expected;
    for (; !lines.empty(); lines.remove_prefix(expected.size())) {
      const uint64_t number = Records::NumberOf(lines).value_or(spec_.records);
      if (number >= spec_.records) Fail(path + ": a record is not from the input");
      expected.clear();
      records_.Append(number, expected);
      if (!lines.starts_with(expected)) Fail(fmt::format("{}: record {} differs", path, number));
      numbers.push_back(number);
    }
    return numbers;
  }

  Stretch CheckLines(std::string_view lines, const std::string& path) {
    const std::vector<uint64_t> numbers = NumbersOfGenuine(lines, path);
    Stretch stretch{.records = numbers.size(), .bytes = lines.size()};
    if (!output_.seed) {
      for (const uint64_t number : numbers) {
        stretch.hash_sum += std::hash<std::string>()(std::to_string(number));
        if (seen_[number].exchange(true)) Fail(fmt::format("{}: record {} repeats", path, number));
      }
    } else if (!numbers.empty()) {
      // Keys that strictly ascend also show that no record repeats.
      const std::string keys = KeysOf(numbers, *output_.seed, output_.epoch);
      const auto key = [&](size_t i) { return std::string_view(&keys[i * kKeyBytes], kKeyBytes); };
      for (size_t i = 1; i < numbers.size(); ++i) {
        if (key(i - 1) >= key(i)) Fail(path + ": records are out of order");
      }
      stretch.first_key = Hex(key(0));
      stretch.last_key = Hex(key(numbers.size() - 1));
    }
    return stretch;
  }

  DataSpec spec_;
  Output output_;
  Records records_;
  std::vector<std::atomic<bool>> seen_;
};

}  // namespace

Stretch Check(const DataSpec& spec, const Output& output) {
  Checker checker(spec, output);
  std::vector<Stretch> files(output.paths.size());
  ForEachInParallel(files.size(), [&](size_t i) { files[i] = checker.CheckFile(output.paths[i]); });
  Stretch whole;
  for (size_t i = 0; i < files.size(); ++i) Join(whole, files[i], output.paths[i]);
  if (!output.partial && whole.records != spec.records) {
    Fail(fmt::format("the output has {} records of {}", whole.records, spec.records));
  }
  return whole;
}

}  // namespace bench
