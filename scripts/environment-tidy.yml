# Debian's clang-tidy also walks through all system headers, and takes over twice as long.
channels: [conda-forge]
dependencies:
  - clang-tools=22.1.0
  - clang-22=22.1.0  # For the compiler's own headers.
