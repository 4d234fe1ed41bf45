/* Read faults of a record store's tables for LD_PRELOAD, controlled by files in TABLE_FAULT_DIRECTORY:
 *   slow        each lookup's or scan's read of a block takes 3 ms
 *   bad-sector  is a hard link to the table whose byte BAD_OFFSET gives EIO
 * A compaction uses `read`, and everything else `pread64`. The latter fails only after 2 s, because the scrub of
 * a large store reaches the sector long after a compaction does. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BAD_OFFSET 1000

static int find_fault(const char *name, struct stat *metadata) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("TABLE_FAULT_DIRECTORY"), name);
  return stat(path, metadata) == 0;
}

static int has_bad_sector(int descriptor, off64_t offset, size_t byte_count) {
  struct stat actual, bad;
  return offset >= 0 && offset <= BAD_OFFSET && offset + byte_count > BAD_OFFSET && fstat(descriptor, &actual) == 0 &&
         find_fault("bad-sector", &bad) && actual.st_dev == bad.st_dev && actual.st_ino == bad.st_ino;
}

ssize_t read(int descriptor, void *buffer, size_t byte_count) {
  if (has_bad_sector(descriptor, lseek64(descriptor, 0, SEEK_CUR), byte_count)) return errno = EIO, -1;
  return syscall(SYS_read, descriptor, buffer, byte_count);
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
  struct stat metadata;
  if (find_fault("slow", &metadata)) usleep(3000);
  if (has_bad_sector(descriptor, offset, byte_count)) return sleep(2), errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
