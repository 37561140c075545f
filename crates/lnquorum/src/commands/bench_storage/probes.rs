//! Operating system counters and page cache control. A counter that only Linux has is `None`
//! elsewhere.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

/// Cumulative counters of one thread.
pub struct IoCounters {
    /// Read system calls.
    pub read_count: u64,
    /// Bytes fetched from the block device, including file system metadata.
    pub disk_bytes: u64,
}

/// Reads the counters of the thread that opened it, with one system call.
pub struct IoProbe(Option<File>);

impl IoProbe {
    pub fn open() -> Self {
        Self(File::open("/proc/thread-self/io").ok())
    }

    pub fn read_counters(&self) -> Option<IoCounters> {
        let mut buffer = [0; 512];
        let length = self.0.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let text = str::from_utf8(&buffer[..length]).ok()?;
        Some(IoCounters {
            read_count: parse_field(text, "syscr:")?,
            disk_bytes: parse_field(text, "read_bytes:")?,
        })
    }
}

pub fn read_peak_rss_mib() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    Some(parse_field(&status, "VmHWM:")? as f64 / 1024.0)
}

pub fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

/// Returns the allocated size of `path` and of everything below it.
pub fn measure_disk_bytes(path: &Path) -> io::Result<u64> {
    let metadata = path.metadata()?;
    let mut disk_bytes = metadata.blocks() * 512;
    if metadata.is_dir() {
        for entry in path.read_dir()? {
            disk_bytes += measure_disk_bytes(&entry?.path())?;
        }
    }
    Ok(disk_bytes)
}

pub fn evict_directory(path: &Path) -> io::Result<()> {
    for entry in path.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            evict_directory(&path)?;
        } else {
            evict_file(&path)?;
        }
    }
    Ok(())
}

/// Drops the file's synced data from the page cache, on Linux and if the file exists.
pub fn evict_file(path: &Path) -> io::Result<()> {
    match File::open(path) {
        #[cfg(target_os = "linux")]
        Ok(file) => Ok(rustix::fs::fadvise(
            &file,
            0,
            None,
            rustix::fs::Advice::DontNeed,
        )?),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

fn parse_field(text: &str, name: &str) -> Option<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    value.split_whitespace().next()?.parse().ok()
}
