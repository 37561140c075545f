//! The runtime of the links and the log writer. Every step passes through these tasks, and on the
//! caller's runtime each of their wakeups would wait behind all runnable channels.

use std::io;
use std::thread::available_parallelism;

use tokio::runtime::{Builder, Handle, Runtime};

const CORES_PER_THREAD: usize = 3;
/// One thread serves about 3,800 arrivals a second.
const MAX_THREAD_COUNT: usize = 4;

/// A runtime that any task can drop.
pub(crate) struct IoRuntime(Option<Runtime>);

impl IoRuntime {
    pub fn new() -> io::Result<Self> {
        let thread_count = available_parallelism()?.get().div_ceil(CORES_PER_THREAD);
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count.min(MAX_THREAD_COUNT))
            .thread_name("client-io")
            .enable_all()
            .build()?;
        Ok(Self(Some(runtime)))
    }

    pub fn handle(&self) -> &Handle {
        (self.0.as_ref().expect("only drop takes the runtime")).handle()
    }
}

impl Drop for IoRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
