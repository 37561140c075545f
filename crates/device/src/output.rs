//! Standard output that never panics, and the exit status.
//!
//! A command runs to its end even if nobody reads its output, so that `channel close --all | head`
//! does not stop halfway.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Duration;

use lnquorum_console::AdminError;

/// The request is accepted, and can still take effect.
const PENDING_STATUS: u8 = 3;
/// The command is done, but its output is incomplete.
const OUTPUT_ERROR_STATUS: u8 = 4;

/// A round of a set-up or rotation needs files that other hosts have yet to publish.
#[derive(Debug, thiserror::Error)]
pub(crate) enum MissingFiles {
    #[error("Copy the exchange directories between the voters, then repeat this command.")]
    NotCopied,
    #[error("The files have not arrived within a pause of {0:?}; repeat this command.")]
    Timeout(Duration),
}

/// The first error of standard output. Nothing is written after it.
static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

/// Like [`std::print!`], without a panic.
#[macro_export]
macro_rules! print {
    ($($argument:tt)*) => { $crate::output::write_output(format_args!($($argument)*)) };
}

/// Like [`std::println!`], without a panic.
#[macro_export]
macro_rules! println {
    () => { $crate::output::write_output(format_args!("\n")) };
    ($($argument:tt)*) => {
        $crate::output::write_output(format_args!("{}\n", format_args!($($argument)*)))
    };
}

/// Like [`std::eprintln!`], without a panic.
#[macro_export]
macro_rules! eprintln {
    ($($argument:tt)*) => { $crate::output::write_error_line(format_args!($($argument)*)) };
}

/// Writes `text` to standard output and flushes it.
pub fn write_output(text: Arguments) {
    let mut output = io::stdout().lock();
    if is_output_open()
        && let Err(error) = output.write_fmt(text).and_then(|()| output.flush())
    {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

/// Writes `text` to standard error, whose own errors cannot be reported.
pub fn write_error_line(text: Arguments) {
    writeln!(io::stderr(), "{text}").ok();
}

/// Tells whether all output so far was written.
pub fn is_output_open() -> bool {
    OUTPUT_ERROR.get().is_none()
}

/// Prints the error of a command, and returns its exit status. `is_pending` recognizes the errors of
/// the caller's own commands that can still take effect.
pub fn report_result(
    result: anyhow::Result<()>,
    is_pending: fn(&anyhow::Error) -> bool,
) -> ExitCode {
    let is_pending = result.as_ref().is_err_and(|error| {
        is_pending(error)
            || error.is::<MissingFiles>()
            || error.is::<crate::commands::audit::UndecidedAudit>()
            || matches!(
                error.downcast_ref(),
                Some(AdminError::PartlyRecorded { .. } | AdminError::Unconfirmed { .. })
            )
    });
    match (result, OUTPUT_ERROR.get()) {
        (Err(error), _) if is_pending => {
            eprintln!("{error:#}");
            PENDING_STATUS.into()
        }
        (Err(error), _) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
        (Ok(()), Some(error)) if error.kind() != ErrorKind::BrokenPipe => {
            eprintln!("the command is done, but its output cannot be written: {error}");
            OUTPUT_ERROR_STATUS.into()
        }
        (Ok(()), _) => ExitCode::SUCCESS,
    }
}
