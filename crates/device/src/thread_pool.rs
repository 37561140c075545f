//! The global `rayon` pool, which handles large commitments.

use anyhow::Context;

/// The pool's threads get about a quarter of a contended core. See `journal/full-channel.md`.
const NICE_INCREMENT: i32 = 5;

/// Starts the pool at a lower priority, so that a large commitment does not delay other channels.
pub fn start_low_priority_pool() -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new()
        .thread_name(|_| "parallel".to_owned())
        .start_handler(|_| lower_thread_priority())
        .build_global()
        .context("cannot start the thread pool")
}

/// Only Linux has a nice value for each thread; elsewhere the call would affect the process.
fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICE_INCREMENT)
    {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn priority_changes_for_the_calling_thread_alone() {
        let get_nice = || rustix::process::getpriority_process(None).unwrap();
        let initial = get_nice();
        let lowered = std::thread::spawn(move || {
            lower_thread_priority();
            get_nice()
        });
        assert_eq!(lowered.join().unwrap(), (initial + NICE_INCREMENT).min(19));
        assert_eq!(get_nice(), initial);
    }
}
