// A row is, for each leaf column, its levels and its physical values. So no value is ever
// converted, and equal rows have equal bytes. docs/internals/stored-formats.md gives them.
#pragma once

#include <parquet/schema.h>
#include <parquet/types.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

#include "runtime/base/error.h"

namespace eshuf {

// Levels of a repeated column that follow each other and are equal.
struct LevelRun {
  uint32_t count = 0;
  int16_t repetition = 0;
  int16_t definition = 0;
};

// In version 1, a repeated column's first level is a run too: of one level, with no repetition.
inline constexpr std::string_view kOldFirstRun("\1\0", 2);

class RowTooLarge : public std::exception {};

// Writes a row into a fixed room, and throws RowTooLarge at its end.
class RowOutput {
 public:
  explicit RowOutput(std::span<char> room) : at_(room.data()), end_(room.data() + room.size()) {}

  [[nodiscard]] char* at() const { return at_; }

  void PutBytes(const void* bytes, size_t count) {
    char* const place = Advance(count);
    if (count > 0) std::memcpy(place, bytes, count);
  }

  void PutNumber(uint32_t number) {
    for (; number >= 0x80; number >>= 7) *Advance(1) = static_cast<char>(number | 0x80);
    *Advance(1) = static_cast<char>(number);
  }

  static size_t NumberBytes(uint32_t number) {
    return number < 0x80 ? 1 : (std::bit_width(number) + 6) / 7;
  }

  template <typename T>
  static uint64_t ValueBytes(const T& value, const parquet::ColumnDescriptor& column) {
    if constexpr (std::is_same_v<T, parquet::ByteArray>) {
      return NumberBytes(value.len) + value.len;
    } else if constexpr (std::is_same_v<T, parquet::FixedLenByteArray>) {
      return column.type_length();
    } else {
      return sizeof value;
    }
  }

  template <typename T>
  void PutValues(std::span<const T> values, const parquet::ColumnDescriptor& column) {
    if constexpr (std::is_same_v<T, parquet::ByteArray>) {
      for (const T& value : values) {
        PutNumber(value.len);
        PutBytes(value.ptr, value.len);
      }
    } else if constexpr (std::is_same_v<T, parquet::FixedLenByteArray>) {
      for (const T& value : values) PutBytes(value.ptr, column.type_length());
    } else {
      PutBytes(values.data(), values.size_bytes());
    }
  }

  // Puts the run's count and levels before its values, which were written from `begin` on.
  void InsertRunHead(char* begin, const LevelRun& run) {
    std::array<char, 16> bytes;
    RowOutput head(bytes);
    head.PutNumber(run.count);
    head.PutNumber(run.repetition);
    head.PutNumber(run.definition);
    const size_t head_bytes = head.at() - bytes.data();
    const size_t value_bytes = Advance(head_bytes) - begin;
    std::memmove(begin + head_bytes, begin, value_bytes);
    std::memcpy(begin, bytes.data(), head_bytes);
  }

 private:
  char* Advance(size_t count) {
    if (count > static_cast<size_t>(end_ - at_)) throw RowTooLarge();
    at_ += count;
    return at_ - count;
  }

  char* at_;
  char* end_;
};

// Reads rows, and throws kCorrupt where the bytes cannot be any.
class RowInput {
 public:
  explicit RowInput(std::string_view bytes) : rest_(bytes) {}

  [[nodiscard]] size_t left() const { return rest_.size(); }

  static void Expect(bool valid) {
    if (!valid) Refuse();
  }

  const uint8_t* TakeBytes(size_t count) {
    Expect(count <= rest_.size());
    const char* const bytes = rest_.data();
    rest_.remove_prefix(count);
    return reinterpret_cast<const uint8_t*>(bytes);
  }

  [[gnu::always_inline]] uint32_t TakeNumber() {
    uint32_t number = 0;
    for (int shift = 0;; shift += 7) {
      Expect(shift < 32);
      const uint32_t byte = *TakeBytes(1);
      number |= (byte & 0x7f) << shift;
      if (byte < 0x80) return number;
    }
  }

  [[gnu::always_inline]] int16_t TakeLevel(int16_t most) {
    const uint32_t level = TakeNumber();
    Expect(level <= static_cast<uint32_t>(most));
    return static_cast<int16_t>(level);
  }

  // Arrays of bytes point into the rows.
  template <typename T>
  T TakeValue(const parquet::ColumnDescriptor& column) {
    if constexpr (std::is_same_v<T, parquet::ByteArray>) {
      const uint32_t size = TakeNumber();
      return {size, TakeBytes(size)};
    } else if constexpr (std::is_same_v<T, parquet::FixedLenByteArray>) {
      return T(TakeBytes(column.type_length()));
    } else if constexpr (std::is_same_v<T, bool>) {
      return *TakeBytes(1) != 0;
    } else {
      T value;
      std::memcpy(&value, TakeBytes(sizeof value), sizeof value);
      return value;
    }
  }

 private:
  [[noreturn, gnu::noinline]] static void Refuse() {
    throw Error(ErrorKind::kCorrupt, "a record is no row of this Parquet schema");
  }

  std::string_view rest_;
};

// Calls `use` with a value of the tag type, such as parquet::Int32Type, of the column.
auto WithPhysicalType(const parquet::ColumnDescriptor& column, const auto& use) {
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return use(parquet::BooleanType());
    case parquet::Type::INT32:
      return use(parquet::Int32Type());
    case parquet::Type::INT64:
      return use(parquet::Int64Type());
    case parquet::Type::INT96:
      return use(parquet::Int96Type());
    case parquet::Type::FLOAT:
      return use(parquet::FloatType());
    case parquet::Type::DOUBLE:
      return use(parquet::DoubleType());
    case parquet::Type::BYTE_ARRAY:
      return use(parquet::ByteArrayType());
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return use(parquet::FLBAType());
    default:
      throw parquet::ParquetException("its physical type is unknown");
  }
}

}  // namespace eshuf
