//! A patched copy of the source, with which tests show that a checker or a rule is needed.
//!
//! The product has no switch that removes a check. [`Mutant::create`] copies the workspace and adds
//! such switches to the copy. One build serves all mutations, because [`MUTATION_VARIABLE`] selects
//! them at run time, and it reuses the compiled dependencies of the calling test.

mod patches;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use self::patches::PATCHES;

/// A comma-separated list of mutations. The name of a policy rule is the mutation that skips it.
pub const MUTATION_VARIABLE: &str = "LNQUORUM_MUTATION";

/// The text of the violation that a search for seeds looks for. Without it, any violation ends it.
pub const EXPECTED_VIOLATION_VARIABLE: &str = "LNQUORUM_EXPECTED_VIOLATION";

/// The files and directories of the workspace that a build needs.
const SOURCE_ENTRIES: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "deploy", "docs"];

/// Why a patched test did not run.
#[derive(Debug, thiserror::Error)]
pub enum MutationError {
    /// The copy could not be written, or cargo could not be started.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The source has changed under a patch.
    #[error("expected one occurrence of {pattern:?} in {path}, found {count}")]
    Pattern {
        /// The file, relative to the workspace.
        path: &'static str,
        /// The pattern.
        pattern: &'static str,
        /// Its number of occurrences.
        count: usize,
    },
    /// The copy does not compile, or has no such test.
    #[error("test {name} did not run in the patched copy:\n{output}")]
    NotRun {
        /// The test's name.
        name: String,
        /// What cargo printed.
        output: String,
    },
}

/// The result of one test in the patched copy.
#[derive(Debug)]
pub struct TestOutcome {
    /// Whether the test passed.
    pub is_passed: bool,
    /// What the test printed, with its panic message.
    pub output: String,
}

/// The patched copy.
pub struct Mutant {
    directory: PathBuf,
    build_directory: PathBuf,
}

impl Mutant {
    /// Brings the copy in `temporary_directory`, which is the test's `env!("CARGO_TARGET_TMPDIR")`,
    /// up to date. Unchanged files are not written, so that a repeated call causes no rebuild.
    pub fn create(temporary_directory: impl AsRef<Path>) -> Result<Self, MutationError> {
        let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        check_patches(&workspace)?;
        let directory = temporary_directory.as_ref().join("mutant");
        fs::create_dir_all(&directory)?;
        let lock = File::create(directory.join("lock"))?;
        lock.lock()?;
        for entry in SOURCE_ENTRIES {
            copy_patched(&workspace, &directory, Path::new(entry))?;
        }
        Ok(Self {
            directory,
            build_directory: temporary_directory.as_ref().join("..").canonicalize()?,
        })
    }

    /// Builds the copy's integration test binaries `targets` together.
    pub fn build_tests(&self, targets: &[&str]) -> io::Result<ExitStatus> {
        (self.build_test_command().arg("--no-run"))
            .args(targets.iter().flat_map(|target| ["--test", target]))
            .status()
    }

    /// Builds the copy if needed, and runs test `name` of the integration test binary `target` with
    /// `mutations`, even if it is ignored. Its child processes inherit them, and its
    /// `CARGO_BIN_EXE_lnquorum` is the patched binary.
    pub fn run_test(
        &self,
        target: &str,
        name: &str,
        mutations: &str,
    ) -> Result<TestOutcome, MutationError> {
        self.run_search(target, name, mutations, "")
    }

    /// Like [`Self::run_test`], with `expected_violation` in [`EXPECTED_VIOLATION_VARIABLE`].
    pub fn run_search(
        &self,
        target: &str,
        name: &str,
        mutations: &str,
        expected_violation: &str,
    ) -> Result<TestOutcome, MutationError> {
        let result = (self.build_test_command())
            .env(MUTATION_VARIABLE, mutations)
            .env(EXPECTED_VIOLATION_VARIABLE, expected_violation)
            .args(["--test", target])
            .args(["--", "--exact", "--include-ignored", "--show-output", name])
            .output()?;
        let output = String::from_utf8_lossy(&result.stdout).into_owned();
        if !output.contains("running 1 test") {
            return Err(MutationError::NotRun {
                name: name.into(),
                output: output + &String::from_utf8_lossy(&result.stderr),
            });
        }
        Ok(TestOutcome {
            is_passed: result.status.success(),
            output,
        })
    }

    fn build_test_command(&self) -> Command {
        let mut command = Command::new(env!("CARGO"));
        // Cargo sets these for the calling test. The build script of `ring` depends on them, so each
        // package's tests would rebuild most of the workspace.
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy();
            if ["CARGO_MANIFEST_", "CARGO_PKG_", "OUT_DIR"]
                .iter()
                .any(|prefix| text.starts_with(prefix))
            {
                command.env_remove(&name);
            }
        }
        // `--workspace` selects the dependency features of `cargo test --workspace`.
        (command.args(["test", "--frozen", "--quiet", "--workspace"]))
            .current_dir(&self.directory)
            .env("CARGO_BUILD_BUILD_DIR", &self.build_directory)
            .env("CARGO_TARGET_DIR", self.directory.join("target"));
        command
    }
}

fn check_patches(workspace: &Path) -> Result<(), MutationError> {
    for &(path, pattern, _) in PATCHES {
        let count = fs::read_to_string(workspace.join(path))?
            .matches(pattern)
            .count();
        if count != 1 {
            return Err(MutationError::Pattern {
                path,
                pattern,
                count,
            });
        }
    }
    Ok(())
}

fn copy_patched(workspace: &Path, directory: &Path, relative_path: &Path) -> io::Result<()> {
    let (source, destination) = (workspace.join(relative_path), directory.join(relative_path));
    if source.is_dir() {
        fs::create_dir_all(&destination)?;
        for entry in fs::read_dir(&destination)? {
            let entry = entry?;
            if !source.join(entry.file_name()).exists() {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
            }
        }
        for entry in fs::read_dir(&source)? {
            copy_patched(
                workspace,
                directory,
                &relative_path.join(entry?.file_name()),
            )?;
        }
        return Ok(());
    }
    let mut content = fs::read(source)?;
    for (_, pattern, replacement) in PATCHES
        .iter()
        .filter(|(path, ..)| Path::new(path) == relative_path)
    {
        content = String::from_utf8_lossy(&content)
            .replace(pattern, replacement)
            .into_bytes();
    }
    if relative_path == Path::new("Cargo.lock") {
        content = patch_lock_file(&String::from_utf8_lossy(&content)).into_bytes();
    }
    if fs::read(&destination).ok().as_ref() != Some(&content) {
        fs::write(destination, content)?;
    }
    Ok(())
}

/// Gives the workspace's packages the copy's version. Cargo would otherwise rewrite the file while
/// the Cargo of a concurrent test reads it.
fn patch_lock_file(content: &str) -> String {
    const VERSION: &str = concat!("\nversion = \"", env!("CARGO_PKG_VERSION"));
    let patch_package = |package: &str| match package.starts_with("\nname = \"lnquorum") {
        true => package.replacen(VERSION, &format!("{VERSION}+mutant"), 1),
        false => package.to_owned(),
    };
    let packages: Vec<_> = content.split("[[package]]").map(patch_package).collect();
    packages.join("[[package]]")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pattern_occurs_once() {
        check_patches(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")).unwrap();
    }

    #[test]
    fn missing_pattern_is_an_error() {
        let workspace = tempfile::tempdir().unwrap();
        fs::write(workspace.path().join("Cargo.toml"), "").unwrap();
        let error = check_patches(workspace.path()).unwrap_err();
        assert!(matches!(error, MutationError::Pattern { count: 0, .. }));
    }
}
