// Preloaded, it appends the path of each file or folder that is synced to the file NOTED_SYNCS.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[32];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0) {
    const int notes = open(getenv("NOTED_SYNCS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(notes, "%s\n", path);
    close(notes);
  }
  return syscall(SYS_fsync, descriptor);
}
