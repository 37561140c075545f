// An LD_PRELOAD library that injects one host's disk and clock faults. FAULT_HOST is the host's directory.
//
// FAULT_HOST.control holds a `struct Control`, which faulty_cluster.py changes while the process runs.
// FAULT_HOST.undo/INODE.log holds the previous bytes of each unsynced write to a file of the host, and INODE.file
// is a hard link to that file. A sync sleeps instead of reaching the disk. Changes of directories are not logged.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct Control { int64_t clock_offset_s, sync_delay_us, write_errno, sync_errno, failure_count; };
// An entry with `offset` -1 marks the first `file_size` bytes of the log as synced.
struct UndoEntry { int64_t offset, file_size, byte_count; };

static volatile struct Control *control;
static const char *host;
static pthread_mutex_t log_mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void map_control_file(void) {
    char path[PATH_MAX];
    host = getenv("FAULT_HOST");
    snprintf(path, sizeof path, "%s.control", host);
    int descriptor = open(path, O_RDWR | O_CLOEXEC);
    control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (control == MAP_FAILED) abort();
    close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    int status = syscall(SYS_clock_gettime, clock_id, result);
    if (control && clock_id == CLOCK_REALTIME) result->tv_sec += control->clock_offset_s;
    return status;
}

static int is_host_file(int descriptor, struct stat *status) {
    char link_path[64], path[PATH_MAX];
    if (!control || descriptor < 3 || fstat(descriptor, status) || !S_ISREG(status->st_mode)) return 0;
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link_path, path, sizeof path), host_length = strlen(host);
    return length > host_length && !strncmp(path, host, host_length) && path[host_length] == '/';
}

static char *build_undo_path(char *path, struct stat *status, const char *extension) {
    snprintf(path, PATH_MAX, "%s.undo/%lu.%s", host, status->st_ino, extension);
    return path;
}

static void append_entry(struct stat *status, struct UndoEntry *entry) {
    char path[PATH_MAX];
    int descriptor = open(build_undo_path(path, status, "log"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    syscall(SYS_write, descriptor, entry, sizeof *entry + entry->byte_count);
    close(descriptor);
}

static int inject_error(int error_number) {
    if (!error_number) return 0;
    control->failure_count++;
    errno = error_number;
    return 1;
}

// Logs the `byte_count` bytes at `offset`, or at the file position if that is -1.
static void log_previous_bytes(int descriptor, int64_t offset, int64_t byte_count) {
    struct stat status;
    char link_path[64], path[PATH_MAX];
    fstat(descriptor, &status);
    int flags = fcntl(descriptor, F_GETFL);
    if (offset < 0) offset = flags & O_APPEND ? status.st_size : lseek(descriptor, 0, SEEK_CUR);
    if (byte_count > status.st_size - offset) byte_count = status.st_size > offset ? status.st_size - offset : 0;
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    linkat(AT_FDCWD, link_path, AT_FDCWD, build_undo_path(path, &status, "file"), AT_SYMLINK_FOLLOW);
    struct UndoEntry *entry = calloc(1, sizeof *entry + byte_count);
    *entry = (struct UndoEntry){offset, status.st_size, byte_count};
    // Closing a second descriptor releases POSIX locks, so only a write-only file is reopened.
    int reader = byte_count && (flags & O_ACCMODE) == O_WRONLY ? open(link_path, O_RDONLY | O_CLOEXEC) : descriptor;
    if (byte_count && pread(reader, entry + 1, byte_count, offset) < 0) abort();
    if (reader != descriptor) close(reader);
    append_entry(&status, entry);
    free(entry);
}

// Makes the system call `number`, which changes `byte_count` bytes at `offset`.
static long change_file(long number, int descriptor, long argument, int64_t byte_count, int64_t offset) {
    struct stat status;
    if (!is_host_file(descriptor, &status)) return syscall(number, descriptor, argument, byte_count, offset);
    if (inject_error(control->write_errno)) return -1;
    pthread_mutex_lock(&log_mutex);
    log_previous_bytes(descriptor, offset, byte_count);
    long result = syscall(number, descriptor, argument, byte_count, offset);
    pthread_mutex_unlock(&log_mutex);
    return result;
}

ssize_t write(int descriptor, const void *data, size_t size) {
    return change_file(SYS_write, descriptor, (long)data, size, -1);
}
ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) {
    return change_file(SYS_pwrite64, descriptor, (long)data, size, offset);
}
ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    return pwrite(descriptor, data, size, offset);
}
int ftruncate(int descriptor, off_t size) { return change_file(SYS_ftruncate, descriptor, size, INT64_MAX, size); }
int ftruncate64(int descriptor, off64_t size) { return ftruncate(descriptor, size); }

static int64_t get_file_size(const char *path) {
    struct stat status;
    return stat(path, &status) ? 0 : status.st_size;
}

// Covers the writes that precede the call.
int fsync(int descriptor) {
    struct stat status;
    char path[PATH_MAX];
    if (!is_host_file(descriptor, &status)) return 0;
    if (inject_error(control->sync_errno)) return -1;
    pthread_mutex_lock(&log_mutex);
    int64_t synced_size = get_file_size(build_undo_path(path, &status, "log"));
    pthread_mutex_unlock(&log_mutex);
    usleep(control->sync_delay_us);
    pthread_mutex_lock(&log_mutex);
    if (get_file_size(path) > synced_size) {
        append_entry(&status, &(struct UndoEntry){-1, synced_size, 0});
    } else {
        unlink(path);
        unlink(build_undo_path(path, &status, "file"));
    }
    pthread_mutex_unlock(&log_mutex);
    return 0;
}
int fdatasync(int descriptor) { return fsync(descriptor); }
