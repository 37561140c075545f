//! CPU time, peak memory and disk writes of processes, from Linux's `/proc`.

use std::time::Duration;

/// What one process, or several in succession, consumed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ResourceUsage {
    /// User and system time.
    pub cpu_time: Duration,
    pub peak_rss_kib: u64,
    /// Bytes sent to the disk, in whole pages; `None` if the kernel does not count them.
    pub write_bytes: Option<u64>,
    /// Bytes on a voter's shaped links, in both directions.
    pub traffic_bytes: Option<u64>,
}

impl ResourceUsage {
    /// Reads the usage of process `pid`; `None` if `/proc` does not have it.
    pub fn read_process(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // `utime` and `stime` are fields 14 and 15; field 2 is a parenthesized name.
        let tick_count: u64 = (stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2))
            .map(|field| field.parse::<u64>().ok())
            .sum::<Option<_>>()?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak_rss = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))?;
        let io = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        let write_bytes = io
            .lines()
            .find_map(|line| line.strip_prefix("write_bytes:"));
        Some(Self {
            traffic_bytes: None,
            write_bytes: write_bytes.and_then(|text| text.trim().parse().ok()),
            cpu_time: Duration::from_secs(tick_count)
                / rustix::param::clock_ticks_per_second() as u32,
            peak_rss_kib: peak_rss.split_whitespace().next()?.parse().ok()?,
        })
    }

    /// Returns the usage of `self` followed by `successor`.
    pub fn add_successor(self, successor: Self) -> Self {
        Self {
            traffic_bytes: None,
            cpu_time: self.cpu_time + successor.cpu_time,
            peak_rss_kib: self.peak_rss_kib.max(successor.peak_rss_kib),
            write_bytes: (self.write_bytes.into_iter().chain(successor.write_bytes))
                .reduce(u64::saturating_add),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn peak_memory_includes_a_freed_buffer() {
        drop(std::hint::black_box(vec![1u8; 64 << 20]));
        assert!(
            ResourceUsage::read_process(std::process::id())
                .unwrap()
                .peak_rss_kib
                > 60 << 10
        );
    }
}
