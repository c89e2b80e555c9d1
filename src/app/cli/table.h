// Columns of text for people.
#pragma once

#include <cstdio>
#include <ctime>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// With the columns lined up. The first row is the heading.
void PrintTable(const std::vector<std::vector<std::string>>& rows, std::FILE* to = stdout);

// With '?' for each control character but those `kept`, so that others' text cannot steer the
// terminal.
std::string Printable(std::string text, std::string_view kept = {});

std::string UtcTime(std::time_t time);

}  // namespace eshuf
