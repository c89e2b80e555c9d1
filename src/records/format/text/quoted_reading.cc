#include "records/format/text/quoted_reading.h"

#include <algorithm>
#include <utility>

#include "records/format/text/quoting.h"

namespace eshuf {

void QuotedReading::Add(std::string_view bytes, uint64_t offset) {
  const size_t seen = std::max(seen_bytes_, offset) - offset;
  for (Try& reading : tries_) {
    for (size_t at = seen; at < bytes.size() && reading.state != State::kBroken; ++at) {
      reading.Pass(bytes[at], offset + at);
    }
  }
  seen_bytes_ = std::max(seen_bytes_, offset + bytes.size());
}

void QuotedReading::AddHeader(std::string_view header, uint64_t offset) {
  for (Try& reading : tries_) {
    reading.tabs = std::ranges::count(FirstRow(header, "\t", reading.quotes).unquoted, '\t');
  }
  Add(header, offset);
}

const QuotedReading::Try* QuotedReading::Fitting() const {
  const Try& best = *std::ranges::min_element(tries_, {}, [](const Try& reading) {
    return std::pair(reading.state == State::kBroken, reading.row_breaks);
  });
  return best.state == State::kBroken ? nullptr : &best;
}

std::optional<Quotes> QuotedReading::quotes() const {
  const Try* const fit = Fitting();
  return fit == nullptr ? std::nullopt : std::optional(fit->quotes);
}

std::optional<uint64_t> QuotedReading::first_break() const {
  const Try* const fit = Fitting();
  return fit == nullptr ? std::nullopt : fit->first_break;
}

std::optional<uint64_t> QuotedReading::first_quoted() const {
  const Try* const fit = Fitting();
  if (fit == nullptr || fit->row_breaks || (fit->met_stray_quote && !fit->met_tab)) {
    return std::nullopt;
  }
  return fit->first_quoted;
}

void QuotedReading::Try::Pass(char byte, uint64_t offset) {
  if (!row_offset) row_offset = offset;
  if (state == State::kQuoted || state == State::kEscape) return PassQuoted(byte);
  if (byte == '\n') return EndRow();
  if (byte == '\t') {
    ++row_tabs;
    state = State::kFieldStart;
  } else if (state == State::kAfterQuote) {
    if (byte == '\r') return;
    state = byte == '"' && quotes == Quotes::kDoubled ? State::kQuoted : State::kBroken;
  } else if (byte == '"' && state == State::kFieldStart) {
    if (!first_quoted) first_quoted = row_offset;
    state = State::kQuoted;
  } else {
    met_stray_quote |= byte == '"';
    state = State::kPlain;
  }
}

void QuotedReading::Try::PassQuoted(char byte) {
  met_tab |= byte == '\t';
  met_break |= byte == '\n';
  row_breaks |= byte == '\n';
  if (state == State::kEscape) {
    state = State::kQuoted;
  } else if (byte == '"') {
    state = State::kAfterQuote;
  } else if (byte == '\\' && quotes == Quotes::kBackslash) {
    state = State::kEscape;
  }
}

void QuotedReading::Try::EndRow() {
  state = State::kFieldStart;
  if (row_breaks) {
    if (!tabs) tabs = row_tabs;
    if (row_tabs != tabs) state = State::kBroken;
    if (!first_break) first_break = row_offset;
  }
  row_offset.reset();
  row_tabs = 0;
  row_breaks = false;
}

}  // namespace eshuf
