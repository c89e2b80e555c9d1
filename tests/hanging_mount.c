// Preloaded into a cluster, it makes every read and write under the folder HANGING_FOLDER wait for
// as long as the file HANGING_FLAG exists, as a mount does whose server is gone. So does every
// look-up of the name HANGING_NAME, if that is set. Whatever waits keeps touching the flag.
// If HANGING_ONLY_WRITES is set, reads go on. If HANGING_READ_ONLY is, writes at an offset fail.
// If HANGING_SLOWLY is, reads only wait for their turn on a link of 1 MB/s.
// If HANGING_STATFS is, questions about the folder's file system wait too.
// If HANGING_LOOKUPS is, so do look-ups in the folder of names that are not there, and so not
// cached. If HANGING_THREADS is, no thread wakes the event loop, as if all of them waited for a
// disk. A file with the sticky bit has a sector that cannot be read, and one with the setuid bit
// has no other. With the setgid bit, its first page is cached until somebody evicts it.
// If others may execute it, that page is mapped, and only a direct read gets past it.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <utime.h>

static void hang(void) {
  while (utime(getenv("HANGING_FLAG"), NULL) == 0) usleep(50000);
}

static int is_on(const char* fault) {
  return getenv(fault) != NULL && access(getenv("HANGING_FLAG"), F_OK) == 0;
}

int eventfd_write(int descriptor, eventfd_t value) {
  if (is_on("HANGING_THREADS")) return 0;
  return syscall(SYS_write, descriptor, &value, sizeof value) < 0 ? -1 : 0;
}

int lstat(const char* path, struct stat* status) {
  const char* const name = getenv("HANGING_NAME");
  if (name != NULL && strcmp(path, name) == 0) hang();
  const char* const folder = getenv("HANGING_FOLDER");
  if (getenv("HANGING_LOOKUPS") != NULL && strncmp(path, folder, strlen(folder)) == 0 &&
      access(path, F_OK) != 0) {
    hang();
  }
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int statfs(const char* path, struct statfs* status) {
  const char* const folder = getenv("HANGING_FOLDER");
  if (getenv("HANGING_STATFS") != NULL && strncmp(path, folder, strlen(folder)) == 0) hang();
  return syscall(SYS_statfs, path, status);
}

static int is_in_folder(int descriptor) {
  char link[32];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const char* const folder = getenv("HANGING_FOLDER");
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, folder, strlen(folder)) == 0;
}

static void hang_if_in_folder(int descriptor) {
  if (is_in_folder(descriptor)) hang();
}

static void cross_slow_link(size_t bytes) {
  const int link = open(getenv("HANGING_FLAG"), O_RDONLY);
  if (flock(link, LOCK_EX) == 0 && is_on("HANGING_SLOWLY")) usleep(bytes);
  close(link);
}

ssize_t pread(int descriptor, void* into, size_t size, off_t offset) {
  if (getenv("HANGING_SLOWLY") != NULL) {
    if (is_in_folder(descriptor)) cross_slow_link(size);
  } else if (getenv("HANGING_ONLY_WRITES") == NULL) {
    hang_if_in_folder(descriptor);
  }
  struct stat status;
  const mode_t mode = fstat(descriptor, &status) == 0 ? status.st_mode : 0;
  const int direct = fcntl(descriptor, F_GETFL) & O_DIRECT;
  if ((mode & (S_ISGID | S_IXOTH)) != 0 && !direct && offset + size <= 4096) {
    return syscall(SYS_pread64, descriptor, into, size, offset);
  }
  if ((mode & S_ISUID) != 0 || ((mode & S_ISVTX) != 0 && offset < 8192 && offset + size > 4096)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, into, size, offset);
}

int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) {
  struct stat status;
  if (advice == POSIX_FADV_DONTNEED && offset == 0 && (size == 0 || size >= 4096) &&
      fstat(descriptor, &status) == 0 && (status.st_mode & S_ISGID) != 0) {
    fchmod(descriptor, status.st_mode & ~S_ISGID);
  }
  return syscall(SYS_fadvise64, descriptor, offset, size, advice) == 0 ? 0 : errno;
}

ssize_t pwrite(int descriptor, const void* from, size_t size, off_t offset) {
  if (is_on("HANGING_READ_ONLY")) {
    errno = EROFS;
    return -1;
  }
  hang_if_in_folder(descriptor);
  return syscall(SYS_pwrite64, descriptor, from, size, offset);
}

ssize_t write(int descriptor, const void* from, size_t size) {
  if (getenv("HANGING_ONLY_WRITES") != NULL) hang_if_in_folder(descriptor);
  return syscall(SYS_write, descriptor, from, size);
}
