// Bytes and the integers stored in them. All stored and sent integers are little-endian.
#pragma once

#include <bit>
#include <charconv>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace eshuf {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline std::string_view View(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

template <typename T>
std::string_view BytesOf(std::span<T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

template <typename T>
std::span<char> WritableBytesOf(std::span<T> values) {
  return {reinterpret_cast<char*>(values.data()), values.size_bytes()};
}

template <typename T>
T LoadAs(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename T>
void StoreAs(char* bytes, const T& value) {
  std::memcpy(bytes, &value, sizeof value);
}

template <typename T>
void AppendAs(std::string& out, T value) {
  out += BytesOf(std::span(&value, 1));
}

constexpr uint64_t DivideUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

constexpr uint64_t RoundUp(uint64_t value, uint64_t step) { return DivideUp(value, step) * step; }

// floor(part * total / parts), without overflow: where part `part` of `parts` equal ones begins.
constexpr uint64_t ShareStart(uint64_t total, uint64_t part, uint64_t parts) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(total) * part / parts);
}

std::string Hex(std::string_view bytes);

// No value unless `text` is digits alone, of a number that T holds.
template <std::unsigned_integral T = uint64_t>
std::optional<T> ParseWholeNumber(std::string_view text, int base = 10) {
  T number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Reads "64MB" (decimal), "64MiB", "1.5G" or "4096". Throws kInvalid.
uint64_t ParseSize(std::string_view text);

// "9.6 GB", for people.
std::string FormatSize(uint64_t bytes);

}  // namespace eshuf
