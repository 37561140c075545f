//! Erases key files, and the temporary copies that a killed command leaves.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::SetupError;
use crate::file::{PRIVATE_MODE, Record, format_temporary_prefix, get_parent_directory};

/// The prefix of every temporary file in formats 1 to 4.
const LEGACY_TEMPORARY_PREFIX: &[u8] = b".tmp";

/// Overwrites the file at `path` with zeros, if it exists.
pub(crate) fn overwrite_file(path: &Path) -> Result<(), SetupError> {
    let overwrite = || {
        if !path.try_exists()? {
            return Ok(());
        }
        // The operator may have made the key file read-only.
        fs::set_permissions(path, Permissions::from_mode(PRIVATE_MODE))?;
        write_zeros(File::options().write(true).open(path)?)
    };
    overwrite().map_err(SetupError::from_io(path))
}

/// Erases the temporary files that interrupted writes of a `T` to `path` have left.
pub(crate) fn erase_temporary_files<T: Record>(path: &Path) -> Result<(), SetupError> {
    let (directory, prefix) = (get_parent_directory(path), format_temporary_prefix(path));
    let expected_header = format!("lnquorum {} ", T::KIND).into_bytes();
    let erase = || {
        for entry in directory.read_dir()? {
            let (entry, mut header) = (entry?, vec![0; expected_header.len()]);
            let name = entry.file_name().into_encoded_bytes();
            // A shared directory can have temporary files of other programs and users.
            if (name.starts_with(prefix.as_encoded_bytes())
                || name.starts_with(LEGACY_TEMPORARY_PREFIX))
                && entry.file_type().is_ok_and(|kind| kind.is_file())
                && let Ok(mut file) = File::options().read(true).write(true).open(entry.path())
                && file.read_exact(&mut header).is_ok()
                && header == expected_header
            {
                // Unlinked first, so that a concurrent writer cannot rename zeros to `path`.
                fs::remove_file(entry.path())?;
                write_zeros(file)?;
            }
        }
        Ok(())
    };
    erase().map_err(SetupError::from_io(directory))
}

fn write_zeros(mut file: File) -> io::Result<()> {
    file.rewind()?;
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_all()
}
