// Preloaded, it holds up each sync for as long as the file HELD_SYNCS exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int Sync(long call, int descriptor) {
  while (access(getenv("HELD_SYNCS"), F_OK) == 0) usleep(50000);
  return syscall(call, descriptor);
}

int fsync(int descriptor) { return Sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return Sync(SYS_fdatasync, descriptor); }
